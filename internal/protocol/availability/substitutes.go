package availability

import (
	"math"
	"math/bits"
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
	// These are indexed by creator. The unloaded stripes are stored, or have failed.
	held, unloaded, active []StripeSet
	prices                 []int
	// heldCounts holds the number of creators that keep each stripe.
	heldCounts [MaxStripeCount]int
	// No substitute ranks beyond depthLimit. One whose load would reach loadLimit costs overloadFactor times its price.
	depthLimit, overloadFactor int
	loadLimit                  float64
	candidates                 []int // scratch space
}

// FindHolders returns the stripes of each creator that are needed without the failed ones, and the largest depth that the failures
// alone take. Failures are never spread evenly, so stripes then move from the busiest substitutes to less busy creators, within twice
// that depth and the ranks that need no higher threshold. A stripe for which too many have failed keeps its primary holders.
func (l *Layout) FindHolders(hasFailed func(stripe int, creator genesis.Creator) bool) (active []StripeSet, maxDepth int) {
	return l.AddHolders(l.primaryStripes, make([]StripeSet, l.GetNodeCount()), hasFailed)
}

// AddHolders is FindHolders for creators that keep the stripes in held. Those in stored are complete, and are no load.
func (l *Layout) AddHolders(held, stored []StripeSet, hasFailed func(stripe int, creator genesis.Creator) bool) (active []StripeSet, maxDepth int) {
	plan := holderPlan{
		Layout: l, hasFailed: hasFailed, held: held, unloaded: slices.Clone(stored), active: slices.Clone(held),
		prices: slices.Repeat([]int{basePrice}, l.GetNodeCount()), depthLimit: l.GetNodeCount(), loadLimit: math.Inf(1),
	}
	// No substitute needs to be less busy than the busiest of the other holders.
	minLoad := 0.0
	for creator := range genesis.Creator(len(held)) {
		for stripe := range held[creator].All() {
			if hasFailed(stripe, creator) {
				plan.unloaded[creator] = plan.unloaded[creator].With(stripe)
			} else {
				plan.heldCounts[stripe]++
			}
		}
		if held[creator]&^plan.unloaded[creator] != 0 {
			minLoad = max(minLoad, plan.getLoad(creator, held[creator]))
		}
	}
	for stripe := range l.orders {
		maxDepth = max(maxDepth, l.GetReplicationFactor(), plan.assignSubstitutes(stripe))
	}
	plan.depthLimit = max(maxDepth, min(2*maxDepth, l.maxSubstituteDepth))
	for {
		// On a drawn ring moves add copies, so they are kept only if they lower the highest load.
		active, plan.loadLimit = slices.Clone(plan.active), minLoad
		for creator := range genesis.Creator(len(active)) {
			if plan.getMovable(creator) != 0 {
				plan.loadLimit = max(plan.loadLimit, plan.getLoad(creator, active[creator]))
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
	return p.active[creator] &^ p.held[creator] &^ p.auditStripes[creator]
}

// hasCapacity estimates whether the creators can hold all active stripes below loadLimit. That saves most failing searches.
func (p *holderPlan) hasCapacity() bool {
	const roundingError = 1e-9
	spareCount := 0.0
	for _, creator := range p.listCandidates(p.depthLimit) {
		if p.mayHold(creator) {
			spareCount += math.Floor((p.loadLimit-p.getLoad(creator, p.active[creator]))*p.capacities[creator] - roundingError)
			spareCount += float64((p.unloaded[creator] &^ p.active[creator]).Count())
		}
	}
	return spareCount >= 0
}

// removeOverload reassigns stripes until every substitute is below loadLimit, and reports whether it has succeeded.
func (p *holderPlan) removeOverload() bool {
	for pass, assignmentCount := 0, 0; assignmentCount < maxAssignmentsPerStripe*p.GetStripeCount(); pass++ {
		var contested StripeSet
		for _, creator := range p.ring {
			if movable := p.getMovable(creator); movable != 0 && p.getLoad(creator, p.active[creator]) >= p.loadLimit {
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
				p.active[creator] &^= 1 << stripe &^ p.held[creator]
			}
			p.assignSubstitutes(stripe)
		}
	}
	return false
}

// assignSubstitutes gives stripe to the cheapest creators that are enough together with those that hold it.
// Ties go to the lower rank. It returns their depth, or 0 if none are enough within depthLimit.
func (p *holderPlan) assignSubstitutes(stripe int) (bestDepth int) {
	// A candidate is cost*MaxMembers + rank. They stay sorted, and selectedCost is that of the first selectedCount.
	order, candidates := p.orders[stripe], p.candidates[:0]
	heldCount, selectedCount, selectedCost, bestCount, bestCost := 0, 0, 0, 0, math.MaxInt
	for rank, creator := range order[:p.depthLimit] {
		switch {
		case p.hasFailed(stripe, creator):
			continue
		case p.held[creator].Contains(stripe):
			heldCount++
		default:
			cost := p.prices[creator]
			if p.unloaded[creator].Contains(stripe) {
				cost = basePrice
			} else if p.getLoad(creator, p.active[creator].With(stripe)) >= p.loadLimit {
				cost *= p.overloadFactor
			}
			index, _ := slices.BinarySearch(candidates, cost*genesis.MaxMembers+rank)
			if candidates = slices.Insert(candidates, index, cost*genesis.MaxMembers+rank); index < selectedCount {
				selectedCost += cost - candidates[selectedCount]/genesis.MaxMembers
			}
		}
		if count := max(p.thresholds[rank+1]-heldCount, 0); count <= len(candidates) {
			// The threshold never falls with the depth.
			if (p.thresholds[rank+1]-p.heldCounts[stripe])*basePrice >= bestCost {
				break
			}
			for ; selectedCount < count; selectedCount++ {
				selectedCost += candidates[selectedCount] / genesis.MaxMembers
			}
			for ; selectedCount > count; selectedCount-- {
				selectedCost -= candidates[selectedCount-1] / genesis.MaxMembers
			}
			if selectedCost < bestCost {
				bestCount, bestCost, bestDepth = count, selectedCost, rank+1
			}
		}
	}
	for _, candidate := range candidates {
		if rank := candidate % genesis.MaxMembers; rank < bestDepth && bestCount > 0 {
			p.active[order[rank]] |= 1 << stripe
			bestCount--
		}
	}
	p.candidates = candidates
	return bestDepth
}

// getLoad returns creator's stripes per Mbit/s if it holds stripes. On a drawn ring a busy creator defers its audit stripe.
func (p *holderPlan) getLoad(creator genesis.Creator, stripes StripeSet) float64 {
	if !p.isDrawn {
		stripes |= p.auditStripes[creator]
	}
	return float64((stripes &^ p.unloaded[creator]).Count()) / p.capacities[creator]
}

// mayHold guesses from one stripe that it does not hold whether creator can be a substitute.
func (p *holderPlan) mayHold(creator genesis.Creator) bool {
	return !p.hasFailed(min(bits.TrailingZeros64(^uint64(p.held[creator])), p.GetStripeCount()-1), creator)
}
