package consensus

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// reservedEventCount keeps room, under dag.GetMaxOrdinaryEvents, for the ticket, the deadline event, the markers, the
// decision signature, and the items that do not fit into the deadline event and the cut.
const reservedEventCount = 3 + markerCount + 2*(genesis.MaxMembers/dag.MaxCarriedItems)

// CarrierCount is the number of nodes that carry a given proof of forked events in one round,
// or that copy a given header from an unfollowed event before their deadline.
const CarrierCount = 8

// outbox holds what waits for an own event.
type outbox struct {
	*roundState
	schedule *schedule

	// submitted holds the headers that came through AddHeader.
	submitted lattice.Bits
	// uncarried holds those that neither a followed event nor Ready.DelayedHeaders has had.
	uncarried []submission
	// copyAt is, per slot, when to carry a known header, evidence or change that no followed event sees.
	copyAt []time.Duration

	ticket *ownTicket
	// registered holds the session slots of registrations, if events may carry those.
	registrations map[genesis.Participant]*labRegistrations
	registered    lattice.Bits

	lastEvent machine.Deadline
	// layerStart is when the node first saw a quorum of the layer of its newest witness.
	layerStart machine.Deadline
	// unsettledCount is the number of that layer's witnesses at which waiting could last improve a confirm.
	unsettledCount int
}

func newOutbox(state *roundState, schedule *schedule) *outbox {
	return &outbox{
		roundState: state, schedule: schedule,
		submitted: state.graph.Space.NewBits(), copyAt: make([]time.Duration, state.graph.Space.GetChangeSlot()+1),
		registrations: map[genesis.Participant]*labRegistrations{}, registered: state.graph.Space.NewBits(),
	}
}

func (o *outbox) getCopyDelay(slot lattice.Slot) time.Duration {
	return o.timing.TurnDelay(o.getCopyRank(slot))
}

// getCopyRank permutes the creators: the multiplier is a prime above genesis.MaxMembers.
func (o *outbox) getCopyRank(slot lattice.Slot) int {
	return int((uint64(int(o.self)+int(slot)) + o.options.Round) * 7919 % uint64(len(o.followed)))
}

// isCarrier reports whether the node carries what it knows and does not see of slot.
// Gossip gives every node every proof of forked events, and f of those in every chain
// would cost more than the rest of the round. A proof that misses this round's table
// has other carriers in the next.
func (o *outbox) isCarrier(slot lattice.Slot) bool {
	if slot == o.graph.Space.GetChangeSlot() || o.getCopyRank(slot) < CarrierCount {
		return true
	}
	evidence := o.graph.GetEvidence(genesis.Participant(slot))
	return evidence == nil || len(evidence.Headers) > 0 || len(o.graph.GetHeaders(genesis.Participant(slot))) > 1
}

// eventKind is why an own event is due.
type eventKind uint8

const (
	kindNone eventKind = iota
	kindSignature
	kindWitness
	kindDeadline
	kindDelayedDeadline
	kindMarker
	kindVerdicts
	kindCopy
	kindTicket
)

func (r *Round) findDueEvent() eventKind {
	tip := r.getOwnTip()
	switch layer := tip.GetLayerCount(); {
	case r.certification.decided != nil && !tip.HasSignedDecision():
		return kindSignature
	case r.certification.decided != nil && !r.checkOrArmTimer(r.certification.decidedAt+2*r.timing.WaveTimeout(layer/2)):
		return kindNone
	case r.schedule.hasMarkedDeadline && tip.GetDeadlineEvent() == nil && !r.schedule.getLateHeaders().IsEmpty():
		return kindDelayedDeadline
	case layer == 0 && r.schedule.hasCut || layer > 0 && r.isWitnessDue(layer):
		return kindWitness
	case r.schedule.hasMarkedDeadline && tip.GetDeadlineEvent() == nil:
		return kindDeadline
	case r.grace.isMarkerDue():
		return kindMarker
	case layer == 0 && r.areVerdictsDue():
		return kindVerdicts
	case layer == 0 && r.outbox.isCopyDue():
		return kindCopy
	case layer == 0 && r.outbox.isTicketDue():
		return kindTicket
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
		draft.DecisionSignature = new(r.author.Sign(r.certification.decided.Statement.Message()))
		r.emit(draft)
		return true
	case kind == kindMarker:
		r.emit(draft)
		return true
	case r.follower.refreshFollowed():
		// The event may no longer be due.
		return true
	case kind == kindDelayedDeadline:
		r.emit(r.buildDelayedDeadline())
		return true
	case tip.GetLayerCount() == 0:
		r.fillBody(kind, &draft)
	}
	if kind != kindTicket {
		r.outbox.lastEvent = machine.At(r.now)
	}
	draft.Parents = r.selectParents(kind, &draft)
	r.emit(draft)
	return true
}

