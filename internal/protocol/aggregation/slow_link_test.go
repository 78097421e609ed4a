package aggregation

import (
	"maps"
	"testing"
	"time"
)

// A round takes 30 s. The checkpoint takes 11 rounds of the downlink, and an aggregate with its hedged requests 83% of one.
func TestCatchUpThatOutlastsTheServedRoundsFinishes(t *testing.T) {
	c := newCluster(t, 5, 4, 1)
	late := c.nodes[4]
	late.isDown = true
	for range 4 * CheckpointCycles {
		c.runRound()
	}
	late.start(new(c.getModel(0)))
	late.chunkTime = 5 * time.Second
	for _, fullNode := range c.listFullNodes() {
		late.connect(fullNode)
	}
	for range 80 {
		c.runRound()
	}
	c.requireFinalized(c.getOpenRound() - 1)
}

// The node's first chunks arrive long after its start, and before the certificates of the rounds that peers have pruned.
func TestNodeDoesNotWaitForAggregatesThatPeersHavePruned(t *testing.T) {
	const lastRound = 5 * CheckpointCycles
	for _, hasEarlyChunk := range []bool{false, true} {
		c := newCluster(t, 5, 4, 1)
		late := c.nodes[4]
		late.isDown = true
		for range lastRound {
			c.runRound()
		}
		late.start(nil)
		late.SetHead(c.Now(), 0, nil)
		initial := c.getModel(0).GetCheckpoint(0)
		withholdCheckpoint := func(isWithheld bool) {
			for _, fullNode := range c.listFullNodes() {
				maps.DeleteFunc(fullNode.stored, func(blob Blob, _ bool) bool { return blob.Round > 0 && blob.Round < lastRound-ServedCycles })
				fullNode.stored[initial] = !isWithheld
			}
		}
		for _, fullNode := range c.listFullNodes() {
			late.connect(fullNode)
		}
		withholdCheckpoint(!hasEarlyChunk)
		c.RunFor(3 * messageDelay)
		withholdCheckpoint(true)
		c.RunFor(20 * time.Second)
		withholdCheckpoint(false)
		for late.chunkCounts[initial] < checkpointChunks/2 {
			c.RunFor(jobDelay)
		}
		late.input(0, func() { late.SetHead(c.Now(), lastRound, nil) })
		c.RunFor(5 * time.Second)
		c.requireFinalized(lastRound)
	}
}

func TestSlowCatchUpKeepsItsModelAcrossAConnectionReset(t *testing.T) {
	c := newCluster(t, 5, 4, 1)
	late := c.nodes[4]
	late.isDown = true
	for range 4 * CheckpointCycles {
		c.runRound()
	}
	late.start(new(c.getModel(0)))
	late.chunkTime = 5 * time.Second
	for _, fullNode := range c.listFullNodes() {
		late.connect(fullNode)
	}
	for late.model.state != stateHolding || late.model.Round == 0 || late.model.Round >= GetOldestServedCheckpoint(c.config, late.certifiedRound) {
		if c.runRound(); c.getOpenRound() > 100 {
			t.Fatal("the node never follows aggregates before the served rounds")
		}
	}
	heldRound := late.model.Round
	for _, fullNode := range c.listFullNodes() {
		late.disconnect(fullNode)
	}
	late.input(0, func() {})
	c.RunFor(time.Second)
	if late.model.state == stateMissing || late.model.Round < heldRound {
		t.Errorf("the node has discarded the model of round %d", heldRound)
	}
}
