package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
	"github.com/jinhollow/jinhollow/internal/update"
)

func TestCompletePiecesOfAStarvingUpdateAreAudited(t *testing.T) {
	f, _ := newHolder(t)
	f.closeRound(lightLab)
	for _, step := range []struct {
		stored, expected update.ChunkSet
		delay            time.Duration
	}{{0x3c00, 0, 800 * millisecond}, {0, 0x3c00, 600 * millisecond}, {0x4000, 0x3c00, 800 * millisecond}, {0x8000, primaryChunks, 100 * millisecond}} {
		f.storeChunks(step.stored, lightLab)
		if f.advance(step.delay); f.entries[lightLab].audited != step.expected {
			t.Fatalf("at %v chunks %#x are audited, expected %#x", f.now, f.entries[lightLab].audited, step.expected)
		}
	}
}

// See journal/bugs/bug-lab-chooses-compared-pieces.md.
func TestPiecesAreNotAuditedWhileSeveralPrimaryOnesAreMissing(t *testing.T) {
	knownbug.ExpectFailure(t, "chunks 0x3c00 are audited", func(t *testing.T) {
		f, _ := newHolder(t)
		f.closeRound(lightLab)
		f.storeChunks(0x3c00, lightLab)
		if f.advance(2 * time.Second); f.entries[lightLab].audited != 0 {
			t.Fatalf("chunks %#x are audited, expected none", f.entries[lightLab].audited)
		}
	})
}
