package availability

import (
	"math"
	"slices"
)

// FindHolders returns the stripes of each creator that are needed without the failed ones, and the largest depth that the failures
// alone take. Failures are never spread evenly, so the busiest substitutes are then replaced by less busy creators, within twice that
// depth. A stripe for which too many have failed keeps its sure holders.
func (l *Layout) FindHolders(hasFailed func(stripe, creator int) bool) (held []StripeSet, maxDepth int) {
	held, maxDepth = slices.Clone(l.sureStripes), l.SureDepth()
	// No substitute needs to be less busy than the busiest sure holder.
	minLoad := 0.0
	for stripe, order := range l.orders {
		maxDepth = max(maxDepth, l.assignSubstitutes(held, stripe, len(order), hasFailed, func(int) bool { return true }))
		for _, creator := range order[:l.SureDepth()] {
			if !hasFailed(stripe, creator) {
				minLoad = max(minLoad, l.GetLoad(creator, l.sureStripes[creator]))
			}
		}
	}
	getMovable := func(creator int) StripeSet { return held[creator] &^ l.sureStripes[creator] &^ l.homeStripes[creator] }
	balanced, balancedLoad := held, math.Inf(1)
	for isMoved := true; isMoved; {
		maxLoad := minLoad
		for creator := range held {
			if getMovable(creator) != 0 {
				maxLoad = max(maxLoad, l.GetLoad(creator, held[creator]))
			}
		}
		// Moves add copies, and are kept only if they lower the highest load.
		if isMoved = false; maxLoad < balancedLoad {
			balanced, balancedLoad = slices.Clone(held), maxLoad
		}
		var unmovable StripeSet
		for _, busiest := range l.ring {
			for stripe := range (getMovable(busiest) &^ unmovable).All() {
				if maxLoad == minLoad || l.GetLoad(busiest, held[busiest]) < maxLoad {
					break
				}
				isAllowed := func(creator int) bool {
					return creator != busiest && (held[creator].Contains(stripe) || l.GetLoad(creator, held[creator].With(stripe)) < maxLoad)
				}
				if l.assignSubstitutes(held, stripe, min(2*maxDepth, len(held)), hasFailed, isAllowed) > 0 {
					isMoved = true
				} else {
					unmovable = unmovable.With(stripe)
				}
			}
		}
	}
	return balanced, maxDepth
}

// assignSubstitutes gives stripe to the first allowed creators that are enough together with its sure holders, and to no others.
// It returns their depth. If that would exceed maxDepth, it changes nothing and returns 0.
func (l *Layout) assignSubstitutes(held []StripeSet, stripe, maxDepth int, hasFailed func(stripe, creator int) bool, isAllowed func(creator int) bool) int {
	isHolder := func(creator int) bool {
		return !hasFailed(stripe, creator) && (l.sureStripes[creator].Contains(stripe) || isAllowed(creator))
	}
	depth, isEnough := l.findDepthWithin(stripe, maxDepth, isHolder)
	if !isEnough {
		return 0
	}
	for rank := l.SureDepth(); rank < maxDepth; rank++ {
		if creator := l.orders[stripe][rank]; rank < depth && isHolder(creator) {
			held[creator] |= 1 << stripe
		} else {
			held[creator] &^= 1 << stripe
		}
	}
	return depth
}

// GetLoad returns creator's stripes per Mbit/s if it holds stripes. On a drawn ring a busy creator defers its home stripe.
func (l *Layout) GetLoad(creator int, stripes StripeSet) float64 {
	if !l.isDrawn {
		stripes |= l.homeStripes[creator]
	}
	return float64(stripes.Count()) / l.capacities[creator]
}
