package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

func TestReferenceStripesOfResolvedUpdatesAreFetchedAndAudited(t *testing.T) {
	f, peer := newHolder(t)
	f.closeRound(lightLab)
	f.dag.resolved.Add(lattice.Slot(lightLab))
	f.announce(peer, allChunks, lightLab)
	f.advance(5*time.Second, peer)
	f.requireStored(lightLab, primaryChunks)
	f.AddReferenceStripes(f.now, 1<<3)
	f.advance(200*millisecond, peer)
	if audited, expected := f.entries[lightLab].audited, primaryChunks|1<<3; audited != expected {
		t.Errorf("chunks %#x are audited, expected %#x", audited, expected)
	}
}
