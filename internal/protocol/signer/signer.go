// Package signer decides whether a node's key may sign, so that an honest lab does not contradict a signature that its
// disk has lost, or one of another process with the same key.
//
// Each process draws a session, and registers it in every round until a decision names it. It may sign in round r if
// decision r-1 names its session. All processes of a key read the same decision, so that rule needs no reply and no timer.
// The model of round r belongs to the session that decision r names (model.go).
//
// A restarted process may also resume a round that names an earlier session of its own data directory. A copy of the
// directory has the same sessions, so a quorum must first confirm that it knows no other process in that round.
package signer

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/signing"
)

// ErrKeyInUse is the cause with which a node stops if another process runs with its key.
var ErrKeyInUse = errors.New("another process is running with this key")

// MaxMessageBytes bounds a message, call or reply on machine.ChannelSigner.
const MaxMessageBytes = 2 << 10

// state is the phase of a process. It returns to stateCheckingKey only while no decision has named its session.
type state uint8

const (
	stateCheckingKey state = iota
	stateRunning
	stateStopped
)

// Recovery is the operator's statement about the data directory.
type Recovery uint8

const (
	// RecoveryAutomatic derives the treatment from the data directory and peers.
	RecoveryAutomatic Recovery = iota
	// RecoveryRestored declares that the data directory comes from a backup. The key abstains as with an empty one.
	RecoveryRestored
	// RecoveryForceSigning ends an abstention. It is needed after more than f full nodes have lost their disks, and the
	// node may then contradict events that it no longer has.
	RecoveryForceSigning
)

// Options configures a Signer.
type Options struct {
	Key  *signing.PrivateKey
	Head catchup.Head
	// Record is the last Ready.Record, or nil if the data directory has none.
	Record   *Record
	Recovery Recovery
	// LockID, if not empty, identifies a lock that the process holds, and that no other can hold at the same time.
	LockID string
	// ConfirmStart, if set, is called before each registration, which supersedes other processes with the key. It returns
	// false if this process is about to exit.
	ConfirmStart func() bool
	// LastWALRound is the newest round that has a WAL, or 0.
	LastWALRound uint64
	// Random must differ between processes, and be unpredictable for peers.
	Random *rand.Rand
	// Tuning is optional.
	Tuning *timing.Parameters
}

// Ready is a Signer's output. Until its Record is durable, the driver must not execute the rest, nor act on a Permission.
type Ready struct {
	Record *Record
	machine.Output
	// MayDialNeighbors is set when the key check ends. An earlier link would replace that of a process that it is looking for.
	// SuspendDialing is set when the check starts again. MayDialNeighbors takes precedence.
	MayDialNeighbors, SuspendDialing bool
}

// Machine is what a node needs of a Signer. Test adversaries wrap it.
type Machine interface {
	machine.Machine[Ready]
	machine.Receiver
	Follow(now time.Duration, head catchup.Head, history catchup.State)
	HandleDecision(config *genesis.Config, decision certificate.Decision)
	OpenRound(round Round)
	HandleRoundOutput(now time.Duration, output consensus.Ready)
	CloseRound()
	AdoptsOwnEvents(round uint64) bool
	GetPermission() Permission
	GetDirectoryState(earlierLosses []Loss) DirectoryState
	ListLosses() []Loss
	RenewSession(now time.Duration)
	IsSessionRegistered() bool
	MaySignModel(session certificate.Session) bool
	GetOwnHeader() *certificate.Header
	GetRefusal() Refusal
	AnnounceAbsence(now time.Duration)
	SignHeader(payloadHash signing.Hash, claims certificate.Claims) (certificate.Header, bool)

	ServeCall(now time.Duration, peer genesis.Participant, data []byte) ([]byte, error)
	HandleCallResult(now time.Duration, result machine.CallResult)
	GetStopCause() error
	Close() *Record
}

// Signer lives as long as the process. It is not safe for concurrent use.
type Signer struct {
	options Options
	timing  *timing.Parameters
	head    catchup.Head
	history catchup.State
	role    catchup.Role
	// isFounder says that the node has waited for the quorum of round 1, which needs its online note.
	isFounder bool

	// currentThrough is the last round in which the history has been current.
	currentThrough uint64

	state     state
	stopCause error
	record    Record
	// isFirstStart says that the directory comes from init, and that no process with the key is known to have registered.
	isFirstStart    bool
	isRecordChanged bool
	// losses outlast the abstention.
	losses []Loss

	now       time.Duration
	isChanged bool
	ready     Ready
	wakeup    machine.Deadline
	queries   fetch.Queries[nodepb.SignerReply]
	neighbors []genesis.Participant

	keyCheck     keyCheck
	handover     handover
	registration registration
	absence      absence
	rounds       roundState
	registrar    registrar
}

var _ Machine = (*Signer)(nil)

