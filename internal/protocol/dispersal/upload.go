package dispersal

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/update"
)

const (
	// A peer is over its quota once it was sent creditRatio times the chunks that it delivered, plus initialCredit.
	creditRatio   = 8
	initialCredit = 32
	// Distant nodes reach fastUplinkMbit in slow start, before they could pause their forwarding.
	fastUplinkMbit = 10 * slowestUplinkMbit
	// Peers over their quota share what the others leave of usableShare of the nominal link rate, and at least minOverQuotaShare of it.
	usableShare       = 0.65
	minOverQuotaShare = 0.05
)

// uploads serves the neighbours' requests, and limits the share of the uplink that peers get which fetch without delivering. A
// token is one chunk.
type uploads struct {
	*roundState
	holders   *holders
	publisher *publisher
	window    sendWindow

	// allChunks is charged for every sent chunk, and overQuotaChunks for the deferred ones.
	allChunks, overQuotaChunks resource.Bucket
}

// getUploadLimit returns share of the link rate, with a burst of two batches.
func (u *uploads) getUploadLimit(share float64) resource.Limit {
	rate := share * u.Config.Settings.LinkMbit * 1e6 / 8 / float64(u.Geometry.SegmentBytes)
	return resource.Limit{Rate: rate, Burst: rate * (2 * u.timing.BatchDelay).Seconds()}
}

// chargeChunks removes count tokens from bucket, after it has raised a negative balance to minus one burst.
func chargeChunks(now time.Duration, bucket *resource.Bucket, limit resource.Limit, count int) {
	bucket.Refund(max(-bucket.GetBalance(now, limit)-limit.Burst, 0))
	bucket.Charge(now, limit, float64(count))
}

// getCredit returns the number of chunks that p may be sent without being over its quota. A node that needs a stripe as a substitute,
// or as its audit stripe, has nothing that the primary holders lack. It therefore gets twice its share of that stripe from each source.
func (u *uploads) getCredit(p *peer) int {
	credit := creditRatio*p.deliveredCount + initialCredit
	if creator, isFull := u.Config.CreatorIndex(p.id); isFull && u.isFull() && !u.holders.isLagging[creator] {
		stripes := (u.holders.activeByCreator[creator] | u.Layout.GetAuditStripes(creator)) & u.Layout.GetPrimaryStripes(u.creator)
		if u.Layout.IsPrimaryHolder(creator) {
			stripes &^= u.Layout.GetPrimaryStripes(creator)
		}
		credit += stripes.Count() * 2 * u.labCount * u.Geometry.GetSegmentsPerPiece() / sourceCount
	}
	return credit
}

// serveRequests sends the requested chunks at once, unless p is over its quota. Each peer's chunks keep the order of its requests.
func (u *uploads) serveRequests(now time.Duration, p *peer, requests SegmentList) error {
	var chunks []update.SegmentID
	for participant, segment := range requests.All() {
		index := u.Geometry.GetChunkIndex(segment)
		e := &u.entries[participant]
		isOffered := e.stored.Contains(index) && (p.offered.Contains(index) || u.isFull() && (participant != u.Self || !u.publisher.isUploading()))
		// An honest peer fetches a chunk a second time only after it has lost it.
		isWithinQuota := p.sentCount-p.lostCount+len(chunks) < 2*len(p.available)*u.Geometry.SegmentCount
		chunk := update.SegmentID{ID: e.id, Index: segment}
		switch {
		case !isOffered || !isWithinQuota:
			if p.outbox.Rejections.Count() < maxPendingChunks {
				p.outbox.Rejections.Add(participant, 1<<index)
			}
		case participant == u.Self && u.publisher.publication != nil && p.ownCount < u.Geometry.SegmentCount:
			p.ownCount++
			p.sentOwn |= 1 << index
			u.publisher.claimChunk(p, index)
			u.publisher.publication.activeAt = now
			u.publisher.publication.meter.busySince.Arm(now)
			chunks = append(chunks, chunk)
		case p.sentCount+len(chunks) < u.getCredit(p) && len(p.deferred) == 0 && !u.publisher.isUplinkCongested() && !u.window.isFullFor(p, len(chunks)):
			chunks = append(chunks, chunk)
		default:
			p.deferred = append(p.deferred, chunk)
		}
	}
	if len(p.deferred) > 2*maxPendingChunks {
		p.deferred = nil
		return fmt.Errorf("more than %d chunk requests are pending", 2*maxPendingChunks)
	}
	u.sendChunks(now, p, chunks)
	return nil
}

