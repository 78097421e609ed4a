// Package dispersal moves sealed payloads from labs to the holders of their stripes. It is a deterministic state machine
// that sees only the identities of chunks and segments; package chunkstore executes its jobs.
//
// Neighbours announce the chunks that they store and request the segments that they lack. One rule says what a full node fetches:
// first the stripes for which it is needed, and then, instead of idling, the piece in whose stripe it ranks best among
// those that still lack enough endorsements. After its cut it does the same for attestations.
package dispersal

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/straggler"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/update"
)

// Send is the job of sending stored segments to a neighbour, in order. It has no result.
type Send struct {
	Peer     genesis.Participant
	Segments []update.SegmentID
}

// Audit is the job of making stored pieces durable and auditing them, or without Stripes of auditing the header.
// Its result is Round.HandleAudit.
type Audit struct {
	Header  certificate.Header
	Stripes availability.StripeSet
}

// Key is the reveal of one payload.
type Key struct {
	update.ID
	Reveal update.Reveal
}

// Jobs is the work on the bytes of the open round.
type Jobs struct {
	// Expected lists the payloads whose chunks may be stored from now on. It and Keys take effect before anything else.
	Expected []update.ID
	Keys     []Key
	Sends    []Send
	Audits   []Audit
	// FlushVerdicts says that no further piece is expected soon, so that the unsent verdicts should not wait.
	FlushVerdicts bool
}

// Ready is a Machine's output. All but Output and Measurements concerns the open round.
type Ready struct {
	machine.Output
	Jobs
	// Reveals are to be gossiped. Each comes from its own lab.
	Reveals []Key
	// ProgressNote, if not nil, is to be gossiped as a note.
	ProgressNote []byte
	// Unavailable lists the updates to refuse because they have stalled, and Abandoned those for which the cut must no longer wait.
	Unavailable []certificate.Header
	Abandoned   []genesis.Participant
	// Complete, if not nil, is the new set of stripes of which the node has every piece and key that SetDemand's table accepts.
	Complete *availability.StripeSet
	// Early, if not nil, replaces the previous one. There is none after SetDemand.
	Early *EarlyStripes
	// Measurements, if not nil, replaces the stored record for SetMeasurements.
	Measurements []byte
	// Closed says that a light node has verified a proof that the round is closed.
	Closed bool
}

// Protocol is the part of Machine that a node drives. Test networks wrap it in Byzantine implementations.
type Protocol interface {
	machine.Machine[Ready]
	machine.Receiver
	SetConfig(config *genesis.Config, fixedRing *availability.Layout, self genesis.Participant)
	SetMeasurements(Measurements)
	IsSlowPeer(peer genesis.Participant) bool
	GetPeriodRequest(tuning *timing.Parameters, config *genesis.Config, state certificate.PeriodState) uint8
	OpenRound(now time.Duration, options RoundOptions) *Round
	CloseRound()
}

// Machine holds what outlives a round: the neighbours and the measurements of the link. It is not safe for concurrent use.
type Machine struct {
	random *rand.Rand
	round  *Round
	ready  Ready
	neighborSet
	// saved is the last Ready.Measurements.
	measurements, saved Measurements
	// ownTransferTime is the TransferTime that this process has measured as a full node, and reports to its neighbours.
	// restoredTransferTime is that of SetMeasurements.
	ownTransferTime, restoredTransferTime time.Duration
	// uploadTime is the duration of the last own upload, or 0.
	uploadTime time.Duration
	// measuredMbit is the highest download rate that the open round has measured, or 0. The next round starts with it.
	measuredMbit float64
	stragglers   straggler.History
	load         loadHistory
	// avoidedUntil holds the first round in which a slow receiver gets first copies again.
	avoidedUntil map[genesis.Participant]uint64
}

// New returns a Machine without neighbours. random decides the order in which it tries further ones.
func New(random *rand.Rand) *Machine {
	return &Machine{random: random, stragglers: straggler.History{}, avoidedUntil: map[genesis.Participant]uint64{}}
}

// SetConfig chooses the neighbours, from which the node downloads models, until it opens a round.
func (m *Machine) SetConfig(config *genesis.Config, fixedRing *availability.Layout, self genesis.Participant) {
	if m.round == nil {
		m.setBaseNeighbors(config, fixedRing, self)
	}
}

// OpenRound closes the open round and opens another.
func (m *Machine) OpenRound(now time.Duration, options RoundOptions) *Round {
	m.CloseRound()
	maps.DeleteFunc(m.avoidedUntil, func(_ genesis.Participant, round uint64) bool { return round <= options.Round })
	m.setBaseNeighbors(options.Config, options.Layout, options.Self)
	m.round = newRound(now, m, options)
	if m.round.isFull() && m.ownTransferTime > 0 {
		m.round.advisor.transferTimes = []time.Duration{m.ownTransferTime}
	}
	for _, id := range m.connected {
		m.round.addPeer(now, id)
	}
	return m.round
}

// CloseRound discards the open round, if any, and its pending output. The caller must not use that Round afterwards.
func (m *Machine) CloseRound() {
	if m.round != nil {
		m.round.publisher.avoidSlowReceivers()
		m.round.recordLoad()
		m.round.deliveries.recordStragglers()
	}
	m.round, m.ready = nil, Ready{Output: m.ready.Output, Measurements: m.ready.Measurements}
}

// AddPeer reports a new neighbour of machine.PurposePayload.
func (m *Machine) AddPeer(now time.Duration, id genesis.Participant) {
	m.connected = append(m.connected, id)
	if m.round != nil {
		m.round.addPeer(now, id)
	}
}

// RemovePeer reports that the link to a neighbour is closed.
func (m *Machine) RemovePeer(now time.Duration, id genesis.Participant) {
	m.connected = slices.DeleteFunc(m.connected, func(other genesis.Participant) bool { return other == id })
	if m.round != nil {
		m.round.removePeer(now, id)
	}
}

// Receive handles a message of machine.ChannelPayloadControl. An error means that the peer is faulty.
// A message of another round is dropped: whoever opens the round later sends a hello, and the other replies with its state.
func (m *Machine) Receive(now time.Duration, id genesis.Participant, data []byte) error {
	message, err := DecodeMessage(data)
	if r := m.round; err == nil && r != nil && r.Round == message.Round && r.findPeer(id) != nil {
		err = r.receiveMessage(now, r.findPeer(id), &message)
	}
	if err != nil {
		return fmt.Errorf("payload control message: %w", err)
	}
	return nil
}

// GetNextTick returns the time at which the Machine needs Tick.
func (m *Machine) GetNextTick() (at time.Duration, ok bool) {
	if m.round == nil {
		return 0, false
	}
	next := m.round.nextStep
	next.Merge(m.round.nextPoll.Get())
	return next.Get()
}

// Tick runs the timers that are due.
func (m *Machine) Tick(now time.Duration) {
	if m.round != nil {
		m.round.runTimers(now)
	}
}

// Ready returns and clears the output.
func (m *Machine) Ready() Ready { return machine.Take(&m.ready) }
