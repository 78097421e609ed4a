package consensus

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
)

// The nodes endorse one update per third of the grace period, and approve all of them only after its nominal end.
func TestOverloadExtendsTheGracePeriodOnlyWhileVerdictsArrive(t *testing.T) {
	for name, test := range map[string]struct {
		lag           time.Duration
		endorsedCount int
		expected      string
	}{
		"overloaded":       {20 * time.Millisecond, 4, "aaaa"},
		"not overloaded":   {0, 4, "rrrr"},
		"without progress": {20 * time.Millisecond, 1, "rrrr"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4, 4, nil)
			c.judge = func(*testNode, certificate.Header) {}
			c.publish(4)
			c.runUntil(testPeriod)
			for participant := range 4 {
				for _, node := range c.nodes {
					if participant < test.endorsedCount {
						node.Endorse(c.Now(), c.newHeader(participant, ""), node.layout.GetStripes())
					}
				}
				for end := c.Now() + c.nodes[0].timing.Grace()/3; c.Now() < end; c.step() {
					for _, node := range c.nodes {
						node.Load.Observe(c.Now(), test.lag)
					}
				}
			}
			for participant := range 4 {
				for _, node := range c.nodes {
					node.accept(c.Now(), c.newHeader(participant, ""), node.layout.GetStripes())
				}
			}
			checkKinds(t, c.runToDecision(time.Minute).Table, test.expected)
		})
	}
}
