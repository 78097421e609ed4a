package dispersal

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/update"
)

const (
	// maxPendingChunks bounds the chunks requested from one peer.
	maxPendingChunks = 4096
	// A batch of small chunks, whose cost is the number of messages, has up to maxBatchBytes and takes up to maxBatchTime
	// at the link rate. So the least window scales with the links, as the chunks do.
	maxBatchBytes, maxBatchTime = 16 << 10, 2 * time.Millisecond
	// All requests of a pool take at most its queueTime at the link rate, but may fill minTotalWindows of the smallest windows (journal/fetch-rule.md).
	minTotalWindows = 8
)

type chunkKey struct {
	participant genesis.Participant
	index       int
}

// source is a peer as the supplier of its own payload, or of all others.
type source struct {
	peer     *peer
	requests *requestPool
	// hasFailed says that it has left a request unanswered or overdue, and has delivered none in time since.
	hasFailed bool
	// isBottleneck is the result of markBottlenecks.
	isBottleneck bool
	// speed is deliveredCount per second of requestedFor, the time with pending requests. That of a lab stays 0.
	speed          float64
	deliveredCount int
	requestedFor   time.Duration
	// best is the best priority that it offers in the current step.
	best priority
}

// requestPool holds the requests to all holders, or to all labs.
type requestPool struct {
	*fetch.Tracker[chunkKey]
	queueTime time.Duration
	// freeBytes may still be requested in the current step.
	minWindowBytes, freeBytes int
}

// getBatchCount returns the least number of chunks that are requested or sent together.
func (r *roundState) getBatchCount() int {
	count := int(maxBatchTime / max(getTransferTime(r.Geometry.ChunkBytes, r.Config.Settings.LinkMbit), 1))
	return max(min(count, maxBatchBytes/r.Geometry.ChunkBytes), 1)
}

func (d *downloads) newRequestPool(queueTime time.Duration) *requestPool {
	windowBytes := d.getBatchCount() * d.Geometry.ChunkBytes
	if d.Layout.GetStripeCount() == 1 {
		windowBytes = max(windowBytes, update.TargetChunkBytes/2)
	}
	// With few labs, doubling a small window would take most of the transfer.
	initialCount := max(int(queueTime/max(getTransferTime(windowBytes, d.linkMbit), 1))/(2*max(d.labCount, 1)), 2)
	maxWindowBytes := max(2*windowBytes, maxPendingChunks/2*d.Geometry.ChunkBytes)
	return &requestPool{queueTime: queueTime, minWindowBytes: windowBytes, Tracker: fetch.NewTracker[chunkKey](fetch.Options{
		MinWindowBytes: windowBytes, InitialWindowBytes: min(initialCount*windowBytes, maxWindowBytes), MaxWindowBytes: maxWindowBytes,
		QueueDelay: d.timing.ChunkQueueDelay, MinTimeout: d.timing.ChunkTimeout(), ToleratesCommonDelay: true,
		Backoff: fetch.Backoff{Min: d.timing.TransferPoll(), Max: d.timing.ProgressTimeout()},
	})}
}

func (d *downloads) updateFreeBytes(pool *requestPool) {
	windowCount := int(pool.queueTime / max(getTransferTime(pool.minWindowBytes, d.linkMbit), 1))
	pool.freeBytes = max(windowCount, minTotalWindows)*pool.minWindowBytes - pool.GetTotalPendingBytes()
}

func (p *peer) getSource(participant genesis.Participant) *source {
	if participant == p.id {
		return &p.asLab
	}
	return &p.asHolder
}

func (s *source) updateSpeed(elapsed, queueDelay time.Duration) {
	if s.requests.GetPendingBytes(s.peer.id) > 0 {
		s.requestedFor += elapsed
	}
	if s == &s.peer.asHolder {
		s.speed = float64(s.deliveredCount) / (s.requestedFor + queueDelay).Seconds()
	}
}

