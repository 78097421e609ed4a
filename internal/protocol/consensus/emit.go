package consensus

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// reservedEventCount keeps room, under dag.MaxOrdinaryEvents, for the deadline event and the decision signature.
const reservedEventCount = 2

// CarrierCount is the number of nodes that carry a given proof of forked events in one round,
// or that copy a given header from an unfollowed event before their deadline.
const CarrierCount = 8

// maxInitialGap bounds the pacing of events while two thirds of their budget remain.
const maxInitialGap = 100 * time.Millisecond

// outbox holds what waits for an own event.
type outbox struct {
	// submitted holds the headers that came through AddHeader, and judged those with an own verdict.
	submitted, judged lattice.Bits
	// unsent holds the slots that have an entry in endorsements or reasons.
	unsent       lattice.Bits
	endorsements []lattice.Bits // by stripe
	reasons      [][]byte       // by participant
	unsentSince  instant
	// closingSince is when the deadline passed or the last header became known.
	// closingBatchCount is the number of own events with verdicts since then.
	closingSince      instant
	closingBatchCount int
	// copyAt is, per slot, when to carry a known header, evidence or change that no followed event sees.
	copyAt []time.Duration

	lastEvent, lastVerdicts instant
	// layerStart is when the node first saw a quorum of the layer of its newest witness.
	layerStart instant
	// unsettledCount is the number of that layer's witnesses at which waiting could last improve a confirm.
	unsettledCount int
}

func newOutbox(graph *dag.Graph) outbox {
	space := graph.Space
	result := outbox{
		submitted: space.NewBits(), judged: space.NewBits(), unsent: space.NewBits(),
		reasons: make([][]byte, space.ChangeSlot()), copyAt: make([]time.Duration, space.ChangeSlot()+1),
	}
	for range graph.Layout.Count() {
		result.endorsements = append(result.endorsements, space.NewBits())
	}
	return result
}

// getWaveTimeout estimates the time in which an event reaches every node. It grows with the wave.
func (r *Round) getWaveTimeout(wave int) time.Duration {
	return r.timing.Dissemination() * time.Duration(2+wave) / 2
}

// getCopyDelay staggers the nodes that learn the same header, evidence or change at once,
// so that most of them see it in another's event before their own turn.
func (r *Round) getCopyDelay(slot int) time.Duration {
	return r.getWaveTimeout(0) * time.Duration(bits.Len(uint(r.getCopyRank(slot)))) / 2
}

// getCopyRank permutes the creators: the multiplier is a prime above genesis.MaxMembers.
func (r *Round) getCopyRank(slot int) int {
	return int((uint64(r.self+slot) + r.options.Round) * 7919 % uint64(len(r.followed)))
}

// isCarrier reports whether the node carries what it knows and does not see of slot.
// Gossip gives every node every proof of forked events, and f of those in every chain
// would cost more than the rest of the round. A proof that misses this round's table
// has other carriers in the next.
func (r *Round) isCarrier(slot int) bool {
	if slot == r.graph.Space.ChangeSlot() || r.getCopyRank(slot) < CarrierCount {
		return true
	}
	evidence := r.graph.Evidence(genesis.Participant(slot))
	return evidence == nil || len(evidence.Headers) > 0 || len(r.graph.Headers(genesis.Participant(slot))) > 1
}

// eventKind is why an own event is due.
type eventKind uint8

const (
	kindNone eventKind = iota
	kindSignature
	kindWitness
	kindDeadline
	kindVerdicts
	kindCopy
	kindForced
)