// New returns a Signer. Its first inputs are the stored decisions from Options.LastWALRound on, for HandleDecision.
func New(now time.Duration, options Options) *Signer {
	s := &Signer{options: options, wakeup: machine.At(now), head: options.Head, registrar: registrar{}, timing: options.Tuning.Resolve()}
	s.queries.Timing = s.timing
	s.record = Record{NetworkID: s.head.Config.NetworkID, Cause: "the data directory was empty"}
	if options.Record != nil {
		s.record = *options.Record
	}
	if options.Recovery == RecoveryRestored {
		s.record.Sessions, s.record.Cause = nil, "the data directory was restored from a backup"
	}
	if options.Recovery != RecoveryAutomatic {
		s.record.StoppedSessions = nil
	}
	s.isFirstStart = s.record.Participant == nil && s.record.StoppedSessions != nil
	s.isRecordChanged = options.Record == nil || options.Recovery != RecoveryAutomatic
	s.rounds.lastWALRound = options.LastWALRound
	s.role, s.isChanged = catchup.FindRole(s.head.Config, options.Key.Public()), true
	s.startHandover()
	return s
}

// Follow takes the head and the state of the catch-up machine. It must precede OpenRound for the round after head.
func (s *Signer) Follow(now time.Duration, head catchup.Head, history catchup.State) {
	if history == s.history && head.CertifiedRound == s.head.CertifiedRound && head.GetDecidedRound() == s.head.GetDecidedRound() {
		return
	}
	if s.Tick(now); head.Config != s.head.Config {
		s.role = catchup.FindRole(head.Config, s.options.Key.Public())
	}
	s.head, s.history = head, history
	s.checkDirectory()
	s.followDecision()
	s.isFounder = s.isFounder || history == catchup.StateAwaitingQuorum
	if history == catchup.StateCurrent || history == catchup.StateOverdue {
		s.currentThrough = head.CertifiedRound + 1
	}
	s.registration.query.RetrySoon(now)
}

// Tick advances the time.
func (s *Signer) Tick(now time.Duration) { s.now, s.isChanged = max(s.now, now), true }

// GetNextTick returns when Tick and Ready are next due. It is valid after Ready.
func (s *Signer) GetNextTick() (time.Duration, bool) { return s.wakeup.Get() }

// HasReady reports whether Ready has work or output without a Tick.
func (s *Signer) HasReady() bool { return s.isChanged || s.isRecordChanged }

// Ready returns and clears the output.
func (s *Signer) Ready() Ready {
	if !s.HasReady() {
		return Ready{}
	}
	s.updateKeyCheck()
	s.updateRegistration()
	s.updateStandby()
	if s.GetPermission() > PermitNothing {
		s.rounds.lastWALRound = max(s.rounds.lastWALRound, s.rounds.open.Number)
	}
	if machine.Take(&s.isRecordChanged) {
		s.ready.Record = new(s.record)
	}
	s.wakeup = s.queries.IssueCalls(s.now, machine.ChannelSigner, &s.ready.Output)
	for _, timer := range [...]machine.Deadline{
		s.keyCheck.timeout, s.keyCheck.dialTime, s.registration.countTime, s.registration.replyTimeout, s.rounds.standbyEnd,
	} {
		s.wakeup.Merge(timer.Get())
	}
	s.isChanged = false
	return machine.Take(&s.ready)
}

func (s *Signer) stop(cause error) {
	s.registration.query.Cancel()
	s.keyCheck.query.Cancel()
	s.state, s.stopCause = stateStopped, cause
}

// GetStopCause returns nil, or the ErrKeyInUse with which the process must exit.
func (s *Signer) GetStopCause() error { return s.stopCause }

// Close ends all signing. It returns the Record to store once every signed message is durable, or nil.
func (s *Signer) Close() *Record {
	if s.state = stateStopped; s.registration.Round == 0 {
		return nil
	}
	record := s.record
	record.StoppedSessions = slices.DeleteFunc(slices.Clone(record.Sessions), func(session certificate.Session) bool {
		return s.isUncertain(s.head.CertifiedRound+1, session)
	})
	return &record
}

// AddPeer takes a peer that has become a neighbour for PurposeGossip or PurposeLight.
func (s *Signer) AddPeer(now time.Duration, peer genesis.Participant) {
	s.RemovePeer(now, peer)
	s.neighbors = append(s.neighbors, peer)
	// An earlier process with either key has the same neighbours, and stops when they show it a later one.
	s.sendRegistration(peer, s.registrar.getLab(peer).latest)
	if s.head.Config.IsFull(peer) && !s.isRecordChanged {
		s.sendRegistration(peer, s.registration.Registration)
	}
}

// RemovePeer takes a peer that is a neighbour for neither purpose.
func (s *Signer) RemovePeer(now time.Duration, peer genesis.Participant) {
	s.Tick(now)
	s.neighbors = slices.DeleteFunc(s.neighbors, func(id genesis.Participant) bool { return id == peer })
}

func (s *Signer) sendMessage(peer genesis.Participant, message *nodepb.SignerMessage) {
	s.ready.Send(peer, machine.ChannelSigner, nodepb.Encode(message))
}
