package consensus

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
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

// The event loops have no lag. The first fastCount nodes approve at the deadline, and the others after auditGraceCount grace periods.
func TestCutWaitsForAQuorumOfAudits(t *testing.T) {
	for name, test := range map[string]struct {
		inputCount, fastCount, auditGraceCount int
		expected                               string
	}{
		"all audits slow":       {7, 0, 2, "aaaaaaa"},
		"f+1 audits fast":       {7, 3, 2, "aaaaaaa"},
		"minority of inputs":    {3, 0, 2, "rrrrrrr"},
		"beyond the time limit": {7, 0, maxOverloadGraceFactor + 1, "rrrrrrr"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 7, 7, nil)
			c.judge = func(*testNode, certificate.Header) {}
			c.publish(7)
			c.runUntil(testPeriod)
			inputs := lattice.NewBits(7)
			for slot := range lattice.Slot(test.inputCount) {
				inputs.Add(slot)
			}
			for _, node := range c.nodes {
				node.SetAuditInputs(inputs)
			}
			acceptUpdates := func(nodes []*testNode) {
				for _, node := range nodes {
					for participant := range 7 {
						node.accept(c.Now(), c.newHeader(participant, ""), node.layout.GetStripes())
					}
				}
			}
			acceptUpdates(c.nodes[:test.fastCount])
			c.runUntil(testPeriod + time.Duration(test.auditGraceCount)*c.nodes[0].timing.Grace())
			acceptUpdates(c.nodes[test.fastCount:])
			checkKinds(t, c.runToDecision(time.Minute).Table, test.expected)
		})
	}
}

// See journal/bug-slow-audit-empties-a-round.md.
func TestCutWaitsForEndorsementsOfASlowAudit(t *testing.T) {
	knownbug.ExpectFailure(t, "rrrrrrr", func(t *testing.T) {
		c := newCluster(t, 7, 7, nil)
		c.judge = func(node *testNode, header certificate.Header) { node.Approve(c.Now(), header) }
		c.publish(7)
		c.runUntil(testPeriod)
		for _, node := range c.nodes {
			node.SetAuditInputs(node.GetTimely())
		}
		c.runUntil(testPeriod + 2*c.nodes[0].timing.Grace())
		for _, node := range c.nodes {
			for participant := range 7 {
				node.Endorse(c.Now(), c.newHeader(participant, ""), node.layout.GetStripes())
			}
		}
		checkKinds(t, c.runToDecision(time.Minute).Table, "aaaaaaa")
	})
}
