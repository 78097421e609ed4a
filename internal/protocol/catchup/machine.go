// Package catchup keeps a node's certified history equal to the network's. It spreads and fetches certificates,
// decides whether the node is current, samples the deadline, delivers headers, and turns conflicting headers into evidence.
//
// A peer's claim about its progress has no effect but a request: only verified certificates extend the history.
// Only the claims of f+1 full nodes lower the deadline.
package catchup

import (
	"math/rand/v2"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/protocol/roundclock"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/signing"
)

// Options configures a Machine.
type Options struct {
	Key    signing.PublicKey
	Store  Store
	Head   Head
	Random *rand.Rand
	// Bootstrap, if set, is a verified configuration whose full nodes supply the certificates that lead to it.
	Bootstrap *genesis.Config
	// InitialUplinks, if set, replaces a light node's initial uplinks as its first choice.
	InitialUplinks []genesis.Participant
	// HasLostHistory says that the data directory may lack certificates that the key has signed.
	HasLostHistory bool
	// Tuning is optional.
	Tuning *timing.Parameters
}

// Ready is a Machine's output.
type Ready struct {
	// Evidence is to be archived.
	Evidence []certificate.Evidence
	machine.Output
	// RoundHeaders and RoundEvidence are for the DAG of the open round.
	RoundHeaders  []certificate.Header
	RoundEvidence []certificate.Evidence
	// FinishedHeaders holds the headers of each finished round, to be stored in the background for Store.ListHeaders.
	FinishedHeaders [][]certificate.Header
	// Conflict is set once, for the first proof of another history.
	Conflict *Conflict
}

type query = fetch.Query[Input]

// Machine lives as long as the process. It is not safe for concurrent use.
type Machine struct {
	options Options
	timing  *timing.Parameters
	head    Head
	// role is the one that the node's links follow. During a roster handover it can be that of the previous configuration.
	role Role

	now       time.Duration
	isChanged bool
	ready     Ready
	wakeup    machine.Deadline
	// nextMaintenance is when the timers that need no precision are checked.
	nextMaintenance time.Duration
	// load observes the lateness of nextMaintenance.
	load    resource.Load
	queries fetch.Queries[Input]

	round        openRound
	clock        roundclock.Clock
	sampler      sampler
	neighborhood neighborhood
	fetcher      certificateFetcher
	freshness    freshness
	headers      headerIndex
	evidence     evidenceIndex
	recipe       recipeFetcher
}

// openRound is the round in which the node takes part. number is 0 if there is none.
type openRound struct {
	number uint64
	// signatureTimeout is when the certificate of a locally decided table is overdue.
	signatureTimeout machine.Deadline
	delivery
	// isChangeExpected says that the DAG has decided an amendment.
	isChangeExpected bool
}

// New returns a Machine whose role is that of Options.Head.
func New(now time.Duration, options Options) *Machine {
	m := &Machine{options: options, timing: options.Tuning.Resolve(), head: options.Head, now: now, nextMaintenance: now}
	m.queries.Timing, m.fetcher.growthTime = m.timing, now
	m.fetcher.requests = fetch.NewTracker[struct{}](fetch.Options{MinTimeout: m.timing.RequestTimeout})
	m.freshness = freshness{isolatedSince: now, replyTime: now, cause: "the node has started"}
	m.headers = headerIndex{
		rounds: map[uint64]*roundHeaders{}, pending: map[genesis.Participant][]certificate.Header{}, old: map[genesis.Participant][]certificate.Header{},
	}
	m.recipe.isMissing = m.head.Config.Model.RecipeBytes > 0 && options.Store.GetRecipe() == nil
	m.resetClock()
	m.loadEvidence()
	m.SetRole(now, m.head.Config)
	return m
}

// advance begins every input.
func (m *Machine) advance(now time.Duration) {
	lateness := now - max(m.now, m.nextMaintenance)
	m.now, m.isChanged = max(m.now, now), true
	if lateness > m.getSchedule().SuspensionThreshold() {
		m.markInterrupted("the process was suspended")
		// Its replies may be from before the suspension. startRequestedConfirmation repeats it.
		m.freshness.requestedCheck.Cancel()
	}
}

func (m *Machine) getSchedule() timing.Schedule {
	return m.timing.GetSchedule(m.head.Config, m.head.PeriodState)
}

// getHeadRole returns the role in the newest known configuration, whose full nodes the queries ask.
func (m *Machine) getHeadRole() Role {
	return FindRole(SelectNewestConfig(m.head.Config, m.options.Bootstrap), m.options.Key)
}

// Tick advances the time.
func (m *Machine) Tick(now time.Duration) { m.advance(now) }

