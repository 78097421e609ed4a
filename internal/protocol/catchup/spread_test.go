package catchup

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/roundclock"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// Polling delivers the certificates too, but seconds later.
func TestNewCertificatesReachNeighborsWithoutPolling(t *testing.T) {
	c := newCluster(t, 4)
	source, neighbor, light := c.nodes[0], c.nodes[1], c.nodes[4]
	c.connectNodes(neighbor, source)
	c.connectNodes(light, source)
	c.runFor(time.Second)
	for round := uint64(1); round <= 3; round++ {
		c.certifyRound(c.nodes[:1], missing)
		if c.executeReady(source, source.Ready()); light.head.CertifiedRound != round {
			t.Errorf("the light node is at round %d after one message, expected %d", light.head.CertifiedRound, round)
		}
		if c.runFor(150 * time.Millisecond); neighbor.head.CertifiedRound != round {
			t.Errorf("the full neighbour is at round %d after 150 ms, expected %d", neighbor.head.CertifiedRound, round)
		}
	}
}

// Node 3 stands for a demoted node, whose links the others refuse until they have its certificate.
func TestDecidedNodePollsForTheCertificate(t *testing.T) {
	c := newCluster(t, 4)
	decided := c.nodes[0]
	c.connectNodes(decided, c.nodes[1])
	c.runFor(2 * time.Second)
	c.certifyRound(c.nodes[3:4], missing)
	decided.MarkDecidedLocally()
	if c.runFor(timing.VotingBound); decided.head.CertifiedRound != 1 {
		t.Errorf("the node is at round %d, expected 1", decided.head.CertifiedRound)
	}
}

func TestNodeThatExpectsAChangePollsBeyondItsNeighbors(t *testing.T) {
	c := newCluster(t, 4)
	node := c.nodes[2]
	c.connectNodes(node, c.nodes[3])
	c.runFor(time.Second)
	c.certifyRound(c.nodes[:2], missing)
	if c.runFor(5 * time.Second); node.head.CertifiedRound != 0 {
		t.Fatal("the node has the certificate without ExpectChange")
	}
	node.ExpectChange(c.Now())
	if c.runFor(5 * time.Second); node.head.CertifiedRound != 1 {
		t.Errorf("the node is at round %d after 5 s, expected 1", node.head.CertifiedRound)
	}
}

// Nodes 0 to 2 answer every sample, and never get the certificates.
func TestNodeWithStaleNeighborsGetsTheCertificatesWithinTheFinalityBound(t *testing.T) {
	for _, id := range []int{3, 10} {
		c := newCluster(t, 10)
		node := c.nodes[id]
		for _, neighbor := range c.nodes[:3] {
			c.connectNodes(node, neighbor)
			neighbor.fetcher.nextPoll = time.Hour
		}
		node.SetDeadline(c.Now(), 5*time.Second, roundclock.Observed)
		c.runFor(5 * time.Second)
		c.certifyRound(c.nodes[4:10], missing)
		if c.runFor(timing.FinalityBound); node.head.CertifiedRound != 1 {
			t.Errorf("node %d is at round %d, expected 1", id, node.head.CertifiedRound)
		}
	}
}
