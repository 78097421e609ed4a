package consensus

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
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

// Faulty labs can make every node give a verdict whenever they choose. In each third of a grace period one more update is accepted.
func TestLastUpdatesGetTimeOnlyInProportionToTheOverrunOfMost(t *testing.T) {
	const labCount = 16
	// Most updates are accepted in step majorityStep. Until then the nodes give an endorsement in each step.
	for majorityStep, expected := range map[int]string{0: "aaaaaaaaaaarrrrr", 6: "aaaaaaaaaaaarrrr"} {
		c := newCluster(t, labCount, 4, nil)
		c.judge = func(*testNode, certificate.Header) {}
		c.publish(labCount)
		c.runUntil(testPeriod)
		for step := range majorityStep + 8 {
			for _, node := range c.nodes {
				node.Endorse(c.Now(), c.newHeader(min(step, majorityStep), ""), node.layout.GetStripes())
				for participant := 0; step >= majorityStep && participant <= labCount/2+step-majorityStep; participant++ {
					node.accept(c.Now(), c.newHeader(participant, ""), node.layout.GetStripes())
				}
			}
			for end := c.Now() + c.nodes[0].timing.Grace()/3; c.Now() < end; c.step() {
				for _, node := range c.nodes {
					node.Load.Observe(c.Now(), 20*time.Millisecond)
				}
			}
		}
		checkKinds(t, c.runToDecision(time.Minute).Table, expected)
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
				node.SetAuditLoad(inputs, 0)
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

// See journal/bugs/bug-slow-audit-empties-a-round.md.
func TestCutWaitsForEndorsementsOfASlowAudit(t *testing.T) {
	c := newCluster(t, 7, 7, nil)
	c.judge = func(node *testNode, header certificate.Header) { node.Approve(c.Now(), header) }
	c.publish(7)
	c.runUntil(testPeriod)
	for _, node := range c.nodes {
		node.SetAuditLoad(node.GetTimely(), 0)
	}
	c.runUntil(testPeriod + 2*c.nodes[0].timing.Grace())
	for _, node := range c.nodes {
		for participant := range 7 {
			node.Endorse(c.Now(), c.newHeader(participant, ""), node.layout.GetStripes())
		}
	}
	checkKinds(t, c.runToDecision(time.Minute).Table, "aaaaaaa")
}

// Each node has approved and endorsed one update, so a quorum counts as finished. The other verdicts follow after graceCount grace periods.
func TestCutWaitsForFurtherBatchesOfASlowAudit(t *testing.T) {
	for name, test := range map[string]struct {
		publisherCount, latencyGraceCount, graceCount int
		expected                                      string
	}{
		"slow audit":                {7, 1, 3, "aaaaaaa"},
		"beyond four grace periods": {7, 3, 8, "aaaaaaa"},
		"few publishers":            {3, 1, 3, "aaammmm"},
		"fast audit":                {7, 0, 2, "arrrrrr"},
		"beyond three latencies":    {7, 1, 5, "arrrrrr"},
		"beyond the time limit":     {7, 10, maxExtendedGraceFactor + 1, "arrrrrr"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 7, 7, nil)
			c.judge = func(*testNode, certificate.Header) {}
			c.publish(test.publisherCount)
			c.runUntil(testPeriod)
			grace := c.nodes[0].timing.Grace()
			for _, node := range c.nodes {
				node.accept(c.Now(), c.newHeader(0, ""), node.layout.GetStripes())
			}
			c.runUntil(testPeriod + grace/2)
			for _, node := range c.nodes {
				node.SetAuditLoad(node.GetTimely(), time.Duration(test.latencyGraceCount)*grace)
			}
			c.runUntil(testPeriod + time.Duration(test.graceCount)*grace)
			for _, node := range c.nodes {
				for participant := range test.publisherCount {
					node.accept(c.Now(), c.newHeader(participant, ""), node.layout.GetStripes())
				}
			}
			checkKinds(t, c.runToDecision(time.Minute).Table, test.expected)
		})
	}
}

// See journal/bugs/bug-saturated-cpus-empty-a-round.md.
func TestPunctualGossipTicksHideNoSaturation(t *testing.T) {
	node := newCluster(t, 4, 4, nil).nodes[0]
	node.Load.Observe(node.now, 0)
	for fallbackLag, expected := range map[time.Duration]time.Duration{node.timing.StallLag: 0, 2 * node.timing.StallLag: 2 * node.timing.StallLag} {
		if node.Load.FallbackLag = fallbackLag; node.GetLag() != expected {
			t.Errorf("with FallbackLag %v the lag is %v, expected %v", fallbackLag, node.GetLag(), expected)
		}
	}
}

// The event loop is busy from before the deadline until it handles the header. See journal/bugs/bug-headers-late-on-saturated-hosts.md.
func TestHeaderThatABusyEventLoopHasQueuedPrecedesTheDeadline(t *testing.T) {
	for lateness, expected := range map[time.Duration]string{150 * time.Millisecond: "aaaaaaaam", 201 * time.Millisecond: "aaaaaaamm"} {
		c := newCluster(t, 9, 7, nil)
		c.publish(7)
		c.runUntil(testPeriod - testStep)
		c.RunUntil(testPeriod + lateness)
		for _, node := range c.nodes {
			node.Load.FallbackLag = 20 * time.Millisecond
			if err := node.AddHeader(c.Now(), c.newHeader(7, "")); err != nil {
				t.Fatal(err)
			}
		}
		checkKinds(t, c.runToDecision(time.Minute).Table, expected)
	}
}
