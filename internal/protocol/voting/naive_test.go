package voting

import (
	"bytes"
	"maps"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/signing"
)

// This file follows the text of docs/internals/protocol.md, one participant at a time. It
// shares no code with the evaluator, and never looks at a dag.Event.

type naiveValue struct {
	level lattice.Level
	hash  signing.Hash
}

var noStrongValue = naiveValue{level: lattice.Undefined}

type naiveEvent struct {
	creator       genesis.Creator
	selfParent    *naiveEvent
	parents       []*naiveEvent
	layer         int // -1 unless a witness
	isDeadline    bool
	periodRequest int
	body          dag.Body
	votes         map[int]naiveValue
}

type naiveRules struct {
	config *genesis.Config
	layout *availability.Layout
	round  uint64
}

func (e *naiveEvent) getFrontier() map[int]*naiveEvent {
	frontier := map[int]*naiveEvent{}
	if e.selfParent != nil {
		frontier = e.selfParent.getFrontier()
	}
	for _, parent := range e.parents {
		frontier[int(parent.creator)] = parent
	}
	frontier[int(e.creator)] = e
	return frontier
}

func (e *naiveEvent) listSeen() []*naiveEvent {
	var seen []*naiveEvent
	for _, event := range e.getFrontier() {
		for ; event != nil; event = event.selfParent {
			seen = append(seen, event)
		}
	}
	return seen
}

func (e *naiveEvent) listSeenWitnesses(layer int) []*naiveEvent {
	return slices.DeleteFunc(e.listSeen(), func(other *naiveEvent) bool { return other.layer != layer || other == e })
}

func (e *naiveEvent) collectAncestors(ancestors map[*naiveEvent]bool) map[*naiveEvent]bool {
	if e != nil && !ancestors[e] {
		ancestors[e] = true
		for _, parent := range append([]*naiveEvent{e.selfParent}, e.parents...) {
			parent.collectAncestors(ancestors)
		}
	}
	return ancestors
}

func (r naiveRules) join(slot lattice.Slot, first, second naiveValue) naiveValue {
	if first.level == lattice.Accept && second.level == lattice.Accept && first != second {
		if int(slot) < len(r.config.Members) {
			return naiveValue{level: lattice.Equivocation}
		}
		if bytes.Compare(first.hash[:], second.hash[:]) < 0 {
			return first
		}
		return second
	}
	if first.level > second.level {
		return first
	}
	return second
}

// rankRegistration gives a greater registration a smaller hash. Generations and sessions are below 256.
func rankRegistration(registration certificate.Registration) naiveValue {
	return naiveValue{lattice.Accept, signing.Hash{^byte(registration.Generation), ^byte(registration.Session)}}
}

// rankExponent gives a greater period exponent a smaller hash.
func rankExponent(exponent int) naiveValue {
	if exponent == 0 {
		return naiveValue{}
	}
	return naiveValue{lattice.Accept, signing.Hash{^byte(exponent)}}
}

// findDeadlineEvent returns that of the chain that ends in e, or nil.
func (e *naiveEvent) findDeadlineEvent() (first *naiveEvent) {
	for ; e != nil; e = e.selfParent {
		if e.isDeadline || e.layer == 0 {
			first = e
		}
	}
	return first
}

func (r naiveRules) getOwnView(cut *naiveEvent, slot lattice.Slot) naiveValue {
	if int(slot) == 2*len(r.config.Members)+2 {
		requests := make([]int, len(r.config.FullNodes))
		for _, event := range cut.getFrontier() {
			if deadline := event.findDeadlineEvent(); deadline != nil {
				requests[deadline.creator] = deadline.periodRequest
			}
		}
		slices.Sort(requests)
		return rankExponent(requests[len(requests)-1-r.config.FaultBound()])
	}
	var view naiveValue
	for ancestor := range cut.collectAncestors(map[*naiveEvent]bool{}) {
		for _, header := range ancestor.body.Headers {
			if lattice.Slot(header.Participant) == slot {
				view = r.join(slot, view, naiveValue{lattice.Accept, header.PayloadHash})
			}
		}
		for _, evidence := range ancestor.body.Evidence {
			if lattice.Slot(evidence.Participant) == slot {
				view = naiveValue{level: lattice.Equivocation}
			}
		}
		if ticket := ancestor.body.Ticket; ticket != nil && slot == lattice.Slot(len(r.config.Members)+1) {
			view = r.join(slot, view, naiveValue{lattice.Accept, ticket.Output()})
		}
		for _, registration := range ancestor.body.Registrations {
			if int(slot) == len(r.config.Members)+2+int(registration.Participant) {
				view = r.join(slot, view, rankRegistration(registration))
			}
		}
		if change := ancestor.body.Change; change != nil && slot == lattice.Slot(len(r.config.Members)) {
			view = r.join(slot, view, naiveValue{lattice.Accept, change.Digest(r.config.NetworkID)})
		}
	}
	if view.level != lattice.Accept || int(slot) >= len(r.config.Members) {
		return view
	}
	excluded := naiveValue{level: lattice.Rejected}
	if r.config.Settings.ProtocolVersion >= 3 && r.countDeadlineEventsWithHeader(cut, slot) <= r.config.FaultBound() {
		excluded.level = lattice.Missing
	}
	approvers := map[int]bool{}
	for _, event := range cut.listSeen() {
		if event.body.Approvals.Has(slot) {
			approvers[int(event.creator)] = true
		}
	}
	if r.config.Settings.ProtocolVersion >= 2 && 2*len(approvers) <= len(r.config.FullNodes) {
		return excluded
	}
	for stripeIndex := range r.layout.GetStripeCount() {
		endorsers := map[int]bool{}
		for _, event := range cut.listSeen() {
			for _, endorsement := range event.body.Endorsements {
				endorsers[int(event.creator)] = endorsers[int(event.creator)] || endorsement.Stripes.Contains(stripeIndex) && endorsement.Participants.Has(slot)
			}
		}
		if _, isEnough := r.layout.FindSufficientDepth(stripeIndex, func(creator genesis.Creator) bool { return endorsers[int(creator)] }); !isEnough {
			return excluded
		}
	}
	return view
}

