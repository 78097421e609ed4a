package audit

import (
	"maps"
	"slices"

	"github.com/jinhollow/jinhollow/internal/protocol/availability"
)

// A substitute holder or a relay has some stripes of a few labs only. Such a stripe has no reference. It also shifts the medians
// over an update's pieces, and so the deviations in all other stripes. Only deviations over the same stripes are comparable.

// stripeComparison compares the entries of Round.uneven with the other labs. A further piece invalidates it.
type stripeComparison struct {
	ranking
	round *Round
	// refusals holds the entries that the received pieces do not explain.
	refusals map[*entry]*Refusal
	// incompleteStripes are pending for some lab. commonStripes are pending for too little weight to determine a reference.
	incompleteStripes, commonStripes availability.StripeSet
	references                       map[referenceKey]func(stripe uint8) stripeReference
}

type referenceKey struct {
	stripes, expectedStripes availability.StripeSet
}

// compareUnevenEntries removes the refused entries from r.uneven. It returns nil if none remains.
func (r *Round) compareUnevenEntries() *stripeComparison {
	if r.uneven = slices.DeleteFunc(r.uneven, func(e *entry) bool { return e.refusal != nil }); len(r.uneven) == 0 {
		return nil
	}
	withPieces := slices.DeleteFunc(slices.Collect(maps.Values(r.entries)), func(e *entry) bool { return e.received == 0 })
	c := &stripeComparison{
		ranking: ranking{listDistinctLabs(withPieces), r.getAttackerBound()}, round: r,
		refusals: map[*entry]*Refusal{}, references: map[referenceKey]func(uint8) stripeReference{},
	}
	getReference := c.cacheStripeReferences(0)
	for _, e := range r.uneven {
		if refusal := r.checkEvenness(e, getReference); refusal != nil {
			c.refusals[e] = refusal
		}
	}
	pendingWeights := make([]int, r.layout.StripeCount)
	for _, e := range c.labs {
		for stripe := range e.selectPendingStripes(availability.GetAllStripes(len(pendingWeights))).All() {
			pendingWeights[stripe] += e.weight
			c.incompleteStripes = c.incompleteStripes.With(stripe)
		}
	}
	rank := c.getReferenceRank()
	for stripe, weight := range pendingWeights {
		if weight <= rank {
			c.commonStripes = c.commonStripes.With(stripe)
		}
	}
	return c
}

// selectPendingStripes returns those of stripes that AddPiece may still add. It ignores the pieces of a refused update.
func (e *entry) selectPendingStripes(stripes availability.StripeSet) availability.StripeSet {
	if e.refusal != nil {
		return 0
	}
	return stripes &^ e.received
}

// restrictToStripes returns e with the deviations that it has among its pieces of stripes. It does not modify e.
func (e *entry) restrictToStripes(stripes availability.StripeSet) *entry {
	if e.received&^stripes == 0 {
		return e
	}
	isExcluded := func(piece pieceStatistics) bool { return !stripes.Contains(int(piece.stripe)) }
	restricted := *e
	restricted.received &= stripes
	restricted.pieces = slices.DeleteFunc(slices.Clone(e.pieces), isExcluded)
	restricted.sparsePieces = slices.DeleteFunc(slices.Clone(e.sparsePieces), isExcluded)
	restricted.measureDeviations()
	return &restricted
}

// deviatesOnCommonStripes reports whether e fails a check when all labs are restricted to the common stripes of e.
// With expectsPieces, no pending piece of those stripes can change a result of true.
func (c *stripeComparison) deviatesOnCommonStripes(e *entry, expectsPieces bool) bool {
	key := referenceKey{stripes: e.received & c.commonStripes}
	if expectsPieces {
		key.expectedStripes = key.stripes
	}
	if c.references[key] == nil {
		restricted := ranking{make([]*entry, len(c.labs)), c.attackerBound}
		for index, lab := range c.labs {
			restricted.labs[index] = lab.restrictToStripes(key.stripes)
		}
		c.references[key] = restricted.cacheStripeReferences(key.expectedStripes)
	}
	return c.round.checkEvenness(e.restrictToStripes(key.stripes), c.references[key]) != nil
}

// FindReferenceStripes returns the stripes of which FlushPieces needs further labs' pieces to judge an uneven update.
// The result is empty before the first approvals.
func (r *Round) FindReferenceStripes() (stripes availability.StripeSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed || r.population == nil {
		return 0
	}
	c := r.compareUnevenEntries()
	if c == nil {
		return 0
	}
	for e, refusal := range c.refusals {
		stripes |= c.commonStripes.With(refusal.Stripe)
		// The deviating stripe suffices to refuse a poisoned update, however many of its pieces the node has.
		if c.commonStripes.Contains(refusal.Stripe) && !c.deviatesOnCommonStripes(e, false) {
			stripes |= e.received
		}
	}
	return stripes & c.incompleteStripes
}
