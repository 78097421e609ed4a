package modelstore

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
)

func TestOldCheckpointsCoverAWeekAtGrowingIntervals(t *testing.T) {
	// These are the defaults at 40M parameters and a period of 2 minutes.
	const weekRounds, defaultCount = 7 * 24 * 30, defaultCheckpointGigabytes * 1_000_000_000 / 321_000_000
	for _, maxCount := range []int{defaultCount, 5, 0} {
		var kept []uint64
		for round := uint64(16); round < 10*weekRounds; round += aggregation.CheckpointCycles {
			kept = pruneCheckpoints(append(kept, round-12), round, 1, nil, maxCount)
			slices.Sort(kept)
			if len(kept) > maxCount {
				t.Fatalf("round %d keeps %d checkpoints, expected at most %d", round, len(kept), maxCount)
			}
			if maxCount != defaultCount {
				continue
			}
			for index, older := range append([]uint64{0}, kept[:len(kept)-1]...) {
				if age := round - kept[index]; age < weekRounds && round-older > 2*age {
					t.Fatalf("round %d keeps %v: the gap before round %d exceeds its age", round, kept, kept[index])
				}
			}
			if len(kept) > 2*bits.Len64(round) {
				t.Fatalf("round %d keeps %v, expected at most two for each doubling of the age", round, kept)
			}
		}
	}
}

func TestDefaultRetentionOfTheLargestModelReachesFarBack(t *testing.T) {
	maxCount := Retention{}.getMaxOldCount(8 * genesis.MaxFragmentParameters)
	for _, weekRounds := range []uint64{7 * 24, 7 * 24 * 6} {
		var kept []uint64
		for round := uint64(16); round < 10*weekRounds; round += aggregation.CheckpointCycles {
			kept = pruneCheckpoints(append(kept, round-12), round, 1, nil, maxCount)
			slices.Sort(kept)
			if len(kept) == 0 || 4*(round-kept[0]) < min(round, weekRounds) {
				t.Fatalf("round %d keeps %v, expected one that is a quarter of a week of %d rounds old", round, kept, weekRounds)
			}
		}
	}
}

// listPausesUntil returns all as listPauses would in round.
func listPausesUntil(all pauses, round uint64) (begun pauses) {
	for _, pause := range all {
		if round <= pause.lastRound {
			pause.lastRound = math.MaxUint64
		}
		if pause.firstRound <= round {
			begun = append(begun, pause)
		}
	}
	return begun
}

func TestBackfillCandidatesIncludeEveryRetainedCheckpoint(t *testing.T) {
	for _, all := range []pauses{nil, {{9001, 9003}, {4100, 8000}, {1023, 1090}, {1, 30}}} {
		var kept []uint64
		for round := uint64(16); round < 20_000; round += aggregation.CheckpointCycles {
			pauses := listPausesUntil(all, round)
			kept = pruneCheckpoints(append(kept, round-12), round, 1, pauses, math.MaxInt)
			slices.Sort(kept)
			candidates := listRetainableCheckpoints(aggregation.GetOldestServedCheckpoint(&genesis.Config{}, round), aggregation.CheckpointCycles, pauses)
			if actual := slices.Sorted(slices.Values(pruneCheckpoints(candidates, round, 1, pauses, math.MaxInt))); !slices.Equal(actual, kept) {
				t.Fatalf("with pauses %v, round %d fetches checkpoints %v, expected %v", all, round, actual, kept)
			}
		}
	}
}

func TestPauseDeletesNoEarlierCheckpoint(t *testing.T) {
	const lastTrainedRound = 1000
	for _, maxCount := range []int{minDefaultCheckpoints, math.MaxInt} {
		var kept, expected []uint64
		for round := uint64(16); round < 20_000; round += aggregation.CheckpointCycles {
			if round-12 <= lastTrainedRound-12 || round-12 > lastTrainedRound { // A modelWindow keeps the others.
				kept = append(kept, round-12)
			}
			kept = pruneCheckpoints(kept, round, 1, listPausesUntil(pauses{{lastTrainedRound + 1, 20_000}}, round), maxCount)
			if slices.Sort(kept); round == lastTrainedRound {
				expected = slices.Clone(kept)
			}
			if len(kept) > 4*bits.Len64(round) || len(kept) < len(expected) || !slices.Equal(kept[:len(expected)], expected) {
				t.Fatalf("round %d keeps %v, expected %v and few others", round, kept, expected)
			}
		}
	}
}

// A light node has round 0 and two recent checkpoints, and a download has a receipt of 32 bytes. The first outage is that of a
// node that has written checkpoint 16, and loads 36.
func TestCatchUpNeedsTheSpaceOfOneMoreCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newRetentionNetwork(t, 0, 1, genesis.ProtocolVersion)
		w.runUntil(23)
		for _, lastRound := range []uint64{36, 41, 60, 71, 84, 89} {
			w.stopLab(w.light)
			w.runUntil(lastRound)
			w.startLab(w.light)
			if peak, limit := w.light.disk.takePeak(), 4*model.GetCheckpointSize(w.config, 1)+32; peak.fragmentBytes > limit {
				t.Errorf("until round %d the checkpoints have had %d bytes, expected at most %d", lastRound, peak.fragmentBytes, limit)
			}
		}
	})
}

// The node needs round 0, two checkpoints from before the pause, the model of the pause, and that of the rollback.
func TestPauseAfterAnOutageKeepsNoCheckpointFromBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newRetentionNetwork(t, 0, 1, genesis.ProtocolVersion)
		w.runUntil(23)
		w.stopLab(w.light)
		w.runUntil(37)
		w.startLab(w.light)
		w.runUntil(46)
		w.setState(genesis.Paused)
		w.runUntil(49)
		w.runRound(fmt.Sprintf("[rollback]\nround = 42\nmodel_hash = %q\n", w.run.rounds[42].Hash), new(uint64(42)))
		if actual, expected := must(w.light.listCheckpoints()), []uint64{0, 36, 40, 48, 50}; !slices.Equal(actual, expected) {
			t.Errorf("the node has the checkpoints %v, expected %v", actual, expected)
		}
	})
}
