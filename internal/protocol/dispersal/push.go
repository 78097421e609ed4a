package dispersal

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/update"
)

// maxPushedSegments bounds the segments of a pushed chunk, and those that its receiver may already await.
// More take longer than the round trip that a push saves.
const maxPushedSegments = 2

// pushedChunk is a chunk whose announcement waits until announceAt.
type pushedChunk struct {
	participant genesis.Participant
	index       int
	announceAt  time.Duration
}

// pushFirstCopy sends a first copy to the idle neighbours that need its stripe, which saves them an announcement and a request.
// Only one node has each first copy, so pushes do not overlap. It reports whether it has taken over the chunk's announcement (journal/sync-floor.md).
func (r *Round) pushFirstCopy(now time.Duration, sender *peer, participant genesis.Participant, chunk int) bool {
	isBusy := getTransferTime(r.downloads.holderRequests.GetTotalPendingBytes(), r.linkMbit) > r.timing.MaxRoundTrip
	// Small segments are cheaper in the batches that requests form.
	hasSuitableSize := r.Geometry.SegmentsPerChunk <= maxPushedSegments && r.getBatchCount() == 1
	if isBusy || !hasSuitableSize || sender == nil || sender.id != participant || !sender.firstCopies.Contains(chunk) {
		return false
	}
	sender.outbox.Announcements.Add(participant, 1<<chunk)
	for _, p := range r.fullPeers {
		if !p.isOpen || p == sender || !p.interest.Contains(chunk) || p.available[participant].Contains(chunk) {
			continue
		}
		creator, _ := r.Config.CreatorIndex(p.id)
		if r.holders.isLagging[creator] || !r.holders.activeByCreator[creator].Contains(chunk/r.Geometry.ChunksPerPiece) || len(p.flight.sentAt)+len(p.queues[classForwarded]) > maxPushedSegments {
			p.outbox.Announcements.Add(participant, 1<<chunk)
			continue
		}
		for index, end := r.Geometry.GetSegmentRange(chunk); index < end; index++ {
			p.queues[classForwarded] = append(p.queues[classForwarded], update.SegmentID{ID: r.entries[participant].id, Index: index})
		}
	}
	r.uploads.sendSegments(now)
	r.pushed = append(r.pushed, pushedChunk{participant, chunk, now + 2*r.timing.MaxRoundTrip})
	return true
}

// announcePushedChunks reaches the neighbours that lacked the header when a push arrived. The others have announced the chunk.
func (r *Round) announcePushedChunks(now time.Duration) {
	for ; len(r.pushed) > 0 && r.pushed[0].announceAt <= now; r.pushed = r.pushed[1:] {
		chunk := r.pushed[0]
		r.announcements.Add(chunk.participant, r.entries[chunk.participant].stored&(1<<chunk.index))
	}
}