// selectParents returns no more other-parents than the event needs. Each costs every
// node a look-up, and may turn out to be the carrier of a fork bomb (journal/event-format.md).
func (r *Round) selectParents(kind eventKind, draft *dag.Draft) []*dag.Event {
	isOwnHeader := len(draft.Headers) == 1 && draft.Headers[0].Participant == r.options.Self
	// After a fork a parent can need a fetch at each hop, and every later header in the own chain would wait for it.
	if kind == kindTicket || kind == kindCopy && (isOwnHeader || r.HasForks()) {
		return nil
	}
	parents := r.graph.SelectParents(r.self, draft.SelfParent, r.followed)
	if kind == kindWitness {
		return parents
	}
	return r.graph.ReduceParents(draft.SelfParent, parents)
}

func (r *Round) emit(draft dag.Draft) {
	if draft.Witness {
		r.outbox.layerStart.Clear()
		r.outbox.unsettledCount = 0
	}
	draft.PeriodRequest = r.options.PeriodRequest
	r.buffer.ChargeForOwnEvent(r.now, r.self)
	r.author.AddEvent(r.graph, draft)
}

// isWitnessDue reports whether the own witness of layer, which is not 0, is due (journal/stopped-leaders.md).
func (r *Round) isWitnessDue(layer int) bool {
	if r.follower.countWitnesses(layer-1) < r.config.Quorum() {
		return false
	}
	r.outbox.layerStart.Arm(r.now)
	wave := (layer - 1) / 2
	if layer%2 == 1 {
		if count := r.follower.countWitnesses(layer - 1); count != r.outbox.unsettledCount && !r.evaluator.IsSettled(r.followed, layer-1) {
			r.outbox.unsettledCount = count
		}
		return r.follower.countWitnesses(layer-1) != r.outbox.unsettledCount || r.checkOrArmTimerAfter(r.outbox.layerStart, r.timing.WaveTimeout(wave))
	}
	return r.checkOrArmTimerAfter(r.outbox.layerStart, r.timing.EstimateDelay(wave, r.countAwaitedLeaders(layer)))
}

// countAwaitedLeaders returns the number of creators that outrank this node and every witness of an estimate layer that
// it sees. It omits forkers, and creators that took no part in the previous wave.
func (r *Round) countAwaitedLeaders(layer int) int {
	ranks := r.evaluator.GetRanks(layer)
	rank := ranks[r.self]
	if leader := r.evaluator.FindLeader(r.followed, layer); leader != nil {
		rank = min(rank, ranks[leader.Creator])
	}
	count := 0
	for index, event := range r.followed {
		creator := genesis.Creator(index)
		if ranks[creator] < rank && !r.follower.ancestry.IsExcluded(creator) && (event.GetLayerCount() >= layer-1 || r.follower.costly.Has(creator)) {
			count++
		}
	}
	return count
}

func (r *roundState) countRemainingEvents() int {
	tip := r.getOwnTip()
	return dag.GetMaxOrdinaryEvents(r.config) - reservedEventCount - (int(tip.GetHeight()) - tip.GetLayerCount())
}

