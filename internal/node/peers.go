package node

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/signing"
)

// peer is a neighbour for gossip, or a light node's uplink or client.
type peer struct {
	isGossipNeighbor, isLightNeighbor bool
	// unsentChanges holds the digests of the proposals that the peer is to be sent.
	unsentChanges map[signing.Hash]bool
}

func (n *Node) registerHandlers() {
	n.host.Handle(transport.ChannelGossip, func(id genesis.Participant, data []byte) {
		n.postTask(func() { n.receiveGossip(id, data) })
	})
	n.host.Handle(transport.ChannelNode, func(id genesis.Participant, data []byte) {
		n.disconnectIfFaulty(id, n.receiveMessage(id, data))
	})
	n.host.Handle(machine.ChannelSigner, n.receiveSignerMessage)
	n.host.HandleCall(machine.ChannelSigner, n.serveSignerCall)
	n.host.HandleCall(transport.ChannelSync, n.serveSync)
	n.host.HandleCall(transport.ChannelExplain, n.serveExplanation)
	for _, purpose := range []transport.Purpose{transport.PurposeGossip, transport.PurposeLight} {
		n.host.HandleNeighbors(purpose, func(id genesis.Participant, isUp bool) {
			n.postTask(func() { n.updatePeer(id, purpose, isUp) })
		})
	}
}

func (n *Node) receiveGossip(id genesis.Participant, data []byte) {
	number, _ := gossip.PeekRound(data)
	if r := n.findGossipRound(number); r != nil && r.config.IsFull(id) {
		if err := r.protocol.Receive(n.now(), id, data); err != nil {
			n.logger.Warn("invalid gossip", "peer", id, "error", err)
			n.host.Disconnect(id, err)
		}
	}
}

func (n *Node) disconnectIfFaulty(id genesis.Participant, err error) {
	if err != nil {
		n.logger.Warn("invalid message", "peer", id, "error", err)
		n.limiters.charge(id, invalidInputCost)
		n.host.Disconnect(id, err)
	}
}

func (n *Node) updatePeer(id genesis.Participant, purpose transport.Purpose, isUp bool) {
	p := n.peers[id]
	if p == nil {
		p = new(peer)
		n.peers[id] = p
	}
	if purpose == transport.PurposeLight {
		p.isLightNeighbor = isUp
	} else {
		p.isGossipNeighbor = isUp
		for _, r := range [...]*round{n.round, n.lingering} {
			if r == nil || r.protocol == nil || !r.config.IsFull(id) {
				continue
			}
			if !isUp {
				r.protocol.RemovePeer(n.now(), id)
			} else if r == n.round {
				r.protocol.AddPeer(n.now(), id)
			}
		}
	}
	if !p.isGossipNeighbor && !p.isLightNeighbor {
		delete(n.peers, id)
		n.signer.RemovePeer(n.now(), id)
		n.catchUp.RemovePeer(n.now(), id)
	}
	if isUp {
		n.signer.AddPeer(n.now(), id)
		n.catchUp.AddPeer(n.now(), id, purpose)
		n.resendAddressesAndChanges(id)
	}
}

// resendAddressesAndChanges sends a neighbour what it would have been sent earlier.
func (n *Node) resendAddressesAndChanges(id genesis.Participant) {
	n.sendAddresses(id, n.addresses.List())
	n.queueChanges(n.peers[id], n.proposals.List())
}

func (n *Node) maintainNeighbors(now time.Duration) {
	if n.mesh != nil {
		r := n.round
		isStalled := len(n.peers) == 0 || r != nil && r.protocol != nil && (r.protocol.IsStalled(now) || n.isOverdue(r, now))
		if peers, isChanged := n.mesh.Select(now, isStalled); isChanged {
			n.host.SetNeighbors(transport.PurposeGossip, peers)
		}
	}
}

func (n *Node) sendMessage(id genesis.Participant, message *nodepb.Message) {
	n.host.Send(id, transport.ChannelNode, nodepb.Encode(message))
}
