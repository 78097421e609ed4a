package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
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

// See journal/bug-uneven-updates-miss-short-grace.md.
func TestAuditFinishesInTimeForASubstitution(t *testing.T) {
	t.Run("period of 12 s without a crash", func(t *testing.T) { requireTimeForSubstitution(t, 12*time.Second, false) })
	t.Run("period of 30 s with a crash", func(t *testing.T) { requireTimeForSubstitution(t, 30*time.Second, true) })
	t.Run("period of 12 s with a crash", func(t *testing.T) {
		knownbug.ExpectFailure(t, `FinishAudit is set [1-9].* before the end of the grace period.*`, func(t *testing.T) {
			requireTimeForSubstitution(t, 12*time.Second, true)
		})
	})
}
