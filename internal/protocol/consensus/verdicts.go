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
)

// ownVerdicts holds the node's verdicts, and batches them into events. A verdict waits until its header
// is timely, and is dropped after the cut.
type ownVerdicts struct {
	*roundState
	schedule *schedule
	tally    *verdictTally

	// These sets include the verdicts that are in own events.
	endorsed          []lattice.Bits // by stripe
	approved, refused lattice.Bits
	// reasons holds the unsent refusals, by participant.
	reasons [][]byte

	// unsent holds the participants with a verdict that is in no own event.
	unsent lattice.Bits
	// primaryStripes are those that the node holds at the least depth. batchStripes have endorsements in the open batch.
	primaryStripes, batchStripes availability.StripeSet
	// batchStart is when the open batch got its first verdict that can resolve an update.
	batchStart, lastBatch machine.Deadline
	// isFlushed says that FlushVerdicts has ended the open batch, and wasFlushed the same of the last one.
	isFlushed, wasFlushed bool
}

func newOwnVerdicts(state *roundState, schedule *schedule, tally *verdictTally) *ownVerdicts {
	space := state.graph.Space
	return &ownVerdicts{
		roundState: state, schedule: schedule, tally: tally,
		endorsed: newStripeBits(state.graph), approved: space.NewBits(), refused: space.NewBits(), unsent: space.NewBits(),
		reasons: make([][]byte, len(state.config.Members)), primaryStripes: state.layout.GetActiveStripes(state.self, state.layout.GetMinDepth()),
	}
}

// Endorse says that the given stripes of header's payload are audited and durable.
// It may be called again with more stripes, and before or after Refuse.
func (r *Round) Endorse(now time.Duration, header certificate.Header, stripes availability.StripeSet) {
	if !r.beginVerdict(now, header) {
		return
	}
	own, slot := r.verdicts, lattice.Slot(header.Participant)
	for stripe := range (stripes & r.layout.GetStripes()).All() {
		own.endorsed[stripe].Add(slot)
		if !r.getOwnTip().GetEndorsed(stripe).Has(slot) {
			own.unsent.Add(slot)
			own.batchStripes = own.batchStripes.With(stripe)
		}
	}
}

// Approve says that header's update has passed the audit of the node's audit stripes.
func (r *Round) Approve(now time.Duration, header certificate.Header) {
	if !r.beginVerdict(now, header) {
		return
	}
	slot := lattice.Slot(header.Participant)
	if r.verdicts.approved.Add(slot); !r.getOwnTip().GetApproved().Has(slot) {
		r.verdicts.unsent.Add(slot)
	}
}

// Refuse signs a refusal of header's payload. Only the first reason counts; it has at most dag.MaxReasonBytes.
func (r *Round) Refuse(now time.Duration, header certificate.Header, reason []byte) {
	if len(reason) > dag.MaxReasonBytes {
		panic(fmt.Sprintf("refusal reason has %d bytes, the limit is %d", len(reason), dag.MaxReasonBytes))
	}
	own, slot := r.verdicts, lattice.Slot(header.Participant)
	if !r.beginVerdict(now, header) || own.refused.Has(slot) {
		return
	}
	if own.refused.Add(slot); !r.getOwnTip().GetRefused().Has(slot) {
		own.reasons[slot] = append([]byte{}, reason...)
		own.unsent.Add(slot)
	}
}

// FlushVerdicts ends the open batch of verdicts, also on an overloaded node. The round may be waiting for no other.
func (r *Round) FlushVerdicts(now time.Duration) {
	r.beginInput(now)
	r.verdicts.isFlushed = true
}

// beginVerdict reports whether the node can still give a verdict on header.
func (r *Round) beginVerdict(now time.Duration, header certificate.Header) bool {
	r.beginInput(now)
	return !r.schedule.hasCut && r.isFirstHeader(header)
}

func (r *roundState) isFirstHeader(header certificate.Header) bool {
	return r.graph.IsEligible(header.Participant) && slices.IndexFunc(r.graph.GetHeaders(header.Participant), header.SameContent) == 0
}

