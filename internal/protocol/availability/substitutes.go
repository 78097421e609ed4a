package availability

import "slices"

// FindHolders returns the stripes of each creator that are needed without the failed ones, and the largest depth that takes.
// A stripe for which too many have failed keeps its sure holders.
func (l *Layout) FindHolders(hasFailed func(stripe, creator int) bool) (held []StripeSet, maxDepth int) {
	held = slices.Clone(l.sureStripes)
	for stripe, order := range l.orders {
		depth, _ := l.FindSufficientDepth(stripe, func(creator int) bool { return !hasFailed(stripe, creator) })
		maxDepth = max(maxDepth, depth, l.SureDepth())
		for _, creator := range order[:depth] {
			held[creator] = held[creator].With(stripe)
		}
	}
	if !l.isDrawn && l.Count() > 1 {
		l.balanceSubstitutes(held, hasFailed)
	}
	return held, maxDepth
}

// balanceSubstitutes moves stripes from the busiest substitutes of a fixed ring to less busy creators among the first 2f+1, any
// f+1 of which are enough. Failures are never spread evenly, and without this the nodes that follow a cluster take all its stripes.
func (l *Layout) balanceSubstitutes(held []StripeSet, hasFailed func(stripe, creator int) bool) {
	getLoad := func(creator int, added StripeSet) float64 {
		return float64((held[creator] | l.homeStripes[creator] | added).Count()) / l.capacities[creator]
	}
	depth := max(2*((l.NodeCount()-1)/3)+1, l.SureDepth())
	for stripe, order := range l.orders {
		for _, creator := range order {
			if hasFailed(stripe, creator) && !l.sureStripes[creator].Contains(stripe) {
				held[creator] &^= 1 << stripe
			}
		}
	}
	for isMoved := true; isMoved; {
		isMoved = false
		maxLoad := 0.0
		for creator := range held {
			if held[creator]&^(l.sureStripes[creator]|l.homeStripes[creator]) != 0 {
				maxLoad = max(maxLoad, getLoad(creator, 0))
			}
		}
		for _, busiest := range l.ring {
			if getLoad(busiest, 0) != maxLoad {
				continue
			}
			bestLoad, bestStripe, receiver := maxLoad, 0, -1
			for stripe := range (held[busiest] &^ (l.sureStripes[busiest] | l.homeStripes[busiest])).All() {
				for _, creator := range l.orders[stripe][l.SureDepth():depth] {
					if load := getLoad(creator, 1<<stripe); load < bestLoad && !held[creator].Contains(stripe) && !hasFailed(stripe, creator) {
						bestLoad, bestStripe, receiver = load, stripe, creator
					}
				}
			}
			if receiver >= 0 {
				held[busiest], held[receiver], isMoved = held[busiest]&^(1<<bestStripe), held[receiver].With(bestStripe), true
			}
		}
	}
}
