package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// Faulty nodes 5 and 6, and honest node 4 by mistake, refuse lab 0's update. Node 3 takes 3 s longer than the others.
func TestFaultyNodesAndOneMistakenRefusalExcludeNoUpdate(t *testing.T) {
	for _, hasMajority := range []bool{true, false} {
		c := newCluster(t, 7, 7, nil)
		c.judge = func(node *testNode, header certificate.Header) {
			switch {
			case header.Participant != 0 || node.self < 3:
				node.accept(c.Now(), header, node.layout.GetStripes())
			case node.self > 3:
				node.Refuse(c.Now(), header, nil)
			case hasMajority:
				node.Approve(c.Now(), header)
			}
		}
		c.publish(7)
		c.runUntil(3 * time.Second)
		c.nodes[3].accept(c.Now(), c.newHeader(0, ""), c.nodes[3].layout.GetStripes())
		checkKinds(t, c.runToDecision(timing.FinalityBound).Table, "aaaaaaa")
	}
}

// Only the first holders of stripe 1 refuse lab 0's update. All other nodes approve it.
func TestCutFollowsOnceEnoughHoldersFindAPieceMalformed(t *testing.T) {
	for _, test := range []struct {
		refuserCount int
		reason       byte
		isResolved   bool
	}{{4, ReasonMalformed, true}, {3, ReasonMalformed, false}, {4, ReasonMalformed + 1, false}} {
		c := newCluster(t, 10, 10, nil, func(file *genesis.File) { file.Settings.Stripes = 5 })
		c.judge = func(node *testNode, header certificate.Header) {
			if header.Participant == 0 && slices.Contains(node.layout.GetOrder(1)[:test.refuserCount], node.self) {
				node.Refuse(c.Now(), header, []byte{test.reason})
			} else {
				node.accept(c.Now(), header, node.layout.GetPrimaryStripes(node.self))
			}
		}
		c.publish(10)
		if test.isResolved {
			checkKinds(t, c.runToDecision(2*time.Second).Table, "raaaaaaaaa")
		} else {
			c.runUntil(5 * time.Second)
			c.checkPhase(PhaseGrace)
		}
	}
}

// Four of seven nodes learn lab 7's header between their deadline event and their cut.
func TestLateHeaderIsMissingAndCostsNoWave(t *testing.T) {
	c := newCluster(t, 8, 7, nil)
	c.judge = ignoreHeader
	c.publish(7)
	c.runUntil(testPeriod + 2*time.Second)
	c.checkPhase(PhaseGrace)
	for _, node := range c.nodes[:4] {
		c.submit(int(node.self), c.newHeader(7, ""))
	}
	checkKinds(t, c.runToDecision(timing.FinalityBound).Table, "rrrrrrrm")
	if layerCount := len(c.nodes[0].GetStatus().WitnessCounts); layerCount != 2 {
		t.Errorf("the vote has %d layers, expected 2", layerCount)
	}
}

// Faulty nodes 5 and 6, and honest node 4, refuse lab 0's update. Substitutes 2 and 3 have approved it, and endorse it after 6 and 12 s.
func TestCutWaitsForSilentSubstitutesWhileEndorsementsArrive(t *testing.T) {
	c := newCluster(t, 7, 7, nil)
	c.judge = func(node *testNode, header certificate.Header) {
		switch {
		case header.Participant != 0 || node.self < 2:
			node.accept(c.Now(), header, node.layout.GetStripes())
		case node.self < 4:
			node.Approve(c.Now(), header)
		default:
			node.Refuse(c.Now(), header, nil)
		}
	}
	c.publish(7)
	for _, node := range c.nodes[2:4] {
		c.runUntil(c.Now() + 6*time.Second)
		node.Endorse(c.Now(), c.newHeader(0, ""), node.layout.GetStripes())
	}
	checkKinds(t, c.runToDecision(timing.FinalityBound).Table, "aaaaaaa")
}
