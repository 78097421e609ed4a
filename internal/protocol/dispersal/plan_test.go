package dispersal

import (
	"testing"
	"time"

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
