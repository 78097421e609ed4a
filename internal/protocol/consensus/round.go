// Package consensus is the state machine of one round at one full node: when to
// emit which event, and when the table is decided and certified.
//
// It is deterministic and has no goroutine, clock, socket or file. Time is a
// duration on the caller's monotonic clock. After a batch of inputs the caller
// calls Ready, persists its Records, and only then sends or reports anything.
package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/protocol/voting"
	"github.com/jinhollow/jinhollow/signing"
)

// Options configure a Round.
type Options struct {
	Config *genesis.Config
	Round  uint64
	// PreviousDigest is the digest of the previous round's decision statement, or the network id in round 1.
	PreviousDigest signing.Hash
	// Bans is the state before the round.
	Bans certificate.Bans
	// Self is a full node of Config, and Key is its key.
	Self genesis.Participant
	Key  *signing.PrivateKey
	// ForcedEventRate is the number of events per second to emit whether needed or
	// not. It gains nothing and is zero except in load tests (journal/event-format.md).
	ForcedEventRate float64
	// AdoptOwnEvents continues the chain of own events that peers hold and the WAL
	// lacks, instead of signing nothing more. It is an operator's override after a
	// lost disk: the Round forks if it signs before it has all of those events.
	AdoptOwnEvents bool
	Hooks          Hooks
}

// Hooks let simulations and adversaries change a Round. A real node sets none.
type Hooks struct {
	// EditDraft may change an own event before it is signed. An edit that makes the event invalid is undone.
	EditDraft func(graph *dag.Graph, draft *dag.Draft)
	// IgnoreOwnForks keeps the Round signing although it learns of other events by its key.
	IgnoreOwnForks bool
	SignatureCache *dag.SignatureCache
}

// The types with which gossip drives a Round.
type (
	Batch   = dag.Batch
	Receipt = dag.Receipt
	Request = dag.Request
)

// Ready is what happened since the previous call of Round.Ready.
type Ready struct {
	// Records are for the WAL, in order. The first byte of each is below 0x80.
	Records [][]byte
	// MustSync requires the WAL to be durable before anything is sent or reported.
	MustSync bool
	// Events are the newly admitted events, own ones included, in topological order.
	Events   []*dag.Event
	Requests []Request
	// Forks holds the first proof against each creator that has forked in this round.
	Forks []certificate.Evidence
	// Headers holds each participant's first header, in the order of learning.
	Headers []certificate.Header
	// TimelyHeaders holds the headers that have become timely. Each is in this or an earlier Headers.
	TimelyHeaders []certificate.Header
	// Evidence holds the first evidence that counts against each participant.
	Evidence []certificate.Evidence
	// UnknownOwnEvent says that a peer has an event by this node's key that the WAL
	// lacks. It stays set, and the Round signs nothing more.
	UnknownOwnEvent bool
	// Deadline, DeadlineQuorum and Cut are each set once: the own deadline has passed;
	// a quorum of deadline events starts the grace period; the node endorses nothing more.
	Deadline, DeadlineQuorum, Cut bool
	// Table is the locally decided table, and Decision the certified one. Each is set at most once.
	Table    *certificate.Table
	Decision *certificate.Decision
}

// instant is a time that may be unset.
type instant struct {
	at    time.Duration
	isSet bool
}

// setOnce reports whether the instant was unset.
func (i *instant) setOnce(at time.Duration) bool {
	if i.isSet {
		return false
	}
	*i = instant{at, true}
	return true
}

// Round is one full node's state in one round. It is not safe for concurrent use.
type Round struct {
	options   Options
	config    *genesis.Config
	self      int // creator index
	timing    timing.Schedule
	graph     *dag.Graph
	buffer    *dag.Buffer
	evaluator *voting.Evaluator

	now    time.Duration
	wakeup instant
	ready  Ready

	// hasTime is false until the first input that is not a WAL record.
	hasTime bool

	isSigning, isRestoring, hasUnknownOwnEvent bool

	following
	schedule
	resolution
	outbox
	certification
}

// New returns a Round that only observes until EnableSigning.
func New(options Options) *Round {
	self, isFull := options.Config.CreatorIndex(options.Self)
	if !isFull {
		panic(fmt.Sprintf("participant %d is not a full node in round %d", options.Self, options.Round))
	}
	creatorCount := len(options.Config.FullNodes)
	r := &Round{options: options, config: options.Config, self: self, timing: timing.New(options.Config)}
	r.graph = dag.NewGraph(dag.Parameters{Config: options.Config, Round: options.Round, PreviousDigest: options.PreviousDigest, Bans: options.Bans}, (*observer)(r))
	r.graph.SignatureCache = options.Hooks.SignatureCache
	r.buffer, r.evaluator, r.following = dag.NewBuffer(r.graph), voting.NewEvaluator(r.graph), newFollowing(r.graph)
	r.schedule, r.resolution, r.outbox = newSchedule(r.graph), newResolution(r.graph), newOutbox(r.graph)
	r.signatureStates = make([]signatureState, creatorCount)
	return r
}

