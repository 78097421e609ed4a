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
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/protocol/voting"
	"github.com/jinhollow/jinhollow/signing"
)

// Options configure a Round.
type Options struct {
	certificate.RoundContext
	// Layout has the holders of this round.
	Layout *availability.Layout
	// Self is a full node of Config, and Key is its key.
	Self genesis.Participant
	Key  *signing.PrivateKey
	// AdoptOwnEvents continues the chain of own events that peers hold and the WAL
	// lacks, instead of signing nothing more. It is an operator's override after a
	// lost disk: the Round forks if it signs before it has all of those events.
	AdoptOwnEvents bool
	// BannedForkers are the full nodes that are banned for a fork. The Round follows them only if it lacks a quorum without them.
	BannedForkers []genesis.Participant
	// PeriodRequest is the period exponent that the own deadline event requests for the next round.
	PeriodRequest uint8
	// Tuning is optional.
	Tuning *timing.Parameters
	// SignatureCache is optional.
	SignatureCache *dag.SignatureCache
}

// Ready is what happened since the previous call of Round.Ready.
type Ready struct {
	// Records are for the WAL, in order. The first byte of each is below 0x80.
	Records [][]byte
	// MustSync requires the WAL to be durable before anything is sent or reported.
	MustSync bool
	// Events are the newly admitted events, own ones included, in topological order.
	Events   []*dag.Event
	Requests []dag.Request
	Dropped  []dag.DroppedEvent
	// Forks holds the first proof against each creator that has forked in this round.
	Forks []certificate.Evidence
	// Headers holds each participant's first header, in the order of learning.
	Headers []certificate.Header
	// FetchableHeaders holds those of this and earlier Headers that precede the own deadline event, or are timely.
	FetchableHeaders []certificate.Header
	// TimelyHeaders holds those of this and earlier FetchableHeaders that the deadline events of f+1 creators see.
	TimelyHeaders []certificate.Header
	// DelayedHeaders holds submitted headers that no own event can carry soon. The neighbours must get them to carry.
	DelayedHeaders []certificate.Header
	// Progressed holds the participants with a new endorsement, approval or refusal, or is nil. A fork sets all.
	Progressed lattice.Bits
	// Evidence holds the first evidence that counts against each participant.
	Evidence []certificate.Evidence
	// UnknownOwnEvent says that a peer has an event by this node's key that the WAL
	// lacks. It stays set, and the Round signs nothing more.
	UnknownOwnEvent bool
	// Deadline, DeadlineQuorum and Cut are each set once: the node has marked its deadline;
	// a quorum of deadline events has closed the round; the node endorses nothing more.
	Deadline, DeadlineQuorum, Cut bool
	// ExpectedTable is the estimate of the own cut, which an uncontested round decides. It is set at most once.
	ExpectedTable *certificate.Table
	// Decided is set with Table. It has the statement that the node signs, and no certificate.
	Decided *certificate.Decision
	// Table is the locally decided table, and Decision the certified one. Each is set at most once.
	Table    *certificate.Table
	Decision *certificate.Decision
}

// roundState is what all parts of a Round share.
type roundState struct {
	// Load is measured by gossip.
	Load resource.Load

	options   Options
	config    *genesis.Config
	self      genesis.Creator // creator index
	timing    timing.Schedule
	graph     *dag.Graph
	buffer    *dag.Buffer
	evaluator *voting.Evaluator
	layout    *availability.Layout
	author    Author

	now         time.Duration
	wakeup      machine.Deadline
	ready       Ready
	isRestoring bool

	// followed is the frontier of the next own event, and followedView its view. Only the follower modifies them.
	followed     dag.Frontier
	followedView *lattice.Builder
}

// Round is one full node's state in one round. It takes the inputs and decides which event is due.
// Each of its parts names the other parts that it uses. It is not safe for concurrent use.
type Round struct {
	roundState
	schedule      *schedule
	grace         *gracePeriod
	tally         *verdictTally
	follower      *follower
	delayQueue    *delayQueue
	verdicts      *ownVerdicts
	outbox        *outbox
	certification *certification

	// isWithholdingEvents restricts the author to notes.
	isWithholdingEvents bool

	// hasTime is false until the first input that is not a WAL record.
	hasTime bool
	// hasInput says that Ready has work to do.
	hasInput bool

	hasUnknownOwnEvent bool
	inheritsNotes      bool
}

// New returns a Round that only observes until EnableSigning.
func New(options Options) *Round { return NewWithAuthor(options, NewAuthor(options.Key)) }

