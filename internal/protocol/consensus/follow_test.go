package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// Creator 5 is banned for a fork. It signs a new branch, which creator 6 cites, and no node has a proof of this round.
func TestBannedForkerAndItsCarrierAreNotFollowed(t *testing.T) {
	c := newCluster(t, 7, 7, func(options *Options) { options.BannedForkers = []genesis.Participant{5} })
	c.nodes[6].DisableSigning()
	c.isLinked = func(from, _ int) bool { return from < 5 }
	var tip *dag.Event
	for range 30 {
		tip = c.signAs(6, dag.Draft{Creator: 5, SelfParent: tip})
		c.deliver(6, 0, tip)
	}
	c.deliver(6, 0, c.signAs(6, dag.Draft{Creator: 6, Parents: []*dag.Event{tip}}))
	c.publish(5)
	c.runToDecision(2*testPeriod, c.nodes[:5]...)
	node := c.nodes[0]
	if frontier := node.graph.GetFrontier(node.getOwnTip()); node.graph.GetTip(6) == nil || frontier[5] != nil || frontier[6] != nil {
		t.Errorf("node 0 sees heights %d and %d of the forker and the carrier, expected none", frontier[5].GetHeight(), frontier[6].GetHeight())
	}
}

func TestVoteThatNeedsABannedForkerFinishes(t *testing.T) {
	c := newCluster(t, 4, 4, func(options *Options) { options.BannedForkers = []genesis.Participant{2} })
	c.nodes[3].DisableSigning()
	c.publish(4)
	for !c.nodes[0].schedule.hasCut && c.Now() < 2*testPeriod {
		c.step()
	}
	c.runToDecision(timing.VotingBound, c.nodes[:3]...)
}

// Creators 4 to 6 are correct again but still banned, and 7 to 9 are down. A majority of approvals needs the former.
func TestUpdatesThatNeedTheApprovalsOfBannedForkersAreAccepted(t *testing.T) {
	c := newCluster(t, 10, 10, func(options *Options) { options.BannedForkers = []genesis.Participant{4, 5, 6} })
	for _, node := range c.nodes[7:] {
		node.DisableSigning()
	}
	c.publish(4)
	c.runUntil(testPeriod)
	checkKinds(t, c.runToDecision(timing.FinalityBound, c.nodes[:7]...).Table, "aaaammmmmm")
	if elapsed := c.Now() - testPeriod; elapsed > 2*timing.Defaults.FallbackTimeout {
		t.Errorf("the decision follows the deadline by %v", elapsed)
	}
}

// Faulty labs give node 0 their headers one by one, while f-1 faulty creators lead and so take most of the shared rate.
func TestFaultyLabsCannotDelayTheHeaderOfAFullNode(t *testing.T) {
	const labCount, fullNodeCount, source = 400, 100, 99
	c := newCluster(t, labCount, fullNodeCount, nil)
	victim, receiver := c.nodes[0], c.nodes[1]
	for creator := 2; creator <= c.Config.FaultBound(); creator++ {
		var tip *dag.Event
		for range 20 {
			tip = c.signAs(source, dag.Draft{Creator: genesis.Creator(creator), SelfParent: tip, Parents: []*dag.Event{}})
			c.deliver(source, 0, tip)
			c.deliver(source, 1, tip)
		}
	}
	var sentHeight uint32
	submitAndRun := func(lab int) {
		c.RunFor(victim.timing.EventGap())
		c.submit(0, c.newHeader(lab, ""))
		for victim.Ready(); sentHeight < victim.graph.GetHeights()[0]; sentHeight++ {
			c.deliver(0, 1, victim.graph.GetEvent(0, sentHeight+1))
		}
		receiver.Tick(c.Now())
		receiver.Ready()
	}
	for lab := fullNodeCount; lab < labCount; lab++ {
		submitAndRun(lab)
	}
	submitAndRun(0)
	if tip := receiver.graph.GetTip(0); !tip.View.AtLeast(lattice.Accept).Has(0) || !tip.View.AtLeast(lattice.Accept).Has(labCount-1) {
		t.Errorf("the receiver has admitted %d of %d events, which lack the last two headers", tip.GetHeight(), sentHeight)
	}
}

// Headers arrive one by one, far faster than the node may emit events for the whole round.
func TestOwnEventsStayWithinTheValidityLimit(t *testing.T) {
	const labCount, period = 400, 10 * time.Second
	c := newCluster(t, labCount, 4, nil, func(file *genesis.File) { file.Settings.RoundPeriod = genesis.Duration(period) })
	c.judge = func(*testNode, certificate.Header) {}
	node, limit := c.nodes[0], dag.GetMaxOrdinaryEvents(c.Config)
	node.SetDeadline(period)
	var longestDelay time.Duration
	for lab := range labCount - 1 {
		c.RunUntil(time.Duration(lab) * period / labCount)
		c.submit(0, c.newHeader(lab, fmt.Sprint(lab)))
		node.Ready()
		lastAt, _ := node.outbox.lastEvent.Get()
		longestDelay = max(longestDelay, c.Now()-lastAt)
	}
	if height := int(node.graph.GetHeights()[0]); height > limit-dag.MaxEndorsingEvents || longestDelay > period/10 {
		t.Errorf("the node has %d of %d events, and emitted none for %v", height, limit, longestDelay)
	}
	node.Tick(period)
	if node.Ready(); node.getOwnTip().GetDeadlineEvent() == nil || !node.outbox.getUnseen().IsEmpty() {
		t.Error("the deadline event is absent or lacks a header")
	}
}

func TestStallExcludesProgressAndOverload(t *testing.T) {
	c := newCluster(t, 7, 7, nil)
	c.nodes[6].DisableSigning()
	node := c.nodes[0]
	node.Tick(testPeriod)
	c.RunUntil(testPeriod + 4*time.Second)
	c.deliver(6, 0, c.signAs(6, dag.Draft{Creator: 5, Deadline: true}))
	expected := 4*time.Second - 8*time.Second/7
	if stall := node.schedule.getStallDuration(); stall != expected {
		t.Errorf("the stall is %v after one deadline event, expected %v", stall, expected)
	}
	for range 100 {
		node.Load.Observe(c.Now(), 3*timing.Defaults.StallLag)
	}
	if stall := node.schedule.getStallDuration(); (stall - expected/4).Abs() > time.Millisecond {
		t.Errorf("the stall of an overloaded node is %v, expected %v", stall, expected/4)
	}
}

func TestOverloadedNodeCollectsVerdictsForLonger(t *testing.T) {
	for lag, expected := range map[time.Duration]bool{0: true, 100 * time.Millisecond: false} {
		c := newCluster(t, 4, 4, nil)
		c.judge = func(*testNode, certificate.Header) {}
		c.publish(4)
		c.runUntil(time.Second)
		node := c.nodes[0]
		for range 100 {
			node.Load.Observe(c.Now(), lag)
		}
		node.Endorse(c.Now(), c.newHeader(1, ""), node.layout.GetStripes())
		if c.runUntil(c.Now() + 2*node.timing.VerdictBatch()); (node.getOwnTip().GetVerdictEventCount() > 0) != expected {
			t.Errorf("at a lag of %v the node has %d events with verdicts", lag, node.getOwnTip().GetVerdictEventCount())
		}
	}
}
