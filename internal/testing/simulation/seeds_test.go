package simulation

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/byzantine"
)

var (
	firstSeed     = flag.Uint64("first-seed", 1, "first seed of TestSeeds")
	seedCount     = flag.Uint64("seeds", 100, "number of seeds of TestSeeds")
	fullNodeCount = flag.Int("full-nodes", 0, "number of full nodes in TestSeeds; 0 draws 4 to 31")
	attackKind    = flag.String("attack", "", "replace each seed's faults by one of targetedPlans, f Byzantine nodes of this kind, or none")
	maxFailures   = flag.Int64("max-failures", 10, "number of failed seeds after which TestSeeds stops")
	printsTrace   = flag.Bool("log", false, "print the plan and the nodes' steps")
	printsResults = flag.Bool("results", false, "print the result of every seed")
)

func drawPlan(seed uint64) Plan {
	plan := NewPlan(seed, *fullNodeCount)
	if *attackKind != "" {
		if build := targetedPlans[*attackKind]; build != nil {
			return build(seed, plan.FullNodeCount)
		}
		return newAttackPlan(seed, plan.FullNodeCount, *attackKind)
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
	for _, kind := range byzantine.Kinds() {
		for seed := range uint64(3) {
			if result := Run(newAttackPlan(seed, 7+int(seed)*4, kind), nil); result.Violation != nil {
				t.Errorf("%s, seed %d: %v", kind, seed, result.Violation)
			}
		}
	}
}

func runSeed(seed uint64) (result Result) {
	defer func() {
		if cause := recover(); cause != nil {
			result.Violation = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	plan := drawPlan(seed)
	if !*printsTrace {
		return Run(plan, nil)
	}
	fmt.Printf("%+v\n", plan)
	return Run(plan, os.Stdout)
}

func TestSeeds(t *testing.T) {
	var nextIndex, failureCount atomic.Int64
	var mutex sync.Mutex
	var results []Result
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for failureCount.Load() < *maxFailures {
				index := uint64(nextIndex.Add(1) - 1)
				if index >= *seedCount {
					return
				}
				seed := *firstSeed + index
				start := time.Now()
				result := runSeed(seed)
				if *printsResults {
					plan := drawPlan(seed)
					kinds := slices.Compact(slices.Sorted(maps.Values(plan.Byzantine)))
					fmt.Printf("seed %d: %.3f s, %d full nodes, Byzantine %v, %d faults, %+v\n",
						seed, time.Since(start).Seconds(), plan.FullNodeCount, kinds, len(plan.Faults), result)
				}
				if result.Violation != nil {
					failureCount.Add(1)
					t.Errorf("violation: %v\nreplay with -first-seed %d -seeds 1 -full-nodes %d -log", result.Violation, seed, *fullNodeCount)
				}
				mutex.Lock()
				results = append(results, result)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	t.Logf("peak memory %.1f GB", float64(memory.Sys)/1e9)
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
	t.Logf("%d seeds, %d failed; finality p50 %v, p99 %v, max %v; vote max %v; %d changes; seeds by layer count %v",
		count, failureCount.Load(), finality[count/2], finality[count*99/100], finality[count-1], maxVotingTime, changeCount, layerCounts)
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(20) {
		if first, second := Run(NewPlan(seed, 0), nil), Run(NewPlan(seed, 0), nil); first != second {
			t.Errorf("seed %d gives %+v, then %+v", seed, first, second)
		}
	}
}