// SetDeadline sets the time of the own deadline. Without it the deadline follows only from those of f+1 creators.
func (r *Round) SetDeadline(at time.Duration) { r.deadlineTimer = instant{at, true} }

// EnableSigning lets the Round emit events.
func (r *Round) EnableSigning() { r.isSigning = true }

// Tick advances the time. Every other input does so too, so that a node that
// resumes after a pause notices its deadline before it handles anything.
func (r *Round) Tick(now time.Duration) {
	r.now = max(r.now, now)
	if !r.hasTime && !r.isRestoring {
		r.hasTime, r.progressAt = true, r.now
	}
	if r.deadlineTimer.isSet && r.now >= r.deadlineTimer.at {
		r.passDeadline()
	}
	if r.graceStart.isSet && r.now >= r.graceStart.at+r.timing.Grace() {
		r.closeEndorsements()
	}
}

// NextTick returns when Tick and Ready are next due without other input. It is valid after Ready.
func (r *Round) NextTick() (time.Duration, bool) { return r.wakeup.at, r.wakeup.isSet }

// isDue reports whether at has come, and otherwise schedules a tick for it.
func (r *Round) isDue(at time.Duration) bool {
	if at > r.now && (!r.wakeup.isSet || at < r.wakeup.at) {
		r.wakeup = instant{at, true}
	}
	return at <= r.now
}

// Ready creates the own events that are due and returns everything new.
func (r *Round) Ready() Ready {
	r.wakeup = instant{}
	if r.decision == nil {
		r.ready.Requests = r.buffer.Tick(r.now, r.getStallDuration())
		for r.updateState(); r.isSigning && !r.hasUnknownOwnEvent && r.decision == nil && r.emitDueEvent(); {
			r.updateState()
		}
		if at, isSet := r.buffer.NextTick(); isSet {
			r.isDue(max(at, r.now+1))
		}
	}
	if r.decision != nil {
		r.wakeup = instant{}
	}
	ready := r.ready
	ready.UnknownOwnEvent = r.hasUnknownOwnEvent
	r.ready = Ready{}
	return ready
}

func (r *Round) updateState() {
	r.retryCostly()
	r.updateSchedule()
	r.updateCertification()
}

// AddHeader takes any lab's header from outside the DAG, and carries it in an own
// event unless one is already seen. A second header of a lab yields evidence.
func (r *Round) AddHeader(now time.Duration, header certificate.Header) error {
	r.Tick(now)
	if err := r.graph.AddHeader(header); err != nil {
		return err
	}
	if slot := int(header.Participant); !r.submitted.Has(slot) {
		r.submitted.Add(slot)
		r.appendRecord(header.Append([]byte{recordHeader}))
	}
	return nil
}

// AddEvidence takes evidence of this round or an earlier one, such as a fork proof from a peer.
func (r *Round) AddEvidence(now time.Duration, evidence certificate.Evidence) error {
	r.Tick(now)
	return r.graph.AddEvidence(evidence)
}

// AddChange takes a change that a quorum has approved. It has no effect after the own cut.
func (r *Round) AddChange(now time.Duration, change certificate.Change) error {
	r.Tick(now)
	slot := r.graph.Space.ChangeSlot()
	before := r.graph.Known().Get(slot)
	if err := r.graph.AddChange(change); err != nil {
		return err
	}
	if r.graph.Known().Get(slot) != before {
		r.copyAt[slot] = r.now + r.getCopyDelay(slot)
		r.appendRecord(change.Append([]byte{recordChange}))
	}
	return nil
}

// Endorse says that the given stripes of header's payload are audited and durable.
// It may be called again with more stripes, and before or after Refuse. The
// endorsement waits until the header is timely, and is dropped after the cut.
func (r *Round) Endorse(now time.Duration, header certificate.Header, stripes availability.StripeSet) {
	if r.Tick(now); !r.acceptVerdict(header) {
		return
	}
	for stripeIndex := range (stripes & r.graph.Layout.Stripes()).All() {
		if slot := int(header.Participant); !r.getOwnTip().Endorsed(stripeIndex).Has(slot) {
			r.endorsements[stripeIndex].Add(slot)
			r.unsent.Add(slot)
		}
	}
}

