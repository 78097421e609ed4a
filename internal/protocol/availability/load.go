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
	maxLoad := float64(l.GetStripeCount()) / slices.Min(l.capacities)
	regular, all := slices.DeleteFunc(slices.Clone(l.regular), hasFailed), slices.DeleteFunc(slices.Clone(l.ring), hasFailed)
	for load := 1 / slices.Max(l.capacities); load < maxLoad; load *= stepFactor {
		if l.canHold(load, regular, len(l.regular)) || len(l.regular) < len(l.ring) && l.canHold(load, all, len(l.ring)) {
			return load
		}
	}
	return maxLoad
}

// canHold estimates whether creators can hold enough copies at load, within a depth that has candidateCount candidates.
func (l *Layout) canHold(load float64, creators []genesis.Creator, candidateCount int) bool {
	// creatorCounts[i] creators can hold over i stripes.
	var creatorCounts [MaxStripeCount]int
	stripeCount := l.GetStripeCount()
	for _, creator := range creators {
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
		depth := max((index+1)*candidateCount/stripeCount, 1)
		if copyCount += count; copyCount >= stripeCount*l.thresholds[depth] && len(l.listCandidates(depth)) == candidateCount {
			return true
		}
	}
	return false
}

// ListPrimaryStripes returns the stripes in which each creator is within GetReplicationFactor. The caller must not modify them.
func (l *Layout) ListPrimaryStripes() []StripeSet { return l.primaryStripes }

// GetCapacity returns creator's capacity in Mbit/s.
func (l *Layout) GetCapacity(creator genesis.Creator) float64 { return l.capacities[creator] }
