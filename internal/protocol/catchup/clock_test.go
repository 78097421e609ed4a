package catchup

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/roundclock"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

const (
	networkDeadline = time.Minute
	lateDeadline    = 100 * time.Second
)

// newClockCluster returns 10 current full nodes in round 2 without a deadline, and the light node with uplinks 0 to 2.
func newClockCluster(t *testing.T) (c *cluster, light *testNode) {
	c = newCluster(t, 10)
	c.certifyRound(c.nodes, missing)
	light = c.nodes[10]
	for _, uplink := range c.nodes[:3] {
		c.connectNodes(light, uplink)
	}
	c.runFor(time.Second)
	return c, light
}

// setDeadlines gives the first f full nodes firstDeadline, and the others networkDeadline.
func (c *cluster) setDeadlines(firstDeadline time.Duration) {
	for index, n := range c.nodes[:10] {
		if index < c.Config.FaultBound() {
			n.SetDeadline(c.Now(), firstDeadline, roundclock.Observed)
		} else {
			n.SetDeadline(c.Now(), networkDeadline, roundclock.Observed)
		}
	}
}

func TestDeadlineFollowsTheSamples(t *testing.T) {
	for name, test := range map[string]struct {
		uplinkDeadline, ownDeadline, expected time.Duration
		basis                                 roundclock.Basis
	}{
		"one earlier sample starts the query":       {networkDeadline, lateDeadline, networkDeadline, roundclock.Observed},
		"a start asks although the uplinks agree":   {lateDeadline, lateDeadline, networkDeadline, roundclock.Estimated},
		"f nodes without time left move nothing":    {0, networkDeadline, networkDeadline, roundclock.Observed},
		"f nodes without time left cannot overrule": {0, lateDeadline, networkDeadline, roundclock.Observed},
		"later samples never raise the deadline":    {lateDeadline, 50 * time.Second, 50 * time.Second, roundclock.Estimated},
	} {
		c, light := newClockCluster(t)
		c.setDeadlines(test.uplinkDeadline)
		light.SetDeadline(c.Now(), test.ownDeadline, test.basis)
		if c.runFor(2 * time.Second); light.GetDeadline() != machine.At(test.expected) {
			t.Errorf("%s: the deadline is %v, expected %v", name, light.GetDeadline(), test.expected)
		}
	}
}

func TestFalseSamplesCauseOneQueryPerRound(t *testing.T) {
	c, light := newClockCluster(t)
	c.setDeadlines(0)
	light.SetDeadline(c.Now(), networkDeadline, roundclock.Observed)
	light.callCount = 0
	const sampleCount = 30
	for range sampleCount * 20 {
		if c.runFor(50 * time.Millisecond); !light.IsCurrent(1) {
			t.Fatalf("the node is not current at %v: %s", c.Now(), light.ExplainState())
		}
	}
	if limit := sampleCount + len(c.Config.FullNodes); light.callCount > limit {
		t.Errorf("the node made %d calls, expected at most %d", light.callCount, limit)
	}
}

func TestFalseSampleLeavesANodeCurrentWithoutAQuorum(t *testing.T) {
	c, light := newClockCluster(t)
	c.setDeadlines(0)
	light.SetDeadline(c.Now(), networkDeadline, roundclock.Observed)
	c.splitAt(3)
	light.side = 0
	if c.runFor(5 * time.Second); !light.sampler.query.IsActive() || !light.IsCurrent(1) {
		t.Errorf("the query is active: %v; %s", light.sampler.query.IsActive(), light.ExplainState())
	}
}

func TestPushedTimeMovesNothing(t *testing.T) {
	c, light := newClockCluster(t)
	c.setDeadlines(networkDeadline)
	light.SetDeadline(c.Now(), networkDeadline, roundclock.Observed)
	for _, n := range c.nodes[:10] {
		c.connectNodes(light, n)
		light.Receive(c.Now(), &Input{Peer: n.id, progress: &nodepb.Progress{OpenRound: 2, DeadlineMilliseconds: new(uint32(0))}})
	}
	if c.runFor(time.Second); light.GetDeadline() != machine.At(networkDeadline) {
		t.Errorf("the deadline is %v, expected %v", light.GetDeadline(), networkDeadline)
	}
}

func TestSamplesOfAnotherRoundMoveNothing(t *testing.T) {
	c, light := newClockCluster(t)
	c.setDeadlines(networkDeadline)
	c.certifyRound(c.nodes[10:], missing)
	light.SetDeadline(c.Now(), lateDeadline, roundclock.Estimated)
	if c.runFor(2 * time.Second); light.GetDeadline() != machine.At(lateDeadline) {
		t.Errorf("the deadline of round 3 is %v after samples of round 2, expected %v", light.GetDeadline(), lateDeadline)
	}
}

func TestSuspendedNodeWithoutAQuorumIsCurrentWithAnEarlierAdvice(t *testing.T) {
	c := newCluster(t, 40)
	c.certifyRound(c.nodes, missing)
	n := c.nodes[0]
	c.connectNodes(n, c.nodes[1])
	c.runFor(time.Second)
	n.SetDeadline(c.Now(), lateDeadline, roundclock.Observed)
	for _, other := range c.nodes[1:] {
		other.SetDeadline(c.Now(), networkDeadline, roundclock.Observed)
	}
	c.splitAt(maxSampleSize + 1)
	c.RunFor(10 * time.Second)
	c.runFor(5 * time.Second)
	if uncertainty, _ := n.clock.GetUncertainty(c.Now()); uncertainty != lateDeadline-networkDeadline || !n.IsCurrent(1) {
		t.Fatalf("the deadline is %v, its uncertainty is %v, and IsCurrent is %v", n.GetDeadline(), uncertainty, n.IsCurrent(1))
	}
	c.heal()
	if c.runFor(2 * time.Second); !n.IsCurrent(1) || n.GetDeadline() != machine.At(networkDeadline) {
		t.Errorf("after the healing the deadline is %v: %s", n.GetDeadline(), n.ExplainState())
	}
}