func (r naiveRules) countDeadlineEventsWithHeader(cut *naiveEvent, slot lattice.Slot) (count int) {
	for _, event := range cut.getFrontier() {
		for ancestor := range event.findDeadlineEvent().collectAncestors(map[*naiveEvent]bool{}) {
			hasHeader := slices.ContainsFunc(ancestor.body.Headers, func(header certificate.Header) bool { return lattice.Slot(header.Participant) == slot })
			if hasHeader {
				count++
				break
			}
		}
	}
	return count
}

func (r naiveRules) joinCuts(witness *naiveEvent, slot lattice.Slot) naiveValue {
	var result naiveValue
	for _, cut := range witness.listSeenWitnesses(0) {
		result = r.join(slot, result, r.getVote(cut, slot))
	}
	return result
}

func (r naiveRules) outranks(first, second *naiveEvent) bool {
	getKey := func(witness *naiveEvent) string {
		prefix := signing.NewMessage("rank-v2", r.config.NetworkID).Hash(r.config.NetworkID)
		if r.config.Settings.ProtocolVersion == 1 {
			prefix = signing.NewMessage("rank", r.config.NetworkID)
		}
		return prefix.Uint64(r.round).Uint32(uint32((witness.layer - 2) / 2)).Uint32(uint32(witness.creator)).Digest().String()
	}
	return getKey(first) < getKey(second)
}

func (r naiveRules) getVote(witness *naiveEvent, slot lattice.Slot) naiveValue {
	if _, isKnown := witness.votes[int(slot)]; !isKnown {
		witness.votes[int(slot)] = r.computeVote(witness, slot)
	}
	return witness.votes[int(slot)]
}

func (r naiveRules) computeVote(witness *naiveEvent, slot lattice.Slot) naiveValue {
	if witness.layer == 0 {
		return r.join(slot, r.getOwnView(witness, slot), r.joinCuts(witness, slot))
	}
	if witness.layer%2 == 1 {
		counts := map[naiveValue]int{}
		for _, estimate := range witness.listSeenWitnesses(witness.layer - 1) {
			value := r.getVote(estimate, slot)
			if counts[value]++; counts[value] == r.config.Quorum() {
				return value
			}
		}
		return noStrongValue
	}
	best := witness
	for _, other := range witness.listSeenWitnesses(witness.layer) {
		if r.outranks(other, best) {
			best = other
		}
	}
	if best != witness {
		return r.getVote(best, slot)
	}
	for _, confirm := range witness.listSeenWitnesses(witness.layer - 1) {
		if value := r.getVote(confirm, slot); value != noStrongValue {
			return value
		}
	}
	return r.joinCuts(witness, slot)
}

// listDecisions returns every value that confirm witnesses of one layer, on any branch, decide.
func (r naiveRules) listDecisions(events []*naiveEvent, slot lattice.Slot) []naiveValue {
	type key struct {
		layer int
		value naiveValue
	}
	creators, decisions := map[key]map[int]bool{}, map[naiveValue]bool{}
	for _, event := range events {
		if event.layer%2 != 1 || r.getVote(event, slot) == noStrongValue {
			continue
		}
		k := key{event.layer, r.getVote(event, slot)}
		if creators[k] == nil {
			creators[k] = map[int]bool{}
		}
		if creators[k][int(event.creator)] = true; len(creators[k]) >= r.config.Quorum() {
			decisions[k.value] = true
		}
	}
	return slices.Collect(maps.Keys(decisions))
}
