package consensus

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// Of 10 creators, bombForker and bombCarrier are faulty. With bombSilent down, a quorum needs all the other ones.
const bombSilent, bombForker, bombCarrier = 7, 8, 9

// newBombCluster returns a closed round of labCount updates without verdicts, in which node 0 holds a fork bomb.
func newBombCluster(t *testing.T, labCount int) *cluster {
	c := newCluster(t, labCount, 10, func(options *Options) { options.BannedForkers = []genesis.Participant{bombForker} })
	for _, node := range c.nodes[bombSilent:] {
		node.DisableSigning()
	}
	c.isLinked = func(from, _ int) bool { return from < bombSilent }
	c.judge = func(*testNode, certificate.Header) {}
	var tip *dag.Event
	for range 30 {
		tip = c.signAs(bombCarrier, dag.Draft{Creator: bombForker, SelfParent: tip})
		c.deliver(bombCarrier, 0, tip)
	}
	c.deliver(bombCarrier, 0, c.signAs(bombCarrier, dag.Draft{Creator: bombCarrier, Parents: []*dag.Event{tip}}))
	c.runUntil(testPeriod - 2*time.Second)
	for lab := range labCount {
		c.submit(lab%bombSilent, c.newHeader(lab, ""))
	}
	c.runUntil(testPeriod)
	if node := c.nodes[0]; node.GetPhase() != PhaseGrace || node.graph.GetTip(bombCarrier) == nil {
		t.Fatalf("node 0 is in phase %s and holds height %d of the carrier, expected %s and 1", node.GetPhase(), node.graph.GetTip(bombCarrier).GetHeight(), PhaseGrace)
	}
	return c
}

func (c *cluster) acceptAtCorrectNodes(lab int) {
	for _, node := range c.nodes[:bombSilent] {
		node.accept(c.Now(), c.newHeader(lab, ""), node.layout.GetStripes())
	}
}

func (c *cluster) requireDecisionWithoutBomb() {
	c.t.Helper()
	decision := c.runToDecision(timing.VotingBound, c.nodes[:bombSilent]...)
	if count := len(decision.Table.Accepted()); count != len(c.Config.Members) {
		c.t.Errorf("%d updates are accepted, expected %d", count, len(c.Config.Members))
	}
	if node := c.nodes[0]; node.graph.GetFrontier(node.getOwnTip())[bombCarrier] != nil {
		c.t.Error("the chain of node 0 descends from the fork bomb")
	}
}

func TestLateFirstVerdictsPutNoForkBombIntoACut(t *testing.T) {
	const labCount = 10
	c := newBombCluster(t, labCount)
	c.runUntil(c.Now() + 15*time.Second)
	for lab := range labCount {
		c.acceptAtCorrectNodes(lab)
	}
	c.requireDecisionWithoutBomb()
}

// The verdicts arrive until the end of the regular grace period.
func TestSlowTransfersUnderOverloadPutNoForkBombIntoACut(t *testing.T) {
	const labCount = 45
	c := newBombCluster(t, labCount)
	for _, node := range c.nodes {
		node.Load.FallbackLag = 20 * time.Millisecond
	}
	for lab := range labCount {
		if lab < labCount/2 {
			c.runUntil(c.Now() + 2*time.Second)
		}
		c.acceptAtCorrectNodes(lab)
	}
	c.requireDecisionWithoutBomb()
}

func TestCutsShortenTheStallOfAVoteOnlyUnderOverload(t *testing.T) {
	for lag, expected := range map[time.Duration]time.Duration{0: 10 * time.Second, timing.Defaults.StallLag: 5*time.Second - 8*time.Second/7} {
		c := newCluster(t, 7, 7, nil)
		node := c.nodes[0]
		node.Load.FallbackLag = lag
		node.Tick(testPeriod)
		node.schedule.markCut()
		c.RunUntil(testPeriod + 10*time.Second)
		c.deliver(6, 0, c.signAs(6, dag.Draft{Creator: 5, Deadline: true, Witness: true}))
		if stall := node.schedule.getStallDuration(); (stall - expected).Abs() > time.Millisecond {
			t.Errorf("at a lag of %v the stall is %v after one cut, expected %v", lag, stall, expected)
		}
	}
}

// Gossip must have time to expose a fork before an own event descends from the whole burst.
func TestBurstOfEventsIsFollowedOnlyAfterADelay(t *testing.T) {
	const creator, eventCount = 3, 12
	c := newCluster(t, 4, 4, nil)
	c.nodes[creator].DisableSigning()
	c.isLinked = func(int, int) bool { return false }
	node := c.nodes[0]
	var tip *dag.Event
	for range eventCount {
		tip = c.signAs(creator, dag.Draft{Creator: creator, SelfParent: tip})
		c.deliver(creator, 0, tip)
	}
	if held, followed := node.graph.GetTip(creator).GetHeight(), node.followed[creator].GetHeight(); held != eventCount || followed > undelayedEventCount {
		t.Errorf("the node holds %d events and follows %d at once, expected %d and at most %d", held, followed, eventCount, undelayedEventCount)
	}
	if c.runUntil(c.Now() + node.timing.MaxFollowDelay()); node.followed[creator].GetHeight() != eventCount {
		t.Errorf("the node follows %d events after MaxFollowDelay, expected %d", node.followed[creator].GetHeight(), eventCount)
	}
}