func (r *Round) findDueEvent() eventKind {
	tip := r.getOwnTip()
	switch layer := tip.LayerCount(); {
	case r.decided != nil && !tip.HasSignedDecision():
		return kindSignature
	case r.decided != nil && !r.isDue(r.decidedAt+2*r.getWaveTimeout(layer/2)):
		return kindNone
	case layer == 0 && r.isClosed || layer > 0 && r.isWitnessDue(layer):
		return kindWitness
	case r.deadline.isSet && tip.DeadlineEvent() == nil:
		return kindDeadline
	case layer == 0 && r.areVerdictsDue():
		return kindVerdicts
	case layer == 0 && r.isCopyDue():
		return kindCopy
	case r.isForcedEventDue():
		return kindForced
	}
	return kindNone
}

// emitDueEvent emits at most one event. It reports false if nothing is due.
func (r *Round) emitDueEvent() bool {
	kind, tip := r.findDueEvent(), r.getOwnTip()
	draft := dag.Draft{Creator: r.self, SelfParent: tip, Witness: kind == kindWitness, Deadline: kind == kindDeadline}
	switch {
	case kind == kindNone:
		return false
	case kind == kindSignature:
		// A signature needs no other-parent, and without one no receiver waits for anything.
		draft.DecisionSignature = new(r.options.Key.Sign(r.decided.Statement.Message()))
		r.emit(draft)
		return true
	case r.refreshFollowed():
		// The event may no longer be due.
		return true
	case kind == kindCopy:
		r.fillBody(&draft, tip.EndorsingEventCount() < dag.MaxEndorsingEvents/4)
	case kind != kindForced && tip.LayerCount() == 0:
		r.fillBody(&draft, draft.Witness || tip.EndorsingEventCount() < dag.MaxEndorsingEvents)
	}
	draft.Parents = r.selectParents(kind, &draft)
	r.emit(draft)
	return true
}

// selectParents returns no more other-parents than the event needs. Each costs every
// node a look-up, and may turn out to be the carrier of a fork bomb.
func (r *Round) selectParents(kind eventKind, draft *dag.Draft) []*dag.Event {
	isOwnHeader := len(draft.Headers) == 1 && draft.Headers[0].Participant == r.options.Self
	if kind == kindCopy && isOwnHeader && len(draft.Endorsements)+len(draft.Refusals) == 0 {
		return nil
	}
	parents := r.graph.SelectParents(r.self, draft.SelfParent, r.followed)
	if kind == kindWitness || kind == kindForced {
		return parents
	}
	return r.graph.ReduceParents(draft.SelfParent, parents)
}

func (r *Round) emit(draft dag.Draft) {
	r.ready.MustSync, r.lastEvent = true, instant{r.now, true}
	if draft.Witness {
		r.layerStart, r.unsettledCount, r.progressAt = instant{}, 0, r.now
	}
	if edit := r.options.Hooks.EditDraft; edit != nil {
		edited := draft
		edited.Parents = slices.Clone(draft.Parents)
		edit(r.graph, &edited)
		if _, err := r.graph.AddTrusted(r.graph.Sign(edited, r.options.Key)); err == nil && r.getOwnTip() != draft.SelfParent {
			return
		}
	}
	if _, err := r.graph.AddTrusted(r.graph.Sign(draft, r.options.Key)); err != nil || r.getOwnTip() == draft.SelfParent {
		if !r.options.Hooks.IgnoreOwnForks {
			panic(fmt.Sprintf("own event %d in round %d is not admitted: %v", draft.SelfParent.Height()+1, r.options.Round, err))
		}
		// An adversary has continued another of its branches, which this Round does not follow.
		r.isSigning = false
	}
}

// isWitnessDue reports whether the own witness of layer, which is not 0, is due.
func (r *Round) isWitnessDue(layer int) bool {
	if r.countWitnesses(layer-1) < r.config.Quorum() {
		return false
	}
	r.layerStart.setOnce(r.now)
	timeout := r.getWaveTimeout((layer - 1) / 2)
	if layer%2 == 1 {
		if count := r.countWitnesses(layer - 1); count != r.unsettledCount && !r.evaluator.IsSettled(r.followed, layer-1) {
			r.unsettledCount = count
		}
		return r.countWitnesses(layer-1) != r.unsettledCount || r.isDue(r.layerStart.at+timeout)
	}
	ranks := r.evaluator.Ranks(layer)
	rank := ranks[r.self]
	if leader := r.evaluator.FindLeader(r.followed, layer); leader != nil {
		rank = min(rank, ranks[leader.Creator])
	}
	return r.isDue(r.layerStart.at + time.Duration(rank)*timeout)
}

