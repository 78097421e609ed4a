package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// requireTimeForSubstitution requires that FinishAudit, which may release the first endorsements of uneven updates, leaves time for
// one substitution in the grace period: HolderTimeout to detect an absent endorsement, and Feedback for that of the substitute.
func requireTimeForSubstitution(t *testing.T, period time.Duration, hasLabCrashed bool) {
	f := newFixture(t, true, 1000, func(file *genesis.File) { file.Settings.RoundPeriod = genesis.Duration(period) })
	f.addHeaders(lightLab)
	f.closeRound(lightLab + 1)
	if !hasLabCrashed {
		f.closeRound(lightLab)
	}
	f.storeChunks(primaryChunks, lightLab, lightLab+1)
	graceEnd, _ := f.dag.GetGraceEnd()
	for !f.isFinished && f.now < graceEnd {
		f.advance(10 * millisecond)
	}
	if remaining, expected := graceEnd-f.now, f.timing.HolderTimeout()+f.timing.Feedback(); remaining < expected {
		t.Errorf("FinishAudit is set %v before the end of the grace period, expected at least %v", remaining, expected)
	}
}

// See journal/bugs/bug-uneven-updates-miss-short-grace.md.
func TestAuditFinishesInTimeForASubstitution(t *testing.T) {
	t.Run("period of 12 s without a crash", func(t *testing.T) { requireTimeForSubstitution(t, 12*time.Second, false) })
	t.Run("period of 30 s with a crash", func(t *testing.T) { requireTimeForSubstitution(t, 30*time.Second, true) })
}

// No holder has endorsed any piece, and the audit waits for the key of lightLab.
func TestSubstitutesFetchWhileTheAuditWaitsForACrashedLab(t *testing.T) {
	f := newFixture(t, true, 1000, func(file *genesis.File) { file.Settings.RoundPeriod = genesis.Duration(15 * time.Second) })
	peer, labs := f.getPeerAt(0), f.listLightLabs(labCount/4)
	f.connect(peer)
	clear(f.dag.pieceCounts[:])
	f.addHeaders(labs[0])
	f.closeRound(labs[1:]...)
	f.storeChunks(primaryChunks, labs[1:]...)
	f.announce(peer, allChunks, labs[1:]...)
	f.advance(f.timing.Grace()/2-f.timing.TransferPoll(), peer)
	if f.entries[labs[1]].stored == allChunks {
		t.Error("the node has fetched all chunks in the first half of the grace period")
	}
	for !f.isFinished {
		f.advance(10*millisecond, peer)
	}
	f.requireStored(labs[1], allChunks)
}
