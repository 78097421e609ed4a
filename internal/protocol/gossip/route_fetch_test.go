package gossip

import (
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
)

// Neighbours 2 and 5 claim the descendant, and 2 has sent it.
func TestFetchRetriesPreferClaimantsAndReachEveryNeighbor(t *testing.T) {
	n := newNetwork(t, 7)
	node, descendant := n.newNode(0), dag.ID{Creator: 3, Sequence: 4}
	for neighbor := genesis.Participant(1); neighbor < 7; neighbor++ {
		node.AddPeer(0, neighbor)
		n.check(node.Receive(0, neighbor, EncodeBatch(1, &Batch{Handshake: Batch_HANDSHAKE_HELLO})))
	}
	for _, claimant := range []int{2, 5} {
		node.recordClaim(node.peersByCreator[claimant], int(descendant.Creator), descendant.Sequence)
	}
	var targets []int
	for attempt := range 19 {
		node.routeFetch(dag.Request{Route: dag.Route{Source: 2, Attempt: attempt, Descendant: descendant}})
		for _, p := range node.peers {
			if len(p.fetchRequests) > 0 {
				targets, p.fetchRequests = append(targets, int(p.creator)), nil
			}
		}
	}
	if expected := []int{2, 5, 2, 3, 5, 2, 4, 5, 2, 5, 5, 2, 6, 5, 2, 1, 5, 2, 2}; !slices.Equal(targets, expected) {
		t.Errorf("the attempts go to %v, expected %v", targets, expected)
	}
}
