package dispersal

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/update"
)

const (
	// A peer is over its quota once it was sent creditRatio times the segments that it delivered, plus initialCredit.
	creditRatio   = 8
	initialCredit = 32
	// Peers over their quota share what the others leave of usableShare of the nominal link rate, and at least minOverQuotaShare of it.
	usableShare       = 0.65
	minOverQuotaShare = 0.05
)

// sendClass orders the requests that wait for the send window. The own payload goes first, because no other node can supply it.
type sendClass uint8

const (
	classFirstCopy sendClass = iota
	classOwnCopy
	classForwarded
	// classOverQuota takes the requests of classForwarded whose peers are over their quota. It has no queue.
	classOverQuota
)

// uploads serves the neighbours' requests, and limits the share of the uplink that peers get which fetch without delivering. A
// token is one segment.
type uploads struct {
	*roundState
	holders   *holders
	publisher *publisher
	window    sendWindow

	// allSegments is charged for every sent segment, and overQuotaSegments for those of classOverQuota.
	allSegments, overQuotaSegments resource.Bucket
}

// getUploadLimit returns share of the link rate, with a burst of two batches.
func (u *uploads) getUploadLimit(share float64) resource.Limit {
	rate := share * u.Config.Settings.LinkMbit * 1e6 / 8 / float64(u.Geometry.SegmentBytes)
	return resource.Limit{Rate: rate, Burst: rate * (2 * u.timing.BatchDelay).Seconds()}
}

// chargeSegments removes count tokens from bucket, after it has raised a negative balance to minus one burst.
func chargeSegments(now time.Duration, bucket *resource.Bucket, limit resource.Limit, count int) {
	bucket.Refund(max(-bucket.GetBalance(now, limit)-limit.Burst, 0))
	bucket.Charge(now, limit, float64(count))
}

// getQuotaUse returns the share of its quota that p was sent. A node that needs a stripe as a substitute, or as its audit stripe,
// has nothing that the primary holders lack. It therefore gets three times its share of that stripe from each source.
func (u *uploads) getQuotaUse(p *peer) float64 {
	credit := creditRatio*p.deliveredCount + initialCredit
	if creator, _ := u.Config.CreatorIndex(p.id); u.isFull() && !u.holders.isLagging[creator] {
		stripes := (u.holders.activeByCreator[creator] | u.Layout.GetAuditStripes(creator)) & u.Layout.GetPrimaryStripes(u.creator)
		if u.Layout.IsPrimaryHolder(creator) {
			stripes &^= u.Layout.GetPrimaryStripes(creator)
		}
		stripeCount := stripes.Count()
		// Once it has endorsed half of its pieces it may fetch a reserve stripe, which is in no plan. On a fixed ring it has delivered
		// enough to the holders of that stripe by then.
		if u.Layout.IsDrawn() && 2*u.holders.endorsedCounts[creator].own >= u.labCount {
			stripeCount++
		}
		credit += stripeCount * 3 * u.labCount * u.Geometry.GetSegmentsPerPiece() / sourceCount
	}
	return float64(p.sentCount) / float64(credit)
}

// queueRequests sorts the requests of p into its queues.
func (u *uploads) queueRequests(now time.Duration, p *peer, requests SegmentList) error {
	for participant, index := range requests.All() {
		class := classForwarded
		// An honest peer requests a segment a second time only after it has lost it.
		if participant == u.Self && p.ownRequestCount < 2*u.Geometry.SegmentCount {
			if class, p.ownRequestCount = classOwnCopy, p.ownRequestCount+1; u.publisher.claimChunk(now, p, u.Geometry.GetChunkIndex(index)) {
				class = classFirstCopy
			}
		}
		if len(p.queues[class]) == 2*maxPendingSegments {
			clear(p.queues[:])
			return fmt.Errorf("more than %d segment requests are pending", 2*maxPendingSegments)
		}
		p.queues[class] = append(p.queues[class], update.SegmentID{ID: u.entries[participant].id, Index: index})
	}
	return nil
}

