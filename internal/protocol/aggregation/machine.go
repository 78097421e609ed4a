// Package aggregation is the state machine that takes a node from a round's table to its certified model.
//
// A full node computes the results of the stripes that it holds and attests their roots (round.go, attestation.go),
// downloads the other results (announcement.go, download.go), applies the aggregate (model.go, checkpoint.go) and signs the model
// (certificate.go, recovery.go). Every other node downloads what the certificate names. All of this starts before it is known
// to be needed: results are computed for the expected table, and downloaded before they are certified. Nothing is
// applied before the decision.
//
// The package is deterministic and sees no bytes of a model: package modelstore executes its Jobs.
package aggregation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/signing"
)

// History reads the certified chain.
type History interface {
	// GetConfig returns the config of a round up to the first without a certified model. Round 0 has that of round 1.
	GetConfig(round uint64) *genesis.Config
	// GetModel returns the certified statement of a round, or for round 0 the result of GetInitialStatement.
	GetModel(round uint64) (certificate.ModelStatement, error)
	// GetBlobSize returns the bytes of a blob of a round that GetConfig covers.
	GetBlobSize(Blob) int64
}

// GetInitialStatement returns the result of History.GetModel for round 0.
func GetInitialStatement(config *genesis.Config) (statement certificate.ModelStatement) {
	statement.SetFragmentHashes(config.InitialFragmentHashes())
	return statement
}

// Options configures a Machine.
type Options struct {
	History History
	Key     signing.PublicKey
	// Model is the certified model that the executor holds at the start, or nil.
	Model *Model
	// PartialCheckpointRound, if not 0, is that of a checkpoint of which an earlier process has stored some fragments.
	PartialCheckpointRound uint64
	Random                 *rand.Rand
	// IsSlowPeer, which may be nil, reports the full nodes that are asked for a blob only if no other can be.
	IsSlowPeer func(genesis.Participant) bool
	// MaySignModel, if set, reports whether the node signs the model statements and skip messages of the open round, whose
	// decision names session for its key.
	MaySignModel func(session certificate.Session) bool
	// Tuning is optional.
	Tuning *timing.Parameters
}

// Demand says which pieces a full node should fetch once it has a table.
type Demand struct {
	Round uint64
	// Table is the expected table, or if IsDecided the decided one.
	Table     certificate.Table
	IsDecided bool
	// Stripes are those that lack enough matching attestations, and whose result the node has not computed.
	Stripes availability.StripeSet
	// Attestations stays current until the next Demand.
	Attestations Attestations
}

// Note is an own note for gossip to sign and publish in the open round.
type Note struct {
	Kind gossip.NoteKind
	Body []byte
}

// Ready is the output since the previous call of Machine.Ready.
type Ready struct {
	machine.Output
	Jobs
	// Demand, if set, replaces the previous one.
	Demand *Demand
	Notes  []Note
	// Certificate is the open round's model certificate, to be added to the chain.
	Certificate *certificate.Model
	// WrongModel is a model that the node computed, and has discarded because another one is certified.
	WrongModel *Model
}

// Machine lives as long as its node. It is not safe for concurrent use.
type Machine struct {
	options Options
	history History
	timing  *timing.Parameters

	now time.Duration
	// isDirty is true if an input may allow progress. Ready then runs advance.
	isDirty  bool
	nextTick machine.Deadline
	ready    Ready

	certifiedRound uint64
	// decision is the certified one of round certifiedRound+1, or nil.
	decision *certificate.Decision
	// certified caches the statement of the round that the node is following.
	certified certificate.ModelStatement
	// peerConfig is nil until the node may contact peers.
	peerConfig *genesis.Config
	isFull     bool

	// round is nil unless the node is a full node with an open round.
	round      *round
	model      modelProgress
	announcer  announcer
	downloader downloader
	retrievals []retrieval
}

// New returns a Machine that does nothing before SetPeerConfig.
func New(options Options) *Machine {
	m := &Machine{options: options, history: options.History, timing: options.Tuning.Resolve()}
	m.downloader = m.newDownloader()
	if options.Model != nil {
		m.model = modelProgress{state: stateHolding, Model: *options.Model}
		m.certifiedRound = options.Model.Round
	}
	return m
}