// NewWithAuthor is New with author in place of options.Key.
func NewWithAuthor(options Options, author Author) *Round {
	config, layout := options.Config, options.Layout
	self, isFull := config.CreatorIndex(options.Self)
	if !isFull {
		panic(fmt.Sprintf("participant %d is not a full node in round %d", options.Self, options.Round))
	}
	r := &Round{hasInput: true, roundState: roundState{
		options: options, config: config, self: self, timing: options.Tuning.GetSchedule(config, options.PeriodState), layout: layout, author: author,
	}}
	parameters := dag.Parameters{RoundContext: options.RoundContext, StripeCount: layout.GetStripeCount(), SignatureCache: options.SignatureCache}
	parameters.Tuning, r.Load.Memory, r.Load.StallLag = options.Tuning, r.timing.IdleTimeout, r.timing.StallLag
	r.graph = dag.NewGraph(parameters, (*observer)(r))
	r.buffer = dag.NewBuffer(r.graph)
	r.evaluator = voting.NewEvaluator(r.graph, layout)
	r.followed, r.followedView = make(dag.Frontier, len(config.FullNodes)), r.graph.Space.NewBuilder()
	state := &r.roundState
	r.schedule, r.tally = newSchedule(state), newVerdictTally(state, voting.NewEndorsementCounter(layout, r.graph.Space))
	r.grace = newGracePeriod(state, r.schedule)
	r.follower = newFollower(state, r.schedule, r.tally)
	r.delayQueue = newDelayQueue(state, r.follower)
	r.verdicts = newOwnVerdicts(state, r.schedule, r.tally)
	r.outbox = newOutbox(state, r.schedule)
	r.certification = newCertification(state, r.schedule)
	return r
}

// Tick advances the time. Every other input does so too, so that no input after the deadline precedes the deadline event,
// except after a pause. Within timing.GetInputDelay of the deadline only Ready marks it, because the inputs before that
// were queued while the event loop was busy.
func (r *Round) Tick(now time.Duration) {
	r.detectPause(now)
	r.now = max(r.now, now)
	if !r.hasTime && !r.isRestoring {
		r.hasTime, r.hasInput = true, true
		r.schedule.progressAt = r.now
	}
	r.hasInput = r.hasInput || r.wakeup.IsDue(r.now)
	if r.hasInput {
		r.checkTimers(timing.GetInputDelay(max(r.GetLag(), r.Load.FallbackLag)))
	}
}

func (r *Round) beginInput(now time.Duration) {
	r.hasInput = true
	r.Tick(now)
}

// GetNextTick returns when Tick and Ready are next due without other input. It is valid after Ready.
func (r *Round) GetNextTick() (time.Duration, bool) { return r.wakeup.Get() }

// checkOrArmTimer reports whether at has come, and otherwise schedules a tick for it.
func (r *roundState) checkOrArmTimer(at time.Duration) bool {
	if at > r.now {
		r.wakeup.Arm(at)
	}
	return at <= r.now
}

// checkOrArmTimerAfter is checkOrArmTimer for delay after start. It is false while start is unset.
func (r *roundState) checkOrArmTimerAfter(start machine.Deadline, delay time.Duration) bool {
	at, isSet := start.Get()
	return isSet && r.checkOrArmTimer(at+delay)
}

// HasReady reports whether Ready has work or output without a Tick.
func (r *Round) HasReady() bool { return r.hasInput || machine.IsPending(&r.ready) }

// Ready creates the own events that are due and returns everything new.
func (r *Round) Ready() Ready {
	if r.hasInput && r.certification.decision == nil {
		r.wakeup.Clear()
		r.ready.Requests = r.buffer.Tick(r.now, r.schedule.getStallDuration())
		r.ready.Dropped = r.buffer.TakeDropped()
		for r.updateState(); r.mayEmit() && r.certification.decision == nil && r.emitDueEvent(); {
			r.updateState()
		}
		r.outbox.reportDelayedHeaders()
		if at, isSet := r.buffer.GetNextTick(); isSet {
			r.wakeup.Arm(max(at, r.now+1))
		}
	}
	if r.hasInput = false; r.certification.decision != nil {
		r.wakeup.Clear()
	}
	r.ready.UnknownOwnEvent = r.hasUnknownOwnEvent
	return machine.Take(&r.ready)
}

func (r *Round) updateState() {
	r.delayQueue.releaseEvents()
	r.followBannedForkers()
	r.follower.retryCostly()
	r.updateSchedule()
	r.certification.updateCertification()
}

// AddHeader takes any lab's header from outside the DAG, and carries it in an own
// event unless one is already seen. A second header of a lab yields evidence.
func (r *Round) AddHeader(now time.Duration, header certificate.Header) error {
	r.beginInput(now)
	if err := r.graph.AddHeader(header); err != nil {
		return err
	}
	if slot := lattice.Slot(header.Participant); !r.outbox.submitted.Has(slot) {
		r.outbox.submitted.Add(slot)
		r.outbox.uncarried = append(r.outbox.uncarried, submission{header, r.now})
		r.appendRecord(header.Append([]byte{recordHeader}))
	}
	return nil
}

