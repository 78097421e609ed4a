package availability

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestHoldersAreEnoughWithoutTheFailedOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := drawLayout(t)
		faultBound := (layout.NodeCount() - 1) / 3
		failed := rapid.Permutation(layout.ring).Draw(t, "order")[:rapid.IntRange(0, faultBound).Draw(t, "failedCount")]
		hasFailed := func(_, creator int) bool { return slices.Contains(failed, creator) }
		held, _ := layout.FindHolders(hasFailed)
		for stripe := range layout.Count() {
			isHolder := func(creator int) bool { return held[creator].Contains(stripe) && !hasFailed(stripe, creator) }
			if _, isEnough := layout.FindSufficientDepth(stripe, isHolder); !isEnough {
				t.Fatalf("the holders of stripe %d are not enough without creators %v", stripe, failed)
			}
		}
	})
}

// The 31 remaining nodes need 14.5 stripes on average.
func TestSubstitutesOfAFixedRingAreBalanced(t *testing.T) {
	layout := New(Parameters{NodeCount: 45, StripeCount: 30})
	var loads []float64
	for seed := range uint64(41) {
		failed := rand.New(rand.NewPCG(seed, 0)).Perm(45)[:14]
		held, _ := layout.FindHolders(func(_, creator int) bool { return slices.Contains(failed, creator) })
		loads = append(loads, layout.ComputeLoad(held))
	}
	if slices.Sort(loads); loads[len(loads)/2] > 16 {
		t.Errorf("the busiest nodes hold %v stripes, expected a median of at most 16", loads)
	}
	t.Log(loads)
}
