package availability

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func drawLayout(t *rapid.T) *Layout {
	return New(Parameters{
		Seed:        [32]byte{rapid.Byte().Draw(t, "seed")},
		NodeCount:   rapid.IntRange(1, 200).Draw(t, "nodeCount"),
		StripeCount: rapid.IntRange(1, MaxStripeCount).Draw(t, "stripeCount"),
	})
}

func TestRankInvertsOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := drawLayout(t)
		for stripe := range layout.Stripes().All() {
			for creator := range layout.NodeCount() {
				if actual := layout.Order(stripe)[layout.Rank(stripe, creator)]; actual != creator {
					t.Fatalf("stripe %d: the rank of creator %d holds creator %d", stripe, creator, actual)
				}
			}
		}
	})
}

func TestLoadDiffersByAtMostOneStripe(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := drawLayout(t)
		var loads []int
		for creator := range layout.NodeCount() {
			loads = append(loads, layout.HeldStripes(creator, layout.MinDepth()).Count())
		}
		if slices.Max(loads)-slices.Min(loads) > 1 {
			t.Fatalf("stripe counts per creator: %v", loads)
		}
	})
}

func TestFaultyNodesNeitherSufficeNorBlock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := drawLayout(t)
		faultBound := (layout.NodeCount() - 1) / 3
		faulty := layout.Order(0)[:faultBound]
		for stripe := range layout.Stripes().All() {
			if depth, ok := layout.FindSufficientDepth(stripe, func(c int) bool { return slices.Contains(faulty, c) }); ok {
				t.Fatalf("stripe %d: %d faulty nodes suffice at depth %d", stripe, faultBound, depth)
			}
			depth, ok := layout.FindSufficientDepth(stripe, func(c int) bool { return !slices.Contains(faulty, c) })
			if !ok || (layout.Count() > 1 && depth > 2*faultBound+1) {
				t.Fatalf("stripe %d: honest nodes give depth %d, found %t", stripe, depth, ok)
			}
		}
	})
}

func TestFloodRequiresMajorityOfAllNodes(t *testing.T) {
	layout := New(Parameters{NodeCount: 10, StripeCount: 1})
	if layout.MinDepth() != 10 || layout.Threshold(10) != 6 {
		t.Fatalf("MinDepth %d, Threshold(10) %d; expected 10 and 6", layout.MinDepth(), layout.Threshold(10))
	}
}
