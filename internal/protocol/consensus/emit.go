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
	// submitted holds the headers that came through AddHeader.
	submitted lattice.Bits
	// copyAt is, per slot, when to carry a known header, evidence or change that no followed event sees.
	copyAt []time.Duration

	ticket *ownTicket

	lastEvent machine.Deadline
	// layerStart is when the node first saw a quorum of the layer of its newest witness.
	layerStart machine.Deadline
	// unsettledCount is the number of that layer's witnesses at which waiting could last improve a confirm.
	unsettledCount int
}

func newOutbox(graph *dag.Graph) outbox {
	return outbox{submitted: graph.Space.NewBits(), copyAt: make([]time.Duration, graph.Space.GetChangeSlot()+1)}
}

func (r *Round) getCopyDelay(slot int) time.Duration { return r.timing.TurnDelay(r.getCopyRank(slot)) }

// getCopyRank permutes the creators: the multiplier is a prime above genesis.MaxMembers.
func (r *Round) getCopyRank(slot int) int {
	return int((uint64(r.self+slot) + r.options.Round) * 7919 % uint64(len(r.followed)))
}

// isCarrier reports whether the node carries what it knows and does not see of slot.
// Gossip gives every node every proof of forked events, and f of those in every chain
// would cost more than the rest of the round. A proof that misses this round's table
// has other carriers in the next.
func (r *Round) isCarrier(slot int) bool {
	if slot == r.graph.Space.GetChangeSlot() || r.getCopyRank(slot) < CarrierCount {
		return true
	}
	evidence := r.graph.GetEvidence(genesis.Participant(slot))
	return evidence == nil || len(evidence.Headers) > 0 || len(r.graph.GetHeaders(genesis.Participant(slot))) > 1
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
	case r.decided != nil && !tip.HasSignedDecision():
		return kindSignature
	case r.decided != nil && !r.checkOrArmTimer(r.decidedAt+2*r.timing.WaveTimeout(layer/2)):
		return kindNone
	case r.hasMarkedDeadline && tip.GetDeadlineEvent() == nil && !r.getLateHeaders().IsEmpty():
		return kindDelayedDeadline
	case layer == 0 && r.hasCut || layer > 0 && r.isWitnessDue(layer):
		return kindWitness
	case r.hasMarkedDeadline && tip.GetDeadlineEvent() == nil:
		return kindDeadline
	case r.isMarkerDue():
		return kindMarker
	case layer == 0 && r.areVerdictsDue():
		return kindVerdicts
	case layer == 0 && r.isCopyDue():
		return kindCopy
	case layer == 0 && r.isTicketDue():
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
		draft.DecisionSignature = new(r.author.Sign(r.decided.Statement.Message()))
		r.emit(draft)
		return true
	case kind == kindMarker:
		r.emit(draft)
		return true
	case r.refreshFollowed():
		// The event may no longer be due.
		return true
	case kind == kindDelayedDeadline:
		r.emit(r.buildDelayedDeadline())
		return true
	case tip.GetLayerCount() == 0:
		r.fillBody(kind, &draft)
	}
	if kind != kindTicket {
		r.lastEvent = machine.At(r.now)
	}
	draft.Parents = r.selectParents(kind, &draft)
	r.emit(draft)
	return true
}

// selectParents returns no more other-parents than the event needs. Each costs every
// node a look-up, and may turn out to be the carrier of a fork bomb (journal/event-format.md).
func (r *Round) selectParents(kind eventKind, draft *dag.Draft) []*dag.Event {
	isOwnHeader := len(draft.Headers) == 1 && draft.Headers[0].Participant == r.options.Self
	if kind == kindTicket || kind == kindCopy && isOwnHeader {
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
		r.layerStart.Clear()
		r.unsettledCount = 0
	}
	r.buffer.ChargeForOwnEvent(r.now, r.self)
	r.author.AddEvent(r.graph, draft)
}

