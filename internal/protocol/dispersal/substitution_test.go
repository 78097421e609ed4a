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

// See journal/bug-missing-key-delays-substitution.md.
func TestMissingKeyOrPayloadLeavesTimeForSubstitution(t *testing.T) {
	for _, hasKey := range []bool{false, true} {
		f := newFixture(t, true, 1000, setShortPeriod)
		f.addHeaders(lightLab)
		f.closeRound(lightLab + 1)
		f.storeChunks(primaryChunks, lightLab+1)
		if hasKey {
			f.closeRound(lightLab)
		}
		if f.advance(f.timing.HolderTimeout()); f.isFlushed {
			t.Errorf("hasKey %t: the audit is flushed at %v, while the update may still arrive", hasKey, f.now)
		}
		// The endorsements spread, the silent holders are detected, and their substitutes' endorsements spread.
		latestFlushAt := f.timing.Grace() - f.timing.HolderTimeout() - 2*f.timing.Feedback()
		if f.advance(latestFlushAt - f.now); !f.isFlushed {
			t.Errorf("hasKey %t: the audit is not flushed at %v", hasKey, f.now)
		}
		if f.advance(f.timing.TransferPoll()); f.verdictFlushCount == 0 {
			t.Errorf("hasKey %t: the verdicts are not flushed one step later, at %v", hasKey, f.now)
		}
		f.requireUnavailable()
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
