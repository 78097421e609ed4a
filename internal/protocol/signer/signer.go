// Package signer decides whether a node's key may sign, so that an honest lab does not contradict a signature that its
// disk has lost, or one of another process with the same key.
//
// Each process registers a session with a quorum of full nodes before it signs. The replies reveal sessions and
// messages of the key that the data directory lacks, and bound the rounds in which any earlier process has signed.
// Full nodes show the session to an earlier process that still runs, which then stops.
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
const MaxMessageBytes = 1 << 10

// state is the progress of a process towards signing. The Record then says in which rounds it still must not.
//
//	From          Event                                                         To
//	checkingKey   No neighbour of the key proves that it runs                   catchingUp
//	checkingKey,
//	catchingUp    One does, before the first session                            stopped
//	catchingUp    The config changes before the first session                   checkingKey
//	catchingUp    The history is current, or a stalled round may need the node  registering
//	registering   Enough full nodes have answered                               registered
//	registering   The first one meets a greater session                         catchingUp, with a greater one
//	registering,
//	registered    The history is no longer current, or an own message or a
//	              lesser session is unknown                                     catchingUp
//	any           A greater session appears within SlowCallAge of the first
//	              registration, once                                            catchingUp, with a greater one
//	any           One appears later, and a quorum then shows that it is at a    catchingUp, with a greater one
//	              minority, unless that has happened before
//	any           A greater session appears otherwise                           stopped
type state uint8

const (
	stateCheckingKey state = iota
	stateCatchingUp
	stateRegistering
	stateRegistered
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
	// Record is the last Ready.Record, or nil if the data directory has none. Registry is the last Ready.Registry.
	Record   *Record
	Registry []byte
	Recovery Recovery
	// LockID, if not empty, identifies a lock that the process holds, and that no other can hold at the same time.
	LockID string
	// ConfirmStart, if set, is called before each registration, which supersedes other processes with the key. It returns
	// false if this process is about to exit.
	ConfirmStart func() bool
	// LastWALRound is the newest round that has a WAL, or 0.
	LastWALRound uint64
	// KeyCheckPeers are full nodes to which a running process with the key would be connected.
	KeyCheckPeers []genesis.Participant
	// Random must differ between processes, and be unpredictable for peers.
	Random *rand.Rand
	// Tuning is optional.
	Tuning *timing.Parameters
}

// Ready is a Signer's output. Until its Record is durable, the driver must not execute the rest, nor act on a Permission.
type Ready struct {
	Record *Record
	machine.Output
	// Registry, if not nil, is to be stored in the background. HandleRegistrySaved reports the end of the attempt.
	Registry []byte
	// MayDialNeighbors is set when the key check ends. An earlier link would replace that of a process that it is looking for.
	// SuspendDialing is set when the check starts again. MayDialNeighbors takes precedence.
	MayDialNeighbors, SuspendDialing bool
	// Stop, if not nil, wraps ErrKeyInUse. The process must exit.
	Stop error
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
	GetOwnHeader() *certificate.Header
	GetRefusal() Refusal
	SignHeader(payloadHash signing.Hash, claims certificate.Claims) (certificate.Header, bool)

	ServeCall(now time.Duration, peer genesis.Participant, data []byte) ([]byte, error)
	HandleCallResult(now time.Duration, result machine.CallResult)
	HandleRegistrySaved(now time.Duration, err error)
	HasSavedSessions(peer genesis.Participant) bool
	CheckRivalSession() error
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

	state  state
	record Record
	// startMode is the Mode with which the process started.
	startMode       Mode
	isRecordChanged bool

	// startTime is that of the process, and certifiedAt when head.CertifiedRound last changed.
	startTime   time.Duration
	certifiedAt machine.Deadline

	now       time.Duration
	isChanged bool
	ready     Ready
	wakeup    machine.Deadline
	queries   fetch.Queries[nodepb.SignerReply]
	neighbors []genesis.Participant

	keyCheck     keyCheck
	registration registration
	rounds       roundState
	registrar    registrar
}

var _ Machine = (*Signer)(nil)

