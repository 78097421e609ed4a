package availability

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"pgregory.net/rapid"
)

func TestHoldersAreEnoughWithoutTheFailedOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := drawLayout(t)
		faultBound := (layout.GetNodeCount() - 1) / 3
		failed := rapid.Permutation(layout.ring).Draw(t, "order")[:rapid.IntRange(0, faultBound).Draw(t, "failedCount")]
		hasFailed := func(_ int, creator genesis.Creator) bool { return slices.Contains(failed, creator) }
		active, _ := layout.FindHolders(hasFailed)
		for stripe := range layout.GetStripeCount() {
			isHolder := func(creator genesis.Creator) bool {
				return active[creator].Contains(stripe) && !hasFailed(stripe, creator)
			}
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
		active, _ := layout.FindHolders(func(_ int, creator genesis.Creator) bool { return slices.Contains(failed, int(creator)) })
		loads = append(loads, layout.ComputeLoad(active))
	}
	if slices.Sort(loads); loads[len(loads)*3/4] > 15 {
		t.Errorf("the busiest nodes hold %v stripes, expected at most 15 in three quarters of the rounds", loads)
	}
	t.Log(loads)
}

func TestSubstitutesForAdjacentHoldersAreBalancedIfAnyHoldersAreEnough(t *testing.T) {
	layout := New(Parameters{NodeCount: 45, StripeCount: 30, AcceptsAnyHolders: true})
	if load, limited := layout.ComputeLoadWithoutFastest(), layout.LimitSubstitutes().ComputeLoadWithoutFastest(); load != 15 || limited < 17 {
		t.Errorf("the busiest node holds %v stripes, and %v within 2f+1 ranks, expected 15 and at least 17", load, limited)
	}
	for count, expected := range map[int]bool{14: false, 15: true} {
		if _, isEnough := layout.FindSufficientDepth(0, func(creator genesis.Creator) bool { return layout.GetRank(0, creator) >= 45-count }); isEnough != expected {
			t.Errorf("isEnough is %t for the last %d ranks", isEnough, count)
		}
	}
}

// The remaining nodes need 5.2 stripes on average at 600, and 16 at 150. With orders along the ring, the medians are 7 and 19.
func TestSubstitutesOfADrawnRingAreBalanced(t *testing.T) {
	for nodeCount, expected := range map[int]int{600: 6, 150: 17} {
		layout := newDrawnLayout(nodeCount, nodeCount/20, nil)
		var counts []int
		for seed := range uint64(21) {
			order, count := rand.New(rand.NewPCG(seed, 0)).Perm(nodeCount), 0
			active, _ := layout.FindHolders(func(_ int, creator genesis.Creator) bool { return order[creator] < nodeCount/20 })
			for stripe := range layout.GetStripeCount() {
				isHolder := func(creator genesis.Creator) bool {
					return active[creator].Contains(stripe) && order[creator] >= nodeCount/20
				}
				if _, isEnough := layout.FindSufficientDepth(stripe, isHolder); !isEnough {
					t.Fatalf("the holders of stripe %d are not enough with %d nodes and seed %d", stripe, nodeCount, seed)
				}
			}
			for _, stripes := range active {
				count = max(count, stripes.Count())
			}
			counts = append(counts, count)
		}
		if slices.Max(counts) > expected {
			t.Errorf("the busiest of %d nodes hold %v stripes, expected at most %d", nodeCount, counts, expected)
		}
	}
}

func TestEachDrawnOrderHasEveryCreatorOnce(t *testing.T) {
	for _, nodeCount := range []int{101, 150, 600} {
		layout := newDrawnLayout(nodeCount, nodeCount/10, nil)
		for stripe := range layout.GetStripeCount() {
			if order := layout.GetOrder(stripe); !slices.Equal(slices.Sorted(slices.Values(order)), slices.Sorted(slices.Values(layout.ring))) {
				t.Fatalf("stripe %d of %d nodes has the order %v", stripe, nodeCount, order)
			}
		}
	}
}

func TestAddHoldersAddsNoneToASufficientPlan(t *testing.T) {
	layout := New(Parameters{NodeCount: 45, StripeCount: 30, AcceptsAnyHolders: true})
	hasFailed := func(_ int, creator genesis.Creator) bool { return creator < 13 }
	first, _ := layout.FindHolders(hasFailed)
	if second, _ := layout.AddHolders(first, first, hasFailed); !slices.Equal(first, second) {
		t.Errorf("the stripes are %x, expected %x", second, first)
	}
}

// A slow creator is needed for fewer stripes than it ranks early in, so it matters which ones it gets.
func TestSubstitutesKeepTheStripesThatTheyHaveStored(t *testing.T) {
	layout := newDrawnLayout(200, 0, nil).ScaleCapacities(func(creator genesis.Creator) float64 { return 0.6 + float64(creator%5)/5 })
	hasFailed := func(_ int, creator genesis.Creator) bool { return creator < 66 }
	stored := make([]StripeSet, 200)
	for creator := range genesis.Creator(200) {
		for _, stripe := range layout.SortByRank(layout.GetStripes(), creator)[:int(layout.GetCapacity(creator)/50)] {
			stored[creator] = stored[creator].With(stripe)
		}
	}
	getRemainingLoad := func(active []StripeSet, _ int) float64 {
		for creator := range active {
			active[creator] &^= stored[creator]
		}
		clear(active[:66])
		return layout.ComputeLoad(active)
	}
	load, unawareLoad := getRemainingLoad(layout.AddHolders(layout.primaryStripes, stored, hasFailed)), getRemainingLoad(layout.FindHolders(hasFailed))
	if t.Log(load, unawareLoad); load > 0.85*unawareLoad {
		t.Errorf("the remaining load is %v, expected at most 85%% of the %v of a plan that ignores the stored stripes", load, unawareLoad)
	}
}
