package dispersal

import (
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/internal/update"
)

func TestEachPieceIsAuditedWithoutTheOthers(t *testing.T) {
	f, _ := newHolder(t)
	f.closeRound(lightLab)
	var stored update.ChunkSet
	for _, chunks := range []update.ChunkSet{0x3c00, 0x4000, 0x8000} {
		stored |= chunks
		f.storeChunks(chunks, lightLab)
		if f.advance(100 * millisecond); f.entries[lightLab].audited != stored {
			t.Fatalf("at %v chunks %#x are audited, expected %#x", f.now, f.entries[lightLab].audited, stored)
		}
	}
}

func TestAuditsAreBatchedOnlyDuringABacklog(t *testing.T) {
	f, _ := newHolder(t)
	labs := f.order[:backlogUpdateCount+4]
	f.closeRound(labs...)
	f.advance(10 * millisecond)
	batchCount, auditedCount := 0, 0
	for _, lab := range labs {
		f.storeChunks(1<<15, lab)
		f.advance(60 * millisecond)
		count := len(slices.DeleteFunc(slices.Clone(f.entries), func(e entry) bool { return e.audited == 0 }))
		batchCount, auditedCount = batchCount+min(count-auditedCount, 1), count
	}
	if maxCount := int(f.now/f.timing.AuditBatch()) + 1; batchCount == 0 || batchCount > maxCount {
		t.Errorf("%d batches of audits in %v, expected 1 to %d", batchCount, f.now, maxCount)
	}
	f.storeChunks(primaryChunks, labs[4:]...)
	for _, lab := range labs[:4] {
		f.advance(60 * millisecond)
		f.storeChunks(primaryChunks, lab)
		if f.advance(60 * millisecond); f.entries[lab].audited != primaryChunks {
			t.Fatalf("the last pieces of lab %d wait for their audit", lab)
		}
	}
}

func TestStripesAreFetchedOneAfterTheOtherByRank(t *testing.T) {
	f, peer := newHolder(t)
	labs := f.listLightLabs(20)
	f.holders.activeChunks |= 1 << 9
	f.addHeaders(labs...)
	f.announce(peer, allChunks, labs...)
	var stripes []int
	for range 1000 {
		if f.advance(10 * millisecond); len(f.requests[peer]) > 0 {
			stripes = append(stripes, f.requests[peer][0].index)
			f.deliver(peer, 1)
		}
	}
	if stripes = slices.Compact(stripes); !slices.Equal(stripes, []int{15, 14, 13, 12, 11, 10, 9}) {
		t.Errorf("the node has requested the stripes %v in turn, expected 15 down to 9", stripes)
	}
}