func TestLightNodeWithFrozenUplinksPollsForCertificates(t *testing.T) {
	c, light := newClockCluster(t)
	c.splitAt(3)
	c.runFor(timing.Defaults.IdleTimeout + time.Second)
	c.certifyRound(c.nodes[3:10], missing)
	if c.runFor(2 * time.Second); light.head.CertifiedRound != 2 {
		t.Errorf("the light node has round %d, expected 2", light.head.CertifiedRound)
	}
}

// The node takes the time of its return for that of the closing, so its next deadline is late by the difference.
func TestNodeThatReturnsAfterTheClosingConfirmsItsNextDeadline(t *testing.T) {
	c, light := newClockCluster(t)
	light.SetDeadline(c.Now(), c.Now(), roundclock.Observed)
	light.markStale("the test has paused the node")
	c.runFor(time.Second)
	c.certifyRound(c.nodes[:10], missing)
	c.setDeadlines(networkDeadline)
	// As in the replica, the round opens and gets its deadline in one step.
	light.store.decisions = c.nodes[0].store.decisions
	_ = light.store.AddModel(certificate.Model{Statement: certificate.ModelStatement{Round: 2}})
	light.SetHead(c.Now(), light.store.GetHead())
	light.OpenRound(c.Now())
	light.SetDeadline(c.Now(), lateDeadline, roundclock.Observed)
	if ready := light.Ready(); !light.IsCurrent(2) || len(ready.Calls) < c.Config.Quorum() {
		t.Errorf("IsCurrent is %t with %d calls, expected true with a quorum of calls", light.IsCurrent(2), len(ready.Calls))
	}
}

// The light node reaches only its uplinks, so no clock query completes.
func TestNodeWithoutAQuorumStopsQueryingInTheRoundAfterAnInterruption(t *testing.T) {
	c, light := newClockCluster(t)
	for _, n := range c.nodes[3:10] {
		n.side = 1
	}
	c.setDeadlines(networkDeadline)
	light.SetDeadline(c.Now(), networkDeadline, roundclock.Estimated)
	if c.runFor(5 * time.Second); !light.IsCurrent(1) || !light.sampler.query.IsActive() {
		t.Fatalf("the query is active: %v; %s", light.sampler.query.IsActive(), light.ExplainState())
	}
	c.certifyRound(c.nodes, missing)
	c.setDeadlines(networkDeadline)
	light.SetDeadline(c.Now(), networkDeadline, roundclock.Observed)
	if c.runFor(time.Second); !light.IsCurrent(2) || light.sampler.query.IsActive() {
		t.Errorf("the node has seen the round close, and the query is active: %v; %s", light.sampler.query.IsActive(), light.ExplainState())
	}
}

// newLargeClockCluster returns 100 current full nodes in round 2. Every third has firstDeadline, and the others networkDeadline.
func newLargeClockCluster(t *testing.T, firstDeadline time.Duration) (c *cluster, light *testNode) {
	c = newCluster(t, 100)
	c.certifyRound(c.nodes, missing)
	light = c.nodes[100]
	for _, n := range c.nodes[1:] {
		c.connectNodes(n, c.nodes[0])
	}
	c.connectNodes(light, c.nodes[2])
	c.runFor(time.Second)
	for index, n := range c.nodes[:100] {
		n.SetDeadline(c.Now(), []time.Duration{networkDeadline, networkDeadline, firstDeadline}[index%3], roundclock.Observed)
	}
	return c, light
}

// See journal/bugs/bug-long-round-holds-back-trainers.md.
func TestCorrectDeadlineIsConfirmedWithoutCallingAllNodes(t *testing.T) {
	for name, test := range map[string]struct {
		firstDeadline time.Duration
		basis         roundclock.Basis
		maxMeanCount  int
	}{
		"estimate":        {networkDeadline, roundclock.Estimated, 25},
		"f false samples": {0, roundclock.Observed, 55},
	} {
		c, light := newLargeClockCluster(t, test.firstDeadline)
		callers := []*testNode{light}
		for index := 1; index < 100; index += 3 {
			callers = append(callers, c.nodes[index])
			c.connectNodes(c.nodes[index], c.nodes[2])
		}
		for _, n := range callers {
			n.SetDeadline(c.Now(), networkDeadline, test.basis)
			n.callCount = 0
		}
		c.runFor(3 * time.Second)
		callCount := 0
		for _, n := range callers {
			if callCount += n.callCount; n.GetDeadline() != machine.At(networkDeadline) || n.sampler.query.IsActive() {
				t.Errorf("%s: node %d has the deadline %v, and its query is active: %t", name, n.id, n.GetDeadline(), n.sampler.query.IsActive())
			}
		}
		mean := callCount / len(callers)
		if t.Logf("%s: %d calls", name, mean); mean > test.maxMeanCount {
			t.Errorf("%s: a node makes %d calls, expected at most %d", name, mean, test.maxMeanCount)
		}
	}
}

func TestLateDeadlineFallsAlthoughFNodesConfirmIt(t *testing.T) {
	c, light := newLargeClockCluster(t, lateDeadline)
	light.SetDeadline(c.Now(), lateDeadline, roundclock.Estimated)
	if c.runFor(time.Second); light.GetDeadline() != machine.At(networkDeadline) {
		t.Errorf("the deadline is %v, expected %v", light.GetDeadline(), networkDeadline)
	}
}
