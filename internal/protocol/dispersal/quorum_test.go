package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// answerProbe lets the first count creators send a progress note.
func (f *fixture) answerProbe(count int) {
	for _, creator := range f.Config.FullNodes[:count] {
		f.AddProgressNote(f.now, creator, []byte{0, 0})
	}
}

func TestRefusalNeedsAnActiveQuorumAndANewTimeoutAfterAPartition(t *testing.T) {
	f, _ := newHolder(t)
	f.dag.silentCount = fullNodeCount / 2
	f.closeRound(lightLab)
	if f.advance(12 * time.Second); f.noteCount != 1 {
		t.Errorf("the node has sent %d probes, expected 1", f.noteCount)
	}
	f.requireUnavailable()
	f.dag.silentCount = 0
	f.advance(f.timing.ProgressTimeout())
	f.requireUnavailable()
	f.advance(2 * f.timing.Feedback())
	f.requireUnavailable(lightLab)
}

func TestAnswersToAProbeReplaceEvents(t *testing.T) {
	f, _ := newHolder(t)
	f.dag.silentCount = fullNodeCount
	f.closeRound(lightLab)
	f.advance(f.timing.ProgressTimeout() + 500*millisecond)
	f.answerProbe(f.Config.Quorum())
	f.advance(f.timing.RestartTimeout() - f.timing.ProgressTimeout())
	f.requireUnavailable(lightLab)
}

func TestRepeatedProbesGetABoundedNumberOfAnswers(t *testing.T) {
	f, peer := newHolder(t)
	f.dag.silentCount = fullNodeCount
	f.closeRound()
	f.advance(2 * time.Second)
	sendProbes := func(prober genesis.Participant, duration time.Duration) {
		for end := f.now + duration; f.now < end; f.advance(100 * millisecond) {
			f.AddProgressNote(f.now, prober, []byte{0, 0, probeFlag})
		}
	}
	if sendProbes(peer, f.timing.HolderTimeout()); f.noteCount != 1 {
		t.Errorf("the node has sent %d answers within one HolderTimeout, expected 1", f.noteCount)
	}
	if sendProbes(peer, 5*time.Minute); f.noteCount != maxProbeNoteCount {
		t.Errorf("the node has sent %d answers, expected %d", f.noteCount, maxProbeNoteCount)
	}
}

// The partition ends before the probe is overdue, so the timeouts do not start again.
func TestLateAnswersToAProbeLeaveTimeForTheChunks(t *testing.T) {
	f, _ := newHolder(t)
	f.dag.silentCount = fullNodeCount
	f.closeRound(lightLab)
	f.advance(f.timing.ProgressTimeout() + 2*f.timing.Feedback() - 100*millisecond)
	f.answerProbe(f.Config.Quorum())
	f.advance(f.timing.ProgressTimeout() - 500*millisecond)
	f.requireUnavailable()
	f.advance(time.Second)
	f.requireUnavailable(lightLab)
}

// The second update is complete, and lacks the verdicts of the other side until the partition ends.
func TestEndOfAPartitionWithoutAProbeLeavesTimeForTheChunks(t *testing.T) {
	f, _ := newHolder(t)
	f.dag.silentCount = fullNodeCount / 2
	f.closeRound(lightLab, lightLab+1)
	f.storeChunks(allChunks, lightLab+1)
	f.advance(f.timing.RestartTimeout() + time.Second)
	f.dag.silentCount = 0
	f.dag.resolved.Add(lattice.Slot(lightLab + 1))
	f.advance(f.timing.ProgressTimeout() - 500*millisecond)
	f.requireUnavailable()
	f.advance(time.Second)
	f.requireUnavailable(lightLab)
}

// The second update stays unresolved for longer than maxProbeNoteCount probes would last.
func TestProbesOfAnIdleQuorumLeaveNotesForTheRefusal(t *testing.T) {
	f, _ := newHolder(t)
	f.dag.silentCount = fullNodeCount
	f.closeRound(lightLab, lightLab+1)
	f.storeChunks(allChunks, lightLab+1)
	for answeredCount := 0; f.now < 5*time.Minute; f.advance(100 * millisecond) {
		if f.noteCount > answeredCount {
			answeredCount = f.noteCount
			f.answerProbe(fullNodeCount)
		}
	}
	if f.noteCount != maxSilenceNoteCount {
		t.Errorf("the node has sent %d probes, expected %d", f.noteCount, maxSilenceNoteCount)
	}
}
