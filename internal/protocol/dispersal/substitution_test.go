package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// setShortPeriod gives a grace period of 3 s and a ProgressTimeout of 2 s.
func setShortPeriod(file *genesis.File) {
	file.Settings.RoundPeriod = genesis.Duration(8 * time.Second)
}

// requireApprovalsWaitForPausedLab delays the key or the payload of lightLab by pause from the closing.
// See journal/bugs/bug-early-approvals-change-verdicts.md.
func requireApprovalsWaitForPausedLab(t *testing.T, pause time.Duration, edits ...func(*genesis.File)) {
	for _, hasKey := range []bool{false, true} {
		f := newFixture(t, true, 1000, edits...)
		f.addHeaders(lightLab)
		f.closeRound(lightLab + 1)
		f.storeChunks(primaryChunks, lightLab+1)
		if hasKey {
			f.closeRound(lightLab)
		}
		if f.advance(pause); f.isFlushed {
			t.Errorf("hasKey %t: the audit is flushed at %v, while the update may still arrive", hasKey, f.now)
		}
		f.requireUnavailable()
	}
}

func TestApprovalsWaitForAPausedLabAtAShortPeriod(t *testing.T) {
	requireApprovalsWaitForPausedLab(t, 1200*time.Millisecond, setShortPeriod)
}

func TestAuditRefusalsWaitUntilAnUpdateHasStalled(t *testing.T) {
	f := newFixture(t, true, 1000)
	f.closeRoundEarly(10 * time.Second)
	if f.advance(9 * time.Second); !f.isFlushed || f.isFinished {
		t.Errorf("before the deadline isFlushed is %t and isFinished is %t, expected true and false", f.isFlushed, f.isFinished)
	}
	if f.advance(2 * time.Second); !f.isFinished {
		t.Error("FinishAudit is not set 1 s after the deadline")
	}
}

// A substitute stores all pieces of its own update, and so never fetches them as a relay.
func TestStoredPieceWithoutEnoughEndorsementsIsAuditedAtAnyRank(t *testing.T) {
	f := newFixture(t, true, 1000, setShortPeriod)
	f.closeRound(f.Self)
	f.Release(f.now, Key{ID: getPayloadID(f.Self)})
	f.advance(f.timing.Grace()/2 + 2*f.timing.TransferPoll())
	if audited := f.entries[f.Self].audited; audited != allChunks {
		t.Errorf("chunks %#x of the own update are audited, expected %#x", audited, allChunks)
	}
}
