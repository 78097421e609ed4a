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
}

type source struct {
	id genesis.Participant
	// progress is the peer's latest claim, or nil, and progressTime is when it arrived.
	progress     *nodepb.Progress
	progressTime time.Duration
	// hasTimedOut says that a request for the certificates that progress claims went unanswered.
	hasTimedOut bool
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
		n.sources = append(n.sources, &source{id: peer})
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
	progress := &nodepb.Progress{
		DecidedRound: m.head.DecidedRound(), CertifiedRound: m.head.CertifiedRound, OpenRound: m.round.number, DecisionDigest: digest[:],
		SignedModelRound: m.currency.signedModelRound,
	}
	if deadline, isSet := m.round.deadline.Get(); isSet {
		progress.DeadlineMilliseconds = new(uint32(max(deadline-m.now, 0).Milliseconds()))
	}
	return progress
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
	if s := m.neighborhood.findSource(input.Peer); s != nil && input.progress != nil {
		s.progress, s.progressTime, s.hasTimedOut = input.progress, m.now, false
		m.ready.HasDeadlineReports = true
	}
}

// GetCertifiedRound returns the last certified round that a neighbour claims, and false if it has claimed none.
func (m *Machine) GetCertifiedRound(peer genesis.Participant) (uint64, bool) {
	if s := m.neighborhood.findSource(peer); s != nil && s.progress != nil {
		return s.progress.CertifiedRound, true
	}
	return 0, false
}

// ListDeadlineReports returns the deadlines of the open round that neighbours claim, unsigned.
func (m *Machine) ListDeadlineReports() (deadlines []time.Duration) {
	for _, s := range m.neighborhood.sources {
		if s.progress != nil && s.progress.OpenRound == m.round.number && s.progress.DeadlineMilliseconds != nil {
			remaining := time.Duration(*s.progress.DeadlineMilliseconds) * time.Millisecond
			deadlines = append(deadlines, s.progressTime+min(remaining, m.head.Config.Settings.Period()))
		}
	}
	return deadlines
}