// isWitnessDue reports whether the own witness of layer, which is not 0, is due (journal/stopped-leaders.md).
func (r *Round) isWitnessDue(layer int) bool {
	if r.countWitnesses(layer-1) < r.config.Quorum() {
		return false
	}
	r.layerStart.Arm(r.now)
	wave := (layer - 1) / 2
	if layer%2 == 1 {
		if count := r.countWitnesses(layer - 1); count != r.unsettledCount && !r.evaluator.IsSettled(r.followed, layer-1) {
			r.unsettledCount = count
		}
		return r.countWitnesses(layer-1) != r.unsettledCount || r.checkOrArmTimerAfter(r.layerStart, r.timing.WaveTimeout(wave))
	}
	return r.checkOrArmTimerAfter(r.layerStart, r.timing.EstimateDelay(wave, r.countAwaitedLeaders(layer)))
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
	for creator, event := range r.followed {
		if ranks[creator] < rank && !r.ancestry.IsExcluded(creator) && (event.GetLayerCount() >= layer-1 || r.costly.Has(creator)) {
			count++
		}
	}
	return count
}

func (r *Round) countRemainingEvents() int {
	tip := r.getOwnTip()
	return dag.GetMaxOrdinaryEvents(r.config) - reservedEventCount - (int(tip.GetHeight()) - tip.GetLayerCount())
}

// isPaced reports whether an event that is not essential may be emitted. The gap
// between such events grows as their budget shrinks, so that it lasts for several periods.
func (r *Round) isPaced(last machine.Deadline, budget, fullBudget int, interval time.Duration) bool {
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
func (r *Round) getUnseen() lattice.Bits {
	known := r.graph.GetKnown()
	unseen := known.AtLeast(lattice.Accept).Without(r.followedView.AtLeast(lattice.Accept))
	unseen.AddAll(known.AtLeast(lattice.Equivocation).Without(r.followedView.AtLeast(lattice.Equivocation)))
	if slot := r.graph.Space.GetChangeSlot(); known.Get(slot) != r.followedView.Get(slot) {
		unseen.Add(slot)
	}
	return unseen
}

func (r *Round) isPlainHeader(slot int) bool {
	return slot != r.graph.Space.GetChangeSlot() && !r.graph.GetKnown().AtLeast(lattice.Equivocation).Has(slot)
}

func (r *Round) isCopyDueAt(slot int) bool {
	if r.isPlainHeader(slot) {
		// On a slow network the copies are blocked like the original, so every node's turn would come.
		return r.fetchable.Has(slot) && (r.submitted.Has(slot) || r.getCopyRank(slot) < CarrierCount && r.checkOrArmTimer(r.copyAt[slot]))
	}
	return r.isCarrier(slot) && r.checkOrArmTimer(r.copyAt[slot])
}

func (r *Round) isCopyDue() bool {
	unseen := r.getUnseen()
	for slot := range unseen.All() {
		if r.isCopyDueAt(slot) {
			isWithinRateLimit := unseen.Has(int(r.options.Self)) || r.checkOrArmTimer(r.now+r.buffer.GetOwnEventDelay(r.now, r.self))
			// Only verdicts may use the last dag.MaxEndorsingEvents events of the budget.
			return isWithinRateLimit && r.isPaced(r.lastEvent, r.countRemainingEvents()-dag.MaxEndorsingEvents, dag.GetMaxOrdinaryEvents(r.config), r.timing.Period)
		}
	}
	return false
}

// fillBody adds the known items that the event would not see, and the unsent verdicts.
// A cut takes nearly all of those items, and a deadline event the fetchable headers.
func (r *Round) fillBody(kind eventKind, draft *dag.Draft) {
	for slot := range r.getUnseen().All() {
		participant, isHeader := genesis.Participant(slot), r.isPlainHeader(slot)
		isForCut := kind == kindWitness && r.isCarrier(slot)
		isForDeadline := kind == kindDeadline && isHeader && r.fetchable.Has(slot)
		switch {
		case !isForCut && !isForDeadline && !r.isCopyDueAt(slot):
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
	r.fillTicket(draft)
	if kind == kindWitness || kind == kindVerdicts {
		r.fillVerdicts(draft)
	}
}
