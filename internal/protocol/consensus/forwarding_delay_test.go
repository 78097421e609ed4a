package consensus

import (
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// f-1 creators lead, and faulty labs use up the tokens of the uplink by submitting their headers one by one.
func TestUplinkForwardsAHeaderWithinTheMarginOfAConfirmation(t *testing.T) {
	knownbug.ExpectFailure(t, "the header waits", func(t *testing.T) {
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
		for lab := fullNodeCount; lab < labCount; lab++ {
			height, submittedAt := uplink.graph.GetHeights()[0], c.Now()
			c.submit(0, c.newHeader(lab, ""))
			for uplink.Ready(); uplink.graph.GetHeights()[0] == height; uplink.Ready() {
				if c.Now()-submittedAt > uplink.timing.ConfirmationMargin() {
					t.Fatalf("the header waits for more than %v", uplink.timing.ConfirmationMargin())
				}
				c.RunFor(uplink.timing.EventGap())
				uplink.Tick(c.Now())
			}
		}
	})
}
