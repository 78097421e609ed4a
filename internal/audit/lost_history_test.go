package audit

import (
	"reflect"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/disk"
)

func TestTemporaryReadErrorAtTheStartLosesNoExclusion(t *testing.T) {
	for _, prefix := range []string{stateFileName, segmentPrefix} {
		f, isFailing := newFixture(t, 7), true
		f.runHonestRounds(2)
		expected := exclusion{conflictRound: 1, minRounds: minExclusionRounds}
		f.auditor.history.exclusions[3] = expected
		f.runHonestRounds(1)
		options := f.auditor.sampleFiles.options
		options.FS = disk.FailReads(f.fileSystem, func(name string, _, _ int64) bool { return isFailing && strings.HasPrefix(name, "audit/"+prefix) })
		var err error
		f.auditor, err = Open(options)
		f.requireNoError(err)
		f.runHonestRounds(1)
		isFailing = false
		f.runHonestRounds(1)
		if actual, names := f.auditor.history.exclusions[3], f.auditor.listRetainedFiles(); actual != expected || len(names) > 0 {
			t.Errorf("%s: the exclusion is %+v with the retained files %v, expected %+v and none", prefix, actual, names, expected)
		}
	}
}

func TestTemporaryReadErrorAtTheStartLosesNoSketchOrSample(t *testing.T) {
	f, isFailing := newFixture(t, 7), true
	history := f.runHonestRounds(3)
	options := f.auditor.sampleFiles.options
	options.FS = disk.FailReads(f.fileSystem, func(string, int64, int64) bool { return isFailing })
	var err error
	f.auditor, err = Open(options)
	f.requireNoError(err)
	f.runHonestRounds(1)
	isFailing = false
	updates := f.generateUpdates()
	updates[1] = f.addNoise(history[1][1], 0.1)
	f.runRound(updates, map[int]Reason{1: ReasonReplay})
	for index, record := range f.auditor.history.rounds {
		if record.round != uint64(index+1) || !record.hasSamples() {
			t.Errorf("record %d has round %d and hasSamples %t, expected %d and true", index, record.round, record.hasSamples(), index+1)
		}
	}
}

// interruptions end a round after its approvals and without Round.Close, and apply it.
var interruptions = map[string]func(f *fixture, round *testRound){
	"restart in the next round": func(f *fixture, round *testRound) {
		f.applyRound(round)
		f.reopenAuditor()
	},
	"catch-up without a restart": func(f *fixture, round *testRound) { f.applyRound(round) },
	"restart in the decided round": func(f *fixture, round *testRound) {
		f.reopenAuditor()
		f.round--
		reopened := f.openRound()
		f.applyRound(round)
		f.requireNoError(reopened.Close(f.tables[f.round]))
	},
}

func TestNoisyReplayIsRefusedAfterACrashBeforeTheRoundCloses(t *testing.T) {
	for name, interruptRound := range interruptions {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 7)
			f.runHonestRounds(3)
			originals := f.generateUpdates()
			round := f.auditRound(originals)
			f.requireNoError(round.SaveDigests())
			interruptRound(f, round)
			for range 2 {
				updates := f.generateUpdates()
				updates[1] = f.addNoise(originals[2+f.round%2], 0.1)
				f.runRound(updates, map[int]Reason{1: ReasonReplay})
				f.reopenAuditor()
			}
		})
	}
}

// With the same history, an interruption cannot cause a refusal.
func TestInterruptedRoundsGiveTheHistoryOfClosedOnes(t *testing.T) {
	for name, interruptRound := range interruptions {
		t.Run(name, func(t *testing.T) {
			control, f := newFixture(t, 7), newFixture(t, 7)
			for range 4 {
				updates := control.generateUpdates()
				updates[control.round] = nil
				control.runRound(updates, nil)
				round := f.auditRound(updates)
				f.requireNoError(round.SaveDigests())
				interruptRound(f, round)
			}
			actual, expected := f.openRound().history, control.openRound().history
			// The results of a judgement are not restored. Without commonDataLabs, more labs are exempt.
			expected.commonDataLabs = actual.commonDataLabs
			if !reflect.DeepEqual(actual, expected) {
				t.Error("the history of round 5 differs from that of a node without interruptions")
			}
		})
	}
}

func TestInterruptedRoundIsNotRestoredIfUnusable(t *testing.T) {
	for name, change := range map[string]func(f *fixture){
		"rollback":      func(f *fixture) { f.rollbackRound = f.round },
		"audit stripes": func(f *fixture) { f.auditStripes = 0b111 },
		"missing table": func(f *fixture) { delete(f.tables, f.round) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 7)
			round := f.auditRound(f.generateUpdates())
			f.requireNoError(round.SaveDigests())
			f.applyRound(round)
			f.restartAuditor()
			change(f)
			if roundCount := len(f.runRound(f.generateUpdates(), nil).history.rounds); roundCount != 0 {
				t.Errorf("the history of round 2 has %d rounds, expected 0", roundCount)
			}
		})
	}
}

func TestPendingSamplesSurviveAPowerLoss(t *testing.T) {
	f := newFixture(t, 7)
	originals := f.generateUpdates()
	round := f.auditRound(originals)
	f.requireNoError(round.SaveDigests())
	f.applyRound(round)
	f.restartAuditor()
	updates := f.generateUpdates()
	updates[1] = f.addNoise(originals[2], 0.1)
	f.runRound(updates, map[int]Reason{1: ReasonReplay})
}
