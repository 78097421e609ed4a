package aggregation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// maxPromptMessages bounds the announcements of one neighbour, per new certificate, on which a node acts at once.
// It covers one per part of two tables. Further ones are only decoded, and take effect with the next other input.
const maxPromptMessages = 2*availability.MaxStripeCount + 1

// announcement is the parts of its latest aggregate that a full node serves. A message adds to the earlier ones of its round:
//
//	round (8) | Roots
type announcement struct {
	round uint64
	Roots
	// aggregateRoot and parts cache the result of getAggregate.
	aggregateRoot signing.Hash
	parts         []Blob
}

// startEdit prepares a for further roots of round.
func (a *announcement) startEdit(round uint64) {
	if a.round != round {
		a.round, a.Indexes = round, 0
	}
	a.parts = nil
}

// getAggregate returns the announced aggregate of round, or no parts unless all are announced.
func (a *announcement) getAggregate(config *genesis.Config, round uint64) (signing.Hash, []Blob) {
	if a.round != round {
		return signing.Hash{}, nil
	}
	if a.parts == nil && a.Indexes == availability.GetAllStripes(GetPartCount(config)) {
		a.parts = ListParts(round, a.Values[:a.Indexes.Count()])
		a.aggregateRoot = ComputeAggregateRoot(config, a.parts)
	}
	return a.aggregateRoot, a.parts
}

func (a *announcement) contains(blob Blob) bool {
	return blob.Kind == BlobPart && a.round == blob.Round && a.has(int(blob.Index), blob.Root)
}

func (a *announcement) encode(indexes availability.StripeSet) []byte {
	return a.appendSubset(binary.BigEndian.AppendUint64(nil, a.round), indexes)
}

// source is a neighbour that is a full node.
type source struct {
	id genesis.Participant
	announcement
	messageCount int
}

// announcer tells full neighbours of each part as the node gets it, and light neighbours of the whole aggregate.
type announcer struct {
	neighbors []genesis.Participant
	sources   []*source

	own announcement
	// unsent are the parts of own that are announced at nextSendAt, or once own is complete.
	unsent     availability.StripeSet
	nextSendAt time.Duration
}

// AddPeer reports a new neighbour of machine.PurposePayload.
func (m *Machine) AddPeer(now time.Duration, peer genesis.Participant) {
	m.markDirty(now)
	a := &m.announcer
	a.neighbors = append(a.neighbors, peer)
	m.classifyNeighbor(peer)
	if a.own.Indexes != 0 && a.own.round > m.certifiedRound {
		m.ready.Send(peer, machine.ChannelResult, a.own.encode(a.own.Indexes))
	}
}

// RemovePeer reports that peer is no longer a neighbour. Its Fetch jobs still complete or fail.
func (m *Machine) RemovePeer(now time.Duration, peer genesis.Participant) {
	m.markDirty(now)
	a := &m.announcer
	a.neighbors = slices.DeleteFunc(a.neighbors, func(other genesis.Participant) bool { return other == peer })
	a.sources = slices.DeleteFunc(a.sources, func(s *source) bool { return s.id == peer })
}

// classifyNeighbor makes peer a source exactly if it is a full node. Sources are in random order, which balances their load.
func (m *Machine) classifyNeighbor(peer genesis.Participant) {
	a := &m.announcer
	index, isFull := a.findSource(peer), m.peerConfig != nil && m.peerConfig.IsFull(peer)
	if isFull && index < 0 {
		a.sources = slices.Insert(a.sources, m.options.Random.IntN(len(a.sources)+1), &source{id: peer})
	} else if !isFull && index >= 0 {
		a.sources = slices.Delete(a.sources, index, index+1)
	}
}

func (a *announcer) findSource(peer genesis.Participant) int {
	return slices.IndexFunc(a.sources, func(s *source) bool { return s.id == peer })
}

// Receive takes a message of machine.ChannelResult. An error means that peer is faulty.
func (m *Machine) Receive(now time.Duration, peer genesis.Participant, message []byte) error {
	index := m.announcer.findSource(peer)
	if index < 0 {
		return nil
	}
	s, reader := m.announcer.sources[index], wire.NewReader(message)
	s.startEdit(reader.Uint64())
	s.read(reader)
	if err := reader.Finish(); err != nil {
		s.Indexes = 0
		return fmt.Errorf("announcement of results: %w", err)
	}
	s.messageCount++
	if s.messageCount <= maxPromptMessages {
		m.markDirty(now)
	}
	return nil
}

// offerPart makes a full node announce a part that it holds, unless it has announced a later round.
func (m *Machine) offerPart(part Blob) {
	a := &m.announcer
	if m.isFull && part.Round >= a.own.round && !a.own.contains(part) {
		a.own.startEdit(part.Round)
		a.own.Set(int(part.Index), part.Root)
		a.unsent = a.unsent.With(int(part.Index)) & a.own.Indexes
	}
}

// announceParts keeps the announced parts in memory until those of the next round replace them, and sends the new ones.
func (m *Machine) announceParts() {
	a := &m.announcer
	for index := range a.own.Indexes.All() {
		m.require(newPart(a.own.round, index, a.own.Values[index]), reasonAnnounced)
	}
	if a.unsent == 0 {
		return
	}
	isComplete := a.own.Indexes.Count() == GetPartCount(m.history.GetConfig(a.own.round))
	if !isComplete && !m.checkOrArmTimer(a.nextSendAt) {
		return
	}
	newParts, allParts := a.own.encode(a.unsent), a.own.encode(a.own.Indexes)
	for _, peer := range a.neighbors {
		if m.peerConfig.IsFull(peer) {
			m.ready.Send(peer, machine.ChannelResult, newParts)
		} else if isComplete {
			m.ready.Send(peer, machine.ChannelResult, allParts)
		}
	}
	a.unsent, a.nextSendAt = 0, m.now+timing.ResultAnnouncementInterval
}