// getSendable returns the slots whose unsent verdict may go out in an event that also carries headers.
func (own *ownVerdicts) getSendable(headers ...certificate.Header) lattice.Bits {
	seen := own.followedView.AtLeast(lattice.Accept).Clone()
	for _, header := range headers {
		seen.Add(lattice.Slot(header.Participant))
	}
	for index, equivocators := range own.graph.GetKnown().AtLeast(lattice.Equivocation) {
		seen[index] &= own.unsent[index] & own.schedule.timely[index] &^ equivocators
	}
	return seen
}

// areVerdictsDue sends a batch once it is complete or VerdictBatch old, or the grace period is about to end.
// Verdicts on resolved updates start no batch (journal/control-plane-cost.md).
func (r *Round) areVerdictsDue() bool {
	own := r.verdicts
	if own.unsent.IsEmpty() || r.verdicts.getSendable().IsSubset(r.GetResolved()) {
		own.batchStart, own.isFlushed = machine.Deadline{}, false
		return false
	}
	own.batchStart.Arm(r.now)
	overloadDelay := r.timing.OverloadBatchDelay(r.Load.GetLag(r.now))
	lastBatch := own.lastBatch
	if own.isFlushed {
		overloadDelay = 0
		// A batch that only its age has ended does not delay the one for which the round waits. Receivers follow two events at once.
		if at, isSet := lastBatch.Get(); isSet && !own.wasFlushed {
			lastBatch = machine.At(at - r.timing.EventGap())
		}
	}
	if lastBatch.IsSet() && !r.checkOrArmTimerAfter(lastBatch, r.timing.EventGap()+overloadDelay) {
		return false
	}
	end, isClosed := r.GetGraceEnd()
	isLast := isClosed && r.checkOrArmTimer(end-r.timing.Feedback())
	if !isLast && !own.isFlushed && !r.checkOrArmTimerAfter(own.batchStart, r.timing.VerdictBatch()+overloadDelay) && !r.verdicts.isBatchComplete() {
		return false
	}
	// The remaining events are spread until the end of the grace period, so that the last endorsements still have one.
	// In a round that closes early, the transfer can take all the time until then.
	horizon := r.timing.Grace()
	if isClosed {
		horizon = end - r.now
	}
	budget := min(r.countRemainingEvents(), dag.MaxEndorsingEvents-r.getOwnTip().GetEndorsingEventCount())
	return r.isPaced(lastBatch, budget, dag.MaxEndorsingEvents, horizon)
}

// isBatchComplete reports whether no awaited update lacks this node's approval, or its endorsement of a primary stripe
// or of one in the open batch.
func (own *ownVerdicts) isBatchComplete() bool {
	awaited := own.schedule.timely.Without(own.tally.refreshResolved(), own.refused)
	if !awaited.IsSubset(own.approved) {
		return false
	}
	for stripe := range (own.primaryStripes | own.batchStripes).All() {
		if !awaited.Without(own.endorsed[stripe]).IsSubset(own.tally.enoughEndorsed[stripe]) {
			return false
		}
	}
	return true
}

// fillVerdicts moves the sendable verdicts into draft, whose headers are set.
func (own *ownVerdicts) fillVerdicts(draft *dag.Draft) {
	sendable := own.getSendable(draft.Headers...)
	if sendable.IsEmpty() {
		return
	}
	own.unsent.RemoveAll(sendable)
	own.batchStart.Clear()
	own.lastBatch = machine.At(own.now)
	own.batchStripes, own.wasFlushed, own.isFlushed = 0, own.isFlushed, false
	for stripe, endorsed := range own.endorsed {
		participants := endorsed.Intersect(sendable)
		if participants.RemoveAll(draft.SelfParent.GetEndorsed(stripe)); participants.IsEmpty() {
			continue
		}
		// Repeating what the chain has endorsed lets more stripes share one bitmap.
		participants.AddAll(draft.SelfParent.GetEndorsed(stripe))
		draft.Endorsements = dag.AppendEndorsement(draft.Endorsements, availability.StripeSet(0).With(stripe), participants)
	}
	if approved := own.approved.Intersect(sendable).Without(draft.SelfParent.GetApproved()); !approved.IsEmpty() {
		draft.Approvals = approved
	}
	for slot := range sendable.Intersect(own.refused).All() {
		if reason := machine.Take(&own.reasons[slot]); reason != nil && !draft.SelfParent.GetRefused().Has(slot) {
			draft.Refusals = append(draft.Refusals, dag.Refusal{Participant: genesis.Participant(slot), Reason: reason})
		}
	}
}