// SetHead reports the durable end of the chain. decision is that of round certifiedRound+1, or nil.
func (m *Machine) SetHead(now time.Duration, certifiedRound uint64, decision *certificate.Decision) {
	m.markDirty(now)
	m.certifiedRound, m.decision = certifiedRound, decision
	for _, source := range m.announcer.sources {
		source.messageCount = 0
	}
	if decision != nil {
		m.Decide(now, *decision)
	}
}

// SetPeerConfig sets the roster whose full nodes the node downloads from. otherSources are the full nodes of the rosters
// before and after it, which may hold the only copies of the model at a change and of older files.
func (m *Machine) SetPeerConfig(now time.Duration, config *genesis.Config, otherSources []genesis.Participant) {
	m.markDirty(now)
	self, isMember := config.FindParticipant(m.options.Key)
	if m.peerConfig == nil {
		m.downloader.flow = m.newFlowControl(len(config.FullNodes), getWindowUnit(config))
	}
	m.peerConfig, m.isFull, m.downloader.lightLoad = config, isMember && config.IsFull(self), newLightLoad(config)
	m.downloader.queueTime = min(m.downloader.lightLoad.estimateQueueTime(), m.timing.BlobCallTimeout)
	m.downloader.flow.SetMinTimeout(max(m.downloader.queueTime, m.timing.RequestTimeout))
	sources := slices.Compact(slices.Sorted(slices.Values(slices.Concat(config.FullNodes, otherSources))))
	others := slices.DeleteFunc(sources, func(peer genesis.Participant) bool { return isMember && peer == self })
	m.downloader.rotation, m.downloader.extraPeers = fetch.NewRotation(others, m.options.Random), nil
	for _, peer := range slices.Clone(m.announcer.neighbors) {
		m.classifyNeighbor(peer)
	}
}

// Tick runs the timers. Call it at GetNextTick.
func (m *Machine) Tick(now time.Duration) {
	if m.nextTick.Expire(now) {
		m.markDirty(now)
	}
}

// GetNextTick returns the time of the next timer, as of the last Ready.
func (m *Machine) GetNextTick() (at time.Duration, ok bool) { return m.nextTick.Get() }

// HasReady reports whether Ready has work or output without a Tick.
func (m *Machine) HasReady() bool {
	return m.isDirty && m.peerConfig != nil || machine.IsPending(&m.ready)
}

// Ready acts on the inputs so far, and returns and clears the output.
func (m *Machine) Ready() Ready {
	if m.isDirty && m.peerConfig != nil {
		m.advance()
	}
	return machine.Take(&m.ready)
}

// advance derives all work from the current state. Each step names the blobs that it needs with require; any other blob
// is released. So a new table, certificate or checkpoint needs no code to cancel the work for the old one.
func (m *Machine) advance() {
	m.isDirty = false
	m.nextTick.Clear()
	if m.round != nil {
		m.advanceResults()
		m.advanceSkip()
	}
	m.advanceModel()
	if m.round != nil {
		m.advanceCertificate()
	}
	m.advanceRetrievals()
	m.announceParts()
	m.advanceDownloads()
}

// markDirty starts an input. If a timer is overdue by CallTimeout, the process was paused, and the replies that have waited
// for it are no latency samples (journal/bugs/bug-pause-raises-blob-timeout.md).
func (m *Machine) markDirty(now time.Duration) {
	if m.nextTick.IsDue(now - m.timing.CallTimeout) {
		m.downloader.flow.ResetLatency(now)
		m.downloader.retrievalFlow.ResetLatency(now)
	}
	m.now, m.isDirty = now, true
}

// checkOrArmTimer reports whether the time at has come, and otherwise requests a Tick for it.
func (m *Machine) checkOrArmTimer(at time.Duration) bool {
	if m.now < at {
		m.nextTick.Arm(at)
	}
	return m.now >= at
}
