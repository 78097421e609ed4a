package availability

import (
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

// holderPlan is the state of FindHolders.
type holderPlan struct {
	*Layout
	hasFailed func(stripe int, creator genesis.Creator) bool
	// held is indexed by creator. No holder ranks beyond depthLimit.
	active     []StripeSet
	depthLimit int
}

// FindHolders returns the stripes of each creator that are needed without the failed ones, and the largest depth that the failures
// alone take. Failures are never spread evenly, so stripes then move from the busiest substitutes to less busy creators, within twice
// that depth and the ranks that need no higher threshold. A stripe for which too many have failed keeps its primary holders.
func (l *Layout) FindHolders(hasFailed func(stripe int, creator genesis.Creator) bool) (active []StripeSet, maxDepth int) {
	plan := holderPlan{Layout: l, hasFailed: hasFailed, active: slices.Clone(l.primaryStripes), depthLimit: l.GetNodeCount()}
	// No substitute needs to be less busy than the busiest primary holder.
	minLoad := 0.0
	for stripe, order := range l.orders {
		maxDepth = max(maxDepth, l.GetReplicationFactor(), plan.assignSubstitutes(stripe, func(genesis.Creator) bool { return true }))
		for _, creator := range order[:l.GetReplicationFactor()] {
			if !hasFailed(stripe, creator) {
				minLoad = max(minLoad, l.GetLoad(creator, l.primaryStripes[creator]))
			}
		}
	}
	plan.depthLimit = max(maxDepth, min(2*maxDepth, l.maxSubstituteDepth))
	for lowestMaxLoad, isMoved := math.Inf(1), true; isMoved; {
		maxLoad := minLoad
		for index, stripes := range plan.active {
			creator := genesis.Creator(index)
			if plan.getMovable(creator) != 0 {
				maxLoad = max(maxLoad, l.GetLoad(creator, stripes))
			}
		}
		// On a drawn ring moves add copies, so they are kept only if they lower the highest load.
		if isMoved = false; maxLoad < lowestMaxLoad {
			active, lowestMaxLoad = slices.Clone(plan.active), maxLoad
		}
		var immovable StripeSet
		for _, creator := range l.ring {
			if maxLoad == minLoad || l.GetLoad(creator, plan.active[creator]) != maxLoad {
				continue
			}
			if visited := immovable; plan.moveStripe(int(creator), maxLoad, &visited) {
				isMoved = true
			} else {
				immovable = visited
			}
		}
	}
	return active, maxDepth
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

// moveStripe moves one stripe that is not yet visited from source to creators that stay below maxLoad. On a fixed ring, where one
// creator replaces another, the receiver may first have to move a stripe itself, as on an augmenting path of a bipartite matching.
func (p *holderPlan) moveStripe(source int, maxLoad float64, visited *StripeSet) bool {
	for stripe := range p.getMovable(genesis.Creator(source)).All() {
		if visited.Contains(stripe) {
			continue
		}
		*visited = visited.With(stripe)
		isAllowed := func(creator genesis.Creator) bool {
			return creator != genesis.Creator(source) && (p.active[creator].Contains(stripe) || p.GetLoad(creator, p.active[creator].With(stripe)) < maxLoad)
		}
		movesTo := func(creator genesis.Creator) bool {
			isFull := creator != genesis.Creator(source) && !isAllowed(creator) && p.GetLoad(creator, p.active[creator]) < maxLoad && !p.hasFailed(stripe, creator)
			return isFull && p.moveStripe(int(creator), maxLoad, visited) && p.assignSubstitutes(stripe, isAllowed) > 0
		}
		if p.assignSubstitutes(stripe, isAllowed) > 0 || !p.isDrawn && slices.ContainsFunc(p.orders[stripe][p.GetReplicationFactor():p.depthLimit], movesTo) {
			return true
		}
	}
	return false
}

// assignSubstitutes gives stripe to the first allowed creators that are enough together with its primary holders, and to no others.
// It returns their depth. If that would exceed depthLimit, it changes nothing and returns 0.
func (p *holderPlan) assignSubstitutes(stripe int, isAllowed func(creator genesis.Creator) bool) int {
	isHolder := func(creator genesis.Creator) bool {
		return !p.hasFailed(stripe, creator) && (p.primaryStripes[creator].Contains(stripe) || isAllowed(creator))
	}
	depth, isEnough := p.findDepthWithin(stripe, p.depthLimit, isHolder)
	for rank := p.GetReplicationFactor(); isEnough && rank < p.depthLimit; rank++ {
		if creator := p.orders[stripe][rank]; rank < depth && isHolder(creator) {
			p.active[creator] |= 1 << stripe
		} else {
			p.active[creator] &^= 1 << stripe
		}
	}
	return depth
}

// GetLoad returns creator's stripes per Mbit/s if it holds stripes. On a drawn ring a busy creator defers its audit stripe.
func (l *Layout) GetLoad(creator genesis.Creator, stripes StripeSet) float64 {
	if !l.isDrawn {
		stripes |= l.auditStripes[creator]
	}
	return float64(stripes.Count()) / l.capacities[creator]
}
