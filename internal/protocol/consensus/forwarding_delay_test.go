package consensus

import (
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
)

// f-1 creators lead, and faulty labs use up the tokens of the uplink by submitting their headers one by one.
func TestUplinkForwardsAHeaderWithinTheMarginOfAConfirmation(t *testing.T) {
	const labCount, fullNodeCount, source = 700, 600, 599
	c := newCluster(t, labCount, fullNodeCount, nil)
	uplink := c.nodes[0]
	for creator := 2; creator <= c.Config.FaultBound(); creator++ {
		var tip *dag.Event
		for range 20 {
			tip = c.signAs(source, dag.Draft{Creator: genesis.Creator(creator), SelfParent: tip, Parents: []*dag.Event{}})
			c.deliver(source, 0, tip)
		}
	}
	relayedCount := 0
	for lab := fullNodeCount; lab < labCount; lab++ {
		height, submittedAt := uplink.graph.GetHeights()[0], c.Now()
		header := c.newHeader(lab, "")
		c.submit(0, header)
		for ready := uplink.Ready(); uplink.graph.GetHeights()[0] == height; ready = uplink.Ready() {
			if slices.Contains(ready.DelayedHeaders, header) {
				relayedCount++
				c.RunFor(uplink.timing.EventGap())
				break
			}
			if c.Now()-submittedAt >= uplink.timing.MaxHeaderDelay() {
				t.Fatalf("the header waits for more than %v", uplink.timing.MaxHeaderDelay())
			}
			c.RunFor(uplink.timing.EventGap())
			uplink.Tick(c.Now())
		}
	}
	if relayedCount == 0 {
		t.Error("the uplink never lacked tokens")
	}
}
