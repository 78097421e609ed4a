package availability

import (
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

// ScaleCapacities returns a copy of l in which each creator has a share of its capacity. The orders stay.
func (l *Layout) ScaleCapacities(getShare func(genesis.Creator) float64) *Layout {
	scaled := *l
	scaled.capacities = slices.Clone(l.capacities)
	for creator := range genesis.Creator(len(l.capacities)) {
		scaled.capacities[creator] *= getShare(creator)
	}
	return &scaled
}

// EstimateLoad returns about the least load at which the creators that have not failed can hold enough copies of all stripes.
// It is that of all stripes at the least capacity if they cannot. See journal/measured-capacities.md.
func (l *Layout) EstimateLoad(hasFailed func(genesis.Creator) bool) float64 {
	const stepFactor = 1.03
	regular := slices.DeleteFunc(slices.Clone(l.orders[0][:l.GetNodeCount()-l.exemptCount]), hasFailed)
	stripeCount := l.GetStripeCount()
	maxLoad := float64(stripeCount) / slices.Min(l.capacities)
	for load := 1 / slices.Max(l.capacities); load < maxLoad; load *= stepFactor {
		// creatorCounts[i] creators can hold over i stripes.
		var creatorCounts [MaxStripeCount]int
		for _, creator := range regular {
			if count := min(int(load*l.capacities[creator]), stripeCount); count > 0 {
				creatorCounts[count-1]++
			}
		}
		for index := stripeCount - 2; index >= 0; index-- {
			creatorCounts[index] += creatorCounts[index+1]
		}
		// Within a depth, each creator is in the orders of index+1 stripes.
		copyCount := 0
		for index, count := range creatorCounts[:stripeCount] {
			depth := (index + 1) * (l.GetNodeCount() - l.exemptCount) / stripeCount
			if copyCount += count; copyCount >= stripeCount*l.thresholds[max(depth, 1)] {
				return load
			}
		}
	}
	return maxLoad
}

// ListPrimaryStripes returns the stripes in which each creator is within GetReplicationFactor. The caller must not modify them.
func (l *Layout) ListPrimaryStripes() []StripeSet { return l.primaryStripes }

// GetCapacity returns creator's capacity in Mbit/s.
func (l *Layout) GetCapacity(creator genesis.Creator) float64 { return l.capacities[creator] }
