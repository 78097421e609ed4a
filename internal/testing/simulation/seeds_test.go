package simulation

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/byzantine"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
	"github.com/jinhollow/jinhollow/signing"
)

var attackKind = flag.String("attack", "", "replace each seed's faults by one of targetedPlans, f Byzantine nodes of this kind, or none")

func drawPlan(seed uint64, fullNodeCount int, attack string) Plan {
	plan := NewPlan(seed, fullNodeCount)
	if attack != "" {
		if build := targetedPlans[attack]; build != nil {
			return build(seed, plan.FullNodeCount)
		}
		return newAttackPlan(seed, plan.FullNodeCount, attack)
	}
	return plan
}

// newAttackPlan has honest labs, no network fault, and f Byzantine nodes of one kind.
func newAttackPlan(seed uint64, nodeCount int, kind string) Plan {
	plan := Plan{
		Seed: seed, FullNodeCount: nodeCount, Labs: make([]LabKind, nodeCount), StripeCount: 1, RoundCount: 1,
		Period: 30 * time.Second, MaxLatency: 50 * time.Millisecond, Byzantine: map[int]string{},
	}
	for node := 0; kind != "none" && node < (nodeCount-1)/3; node++ {
		plan.Byzantine[node] = kind
	}
	return plan
}

func TestEveryAttack(t *testing.T) {
	for _, kind := range byzantine.ListKinds() {
		for seed := range uint64(3) {
			if result := Run(newAttackPlan(seed, 7+int(seed)*4, kind), nil); result.Violation != nil {
				t.Errorf("%s, seed %d: %v", kind, seed, result.Violation)
			}
		}
	}
}

func TestSeeds(t *testing.T) {
	var mutex sync.Mutex
	var results []Result
	runSeeds(t, 100, func(seed uint64, trace io.Writer) (string, error) {
		plan := drawPlan(seed, *fullNodeCount, *attackKind)
		plan.FragmentCount, _ = drawFragmentSettings(seed)
		if trace != nil {
			fmt.Fprintf(trace, "%+v\n", plan)
		}
		result, kinds := Run(plan, trace), slices.Compact(slices.Sorted(maps.Values(plan.Byzantine)))
		mutex.Lock()
		defer mutex.Unlock()
		results = append(results, result)
		return fmt.Sprintf("%d full nodes, Byzantine %v, %d faults, %+v", plan.FullNodeCount, kinds, len(plan.Faults), result), result.Violation
	})
	if len(results) == 0 {
		return
	}
	var finality []time.Duration
	var maxVotingTime time.Duration
	layerCounts, changeCount := map[int]int{}, 0
	for _, result := range results {
		finality, changeCount = append(finality, result.Finality.Round(time.Millisecond)), changeCount+result.ChangeCount
		maxVotingTime = max(maxVotingTime, result.VotingTime.Round(time.Millisecond))
		layerCounts[result.LayerCount]++
	}
	slices.Sort(finality)
	count := len(finality)
	t.Logf("finality p50 %v, p99 %v, max %v; vote max %v; %d changes; seeds by layer count %v",
		finality[count/2], finality[count*99/100], finality[count-1], maxVotingTime, changeCount, layerCounts)
}

func TestOvertakenProposalIsNoViolation(t *testing.T) {
	// A change takes effect before the second proposal is due. It conflicts with that, or demotes one of its approvers.
	for _, seed := range []uint64{530432, 7100161, 7100199} {
		plan := NewPlan(seed, 0)
		plan.FragmentCount, _ = drawFragmentSettings(seed)
		if result := Run(plan, nil); result.Violation != nil || result.ChangeCount == 0 {
			t.Errorf("seed %d decides %d changes, with the violation %v", seed, result.ChangeCount, result.Violation)
		}
	}
}

// See journal/bugs/bug-voting-bound-after-an-unsent-cut.md.
func TestVotingBoundHoldsAfterAnUnsentCut(t *testing.T) {
	for _, seed := range []uint64{7101720, 7102174} {
		plan := NewPlan(seed, 0)
		plan.FragmentCount, _ = drawFragmentSettings(seed)
		if result := Run(plan, nil); result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}

// See journal/bugs/bug-delayed-gossip-suspends-an-honest-node.md.
func TestDelayedGossipSuspendsNoHonestNode(t *testing.T) {
	knownbug.SkipUnlessRequested(t)
	const seed = 5005
	plan := NewPlan(seed, 600)
	plan.FragmentCount, _ = drawFragmentSettings(seed)
	if result := Run(plan, nil); result.Violation != nil {
		t.Error(result.Violation)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for seed := range uint64(20) {
		if first, second := Run(NewPlan(seed, 0), nil), Run(NewPlan(seed, 0), nil); first != second {
			t.Errorf("seed %d gives %+v, then %+v", seed, first, second)
		}
	}
}

// The journal names these seeds, so a new draw needs a random source of its own.
func TestSeedsKeepTheirPlans(t *testing.T) {
	const expected = "5a6eaa5bf704"
	plans := strings.ReplaceAll(fmt.Sprintf("%+v %+v", NewPlan(73, 271), NewPlan(79422, 0)), "FragmentCount:0 ", "")
	if digest := signing.Sum([]byte(plans)); digest.Short() != expected {
		t.Errorf("the plans of seeds 73 and 79422 have the digest %s, expected %s", digest.Short(), expected)
	}
}