func (r *Round) countSpareEvents() int {
	tip := r.getOwnTip()
	return dag.MaxOrdinaryEvents(r.config) - reservedEventCount - (int(tip.Height()) - tip.LayerCount())
}

// isPaced reports whether an event that is not essential may be emitted. The gap
// between such events grows as their budget shrinks, so that it lasts for several periods.
func (r *Round) isPaced(last instant, budget, fullBudget int, interval time.Duration) bool {
	if budget <= 0 || !last.isSet {
		return budget > 0
	}
	gap := interval / time.Duration(budget)
	if 3*budget > 2*fullBudget {
		gap = min(gap, maxInitialGap)
	}
	return r.isDue(last.at + gap)
}

func (r *Round) isForcedEventDue() bool {
	rate := r.options.ForcedEventRate
	return rate > 0 && r.countSpareEvents() > dag.MaxEndorsingEvents && (!r.lastEvent.isSet || r.isDue(r.lastEvent.at+time.Duration(float64(time.Second)/rate)))
}

// getSendable returns the slots whose unsent verdict may go out in an event that also carries headers.
func (r *Round) getSendable(headers ...certificate.Header) lattice.Bits {
	unseen := r.unsent.Without(r.followedView.AtLeast(lattice.Accept))
	for _, header := range headers {
		unseen.Remove(int(header.Participant))
	}
	return r.unsent.Without(unseen, r.unsent.Without(r.timely), r.graph.Known().AtLeast(lattice.Equivocation))
}

// areVerdictsDue batches verdicts. They go out at once when they can complete the
// round, and otherwise only often enough for the takeover of stripes.
func (r *Round) areVerdictsDue() bool {
	if r.deadline.isSet || r.hasAllHeaders() {
		r.closingSince.setOnce(r.now)
	}
	if r.getSendable().IsEmpty() {
		r.unsentSince = instant{}
		return false
	}
	r.unsentSince.setOnce(r.now)
	delay := r.timing.Scale(15 * time.Second)
	if !r.closingSince.isSet {
		if r.graph.Layout.Count() == 1 {
			delay = r.timing.Period / 2
		}
	} else if outstandingCount := r.timely.Without(r.judged, r.getResolved()).Count(); outstandingCount == 0 {
		// A takeover's verdicts arrive one by one, so the gap doubles with every other batch.
		gap := min(maxInitialGap<<min(r.closingBatchCount/2, 16), r.timing.VerdictBatch())
		if delay = 0; r.closingBatchCount > 0 {
			delay = max(0, r.lastVerdicts.at+gap-r.unsentSince.at)
		}
	} else if outstandingCount <= 1+r.timely.Count()/32 {
		// The last payloads get this long from when the last header was known, or most nodes would emit twice.
		delay = min(delay, max(0, r.closingSince.at-r.unsentSince.at)+r.timing.VerdictBatch())
	}
	// Align with the others' batches, or they would take this node's delay for a shortfall.
	if r.graph.Layout.Count() > 1 && delay > 0 && r.isAwaited(r.getSendable()) {
		delay = min(delay, max(0, r.lastVerdicts.at+r.timing.VerdictBatch()-r.unsentSince.at))
	}
	budget := min(r.countSpareEvents(), dag.MaxEndorsingEvents-r.getOwnTip().EndorsingEventCount())
	return r.isDue(r.unsentSince.at+delay) && r.isPaced(r.lastVerdicts, budget, dag.MaxEndorsingEvents, r.timing.Scale(30*time.Second))
}