// isPaced reports whether an event that is not essential may be emitted. The gap
// between such events grows as their budget shrinks, so that it lasts for several periods.
func (r *roundState) isPaced(last machine.Deadline, budget, fullBudget int, interval time.Duration) bool {
	if budget <= 0 || !last.IsSet() {
		return budget > 0
	}
	gap := r.timing.EventGap()
	if 3*budget <= 2*fullBudget {
		gap = max(gap, interval/time.Duration(budget))
	}
	return r.checkOrArmTimerAfter(last, gap)
}

// getUnseen returns the slots at which the node knows more than its next event would see.
func (o *outbox) getUnseen() lattice.Bits {
	known := o.graph.GetKnown()
	unseen := known.AtLeast(lattice.Accept).Without(o.followedView.AtLeast(lattice.Accept))
	unseen.AddAll(known.AtLeast(lattice.Equivocation).Without(o.followedView.AtLeast(lattice.Equivocation)))
	if slot := o.graph.Space.GetChangeSlot(); known.Get(slot) != o.followedView.Get(slot) {
		unseen.Add(slot)
	}
	return unseen
}

func (o *outbox) isPlainHeader(slot lattice.Slot) bool {
	return slot != o.graph.Space.GetChangeSlot() && !o.graph.GetKnown().AtLeast(lattice.Equivocation).Has(slot)
}

func (o *outbox) isCopyDueAt(slot lattice.Slot) bool {
	if o.isPlainHeader(slot) {
		// On a slow network the copies are blocked like the original, so every node's turn would come.
		return o.schedule.fetchable.Has(slot) && (o.submitted.Has(slot) || o.getCopyRank(slot) < CarrierCount && o.checkOrArmTimer(o.copyAt[slot]))
	}
	return o.isCarrier(slot) && o.checkOrArmTimer(o.copyAt[slot])
}

func (o *outbox) isCopyDue() bool {
	unseen, isDue := o.getUnseen(), false
	for slot := range unseen.All() {
		if isDue = o.isCopyDueAt(slot); isDue {
			break
		}
	}
	if !isDue && o.listDueRegistrations(false, false) == nil {
		return false
	}
	isWithinRateLimit := unseen.Has(lattice.Slot(o.options.Self)) || o.checkOrArmTimer(o.now+o.buffer.GetOwnEventDelay(o.now, o.self))
	// Only verdicts may use the last dag.MaxEndorsingEvents events of the budget.
	return isWithinRateLimit && o.isPaced(o.lastEvent, o.countRemainingEvents()-dag.MaxEndorsingEvents, dag.GetMaxOrdinaryEvents(o.config), o.timing.Period)
}

// fillBody adds the known items that the event would not see, and the unsent verdicts.
// A cut takes nearly all of those items, and a deadline event the fetchable headers.
func (r *Round) fillBody(kind eventKind, draft *dag.Draft) {
	for slot := range r.outbox.getUnseen().All() {
		participant, isHeader := genesis.Participant(slot), r.outbox.isPlainHeader(slot)
		isForCut := kind == kindWitness && r.outbox.isCarrier(slot)
		isForDeadline := kind == kindDeadline && isHeader && r.schedule.fetchable.Has(slot)
		switch {
		case !isForCut && !isForDeadline && !r.outbox.isCopyDueAt(slot):
		case len(draft.Headers)+len(draft.Evidence) == dag.MaxCarriedItems:
			// The event is full. The cut or the deadline event stays due, and takes the rest.
			draft.Witness, draft.Deadline = false, false
			return
		case isHeader:
			draft.Headers = append(draft.Headers, r.graph.GetHeaders(participant)[0])
		case slot == r.graph.Space.GetChangeSlot():
			draft.Change = new(r.graph.GetChange(r.graph.GetKnown().Get(slot).Variant))
		default:
			draft.Evidence = append(draft.Evidence, *r.graph.GetEvidence(participant))
		}
	}
	r.outbox.fillTicket(draft)
	r.outbox.fillRegistrations(draft)
	if kind == kindWitness || kind == kindVerdicts {
		r.verdicts.fillVerdicts(draft)
	}
}
