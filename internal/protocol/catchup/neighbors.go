package catchup

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
)

type neighborhood struct {
	// sources are the full nodes among the neighbours, and clients the light nodes, in the order of connection.
	sources []*source
	clients []genesis.Participant
	// uplinks is nil unless the node is a light node.
	uplinks           *uplinks
	isProgressChanged bool
	// replyTime is when a source last connected or answered a call for a sample.
	replyTime time.Duration
}

type source struct {
	id genesis.Participant
	// progress is the peer's latest announcement, or nil.
	progress *nodepb.Progress
	// sample is the last call for a sample of the deadline, which was sent at sampleTime.
	sample     *query
	sampleTime time.Duration
}

func (n *neighborhood) findSource(id genesis.Participant) *source {
	if index := slices.IndexFunc(n.sources, func(s *source) bool { return s.id == id }); index >= 0 {
		return n.sources[index]
	}
	return nil
}

// SetRole says which configuration the node's links follow.
func (m *Machine) SetRole(now time.Duration, config *genesis.Config) {
	m.advance(now)
	m.role, m.nextMaintenance = FindRole(config, m.options.Key), now
	m.neighborhood.uplinks = nil
	if m.role.IsMember && !m.role.IsFull {
		m.neighborhood.uplinks = newUplinks(m.role, m.options.InitialUplinks, m.options.Random)
	} else {
		m.ready.RequestNeighbors(machine.PurposeLight, nil)
	}
}

// AddPeer takes a peer that has become a neighbour for PurposeGossip or PurposeLight.
func (m *Machine) AddPeer(now time.Duration, peer genesis.Participant, purpose machine.Purpose) {
	m.RemovePeer(now, peer)
	if n := &m.neighborhood; m.role.IsFull && purpose == machine.PurposeLight {
		n.clients = append(n.clients, peer)
	} else {
		n.sources, n.replyTime = append(n.sources, &source{id: peer}), m.now
		m.sendOwnHeader(peer)
	}
	if m.role.IsFull {
		m.ready.Send(peer, machine.ChannelNode, nodepb.Encode(&nodepb.Message{Progress: m.buildProgress()}))
	}
}

// RemovePeer takes a peer that is a neighbour for neither purpose.
func (m *Machine) RemovePeer(now time.Duration, peer genesis.Participant) {
	m.advance(now)
	n := &m.neighborhood
	n.sources = slices.DeleteFunc(n.sources, func(s *source) bool { return s.id == peer })
	n.clients = slices.DeleteFunc(n.clients, func(id genesis.Participant) bool { return id == peer })
}

func (m *Machine) buildProgress() *nodepb.Progress {
	digest := m.head.getDecisionDigest()
	return &nodepb.Progress{
		DecidedRound: m.head.GetDecidedRound(), CertifiedRound: m.head.CertifiedRound, OpenRound: m.round.number, DecisionDigest: digest[:],
		SignedModelRound: m.freshness.signedModelRound, MayLackHistory: m.options.HasLostHistory && !m.freshness.hasBeenCurrent,
	}
}

// announceProgress tells a full node's neighbours of a change.
func (m *Machine) announceProgress() {
	n := &m.neighborhood
	if !machine.Take(&n.isProgressChanged) || !m.role.IsFull {
		return
	}
	data := nodepb.Encode(&nodepb.Message{Progress: m.buildProgress()})
	for _, s := range n.sources {
		m.ready.Send(s.id, machine.ChannelNode, data)
	}
	m.sendToClients(data)
}

func (m *Machine) sendToClients(data []byte) {
	for _, client := range m.neighborhood.clients {
		m.ready.Send(client, machine.ChannelNode, data)
	}
}

func (m *Machine) receiveProgress(input *Input) {
	if m.fetcher.requests.IsOverdue(input.Peer) {
		m.fetcher.requests.RemovePeer(input.Peer)
	}
	if s := m.neighborhood.findSource(input.Peer); s != nil && input.progress != nil {
		s.progress = input.progress
		// In round 1 the announcement may mean that the peer's timer has started.
		if !m.role.IsFull && m.head.CertifiedRound == 0 && !m.clock.GetBounds().Earliest.IsSet() {
			m.sampleNeighbors(uplinkCount)
		}
	}
}

// GetCertifiedRound returns the last certified round that a neighbour claims, and false if it has claimed none.
func (m *Machine) GetCertifiedRound(peer genesis.Participant) (uint64, bool) {
	if s := m.neighborhood.findSource(peer); s != nil && s.progress != nil {
		return s.progress.CertifiedRound, true
	}
	return 0, false
}
