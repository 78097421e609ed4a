package consensus

import (
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// Nodes 4 and 5 refuse lab 6's update. Nodes 0 and 1 accept it, and the next ones approve it, up to approverCount in all.
func TestSilenceDoesNotEndTheWaitForAnUpdateThatIsStillArriving(t *testing.T) {
	for _, approverCount := range []int{3, 4} {
		c := newCluster(t, 7, 7, nil)
		c.judge = func(node *testNode, header certificate.Header) {
			switch {
			case header.Participant != 6 || node.self < 2:
				node.accept(c.Now(), header, node.layout.GetStripes())
			case int(node.self) < approverCount:
				node.Approve(c.Now(), header)
			case node.self == 4 || node.self == 5:
				node.Refuse(c.Now(), header, nil)
			}
		}
		arriving := c.nodes[0].graph.Space.NewBits()
		arriving.Add(6)
		for _, node := range c.nodes {
			node.SetArriving(arriving)
		}
		c.publish(7)
		c.runUntil(2 * timing.Defaults.SilenceTimeout)
		c.checkPhase(PhaseGrace)
		for _, node := range c.nodes {
			node.SetArriving(nil)
		}
		checkKinds(t, c.runToDecision(timing.Defaults.SilenceTimeout/2).Table, "aaaaaar")
	}
}

// 63 participants fit into one word, and the slots of their Space need two.
func TestArrivingUpdatesMayHaveOneSlotPerParticipant(t *testing.T) {
	c := newCluster(t, 63, 4, nil)
	c.judge = ignoreHeader
	c.publish(63)
	c.nodes[0].SetArriving(lattice.NewBits(63))
	c.runUntil(2 * timing.Defaults.SilenceTimeout)
	c.checkPhase(PhaseGrace)
}
