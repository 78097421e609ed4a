package availability

import (
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"pgregory.net/rapid"
)

func drawEvenLayout(t *rapid.T) *Layout {
	return New(Parameters{
		Seed:        [32]byte{rapid.Byte().Draw(t, "seed")},
		NodeCount:   rapid.IntRange(1, 200).Draw(t, "nodeCount"),
		StripeCount: rapid.IntRange(1, MaxStripeCount).Draw(t, "stripeCount"),
	})
}

// drawLayout returns a fixed ring with equal or with arbitrary capacities.
func drawLayout(t *rapid.T) *Layout {
	layout := drawEvenLayout(t)
	if layout.GetStripeCount() > 1 && rapid.Bool().Draw(t, "isUneven") {
		layout.capacities = rapid.SliceOfN(rapid.Float64Range(0.001, 1e6), layout.GetNodeCount(), layout.GetNodeCount()).Draw(t, "capacities")
		layout.orderByCapacity(1000)
	}
	return layout
}

func TestRankInvertsOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := drawLayout(t)
		for stripe := range layout.GetStripes().All() {
			for creator := range genesis.Creator(layout.GetNodeCount()) {
				if actual := layout.GetOrder(stripe)[layout.GetRank(stripe, creator)]; actual != creator {
					t.Fatalf("stripe %d: the rank of creator %d holds creator %d", stripe, creator, actual)
				}
			}
		}
	})
}

func TestLoadDiffersByAtMostOneStripe(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := drawEvenLayout(t)
		var loads []int
		for creator := range genesis.Creator(layout.GetNodeCount()) {
			loads = append(loads, layout.GetActiveStripes(creator, layout.GetMinDepth()).Count())
		}
		if slices.Max(loads)-slices.Min(loads) > 1 {
			t.Fatalf("stripe counts per creator: %v", loads)
		}
	})
}

func TestFaultyNodesNeitherSufficeNorBlock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := drawLayout(t)
		faultBound := (layout.GetNodeCount() - 1) / 3
		faulty := layout.GetOrder(0)[:faultBound]
		for stripe := range layout.GetStripes().All() {
			if depth, ok := layout.FindSufficientDepth(stripe, func(c genesis.Creator) bool { return slices.Contains(faulty, c) }); ok {
				t.Fatalf("stripe %d: %d faulty nodes suffice at depth %d", stripe, faultBound, depth)
			}
			depth, ok := layout.FindSufficientDepth(stripe, func(c genesis.Creator) bool { return !slices.Contains(faulty, c) })
			if !ok || (layout.GetStripeCount() > 1 && depth > 2*faultBound+1) {
				t.Fatalf("stripe %d: honest nodes give depth %d, found %t", stripe, depth, ok)
			}
		}
	})
}

// checkHonestNodesSuffice lets the first f holders of each stripe fail.
func checkHonestNodesSuffice(t *testing.T, layout *Layout) {
	t.Helper()
	faultBound := (layout.GetNodeCount() - 1) / 3
	for stripe := range layout.GetStripeCount() {
		depth, isEnough := layout.FindSufficientDepth(stripe, func(creator genesis.Creator) bool { return layout.GetRank(stripe, creator) >= faultBound })
		if !isEnough || depth > 2*faultBound+1 {
			t.Fatalf("stripe %d: honest nodes give depth %d, found %t", stripe, depth, isEnough)
		}
	}
}

func TestLoadFollowsCapacityAndOthersNeverReduceAnAudit(t *testing.T) {
	capacities := slices.Repeat([]float64{200, 500, 1000, 2000, 3000}, 9)
	newLayout := func(capacities []float64) *Layout {
		layout := New(Parameters{NodeCount: len(capacities), StripeCount: 30})
		layout.capacities = capacities
		layout.orderByCapacity(1000)
		return layout
	}
	layout := newLayout(capacities)
	// 450 stripes over 60,300 Mbit/s are 7.5 per Gbit/s, but a node of 1,000 Mbit/s keeps its 10 audit stripes. The ring's order gives 50.
	if load := 1000 * layout.GetPrimaryLoad(); load != 10 {
		t.Errorf("the busiest holder has %v stripes per Gbit/s, expected 10", load)
	}
	for _, claimed := range []float64{0.01, 1e6} {
		other := newLayout(slices.Concat(slices.Repeat([]float64{claimed}, 14), capacities[14:]))
		for creator := 14; creator < len(capacities); creator++ {
			auditStripes, expectedCount := layout.GetAuditStripes(genesis.Creator(creator)), min(int(capacities[creator]/100), 10)
			if auditStripes.Count() != expectedCount || auditStripes&^other.GetAuditStripes(genesis.Creator(creator)) != 0 {
				t.Errorf("creator %d has audit stripes %#x, and %#x if f claim %v Mbit/s; expected %d", creator, auditStripes, other.GetAuditStripes(genesis.Creator(creator)), claimed, expectedCount)
			}
		}
	}
}

func TestFloodRequiresMajorityOfAllNodes(t *testing.T) {
	layout := New(Parameters{NodeCount: 10, StripeCount: 1})
	if layout.GetMinDepth() != 10 || layout.GetThreshold(10) != 6 {
		t.Fatalf("MinDepth %d, Threshold(10) %d; expected 10 and 6", layout.GetMinDepth(), layout.GetThreshold(10))
	}
}
