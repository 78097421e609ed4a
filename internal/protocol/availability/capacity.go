package availability

import (
	"cmp"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

// listCapacities returns the capacity in Mbit/s that source gives each creator of config.
func listCapacities(config, source *genesis.Config) []float64 {
	capacities := make([]float64, len(config.FullNodes))
	for creator, participant := range config.FullNodes {
		if capacities[creator] = source.Settings.LinkMbit; int(participant) < len(source.Members) {
			capacities[creator] = source.CapacityMbit(participant)
		}
	}
	return capacities
}

// orderByCapacity reduces the audit stripes of a fixed ring's slow creators, and orders the holders so that each prefix
// loads all creators in proportion to their capacities. Every float operation is rounded alone, so all CPUs agree.
func (l *Layout) orderByCapacity(linkMbit float64) {
	capacities := l.capacities
	// A nominal rate far above most capacities would leave most nodes one audit stripe, which is too little for the audit.
	referenceMbit := min(linkMbit, 2*slices.Sorted(slices.Values(capacities))[(len(capacities)-1)/2])
	type turn struct {
		load    float64
		creator genesis.Creator
	}
	var turns []turn
	// remaining holds each creator's stripes whose order lacks it, by ring rank.
	remaining := make([][]int, l.GetNodeCount())
	for _, creator := range l.ring {
		stripes, ringCount := l.SortByRank(l.GetStripes(), creator), l.auditStripes[creator].Count()
		auditStripeCount := int(min(float64(ringCount), float64(ringCount)*capacities[creator]/referenceMbit))
		l.auditStripes[creator], remaining[creator] = 0, stripes
		for _, stripe := range stripes[:max(auditStripeCount, 1)] {
			l.auditStripes[creator] = l.auditStripes[creator].With(stripe)
		}
		if auditStripeCount >= min(2, ringCount) {
			remaining[creator] = stripes[auditStripeCount:]
		}
		for index := range remaining[creator] {
			turns = append(turns, turn{float64(max(auditStripeCount, 1)+index+1) / capacities[creator], creator})
		}
	}
	orders := make([][]genesis.Creator, l.GetStripeCount())
	for stripe, order := range l.orders {
		orders[stripe] = slices.DeleteFunc(slices.Clone(order), func(creator genesis.Creator) bool { return slices.Contains(remaining[creator], stripe) })
	}
	slices.SortStableFunc(turns, func(a, b turn) int { return cmp.Compare(a.load, b.load) })
	for _, next := range turns {
		shortest := slices.MinFunc(remaining[next.creator], func(a, b int) int { return len(orders[a]) - len(orders[b]) })
		orders[shortest] = append(orders[shortest], next.creator)
		remaining[next.creator] = slices.DeleteFunc(remaining[next.creator], func(stripe int) bool { return stripe == shortest })
	}
	l.setOrders(orders)
	l.faultyLoad = l.LimitSubstitutes().ComputeLoadWithoutFastest()
}

// selectFastest returns a predicate for the f creators of largest capacity. Equal ones are adjacent on the ring.
func (l *Layout) selectFastest() func(genesis.Creator) bool {
	byCapacity := slices.SortedStableFunc(slices.Values(l.ring), func(a, b genesis.Creator) int { return cmp.Compare(l.capacities[b], l.capacities[a]) })
	indexes := invertPermutation(byCapacity)
	return func(creator genesis.Creator) bool { return indexes[creator] < (l.GetNodeCount()-1)/3 }
}

// ComputeLoadWithoutFastest returns the stripes per Mbit/s of the busiest holder if the creators of selectFastest fail.
func (l *Layout) ComputeLoadWithoutFastest() float64 {
	hasFailed := l.selectFastest()
	active, _ := l.FindHolders(func(_ int, creator genesis.Creator) bool { return hasFailed(creator) })
	for creator := range genesis.Creator(len(active)) {
		if hasFailed(creator) {
			active[creator] = 0
		}
	}
	return l.ComputeLoad(active)
}
