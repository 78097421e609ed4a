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
func (r *Round) getBatchCount() int {
	count := int(maxBatchTime / max(getTransferTime(r.Geometry.ChunkBytes, r.Config.Settings.LinkMbit), 1))
	return max(min(count, maxBatchBytes/r.Geometry.ChunkBytes), 1)
}

func (r *Round) newRequestPool(queueTime time.Duration) *requestPool {
	windowBytes := r.getBatchCount() * r.Geometry.ChunkBytes
	if r.Layout.GetStripeCount() == 1 {
		windowBytes = max(windowBytes, update.TargetChunkBytes/2)
	}
	// With few labs, doubling a small window would take most of the transfer.
	initialCount := max(int(queueTime/max(getTransferTime(windowBytes, r.linkMbit), 1))/(2*max(r.labCount, 1)), 2)
	maxWindowBytes := max(2*windowBytes, maxPendingChunks/2*r.Geometry.ChunkBytes)
	return &requestPool{queueTime: queueTime, minWindowBytes: windowBytes, Tracker: fetch.NewTracker[chunkKey](fetch.Options{
		MinWindowBytes: windowBytes, InitialWindowBytes: min(initialCount*windowBytes, maxWindowBytes), MaxWindowBytes: maxWindowBytes,
		QueueDelay: r.timing.ChunkQueueDelay, MinTimeout: r.timing.ChunkTimeout(), ToleratesCommonDelay: true,
		Backoff: fetch.Backoff{Min: r.timing.TransferPoll(), Max: r.timing.ProgressTimeout()},
	})}
}

func (r *Round) updateFreeBytes(pool *requestPool) {
	windowCount := int(pool.queueTime / max(getTransferTime(pool.minWindowBytes, r.linkMbit), 1))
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

func (r *Round) addRequest(now time.Duration, s *source, key chunkKey) {
	s.requests.Add(now, s.peer.id, key, r.Geometry.ChunkBytes)
	s.requests.freeBytes -= r.Geometry.ChunkBytes
	r.pending[key.participant] |= 1 << key.index
	s.peer.outbox.Requests.Add(key.participant, 1<<key.index)
}

// HandleChunk reports a chunk that a neighbour sent. isStored is false if its payload was not expected.
func (r *Round) HandleChunk(now time.Duration, sender genesis.Participant, chunk update.ChunkID, isStored bool) {
	if int(chunk.Participant) >= len(r.entries) || !r.isFull() {
		return
	}
	e, key, p := &r.entries[chunk.Participant], chunkKey{chunk.Participant, chunk.Index}, r.findPeer(sender)
	r.meter.chunkCount, r.meter.recentChunks, r.meter.lastInputAt = r.meter.chunkCount+1, r.meter.recentChunks+1, now
	isExpected := isStored && e.id == chunk.ID
	if isExpected && !e.stored.Contains(chunk.Index) {
		e.stored, e.storedAt, e.progressAt = e.stored|1<<chunk.Index, now, now
		r.announcements.Add(chunk.Participant, 1<<chunk.Index)
	}
	if r.scheduleStep(now); p == nil {
		return
	}
	if s := p.getSource(chunk.Participant); !isExpected {
		r.failRequest(now, p, key)
	} else if wasOverdue := s.requests.IsOverdue(sender); s.requests.Complete(now, sender, key) {
		s.hasFailed = s.hasFailed && wasOverdue
		s.deliveredCount++
		p.deliveredCount, p.activeAt = p.deliveredCount+1, now
		r.releaseRequest(key)
	}
}

// failRequest handles a rejection, or a chunk of another payload of the same participant.
func (r *Round) failRequest(now time.Duration, p *peer, key chunkKey) {
	s := p.getSource(key.participant)
	// An honest holder may have the other payload of an equivocator, and nothing more of it is requested.
	if r.entries[key.participant].state == stateExcluded {
		s.requests.Cancel(p.id, key)
		r.releaseRequest(key)
	} else if s.requests.Fail(now, p.id, key) {
		*r.getAvailable(p, key.participant) &^= 1 << key.index
		r.recordFailure(p, key)
	}
}

func (r *Round) recordFailure(p *peer, key chunkKey) {
	p.getSource(key.participant).hasFailed = true
	r.releaseRequest(key)
	// The lab is asked at the first failure, also if a second holder owes the chunk.
	r.pending[key.participant] &^= 1 << key.index &^ r.failed[key.participant]
	r.failed[key.participant] |= 1 << key.index
}

func (r *Round) releaseRequest(key chunkKey) {
	if !r.holderRequests.IsPending(key) && !r.labRequests.IsPending(key) {
		r.pending[key.participant] &^= 1 << key.index
	}
}

// expireRequests lets other peers supply the chunks that a slow or frozen peer owes.
func (r *Round) expireRequests(now time.Duration) {
	for _, request := range append(r.holderRequests.Expire(now), r.labRequests.Expire(now)...) {
		r.recordFailure(r.findPeer(request.Peer), request.Key)
	}
	r.updateLossDelay()
	r.markBottlenecks()
	r.hedgeRequests(now)
}

func (r *Round) cancelRequests(p *peer) {
	if !r.isFull() {
		return
	}
	for _, key := range append(r.holderRequests.RemovePeer(p.id), r.labRequests.RemovePeer(p.id)...) {
		r.releaseRequest(key)
	}
}
