package aggregation

import (
	"testing"
	"time"
)

// A round takes 30 s. The checkpoint takes 11 rounds of the downlink, and an aggregate with its hedged requests 83% of one.
func TestCatchUpThatOutlastsTheServedRoundsFinishes(t *testing.T) {
	c := newCluster(t, 5, 4, 1)
	late := c.nodes[4]
	late.isDown = true
	for range 4 * CheckpointInterval {
		c.runRound()
	}
	late.start(&Model{Hash: c.config.Model.InitialHash})
	late.chunkTime = 5 * time.Second
	for _, fullNode := range c.listFullNodes() {
		late.connect(fullNode)
	}
	for range 80 {
		c.runRound()
	}
	c.requireFinalized(c.getOpenRound() - 1)
}
