package aggregation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// maxPromptMessages bounds the announcements of one neighbour, per new certificate, on which a node acts at once.
// It covers one per part of two tables. Further ones are only decoded, and take effect with the next other input.
const maxPromptMessages = 2*availability.MaxStripeCount + 1

// minEarlyAggregateBytes is below the size of the aggregates of which holders announce early results.
const minEarlyAggregateBytes = 20 << 20

// announcement is the parts of its latest aggregate that a full node serves. A message adds to the earlier ones of its round:
//
//	round (8) | rootSet
//
// A message without roots says that the node has decided the round, and applies the announced aggregate.
type announcement struct {
	round uint64
	rootSet
	// corrected holds the parts for which a message has replaced another root of round.
	corrected availability.StripeSet
	// isApplied is true if the last message had no roots.
	isApplied bool
	// aggregateRoot and parts cache the result of getAggregate.
	aggregateRoot signing.Hash
	parts         []Blob
}

// startEdit prepares a for further roots of round.
func (a *announcement) startEdit(round uint64) {
	if a.round != round {
		a.round, a.indexes, a.corrected = round, 0, 0
	}
	a.parts, a.isApplied = nil, false
}

// getAggregate returns the announced aggregate of round, or no parts unless all are announced.
func (a *announcement) getAggregate(config *genesis.Config, round uint64) (signing.Hash, []Blob) {
	if a.round != round {
		return signing.Hash{}, nil
	}
	if a.parts == nil && a.indexes == availability.GetAllStripes(GetPartCount(config)) {
		a.parts = ListParts(round, a.values[:a.indexes.Count()])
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

func (a *announcement) add(message []byte) error {
	reader := wire.NewReader(message)
	a.startEdit(reader.Uint64())
	previous := a.rootSet
	a.read(reader)
	a.isApplied = len(message) == len(a.encode(0))
	for index := range previous.indexes.All() {
		if previous.values[index] != a.values[index] {
			a.corrected = a.corrected.With(index)
		}
	}
	if err := reader.Finish(); err != nil {
		a.indexes, a.corrected = 0, 0
		return fmt.Errorf("announcement of results: %w", err)
	}
	return nil
}

// CheckAnnouncement returns an error unless message is a valid one of machine.ChannelResult.
func CheckAnnouncement(message []byte) error { return new(announcement).add(message) }

// source is a neighbour that is a full node.
type source struct {
	id genesis.Participant
	announcement
	// attested holds the parts of its attestations, which it serves before it announces them.
	attested     announcement
	messageCount int
	// hedgedAt is when hedgeRequests last chose it.
	hedgedAt time.Duration
}

func (s *source) serves(blob Blob) bool { return s.contains(blob) || s.attested.contains(blob) }

// announcer tells the neighbours of each part as the node gets it.
type announcer struct {
	neighbors []genesis.Participant
	sources   []*source

	own announcement
	// unsent are the parts of own that are announced at nextSendAt.
	unsent     availability.StripeSet
	nextSendAt time.Duration
}

// AddPeer reports a new neighbour of machine.PurposePayload.
func (m *Machine) AddPeer(now time.Duration, peer genesis.Participant) {
	m.markDirty(now)
	a := &m.announcer
	a.neighbors = append(a.neighbors, peer)
	m.classifyNeighbor(peer)
	if a.own.indexes != 0 && a.own.round > m.certifiedRound {
		m.ready.Send(peer, machine.ChannelResult, a.own.encode(a.own.indexes))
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
	s := m.announcer.sources[index]
	if err := s.add(message); err != nil {
		return err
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
		a.own.set(int(part.Index), part.Root)
		a.unsent = a.unsent.With(int(part.Index)) & a.own.indexes
	}
}

// announceParts keeps the announced parts in memory until those of the next round replace them, and sends the new ones.
func (m *Machine) announceParts() {
	a := &m.announcer
	for index := range a.own.indexes.All() {
		m.require(newPart(a.own.round, index, a.own.values[index]), reasonAnnounced)
	}
	if a.unsent != 0 && m.checkOrArmTimer(a.nextSendAt) {
		m.sendAnnouncement(a.unsent)
		a.unsent, a.nextSendAt = 0, m.now+m.timing.BatchDelay
	}
	if a.unsent == 0 && !a.own.isApplied && a.own.round > m.certifiedRound && m.round != nil {
		if root, parts := a.own.getAggregate(m.round.config, a.own.round); root == m.model.aggregateRoot && m.areLarge(parts) {
			m.sendAnnouncement(0)
			a.own.isApplied = true
		}
	}
}

func (m *Machine) sendAnnouncement(indexes availability.StripeSet) {
	message := m.announcer.own.encode(indexes)
	for _, peer := range m.announcer.neighbors {
		m.ready.Send(peer, machine.ChannelResult, message)
	}
}

// findAppliedAggregate returns the parts of round that more than f full nodes apply, and so a correct one, or nil.
func (m *Machine) findAppliedAggregate(round uint64) []Blob {
	config, counts := m.history.GetConfig(round), map[signing.Hash]int{}
	for _, s := range m.announcer.sources {
		if !s.isApplied || !config.IsFull(s.id) {
			continue
		}
		if root, parts := s.getAggregate(config, round); parts != nil {
			if counts[root]++; counts[root] > config.FaultBound() {
				return parts
			}
		}
	}
	return nil
}

// prefetch holds the roots that a node downloads before anything vouches for them. Those in corrected are final.
type prefetch struct {
	rootSet
	corrected availability.StripeSet
}

// prefetchParts downloads the first root that a neighbour announces for each of indexes, and then, if that may be an early result,
// the first correction. Faulty neighbours can therefore waste at most the bytes of one aggregate, or of two large ones (journal/overlapped-tail.md).
func (m *Machine) prefetchParts(round uint64, indexes availability.StripeSet, prefetched *prefetch) {
	for _, source := range m.announcer.sources {
		if source.round == round {
			corrected := indexes & source.corrected &^ prefetched.corrected
			if corrected != 0 && !m.mayHaveEarlyResults(round) {
				corrected = 0
			}
			for index := range (indexes&source.indexes&^prefetched.indexes | corrected).All() {
				prefetched.set(index, source.values[index])
			}
			prefetched.corrected |= corrected
		}
	}
	for index := range (indexes & prefetched.indexes).All() {
		m.require(newPart(round, index, prefetched.values[index]), reasonAnnounced)
	}
}

func (m *Machine) mayHaveEarlyResults(round uint64) bool {
	return m.history.GetBlobSize(newPart(round, 0, signing.Hash{}))*int64(GetPartCount(m.history.GetConfig(round))) >= minEarlyAggregateBytes
}
