package simulation

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	firstSeed     = flag.Uint64("first-seed", 1, "first seed of TestSeeds and TestScenarioSeeds")
	seedCount     = flag.Uint64("seeds", 0, "number of seeds; 0 selects the test's own")
	fullNodeCount = flag.Int("full-nodes", 0, "number of full nodes of each seed; 0 draws 4 to 31")
	maxFailures   = flag.Int64("max-failures", 10, "number of failed seeds after which a test stops")
	printsTrace   = flag.Bool("log", false, "print what each seed draws, and the nodes' steps")
	printsResults = flag.Bool("results", false, "print the result of every seed")
)

var errSkipped = errors.New("the seed is not selected")

// seedRunner runs one seed and returns a summary, and its violation if it has one. trace may be nil.
type seedRunner func(seed uint64, trace io.Writer) (summary string, violation error)

// runSeeds runs the seeds that the flags select, on all cores.
func runSeeds(t *testing.T, defaultCount uint64, run seedRunner) {
	var nextIndex, runCount, failureCount atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for failureCount.Load() < *maxFailures {
				index := uint64(nextIndex.Add(1) - 1)
				if index >= cmp.Or(*seedCount, defaultCount) {
					return
				}
				seed, start := *firstSeed+index, time.Now()
				summary, violation := runWithRecovery(run, seed)
				if violation == errSkipped {
					continue
				}
				if runCount.Add(1); *printsResults {
					fmt.Printf("seed %d: %.3f s, %s\n", seed, time.Since(start).Seconds(), summary)
				}
				if violation != nil {
					failureCount.Add(1)
					t.Errorf("violation: %v\nreplay with -first-seed %d -seeds 1 -full-nodes %d -log", violation, seed, *fullNodeCount)
				}
			}
		})
	}
	workers.Wait()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	t.Logf("%d seeds, %d failed; peak memory %.1f GB", runCount.Load(), failureCount.Load(), float64(memory.Sys)/1e9)
}

func runWithRecovery(run seedRunner, seed uint64) (summary string, violation error) {
	defer func() {
		if cause := recover(); cause != nil {
			violation = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	if *printsTrace {
		return run(seed, os.Stdout)
	}
	return run(seed, nil)
}
