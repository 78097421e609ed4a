package modelstore

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
)

func (w *retentionNetwork) runUntil(lastRound uint64) {
	for w.history.getLastRound() < lastRound {
		w.runRound("", nil)
	}
}

func TestUpgradeKeepsTheModelsOfTheEarlierRelease(t *testing.T) {
	for _, isPaused := range []bool{true, false} {
		t.Run(fmt.Sprint("isPaused=", isPaused), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newRetentionNetwork(t, 0, 1, genesis.ProtocolVersion-1)
				if w.runUntil(26); isPaused {
					w.setState(genesis.Paused)
				}
				w.isOldRelease = false
				expected := must(w.reference.ListModels())
				w.runUntil(100)
				w.setState(genesis.Paused)
				w.runUntil(200)
				w.reference.requireModels(expected...)
				w.setState(genesis.Running)
				w.runUntil(204)
				w.reference.requireModels(8, 16, 20, 24)
			})
		})
	}
}

func TestSecondPauseKeepsTheCheckpointOfTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newRetentionNetwork(t, 0, 1, genesis.ProtocolVersion)
		w.runUntil(29)
		w.setState(genesis.Paused)
		w.runUntil(33)
		w.setState(genesis.Running)
		w.runUntil(48)
		w.setState(genesis.Paused)
		w.runUntil(200)
		w.reference.requireModels(16, 32)
	})
}

func TestReplacedDiskGetsTheModelsFromBeforeThePause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newRetentionNetwork(t, 0, 2, genesis.ProtocolVersion)
		w.runUntil(44)
		w.setState(genesis.Paused)
		w.runUntil(90)
		w.stopLab(w.full)
		w.full.disk = newAllocationFS(memoryfs.New())
		w.startLab(w.full)
		w.full.requireModels(must(w.reference.ListModels())...)
	})
}

func TestPauseNeedsTheSpaceOfOneCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newRetentionNetwork(t, 0, 1, genesis.ProtocolVersion)
		w.runUntil(22)
		w.setState(genesis.Paused)
		w.light.disk.takePeak()
		limit := w.light.disk.takePeak()
		limit.fragmentBytes += model.GetCheckpointSize(w.config, 1)
		limit.aggregateBytes += GetAggregateSize(w.config, 1) / 10
		for round := uint64(24); round <= 60; round++ {
			w.runRound("", map[uint64]*uint64{41: new(uint64(40))}[round]) // Round 41 is skipped.
			if size := w.light.disk.takePeak(); size.fragmentBytes > limit.fragmentBytes || size.aggregateBytes > limit.aggregateBytes {
				t.Fatalf("after round %d the files have %+v, expected at most %+v", round, size, limit)
			}
		}
	})
}

// The budget is that of a large model. All checkpoints of the pause hold one model.
func TestEndedPauseDisplacesAtMostOneCheckpoint(t *testing.T) {
	all := pauses{{1001, 5000}}
	var kept, beforePause []uint64
	for round := uint64(16); round <= 5016; round += aggregation.CheckpointCycles {
		kept = pruneCheckpoints(append(kept, round-12), round, 1, listPausesUntil(all, round), minDefaultCheckpoints)
		if slices.Sort(kept); round == 5000 {
			beforePause = slices.Clone(kept)
		}
	}
	if lost := slices.DeleteFunc(beforePause, func(round uint64) bool { return slices.Contains(kept, round) }); len(lost) > 1 {
		t.Errorf("after the pause the node keeps %v and has lost %v, expected at most one loss", kept, lost)
	}
}

func TestLongestLivedCheckpointOfAnEndedPauseIsNotRedundant(t *testing.T) {
	for _, fragmentCount := range []uint64{1, 3} {
		for first := uint64(1); first < 70; first++ {
			for last := first; last < 140; last++ {
				var actual, expected []uint64
				for round, maxUnit := first, uint64(0); round <= last; round++ {
					if cycle := round / fragmentCount; round%(4*fragmentCount) == 0 {
						if cycle&-cycle > maxUnit {
							expected, maxUnit = []uint64{round}, cycle&-cycle
						}
						if !(pauses{{first, last}}).isRedundant(round, fragmentCount) {
							actual = append(actual, round)
						}
					}
				}
				if !slices.Equal(actual, expected) {
					t.Fatalf("a pause from %d to %d with %d fragments needs %v, expected %v", first, last, fragmentCount, actual, expected)
				}
			}
		}
	}
}