// New returns a Signer. Its first inputs are the stored decisions after Options.LastWALRound, for HandleDecision.
func New(now time.Duration, options Options) *Signer {
	s := &Signer{options: options, startTime: now, wakeup: machine.At(now), head: options.Head, registrar: newRegistrar(options.Registry)}
	s.timing = options.Tuning.Resolve()
	s.queries.Timing = s.timing
	s.record = Record{NetworkID: s.head.Config.NetworkID, Mode: ModeRecovering, Cause: "the data directory was empty"}
	if options.Record != nil {
		s.record = *options.Record
	}
	switch options.Recovery {
	case RecoveryRestored:
		s.record.Mode, s.record.Cause = ModeRecovering, "the data directory was restored from a backup"
	case RecoveryForceSigning:
		s.record.Mode, s.record.Cause = ModeActive, ""
		s.record.AbstainThrough = 0
	}
	s.startMode, s.isRecordChanged = s.record.Mode, options.Record == nil || options.Recovery != RecoveryAutomatic
	s.rounds.lastWALRound = options.LastWALRound
	s.role, s.isChanged = catchup.FindRole(s.head.Config, options.Key.Public()), true
	return s
}

// Follow takes the head and the state of the catch-up machine. It must precede OpenRound for the round after head.
func (s *Signer) Follow(now time.Duration, head catchup.Head, history catchup.State) {
	if history == s.history && head.CertifiedRound == s.head.CertifiedRound && head.GetDecidedRound() == s.head.GetDecidedRound() {
		return
	}
	s.Tick(now)
	isNewConfig := head.Config != s.head.Config
	if head.CertifiedRound != s.head.CertifiedRound {
		s.certifiedAt = machine.At(s.now)
	}
	s.recordHistoryState(history)
	s.head, s.history = head, history
	s.isFounder = s.isFounder || history == catchup.StateAwaitingQuorum
	if isNewConfig {
		s.role = catchup.FindRole(head.Config, s.options.Key.Public())
	}
	if history != catchup.StateCurrent || isNewConfig && s.state == stateRegistering {
		s.suspendRegistration()
	}
	s.registration.query.RetrySoon(now)
	s.extendAuthorization()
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
	s.updateShortAbstention()
	s.updateStandby()
	s.saveRegistry()
	if machine.Take(&s.isRecordChanged) {
		s.ready.Record = new(s.record)
	}
	s.wakeup = s.queries.IssueCalls(s.now, machine.ChannelSigner, &s.ready.Output)
	for _, timer := range [...]machine.Deadline{
		s.keyCheck.timeout, s.registration.countTime, s.registration.retryTime, s.registration.replyTimeout,
		s.rounds.standbyEnd, s.registrar.saveTime, s.registration.shortAbstention.timeout,
		s.keyCheck.dialTime, s.keyCheck.search.timeout,
	} {
		s.wakeup.Merge(timer.Get())
	}
	s.isChanged = false
	return machine.Take(&s.ready)
}

func (s *Signer) stop(cause error) {
	s.registration.query.Cancel()
	s.keyCheck.cancelQueries()
	s.state, s.ready.Stop = stateStopped, cause
}

// Close ends all signing. It returns the Record to store once every signed message is durable, or nil.
func (s *Signer) Close() *Record {
	s.state = stateStopped
	if s.record.Mode != ModeActive {
		return nil
	}
	s.record.Mode = s.startMode
	if s.registration.hasCompleted {
		s.record.Mode = ModeStopped
	}
	return new(s.record)
}

// AddPeer takes a peer that has become a neighbour for PurposeGossip or PurposeLight.
func (s *Signer) AddPeer(now time.Duration, peer genesis.Participant) {
	s.RemovePeer(now, peer)
	s.neighbors = append(s.neighbors, peer)
	// The own session also reaches full nodes that have lost their registry or joined later.
	message := &nodepb.SignerMessage{RecipientSessions: s.listSessions(peer)}
	if s.registration.hasCompleted && s.head.Config.IsFull(peer) {
		message.SenderSession = s.registration.session.encode()
	}
	if message.SenderSession != nil || message.RecipientSessions != nil {
		s.sendMessage(peer, message)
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
