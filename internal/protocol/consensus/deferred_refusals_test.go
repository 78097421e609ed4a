package consensus

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// See journal/bugs/bug-late-reference-stripe-refuses-update.md.
func TestDeferredRefusalIsSignedAtTheEndOfTheGracePeriodUnlessWithdrawn(t *testing.T) {
	for _, test := range []struct {
		endorserCount, expectedRefusalCount int
		expectedKinds                       string
	}{{0, 4, "aaar"}, {1, 3, "aaar"}, {4, 0, "aaaa"}} {
		c := newCluster(t, 4, 4, nil)
		c.judge = func(node *testNode, header certificate.Header) {
			if node.Approve(c.Now(), header); header.Participant == 3 {
				node.DeferRefusal(c.Now(), header, []byte("norm"))
			} else {
				node.Endorse(c.Now(), header, node.layout.GetStripes())
			}
		}
		c.publish(4)
		c.runUntil(testPeriod + timing.New(c.Config).Grace() - 2*time.Second)
		c.checkPhase(PhaseGrace)
		for _, node := range c.nodes[:test.endorserCount] {
			node.Endorse(c.Now(), c.newHeader(3, ""), node.layout.GetStripes())
		}
		checkKinds(t, c.runToDecision(3*time.Second).Table, test.expectedKinds)
		if count := c.nodes[0].CountRefusals(3); count != test.expectedRefusalCount {
			t.Errorf("%+v: CountRefusals is %d", test, count)
		}
	}
}
