package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/testing/byzantine"
)

// targetedPlans are the worst cases that are known for the time of the vote, and for agreement.
var targetedPlans = map[string]func(seed uint64, nodeCount int) Plan{
	// The f best-ranked nodes are down, and a header at the first cut forces a second wave.
	"best_ranked_down": func(seed uint64, nodeCount int) Plan {
		plan := newAttackPlan(seed, nodeCount, "none")
		plan.Period, plan.TargetsRanks = 2*time.Minute, true
		plan.Labs = append(plan.Labs, HalfRefused, AtCut)
		plan.Faults = []Fault{{Kind: Stop, Nodes: make([]int, (nodeCount-1)/3)}}
		return plan
	},
	// f nodes are silent or stopped, and messages are delayed by up to 4 s until just before the deadline.
	"delays_until_deadline": func(seed uint64, nodeCount int) Plan {
		plan := newAttackPlan(seed, nodeCount, byzantine.Silent)
		plan.Period, plan.MaxLatency, plan.StripeCount = 2*time.Minute, 2*time.Millisecond, 16
		plan.HealAt, plan.MaxExtraDelay, plan.DelayProbability = plan.Period-time.Second, 4*time.Second, 1
		plan.Labs = append(plan.Labs, HalfRefused, HalfRefused, HalfRefused, Borderline, Borderline, Late, Equivocator)
		stop := Fault{Kind: Stop}
		for node := range len(plan.Byzantine) / 2 {
			delete(plan.Byzantine, node)
			stop.Nodes = append(stop.Nodes, node)
		}
		plan.Faults = []Fault{stop}
		return plan
	},
	// The honest nodes disagree about three updates, on which f nodes withhold their verdicts while they emit others. One
	// honest node is cut off for longer than the silence timeout, so only it finds them silent.
	"lone_silence_timeout": func(seed uint64, nodeCount int) Plan {
		plan := newAttackPlan(seed, nodeCount, byzantine.WithholdVerdicts)
		plan.Period, plan.HealAt = 2*time.Minute, 2*time.Minute+15*time.Second
		plan.Labs = append(plan.Labs, Absent, HalfRefused, HalfRefused, HalfRefused)
		plan.Faults = []Fault{{Kind: Blackhole, Nodes: []int{nodeCount - 1}, Start: plan.Period + 4*time.Second, Duration: 11 * time.Second}}
		return plan
	},
	"timed_fork_bomb": func(seed uint64, nodeCount int) Plan {
		plan := newAttackPlan(seed, nodeCount, byzantine.ForkBomb)
		plan.Period, plan.IsBombTimed = 2*time.Minute, true
		return plan
	},
	// Delays of up to 15 s hide the forks until the vote, so the honest cuts descend from different bombs.
	"delayed_fork_bomb": func(seed uint64, nodeCount int) Plan {
		plan := newAttackPlan(seed, nodeCount, byzantine.ForkBomb)
		plan.Period, plan.MaxLatency, plan.IsBombTimed = 20*time.Second, 150*time.Millisecond, true
		plan.HealAt, plan.MaxExtraDelay, plan.DelayProbability = time.Duration(45+seed%13)*time.Second, 15*time.Second, 0.05
		return plan
	},
	// Delays last through the vote, so the cuts differ in their evidence and each node sees another quorum of them.
	"split_cuts": func(seed uint64, nodeCount int) Plan {
		plan := newAttackPlan(seed, nodeCount, "none")
		plan.HealAt, plan.MaxExtraDelay, plan.DelayProbability = 3*plan.Period, 15*time.Second, 0.3
		plan.Labs = append(plan.Labs, slices.Repeat([]LabKind{Equivocator}, 16)...)
		return plan
	},
}

func TestTargetedPlans(t *testing.T) {
	for name, nodeCount := range map[string]int{"best_ranked_down": 100, "delays_until_deadline": 61, "timed_fork_bomb": 43, "lone_silence_timeout": 16} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(2) {
				if result := Run(targetedPlans[name](seed, nodeCount), nil); result.Violation != nil {
					t.Errorf("seed %d: %v", seed, result.Violation)
				}
			}
		})
	}
}

// Each seed took over 15 s when retries ignored the neighbours' claims (journal/fork-floods.md).
func TestBombsThatHonestCutsDescendFromAreFetchedWithinTheVotingBound(t *testing.T) {
	for _, seed := range []uint64{40, 169} {
		if result := Run(targetedPlans["delayed_fork_bomb"](seed, 19), nil); result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}

func TestNodesAgreeAlthoughTheirCutsDiffer(t *testing.T) {
	for seed := range uint64(40) {
		if result := Run(targetedPlans["split_cuts"](seed, 4), nil); result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}

func TestBoundsAreExact(t *testing.T) {
	const finality, vote = timing.FinalityBound, timing.VotingBound
	if checkBounds(finality, vote) != nil || checkBounds(finality+1, 0) == nil || checkBounds(0, vote+1) == nil {
		t.Error("checkBounds does not fail from one nanosecond past each bound")
	}
}