func (d *downloads) addRequest(now time.Duration, s *source, key chunkKey) {
	s.requests.Add(now, s.peer.id, key, d.Geometry.ChunkBytes)
	s.requests.freeBytes -= d.Geometry.ChunkBytes
	d.pending[key.participant] |= 1 << key.index
	s.peer.outbox.Requests.Add(key.participant, 1<<key.index)
}

// HandleChunk reports a chunk that a neighbour sent. isStored is false if its payload was not expected.
func (r *Round) HandleChunk(now time.Duration, sender genesis.Participant, chunk update.ChunkID, isStored bool) {
	if int(chunk.Participant) >= len(r.entries) || !r.isFull() {
		return
	}
	e, key, p := &r.entries[chunk.Participant], chunkKey{chunk.Participant, chunk.Index}, r.findPeer(sender)
	r.downloads.meter.chunkCount, r.downloads.meter.recentChunks, r.downloads.meter.lastInputAt = r.downloads.meter.chunkCount+1, r.downloads.meter.recentChunks+1, now
	isExpected := isStored && e.id == chunk.ID
	if isExpected && !e.stored.Contains(chunk.Index) {
		e.stored |= 1 << chunk.Index
		r.recordProgress(now, chunk.Participant)
		r.announcements.Add(chunk.Participant, 1<<chunk.Index)
		if !r.holders.spareChunks.Contains(chunk.Index) {
			e.downloadTime = now - e.headerAt
		}
	}
	if r.scheduleStep(now); p == nil {
		return
	}
	p.unreportedCount++
	if s := p.getSource(chunk.Participant); !isExpected {
		r.downloads.failRequest(now, p, key)
	} else if wasOverdue := s.requests.IsOverdue(sender); s.requests.Complete(now, sender, key) {
		s.hasFailed = s.hasFailed && wasOverdue
		s.deliveredCount++
		p.deliveredCount, p.activeAt = p.deliveredCount+1, now
		r.downloads.releaseRequest(key)
	}
}

// failRequest handles a rejection, or a chunk of another payload of the same participant.
func (d *downloads) failRequest(now time.Duration, p *peer, key chunkKey) {
	s := p.getSource(key.participant)
	// An honest holder may have the other payload of an equivocator, and nothing more of it is requested.
	if d.entries[key.participant].state == stateExcluded {
		s.requests.Cancel(p.id, key)
		d.releaseRequest(key)
	} else if s.requests.Fail(now, p.id, key) {
		*d.getAvailable(p, key.participant) &^= 1 << key.index
		d.recordFailure(p, key)
	} else if key.participant == p.id {
		// The lab has withdrawn its offer.
		*d.getAvailable(p, key.participant) &^= 1 << key.index
	}
}

func (d *downloads) recordFailure(p *peer, key chunkKey) {
	p.getSource(key.participant).hasFailed = true
	d.releaseRequest(key)
	// The lab is asked at the first failure, also if a second holder owes the chunk.
	d.pending[key.participant] &^= 1 << key.index &^ d.failed[key.participant]
	d.failed[key.participant] |= 1 << key.index
}

func (d *downloads) releaseRequest(key chunkKey) {
	if !d.holderRequests.IsPending(key) && !d.labRequests.IsPending(key) {
		d.pending[key.participant] &^= 1 << key.index
	}
}

// expireRequests lets other peers supply the chunks that a slow or frozen peer owes.
func (d *downloads) expireRequests(now time.Duration) {
	d.holderRequests.SetProcessingDelay(d.timing.ProcessingDelay)
	d.labRequests.SetProcessingDelay(d.timing.ProcessingDelay)
	for _, request := range append(d.holderRequests.Expire(now), d.labRequests.Expire(now)...) {
		d.recordFailure(d.findPeer(request.Peer), request.Key)
	}
	d.updateLossDelay()
	d.markBottlenecks()
	d.hedgeRequests(now)
}

func (d *downloads) cancelRequests(p *peer) {
	if !d.isFull() {
		return
	}
	for _, key := range append(d.holderRequests.RemovePeer(p.id), d.labRequests.RemovePeer(p.id)...) {
		d.releaseRequest(key)
	}
}
