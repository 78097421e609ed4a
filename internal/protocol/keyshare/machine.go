// Package keyshare lets an update count although its lab is gone at the closing, when it would reveal its seal key.
//
// The lab splits the key among the full nodes, masks each share with a pad that only it and that node can derive, and deposits
// the list of masked shares at a few random full nodes. If the key is still missing after the closing, every full node releases
// its pad in a note. Each holder of the list then reconstructs the key from f+1 pads, and gossips it as the lab would have. So f nodes
// learn nothing before the closing, a wrong list costs only its lab's update, and a round without failures releases nothing.
// See journal/key-shares.md.
package keyshare

import (
	"math/rand/v2"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

// Key is a reconstructed reveal, which the caller has yet to verify.
type Key struct {
	Participant genesis.Participant
	Reveal      update.Reveal
}

// Ready is a Machine's output. All but Output concerns the open round.
type Ready struct {
	machine.Output
	// Release, if not nil, is to be gossiped as a note.
	Release []byte
	Keys    []Key
	// Arriving lists the labs for whose key enough pads have just been released.
	Arriving []genesis.Participant
}

// RoundOptions configures a round.
type RoundOptions struct {
	certificate.RoundContext
	Self   genesis.Participant
	Layout *availability.Layout
	// GetLag returns the overload signal of a full node. It is nil on a light node.
	GetLag func() time.Duration
}

// Protocol is the part of Machine that a node drives. Test networks wrap it in Byzantine implementations.
type Protocol interface {
	machine.Machine[Ready]
	OpenRound(now time.Duration, options RoundOptions)
	CloseRound()
	HandleCallResult(now time.Duration, result machine.CallResult)

	Deposit(now time.Duration, reveal update.Reveal)
	CollectReceipts(now time.Duration, payloadHash signing.Hash)
	IsStored(ownStripes availability.StripeSet) bool

	AddList(lab genesis.Participant, list []byte) (isNew bool, err error)
	MarkClosed(now time.Duration)
	AddTimely(now time.Duration, lab genesis.Participant)
	AddKey(lab genesis.Participant)
	AddRelease(creator genesis.Participant, body []byte)
}

// Machine lives as long as its process. Every method but OpenRound and those of machine.Machine requires an open round.
// It is not safe for concurrent use.
type Machine struct {
	options Options
	queries fetch.Queries[Reply]
	// sharedSecrets holds the results of the key agreements with the members of config.
	sharedSecrets map[signing.PublicKey]signing.Hash
	config        *genesis.Config

	round *round
	ready Ready
	// nextCalls is when the queries are due.
	nextCalls machine.Deadline
}

type round struct {
	RoundOptions
	scheme
	timing timing.Schedule
	deposit
	recovery
}

// Options configures a Machine.
type Options struct {
	Key *signing.PrivateKey
	// Random must be unpredictable for peers.
	Random *rand.Rand
	// Tuning is optional.
	Tuning *timing.Parameters
}

// New returns a Machine without a round.
func New(options Options) *Machine {
	return &Machine{options: options, queries: fetch.Queries[Reply]{Timing: options.Tuning}}
}

// OpenRound closes the open round and opens another.
func (m *Machine) OpenRound(now time.Duration, options RoundOptions) {
	m.CloseRound()
	if m.config != options.Config {
		m.config, m.sharedSecrets = options.Config, map[signing.PublicKey]signing.Hash{}
	}
	m.round = &round{
		RoundOptions: options, scheme: newScheme(options.RoundContext), timing: m.options.Tuning.GetSchedule(options.Config, options.PeriodState),
		recovery: recovery{labs: make([]labState, len(options.Config.Members))},
	}
}

// CloseRound discards the open round, if any, and its pending output.
func (m *Machine) CloseRound() {
	if r := machine.Take(&m.round); r != nil {
		r.depositQuery.Cancel()
		for _, query := range r.receiptQueries {
			query.Cancel()
		}
	}
	m.ready = Ready{Output: m.ready.Output}
}

// derivePad returns the pad of recipient's share of lab's key. One of the two is this node.
func (m *Machine) derivePad(lab, recipient genesis.Participant) pad {
	other := m.config.Members[lab].PublicKey
	if lab == m.round.Self {
		other = m.config.Members[recipient].PublicKey
	}
	secret, isKnown := m.sharedSecrets[other]
	if !isKnown {
		secret = m.options.Key.DeriveSharedSecret(other)
		m.sharedSecrets[other] = secret
	}
	return m.round.derivePad(lab, recipient, secret)
}

// HandleCallResult takes the outcome of one of Ready.Calls, also of a closed round.
func (m *Machine) HandleCallResult(now time.Duration, result machine.CallResult) {
	var reply *Reply
	if result.Err == nil {
		reply = decodeReply(result.Response)
	}
	m.queries.HandleReply(now, result.ID, result.Peer, reply)
	m.nextCalls.Arm(now)
}

// Tick runs the timers that are due.
func (m *Machine) Tick(now time.Duration) {
	if m.round != nil {
		m.releasePads(now)
		m.repeatReceiptQuery(now)
	}
	m.nextCalls = m.queries.IssueCalls(now, machine.ChannelShares, &m.ready.Output)
}

// GetNextTick returns the time at which the Machine needs Tick.
func (m *Machine) GetNextTick() (at time.Duration, isSet bool) {
	next := m.nextCalls
	if r := m.round; r != nil {
		next.Merge(r.nextRelease.Get())
		next.Merge(r.nextReceiptQuery.Get())
	}
	return next.Get()
}

// HasReady reports whether Ready has output.
func (m *Machine) HasReady() bool { return machine.IsPending(&m.ready) }

// Ready returns and clears the output.
func (m *Machine) Ready() Ready { return machine.Take(&m.ready) }
