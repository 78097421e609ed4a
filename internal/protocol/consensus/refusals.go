package consensus

import (
	"iter"
	"slices"

	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// The first bytes of the reasons of refusals that consensus tells apart.
const (
	// ReasonUnavailable says that the update has stalled at the creator.
	ReasonUnavailable = 1
	// ReasonMalformed follows from the payload's bytes alone. No honest audit gives it by mistake, and no honest holder endorses that piece.
	ReasonMalformed = 2
)

// malformedRefusals holds the followed refusals with ReasonMalformed.
type malformedRefusals struct {
	malformedByCreator []lattice.Bits
	malformedCounts    []lattice.Counter
	// uncheckedMalformed holds the updates with such a refusal that findMalformed has not seen.
	uncheckedMalformed lattice.Bits
}

func newMalformedRefusals(graph *dag.Graph) malformedRefusals {
	return malformedRefusals{
		malformedByCreator: make([]lattice.Bits, len(graph.Config.FullNodes)),
		malformedCounts:    make([]lattice.Counter, len(graph.GetEligible())), uncheckedMalformed: graph.Space.NewBits(),
	}
}

// listRefusals yields the refusals that event's chain has added after previous, newest first.
func (r *roundState) listRefusals(previous, event *dag.Event) iter.Seq[dag.Refusal] {
	return func(yield func(dag.Refusal) bool) {
		for ; event.GetHeight() > previous.GetHeight() && event.GetRefused() != nil; event = event.SelfParent {
			if slices.Equal(event.GetRefused(), event.SelfParent.GetRefused()) {
				continue
			}
			for _, refusal := range r.graph.GetBody(event).Refusals {
				if !yield(refusal) {
					return
				}
			}
		}
	}
}

func (t *verdictTally) countRefusalReasons(previous, event *dag.Event) {
	counted := t.graph.Space.NewBits()
	counted.AddAll(previous.GetRefused())
	for refusal := range t.listRefusals(previous, event) {
		slot, refused := lattice.Slot(refusal.Participant), &t.malformedByCreator[event.Creator]
		// An event can repeat a refusal of its chain.
		if !counted.Has(slot) && (len(refusal.Reason) == 0 || refusal.Reason[0] != ReasonUnavailable) {
			counted.Add(slot)
			t.auditRefusalCounts[slot/64].Add(1 << (slot % 64))
		}
		if len(refusal.Reason) == 0 || refusal.Reason[0] != ReasonMalformed || refused.Has(slot) {
			continue
		}
		if *refused == nil {
			*refused = t.graph.Space.NewBits()
		}
		refused.Add(slot)
		t.uncheckedMalformed.Add(slot)
		t.malformedCounts[slot/64].Add(1 << (slot % 64))
	}
}

// findMalformed returns the unchecked updates of one word that enough holders of some stripe, and so an honest node, find malformed.
func (t *verdictTally) findMalformed(index int) (malformed uint64) {
	candidates := t.uncheckedMalformed[index] &^ t.resolved[index] & t.malformedCounts[index].AtLeast(t.layout.GetThreshold(t.layout.GetMinDepth()))
	t.uncheckedMalformed[index] = 0
	for stripe := 0; candidates != malformed && stripe < t.layout.GetStripeCount(); stripe++ {
		var counts lattice.Counter
		for rank, creator := range t.layout.GetOrder(stripe) {
			if refused := t.malformedByCreator[creator].Word(index) & candidates; refused != 0 {
				counts.Add(refused)
				malformed |= counts.AtLeast(t.layout.GetThreshold(rank + 1))
			}
		}
	}
	return malformed
}
