package replica

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

type links struct {
	// neighbors are those for gossip, and a light node's uplinks or a full node's clients, in the order of connection.
	neighbors []*neighbor
	// heldRequests wait for mayDial: a link would replace that of a process that the key check is looking for.
	heldRequests []machine.NeighborRequest
	mayDial      bool
	// suspended is the last Ready.Suspended.
	suspended []genesis.Participant
}

type neighbor struct {
	id      genesis.Participant
	purpose machine.Purpose
}

func (l *links) findNeighbor(id genesis.Participant) *neighbor {
	if index := slices.IndexFunc(l.neighbors, func(n *neighbor) bool { return n.id == id }); index >= 0 {
		return l.neighbors[index]
	}
	return nil
}

func (r *Replica) requestGossipNeighbors(peers []genesis.Participant) {
	r.links.heldRequests = append(r.links.heldRequests, machine.NeighborRequest{Purpose: machine.PurposeGossip, Peers: peers})
}

func (r *Replica) releaseNeighborRequests() {
	if r.links.mayDial {
		r.ready.Neighbors = machine.Take(&r.links.heldRequests)
	}
}

// HandleNeighbor reports that peer has become, or has ceased to be, a neighbour for purpose.
func (r *Replica) HandleNeighbor(now time.Duration, peer genesis.Participant, purpose machine.Purpose, isUp bool) {
	r.now = now
	switch {
	case purpose == machine.PurposePayload && isUp:
		r.dispersal.AddPeer(now, peer)
		r.aggregation.AddPeer(now, peer)
	case purpose == machine.PurposePayload:
		r.dispersal.RemovePeer(now, peer)
		r.aggregation.RemovePeer(now, peer)
	case isUp:
		r.removeNeighbor(r.links.findNeighbor(peer))
		r.addNeighbor(&neighbor{id: peer, purpose: purpose})
	default:
		// After a change of roles, a link's new purpose can come up before its old one goes down.
		if known := r.links.findNeighbor(peer); known != nil && known.purpose == purpose {
			r.removeNeighbor(known)
		}
	}
}

func (r *Replica) addNeighbor(added *neighbor) {
	r.links.neighbors = append(r.links.neighbors, added)
	if round := r.round; round != nil && round.gossip != nil && added.purpose == machine.PurposeGossip {
		round.gossip.AddPeer(r.now, added.id)
	}
	r.catchUp.AddPeer(r.now, added.id, added.purpose)
	r.signer.AddPeer(r.now, added.id)
	r.relay.AddPeer(added.id)
}

func (r *Replica) removeNeighbor(removed *neighbor) {
	if removed == nil {
		return
	}
	r.links.neighbors = slices.DeleteFunc(r.links.neighbors, func(other *neighbor) bool { return other == removed })
	for _, round := range [...]*round{r.round, r.draining} {
		if round != nil && round.gossip != nil && removed.purpose == machine.PurposeGossip {
			round.gossip.RemovePeer(r.now, removed.id)
		}
	}
	r.catchUp.RemovePeer(r.now, removed.id)
	r.signer.RemovePeer(r.now, removed.id)
	r.relay.RemovePeer(removed.id)
}
