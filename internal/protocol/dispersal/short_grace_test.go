package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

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
	// The substitute needs time for its audit, and then one Feedback for its endorsement.
	for len(f.unavailable) == 0 && f.now < f.timing.Grace()-f.timing.Feedback()-f.timing.Scale(2*time.Second) {
		f.advance(10*millisecond, peer)
	}
	f.requireStored(labs[1], allChunks)
}
