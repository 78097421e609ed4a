package availability

import (
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

const (
	// The search for a lower load ends after maxAssignmentsPerStripe reassignments per stripe, on average.
	maxAssignmentsPerStripe = 8
	// basePrice is the price of a creator that was never overloaded.
	basePrice = 2
)

// holderPlan is the state of FindHolders. It balances the load by negotiated congestion: each stripe takes its cheapest
// sufficient set of substitutes, and a creator's price rises while it is overloaded (journal/even-substitutes.md).
type holderPlan struct {
	*Layout
	hasFailed func(stripe int, creator genesis.Creator) bool
	// active and prices are indexed by creator.
	active []StripeSet
	prices []int
	// No substitute ranks beyond depthLimit. One whose load would reach loadLimit costs overloadFactor times its price.
	depthLimit, overloadFactor int
	loadLimit                  float64
}

// FindHolders returns the stripes of each creator that are needed without the failed ones, and the largest depth that the failures
// alone take. Failures are never spread evenly, so stripes then move from the busiest substitutes to less busy creators, within twice
// that depth and the ranks that need no higher threshold. A stripe for which too many have failed keeps its primary holders.
func (l *Layout) FindHolders(hasFailed func(stripe int, creator genesis.Creator) bool) (active []StripeSet, maxDepth int) {
	plan := holderPlan{
		Layout: l, hasFailed: hasFailed, active: slices.Clone(l.primaryStripes), prices: slices.Repeat([]int{basePrice}, l.GetNodeCount()),
		depthLimit: l.GetNodeCount(), loadLimit: math.Inf(1),
	}
	// No substitute needs to be less busy than the busiest primary holder.
	minLoad := 0.0
	for stripe, order := range l.orders {
		maxDepth = max(maxDepth, l.GetReplicationFactor(), plan.assignSubstitutes(stripe))
		for _, creator := range order[:l.GetReplicationFactor()] {
			if !hasFailed(stripe, creator) {
				minLoad = max(minLoad, l.GetLoad(creator, l.primaryStripes[creator]))
			}
		}
	}
	plan.depthLimit = max(maxDepth, min(2*maxDepth, l.maxSubstituteDepth))
	for {
		// On a drawn ring moves add copies, so they are kept only if they lower the highest load.
		active, plan.loadLimit = slices.Clone(plan.active), minLoad
		for creator := range genesis.Creator(len(active)) {
			if plan.getMovable(creator) != 0 {
				plan.loadLimit = max(plan.loadLimit, l.GetLoad(creator, active[creator]))
			}
		}
		if plan.loadLimit == minLoad || !plan.hasCapacity() || !plan.removeOverload() {
			return active, maxDepth
		}
	}
}

// LimitSubstitutes returns a copy of l whose FindHolders stays within the first 2f+1 ranks, which can fetch their stripes in advance.
func (l *Layout) LimitSubstitutes() *Layout {
	limited := *l
	limited.maxSubstituteDepth = 2*((l.GetNodeCount()-1)/3) + 1
	return &limited
}

func (p *holderPlan) getMovable(creator genesis.Creator) StripeSet {
	return p.active[creator] &^ p.primaryStripes[creator] &^ p.auditStripes[creator]
}

// hasCapacity estimates whether the creators can hold all active stripes below loadLimit. That saves most failing searches.
func (p *holderPlan) hasCapacity() bool {
	const roundingError = 1e-9
	spareCount := 0.0
	for _, creator := range p.orders[0][:p.GetNodeCount()-p.exemptCount] {
		if !p.hasFailed(0, creator) {
			spareCount += math.Floor((p.loadLimit-p.GetLoad(creator, p.active[creator]))*p.capacities[creator] - roundingError)
		}
	}
	return spareCount >= 0
}

// removeOverload reassigns stripes until every substitute is below loadLimit, and reports whether it has succeeded.
func (p *holderPlan) removeOverload() bool {
	for pass, assignmentCount := 0, 0; assignmentCount < maxAssignmentsPerStripe*p.GetStripeCount(); pass++ {
		var contested StripeSet
		for _, creator := range p.ring {
			if movable := p.getMovable(creator); movable != 0 && p.GetLoad(creator, p.active[creator]) >= p.loadLimit {
				contested |= movable
				p.prices[creator]++
			}
		}
		if contested == 0 {
			return true
		}
		p.overloadFactor, assignmentCount = 2+pass/2, assignmentCount+contested.Count()
		for stripe := range contested.All() {
			for _, creator := range p.orders[stripe][p.GetReplicationFactor():p.depthLimit] {
				p.active[creator] &^= 1 << stripe
			}
			p.assignSubstitutes(stripe)
		}
	}
	return false
}

// assignSubstitutes gives stripe to the cheapest creators that are enough together with its primary holders.
// Ties go to the lower rank. It returns their depth, or 0 if none are enough within depthLimit.
func (p *holderPlan) assignSubstitutes(stripe int) (bestDepth int) {
	type candidate struct {
		creator genesis.Creator
		cost    int
	}
	var candidates, best []candidate
	primaryCount, bestCost := 0, math.MaxInt
	for rank, creator := range p.orders[stripe][:p.depthLimit] {
		switch {
		case p.hasFailed(stripe, creator):
			continue
		case rank < p.GetReplicationFactor():
			primaryCount++
		default:
			added := candidate{creator, p.prices[creator]}
			if p.GetLoad(creator, p.active[creator].With(stripe)) >= p.loadLimit {
				added.cost *= p.overloadFactor
			}
			index, _ := slices.BinarySearchFunc(candidates, added.cost+1, func(other candidate, cost int) int { return other.cost - cost })
			candidates = slices.Insert(candidates, index, added)
		}
		if count := max(p.thresholds[rank+1]-primaryCount, 0); count <= len(candidates) {
			// The threshold never falls with the depth.
			if count*basePrice >= bestCost {
				break
			}
			cost := 0
			for _, selected := range candidates[:count] {
				cost += selected.cost
			}
			if cost < bestCost {
				best, bestCost, bestDepth = append(best[:0], candidates[:count]...), cost, rank+1
			}
		}
	}
	for _, selected := range best {
		p.active[selected.creator] |= 1 << stripe
	}
	return bestDepth
}

// GetLoad returns creator's stripes per Mbit/s if it holds stripes. On a drawn ring a busy creator defers its audit stripe.
func (l *Layout) GetLoad(creator genesis.Creator, stripes StripeSet) float64 {
	if !l.isDrawn {
		stripes |= l.auditStripes[creator]
	}
	return float64(stripes.Count()) / l.capacities[creator]
}
