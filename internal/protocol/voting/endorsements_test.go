package voting

import (
	"math/rand/v2"
	"testing"

	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// The random DAGs have too few creators and participants for the shortcuts of FindUnendorsed.
func TestUnendorsedSlotsMatchTheDefinitionInLargeLayouts(t *testing.T) {
	const participantCount, stripe = 150, 0
	random, space, resultCounts := rand.New(rand.NewPCG(1, 0)), lattice.NewSpace(participantCount, nil), map[bool]int{}
	drawSlots := func(probability float64) lattice.Bits {
		slots := space.NewBits()
		for slot := range lattice.Slot(participantCount) {
			if random.Float64() < probability {
				slots.Add(slot)
			}
		}
		return slots
	}
	for trial := range 600 {
		layout := availability.New(availability.Parameters{
			NodeCount: []int{13, 100, 301}[trial%3], StripeCount: 1 + trial/3%2*7, IsSampled: trial/6%2 == 0, AcceptsAnyHolders: trial/12%2 == 0,
		})
		counter, candidates := NewEndorsementCounter(layout, space), drawSlots(random.Float64())
		endorserShare, density, depth := 1-random.Float64()/2, 1-random.Float64()/2, layout.GetMinDepth()+random.IntN(layout.GetNodeCount())
		for rank, creator := range layout.GetOrder(stripe) {
			if rank < depth && random.Float64() < endorserShare {
				endorsed := drawSlots([]float64{1, density, density}[random.IntN(3)])
				counter.endorsedStripes[creator], counter.endorsements[creator] = 1<<stripe, []dag.Endorsement{{Stripes: 1 << stripe, Participants: endorsed}}
				counter.endorserCounts[stripe]++
			}
		}
		unendorsed := counter.FindUnendorsed(stripe, candidates)
		for slot := range lattice.Slot(participantCount) {
			isExpected, count := candidates.Has(slot), 0
			for rank, creator := range layout.GetOrder(stripe) {
				if dag.FindEndorsed(counter.endorsements[creator], stripe).Has(slot) {
					count++
				}
				isExpected = isExpected && count < layout.GetThreshold(rank+1)
			}
			if unendorsed.Has(slot) != isExpected {
				t.Fatalf("trial %d: slot %d is unendorsed: %t, expected %t", trial, slot, !isExpected, isExpected)
			} else if candidates.Has(slot) {
				resultCounts[isExpected]++
			}
		}
	}
	if min(resultCounts[false], resultCounts[true]) < 5000 {
		t.Errorf("the counts of endorsed and unendorsed slots are %v, expected at least 5000 of each", resultCounts)
	}
}
