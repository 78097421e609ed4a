package audit

import (
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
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

// TestNoisyReplaysAreRefusedAfterRestart is the control. See journal/bug-crash-loses-sketches.md.
func TestNoisyReplayIsRefusedAfterACrashBeforeTheRoundCloses(t *testing.T) {
	knownbug.ExpectFailure(t, `round 5: refusals are map\[\]`, func(t *testing.T) {
		f := newFixture(t, 7)
		f.runHonestRounds(3)
		originals := f.generateUpdates()
		round := f.auditRound(originals)
		f.requireNoError(round.SaveDigests())
		f.applyRound(round)
		f.reopenAuditor()
		updates := f.generateUpdates()
		updates[1] = f.addNoise(originals[2], 0.1)
		f.runRound(updates, map[int]Reason{1: ReasonReplay})
	})
}