// Refuse signs a refusal of header's payload. Only the first reason counts; it has at most dag.MaxReasonBytes.
func (r *Round) Refuse(now time.Duration, header certificate.Header, reason []byte) {
	if len(reason) > dag.MaxReasonBytes {
		panic(fmt.Sprintf("refusal reason has %d bytes, the limit is %d", len(reason), dag.MaxReasonBytes))
	}
	slot := int(header.Participant)
	if r.Tick(now); r.acceptVerdict(header) && !r.getOwnTip().Refused().Has(slot) && r.reasons[slot] == nil {
		r.reasons[slot] = append([]byte{}, reason...)
		r.unsent.Add(slot)
	}
}

func (r *Round) acceptVerdict(header certificate.Header) bool {
	if r.isClosed || !r.isFirstHeader(header) {
		return false
	}
	r.judged.Add(int(header.Participant))
	return true
}

func (r *Round) isFirstHeader(header certificate.Header) bool {
	return r.graph.IsEligible(header.Participant) && slices.IndexFunc(r.graph.Headers(header.Participant), header.SameContent) == 0
}

// AddEvents is AddBatches for one peer.
func (r *Round) AddEvents(now time.Duration, source int, envelopes [][]byte) Receipt {
	return r.AddBatches(now, []Batch{{Source: source, Envelopes: envelopes}})[0]
}

// AddBatches takes events in any order, verifies them in one signature batch and
// copies what it keeps. Once the round is certified it ignores them.
func (r *Round) AddBatches(now time.Duration, batches []Batch) []Receipt {
	if r.Tick(now); r.decision != nil {
		return make([]Receipt, len(batches))
	}
	return r.buffer.Add(r.now, batches)
}

// Serve answers a peer's Request.Body. An empty reply need not be sent.
func (r *Round) Serve(request []byte) ([]byte, error) { return r.graph.Serve(request) }

// AddReply takes the result of a peer's Serve.
func (r *Round) AddReply(now time.Duration, source int, reply []byte) Receipt {
	if r.Tick(now); r.decision != nil {
		return Receipt{}
	}
	return r.buffer.AddReply(r.now, source, reply)
}

func (r *Round) getOwnTip() *dag.Event { return r.graph.Tip(r.self) }

// observer is a Round as its Graph sees it.
type observer Round

func (o *observer) OnHeader(header certificate.Header) {
	r := (*Round)(o)
	r.ready.Headers = append(r.ready.Headers, header)
	r.copyAt[header.Participant] = r.now + r.getWaveTimeout(0) + r.getCopyDelay(int(header.Participant))
	if !r.deadline.isSet {
		r.markTimely(int(header.Participant))
	}
}

func (o *observer) OnEvidence(evidence certificate.Evidence) {
	r := (*Round)(o)
	r.ready.Evidence = append(r.ready.Evidence, evidence)
	r.appendRecord(evidence.Append([]byte{recordEvidence}))
	r.copyAt[evidence.Participant] = r.now + r.getCopyDelay(int(evidence.Participant))
}

func (o *observer) OnFork(creator int, proof certificate.Evidence) {
	r := (*Round)(o)
	r.ready.Forks, r.hasNewForker = append(r.ready.Forks, proof), true
	r.appendRecord(proof.Append([]byte{recordEvidence}))
	o.OnSigned(dag.ID{Creator: creator})
}

func (o *observer) OnSigned(id dag.ID) {
	if r := (*Round)(o); id.Creator == r.self && !r.options.Hooks.IgnoreOwnForks && !r.hasUnknownOwnEvent && (!r.options.AdoptOwnEvents || r.isSigning) {
		r.hasUnknownOwnEvent = true
		r.appendRecord([]byte{recordUnknownOwnEvent})
	}
}

func (o *observer) OnEvent(event *dag.Event, body *dag.Body, frontier dag.Frontier) {
	r := (*Round)(o)
	if !r.isRestoring {
		r.appendRecord(append([]byte{recordEvent}, r.graph.Envelope(event)...))
	}
	r.ready.Events = append(r.ready.Events, event)
	if event.IsWitness() {
		r.evaluator.AddWitness(event, frontier)
	}
	if body.DecisionSignature != nil {
		r.addSignature(event.Creator, *body.DecisionSignature)
	}
	if event.FirstBranch {
		r.considerEvent(event)
		r.recordProgress(event)
	}
}
