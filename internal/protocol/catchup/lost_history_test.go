package catchup

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
)

func TestNodesWithEmptyDisksDoNotConfirmEachOthersHistory(t *testing.T) {
	c := newCluster(t, 4)
	for range 3 {
		c.certifyRound(c.nodes[3:4], certificate.Value{})
	}
	for _, n := range c.nodes[:3] {
		n.hasLostHistory = true
		c.restartNode(n)
	}
	c.nodes[3].side = 1
	confirming := []*testNode{c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[4]}
	for _, n := range confirming {
		n.Confirm(c.Now())
	}
	c.runFor(10 * time.Second)
	for _, n := range confirming {
		if c.requireState(n, StateConfirming); n.GetConfirmationTime().IsSet() {
			t.Errorf("node %d has confirmed round %d", n.id, n.head.CertifiedRound)
		}
	}
	c.heal()
	c.runFor(20 * time.Second)
	for _, n := range confirming {
		if c.requireState(n, StateCurrent); n.head.CertifiedRound != 3 {
			t.Errorf("node %d is current with round %d, expected 3", n.id, n.head.CertifiedRound)
		}
	}
}