// getUnseen returns the slots at which the node knows more than its next event would see.
func (r *Round) getUnseen() lattice.Bits {
	known := r.graph.Known()
	unseen := known.AtLeast(lattice.Accept).Without(r.followedView.AtLeast(lattice.Accept))
	unseen.AddAll(known.AtLeast(lattice.Equivocation).Without(r.followedView.AtLeast(lattice.Equivocation)))
	if slot := r.graph.Space.ChangeSlot(); known.Get(slot) != r.followedView.Get(slot) {
		unseen.Add(slot)
	}
	return unseen
}

func (r *Round) isPlainHeader(slot int) bool {
	return slot != r.graph.Space.ChangeSlot() && !r.graph.Known().AtLeast(lattice.Equivocation).Has(slot)
}

func (r *Round) isCopyDueAt(slot int) bool {
	if r.isPlainHeader(slot) {
		// On a slow network the copies are blocked like the original, so every node's turn would come.
		return r.timely.Has(slot) && (r.submitted.Has(slot) || r.getCopyRank(slot) < CarrierCount && r.isDue(r.copyAt[slot]))
	}
	return r.isCarrier(slot) && r.isDue(r.copyAt[slot])
}

func (r *Round) isCopyDue() bool {
	for slot := range r.getUnseen().All() {
		if r.isCopyDueAt(slot) {
			// Only verdicts may use the last dag.MaxEndorsingEvents events of the budget.
			return r.isPaced(r.lastEvent, r.countSpareEvents()-dag.MaxEndorsingEvents, dag.MaxOrdinaryEvents(r.config), r.timing.Period)
		}
	}
	return false
}

// fillBody adds the unsent verdicts, if withVerdicts, and the known items that
// the event would not see. A cut takes nearly all of those, and a deadline event the timely headers.
func (r *Round) fillBody(draft *dag.Draft, withVerdicts bool) {
	for slot := range r.getUnseen().All() {
		participant := genesis.Participant(slot)
		switch isHeader := r.isPlainHeader(slot); {
		case !(draft.Witness && r.isCarrier(slot)) && !(draft.Deadline && isHeader && r.timely.Has(slot)) && !r.isCopyDueAt(slot):
		case isHeader:
			draft.Headers = append(draft.Headers, r.graph.Headers(participant)[0])
		case slot == r.graph.Space.ChangeSlot():
			draft.Change = new(r.graph.Change(r.graph.Known().Get(slot).Variant))
		default:
			draft.Evidence = append(draft.Evidence, *r.graph.Evidence(participant))
		}
	}
	sendable := r.getSendable(draft.Headers...)
	if !withVerdicts || sendable.IsEmpty() {
		return
	}
	r.unsent, r.unsentSince, r.lastVerdicts = r.unsent.Without(sendable), instant{}, instant{r.now, true}
	if r.closingSince.isSet {
		r.closingBatchCount++
	}
	for stripeIndex, participants := range r.endorsements {
		r.endorsements[stripeIndex] = participants.Without(sendable)
		if participants = participants.Without(r.endorsements[stripeIndex]); participants.IsEmpty() {
			continue
		}
		index := slices.IndexFunc(draft.Endorsements, func(other dag.Endorsement) bool { return slices.Equal(other.Participants, participants) })
		if index < 0 {
			index, draft.Endorsements = len(draft.Endorsements), append(draft.Endorsements, dag.Endorsement{Participants: participants})
		}
		draft.Endorsements[index].Stripes = draft.Endorsements[index].Stripes.With(stripeIndex)
	}
	for slot := range sendable.All() {
		if reason := r.reasons[slot]; reason != nil {
			draft.Refusals, r.reasons[slot] = append(draft.Refusals, dag.Refusal{Participant: genesis.Participant(slot), Reason: reason}), nil
		}
	}
}