// isUplinkCongested reports whether the own payload needs the whole uplink. It has priority, because no other node can supply
// it. If the node's downlink is about as slow, the receivers' downlinks probably are the limit (journal/source-selection.md).
func (pub *publisher) isUplinkCongested() bool {
	return pub.publication != nil && pub.publication.meter.isCongested && !pub.isUplinkFast && !pub.isCPUSaturated() &&
		pub.machine.measurements.UplinkMbit < min(2*slowestUplinkMbit, slowestUplinkShare*pub.linkMbit)
}

// measureForwarding sets isUplinkFast. Missing acknowledgements of the own chunks are then not due to the uplink, and deferring
// other chunks would only remove one source from the network. The median keeps a minority of the neighbours from deciding that.
// It counts only the base neighbours, because any number of faulty nodes can link to this one.
func (pub *publisher) measureForwarding(now time.Duration) {
	elapsed := now - pub.publication.releasedAt
	if pub.isUplinkFast || !pub.isUploading() || elapsed < pub.timing.ChunkTimeout()/2 {
		return
	}
	var counts []int
	for _, p := range pub.fullPeers {
		if slices.Contains(pub.machine.base, p.id) {
			counts = append(counts, p.confirmedCount)
		}
	}
	if len(counts) == 0 {
		return
	}
	slices.Sort(counts)
	byteCount := counts[(len(counts)-1)/2] * len(counts) * pub.Geometry.SegmentBytes
	pub.isUplinkFast = getTransferTime(byteCount, min(fastUplinkMbit, minNominalShare*pub.linkMbit)) > elapsed
}

// returnDeferredRequests rejects the deferred requests and announces their chunks again. Most have found another source (journal/source-selection.md).
func (pub *publisher) returnDeferredRequests() {
	for _, p := range pub.fullPeers {
		p.returnDeferredRequests(pub.Geometry)
	}
}

func (l *link) returnDeferredRequests(geometry *update.Geometry) {
	count := min(len(l.deferred), maxPendingChunks-l.outbox.Rejections.Count())
	for _, chunk := range l.deferred[:count] {
		l.outbox.Rejections.Add(chunk.Participant, 1<<geometry.GetChunkIndex(chunk.Index))
		l.outbox.Announcements.Add(chunk.Participant, 1<<geometry.GetChunkIndex(chunk.Index))
	}
	l.deferred = l.deferred[count:]
	l.blockedSince.Clear()
}

func (u *uploads) sendChunks(now time.Duration, p *peer, chunks []update.SegmentID) {
	if len(chunks) == 0 {
		return
	}
	p.sentCount, p.activeAt = p.sentCount+len(chunks), now
	chargeChunks(now, &u.allChunks, u.getUploadLimit(usableShare), len(chunks))
	u.window.recordSend(now, p, len(chunks))
	u.ready.Sends = append(u.ready.Sends, Send{p.id, chunks})
}

// sendDeferredChunks gives the spare capacity to the peers with the lowest quota use, in proportion to what they delivered.
// It reports whether chunks wait for tokens.
func (u *uploads) sendDeferredChunks(now time.Duration) (isThrottled bool) {
	getQuotaUse := func(p *peer) float64 { return float64(p.sentCount) / float64(u.getCredit(p)) }
	u.window.measureSends(now)
	for !u.publisher.isUplinkCongested() {
		var best *peer
		for _, p := range u.fullPeers {
			switch {
			case len(p.deferred) == 0:
				p.blockedSince.Clear()
			case !u.window.admitsSend(now, p):
				p.blockedSince.Arm(now)
			case best == nil || getQuotaUse(p) < getQuotaUse(best):
				best = p
			}
		}
		if best == nil {
			return false
		}
		// After a ChunkTimeout the peer has asked other sources.
		if best.blockedSince.IsDue(now - u.timing.ChunkTimeout()) {
			best.returnDeferredRequests(u.Geometry)
			continue
		}
		overQuotaLimit := u.getUploadLimit(minOverQuotaShare)
		// A holder with a slow uplink is always over its quota. In a small network it needs more than that from each neighbour.
		if best.deliveredCount > 0 {
			overQuotaLimit = u.getUploadLimit(max(minOverQuotaShare, 2/float64(u.Layout.GetNodeCount())))
		}
		hasSpareCapacity := u.allChunks.GetBalance(now, u.getUploadLimit(usableShare)) >= 0
		hasOverQuotaTokens := u.overQuotaChunks.GetBalance(now, overQuotaLimit) >= 0
		if getQuotaUse(best) >= 1 && !hasSpareCapacity && !hasOverQuotaTokens {
			return true
		}
		count := min(len(best.deferred), u.getBatchCount())
		chargeChunks(now, &u.overQuotaChunks, overQuotaLimit, count)
		u.sendChunks(now, best, best.deferred[:count:count])
		best.deferred = best.deferred[count:]
	}
	return false
}
