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

// The key or the payload of lightLab is 1.2 s late.
func TestPausedLabIsNotRefusedAtAShortPeriod(t *testing.T) {
	for _, hasKey := range []bool{false, true} {
		f := newFixture(t, true, 1000, setShortPeriod)
		f.addHeaders(lightLab)
		f.closeRound(lightLab + 1)
		f.storeChunks(primaryChunks, lightLab+1)
		if hasKey {
			f.closeRound(lightLab)
		}
		f.advance(1200 * time.Millisecond)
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