// GetNextTick returns when Tick and Ready are next due. It is valid after Ready.
func (m *Machine) GetNextTick() (time.Duration, bool) { return m.wakeup.Get() }

// GetLag returns the average time by which the maintenance timer runs late.
func (m *Machine) GetLag() time.Duration { return m.load.GetAverage() }

// HasReady reports whether Ready has work or output without a Tick.
func (m *Machine) HasReady() bool { return m.isChanged }

// Ready returns and clears the output.
func (m *Machine) Ready() Ready {
	if !m.isChanged {
		return Ready{}
	}
	if m.now >= m.nextMaintenance {
		// With this bound, a single pause of the process is no saturation.
		m.load.Observe(m.now, min(m.now-m.nextMaintenance, 4*m.timing.StallLag))
		m.queries.IsCPUSaturated = m.GetLag() > m.timing.StallLag
		m.nextMaintenance = m.now + m.timing.MaintenanceInterval
		m.maintainUplinks()
		m.scanPunishments()
	}
	m.updateFreshness()
	m.updateClock()
	m.requestCertificates()
	m.pollCertificates()
	m.repairArchive()
	m.fetchEvidence()
	m.fetchRecipe()
	m.readBackHeader()
	m.submitSuspectHeaders()
	m.announceProgress()
	m.wakeup = m.queries.IssueCalls(m.now, machine.ChannelSync, &m.ready.Output)
	m.wakeup.Arm(m.nextMaintenance)
	m.wakeup.Merge(m.round.readBackTime.Get())
	m.isChanged = false
	return machine.Take(&m.ready)
}

// SetHead takes the Store's head, after HandleDecision for each new decision.
func (m *Machine) SetHead(now time.Duration, head Head) {
	m.advance(now)
	previous := m.head
	m.head = head
	if head.CertifiedRound == previous.CertifiedRound && head.GetDecidedRound() == previous.GetDecidedRound() {
		return
	}
	if head.Config != previous.Config {
		for _, stale := range []*query{m.fetcher.poll, m.fetcher.repair, m.evidence.query, m.recipe.query, m.headers.submission} {
			stale.Cancel()
		}
		m.fetcher.nextPoll, m.evidence.sources = now, nil
	}
	if head.CertifiedRound != previous.CertifiedRound {
		m.resetClock()
	}
	m.fetcher.recordGrowth(now)
	m.followHistory(previous)
	m.pushCertificates(previous)
	m.neighborhood.isProgressChanged = true
}

// HandleDecision takes each durable decision once, in the order of the rounds.
func (m *Machine) HandleDecision(now time.Duration, decision certificate.Decision) {
	m.advance(now)
	m.findMissingEvidence(decision)
	m.setTable(decision)
}

// OpenRound says that the node takes part in round Head.CertifiedRound+1.
func (m *Machine) OpenRound(now time.Duration) {
	m.CloseRound(now)
	m.round.number = m.head.CertifiedRound + 1
	m.openHeaders()
	m.submitPendingEvidence()
}

// CloseRound says that the node has finished or dropped the open round, if there is one.
func (m *Machine) CloseRound(now time.Duration) {
	m.advance(now)
	m.round.readBack.Cancel()
	m.closeHeaders()
	m.round = openRound{}
	m.neighborhood.isProgressChanged = true
}

// Receive takes the result of Server.ReadMessage.
func (m *Machine) Receive(now time.Duration, input *Input) {
	m.advance(now)
	if input.answer != nil {
		m.ready.Send(input.Peer, machine.ChannelNode, input.answer)
	}
	m.receiveProgress(input)
	m.checkHistory(input)
	m.receiveHeaders(input)
}

// ServeCall takes the result of Server.ReadRequest, and returns the reply.
func (m *Machine) ServeCall(now time.Duration, input *Input) *nodepb.Reply {
	m.advance(now)
	input.reply.Progress, input.reply.HadHeaders = m.buildTimedProgress(), m.receiveHeaders(input)
	return input.reply
}

// HandleReply takes the outcome of a call: the result of Server.ReadReply, or nil. SetHead must precede it.
func (m *Machine) HandleReply(now time.Duration, id machine.CallID, peer genesis.Participant, input *Input) {
	m.advance(now)
	if input != nil {
		m.checkHistory(input)
		sentAt := m.queries.GetStartTime(id)
		if m.recordSample(input, sentAt); m.hasSameHistory(input) && !input.progress.MayLackHistory {
			m.freshness.replyTime = max(m.freshness.replyTime, sentAt)
		}
		// The spare calls of a query that has ended count too, because their contradictions do.
		if input.isPromptSample && m.queries.GetPeers(id) == m.sampler.peers {
			m.clock.AddQueryReply(peer)
		}
	}
	m.queries.HandleReply(now, id, peer, input)
}