// AddEvidence takes evidence of this round or an earlier one, such as a fork proof from a peer.
func (r *Round) AddEvidence(now time.Duration, evidence certificate.Evidence) error {
	r.beginInput(now)
	return r.graph.AddEvidence(evidence)
}

// AddChange takes a change that a quorum has approved. It has no effect after the own cut.
func (r *Round) AddChange(now time.Duration, change certificate.Change) error {
	r.beginInput(now)
	slot := r.graph.Space.GetChangeSlot()
	before := r.graph.GetKnown().Get(slot)
	if err := r.graph.AddChange(change); err != nil {
		return err
	}
	if r.graph.GetKnown().Get(slot) != before {
		r.outbox.copyAt[slot] = r.now + r.outbox.getCopyDelay(slot)
		r.appendRecord(change.Append([]byte{recordChange}))
	}
	return nil
}

// AddBatches takes events in any order, verifies them in one signature batch and
// copies what it keeps. Once the round is certified it ignores them, and their senders cannot know that.
func (r *Round) AddBatches(now time.Duration, batches []dag.Batch) []dag.Receipt {
	if r.beginInput(now); r.certification.decision != nil {
		receipts := make([]dag.Receipt, len(batches))
		for index, batch := range batches {
			for _, envelope := range batch.Envelopes {
				receipts[index].FreeBytes += len(envelope)
			}
		}
		return receipts
	}
	return r.buffer.Add(r.now, batches)
}

// AddReply takes the result of a peer's dag.Graph.Serve.
func (r *Round) AddReply(now time.Duration, source genesis.Creator, reply []byte) dag.Receipt {
	if r.beginInput(now); r.certification.decision != nil {
		return dag.Receipt{FreeBytes: len(reply)}
	}
	return r.buffer.AddReply(r.now, source, reply)
}

func (r *roundState) getOwnTip() *dag.Event { return r.graph.GetTip(r.self) }

// observer is a Round as its Graph sees it.
type observer Round

func (o *observer) OnHeader(header certificate.Header) {
	r := (*Round)(o)
	r.ready.Headers = append(r.ready.Headers, header)
	r.outbox.copyAt[header.Participant] = r.now + r.timing.Dissemination() + r.outbox.getCopyDelay(lattice.Slot(header.Participant))
	if !r.schedule.hasMarkedDeadline {
		r.schedule.markFetchable(lattice.Slot(header.Participant))
	}
}

func (o *observer) OnEvidence(evidence certificate.Evidence) {
	r := (*Round)(o)
	r.ready.Evidence = append(r.ready.Evidence, evidence)
	r.appendRecord(evidence.Append([]byte{recordEvidence}))
	r.outbox.copyAt[evidence.Participant] = r.now + r.outbox.getCopyDelay(lattice.Slot(evidence.Participant))
}

func (o *observer) OnFork(creator genesis.Creator, proof certificate.Evidence) {
	r := (*Round)(o)
	r.ready.Forks, r.follower.hasNewForker = append(r.ready.Forks, proof), true
	r.appendRecord(proof.Append([]byte{recordEvidence}))
	r.ready.Progressed = r.graph.GetEligible().Clone()
	o.OnSigned(dag.ID{Creator: creator})
}

func (o *observer) OnSigned(id dag.ID) {
	if r := (*Round)(o); id.Creator == r.self {
		r.ReportUnknownOwnMessage()
	}
}

func (o *observer) OnEvent(event *dag.Event, body *dag.Body, parents []*dag.Event, frontier dag.Frontier) {
	r := (*Round)(o)
	if !r.isRestoring {
		r.appendRecord(slices.Concat([]byte{recordEvent}, r.graph.GetEnvelope(event)))
		r.ready.MustSync = r.ready.MustSync || event.Creator == r.self
	}
	r.hasInput = true
	r.ready.Events = append(r.ready.Events, event)
	if event.IsWitness() {
		r.evaluator.AddWitness(event, frontier)
		if event == r.getOwnTip().GetWitness(0) {
			r.ready.ExpectedTable = new(r.evaluator.BuildTable(r.evaluator.Vote(event)))
		}
	}
	for _, registration := range body.Registrations {
		r.outbox.addRegistration(registration, false)
		if registration.IsAbsence() {
			r.schedule.absent.Add(lattice.Slot(registration.Participant))
		}
	}
	if body.DecisionSignature != nil {
		r.certification.addSignature(event.Creator, *body.DecisionSignature)
	}
	r.delayQueue.delayEvent(event, parents)
	if event.FirstBranch {
		r.schedule.recordProgress(event, r.grace.minEnd)
		r.grace.countGraceSteps(event, body)
	}
}