// admitsRequest reports whether a request of p is to be served now. While it waited, p may have got the chunk from another node.
func (u *uploads) admitsRequest(p *peer, class sendClass, segment update.SegmentID) bool {
	e, chunk := &u.entries[segment.Participant], u.Geometry.GetChunkIndex(segment.Index)
	switch {
	case e.id != segment.ID || !e.stored.Contains(chunk) || u.getAvailable(p, segment.Participant).Contains(chunk):
		return false
	case class == classFirstCopy:
		return p.offered.Contains(chunk) && !u.publisher.publication.acknowledged.Contains(chunk)
	case p.sentCount >= 2*len(p.available)*u.Geometry.SegmentCount:
		return false
	}
	return p.offered.Contains(chunk) || u.isFull() && (segment.Participant != u.Self || !u.publisher.isUploading())
}

// selectPeer returns the peer whose request of class goes next, or nil: the one with the fewest unconfirmed segments that was
// served longest ago. Peers over their quota are served in proportion to what they delivered. A light node serves further copies
// to a distrusted peer last.
func (u *uploads) selectPeer(class sendClass) (best *peer) {
	var bestCost float64
	for _, p := range u.fullPeers {
		if p.flight.isStalled || len(p.queues[min(class, classForwarded)]) == 0 {
			continue
		}
		cost := float64(len(p.flight.sentAt))
		if class == classOverQuota {
			cost = u.getQuotaUse(p)
		} else if class == classOwnCopy && !u.isFull() && u.isDistrusted(p) && u.needsCorrectReporter() {
			cost += maxPendingSegments
		}
		if (best == nil || cost < bestCost || cost == bestCost && p.activeAt < best.activeAt) && (class != classForwarded || u.getQuotaUse(p) < 1) {
			best, bestCost = p, cost
		}
	}
	return best
}

// sendSegments serves the queued requests as far as the window allows. It reports whether any waits for tokens.
func (u *uploads) sendSegments(now time.Duration) (isThrottled bool) {
	for class := range classOverQuota {
		for p := u.selectPeer(class); p != nil && u.sendBatch(now, p, class) > 0; p = u.selectPeer(class) {
		}
	}
	for p := u.selectPeer(classOverQuota); p != nil && u.getQuotaUse(p) >= 1; p = u.selectPeer(classOverQuota) {
		limit := u.getUploadLimit(minOverQuotaShare)
		// A holder with a slow uplink is always over its quota. In a small network it needs more than that from each neighbour.
		if p.deliveredCount > 0 {
			limit = u.getUploadLimit(max(minOverQuotaShare, 2/float64(u.Layout.GetNodeCount())))
		}
		if u.allSegments.GetBalance(now, u.getUploadLimit(usableShare)) < 0 && u.overQuotaSegments.GetBalance(now, limit) < 0 {
			return true
		}
		count := u.sendBatch(now, p, classForwarded)
		if chargeSegments(now, &u.overQuotaSegments, limit, count); count == 0 {
			break
		}
	}
	return false
}

// sendBatch sends or rejects the first requests of one queue if the window has room, and returns their number.
func (u *uploads) sendBatch(now time.Duration, p *peer, class sendClass) int {
	if !u.window.hasRoom(p) {
		return 0
	}
	// A second segment keeps the uplink busy until the first is confirmed.
	count := min(len(p.queues[class]), max(u.getBatchCount(), 2))
	requests := p.queues[class][:count]
	p.queues[class] = p.queues[class][count:]
	segments := requests[:0:count]
	for _, segment := range requests {
		chunk := update.ChunkSet(1) << u.Geometry.GetChunkIndex(segment.Index)
		if !u.admitsRequest(p, class, segment) {
			u.rejectChunks(p, segment.Participant, chunk)
			continue
		}
		// A receiver repeats a request that waits behind a slow uplink. The copy in flight answers both.
		if segment.Participant == u.Self && (slices.Contains(p.flight.segments, segment) || slices.Contains(segments, segment)) {
			continue
		}
		if segments = append(segments, segment); class == classFirstCopy {
			u.publisher.publication.sentCount++
		} else if p.sentCount++; class == classOwnCopy {
			u.publisher.reserveChunk(now, p, chunk)
		}
		// A chunk counts as sent from its middle on, so that a few repeated segments do not.
		if segment.Participant == u.Self && segment.Index%u.Geometry.SegmentsPerChunk == u.Geometry.SegmentsPerChunk/2 {
			p.sentOwn |= chunk
		}
	}
	if len(segments) > 0 {
		p.activeAt = now
		u.window.recordSegments(now, p, segments)
		chargeSegments(now, &u.allSegments, u.getUploadLimit(usableShare), len(segments))
		u.ready.Sends = append(u.ready.Sends, Send{p.id, segments})
	}
	return count
}
