package dispersal

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/update"
)

const (
	// maxPendingSegments bounds the segments requested from one peer.
	maxPendingSegments = 4096
	// A batch of small segments, whose cost is the number of messages, has up to maxBatchBytes and takes up to maxBatchTime
	// at the link rate. So the least window scales with the links, as the segments do.
	maxBatchBytes, maxBatchTime = 16 << 10, 2 * time.Millisecond
	// All requests of a pool take at most its queueTime at the link rate, but may fill minTotalWindows of the smallest windows (journal/fetch-rule.md).
	minTotalWindows = 8
)

type segmentKey struct {
	participant genesis.Participant
	index       int
}

// segmentState is the state of one segment of a chunk that the node does not store.
type segmentState uint8

const (
	segmentAbsent segmentState = iota
	segmentRequested
	segmentStored
)

type sourceState uint8

const (
	// An untried source has delivered nothing yet.
	sourceUntried sourceState = iota
	// The chunks that a reliable source offers need no other source.
	sourceReliable
	// sourceBottleneck is the result of markBottlenecks.
	sourceBottleneck
	// A failed source has left a request unanswered or overdue, and has delivered none in time since.
	sourceFailed
)

// source is a peer as the supplier of its own payload, or of all others.
type source struct {
	peer     *peer
	requests *requestPool
	state    sourceState
	// speed is deliveredCount per second of requestedFor, the time with pending requests. That of a lab stays 0.
	speed          float64
	deliveredCount int
	requestedFor   time.Duration
	// isSilent is set by hedgeSilentHolders, and cleared by any input from the peer. A silent source gets no request.
	isSilent bool
	// best is the best priority that it offers in the current step.
	best priority
}

// requestPool holds the requests to all holders, or to all labs.
type requestPool struct {
	*fetch.Tracker[segmentKey]
	queueTime time.Duration
	// freeBytes may still be requested in the current step.
	minWindowBytes, freeBytes int
}

// getBatchCount returns the least number of segments that are requested or sent together.
func (r *roundState) getBatchCount() int {
	count := int(maxBatchTime / max(getTransferTime(r.Geometry.SegmentBytes, r.Config.Settings.LinkMbit), 1))
	return max(min(count, maxBatchBytes/r.Geometry.SegmentBytes), 1)
}

// newRequestPool starts the windows of peerCount peers at half of the pool together, because doubling small ones takes several round trips.
func (d *downloads) newRequestPool(queueTime time.Duration, peerCount int) *requestPool {
	windowBytes := d.getBatchCount() * d.Geometry.SegmentBytes
	if d.Layout.GetStripeCount() == 1 {
		windowBytes = max(windowBytes, update.MaxSegmentBytes/2)
	}
	initialCount := max(int(queueTime/max(getTransferTime(windowBytes, d.linkMbit), 1))/(2*max(peerCount, 1)), 2)
	maxWindowBytes := max(2*windowBytes, maxPendingSegments/2*d.Geometry.SegmentBytes)
	return &requestPool{queueTime: queueTime, minWindowBytes: windowBytes, Tracker: fetch.NewTracker[segmentKey](fetch.Options{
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

// getSegmentStates returns the states of the segments of a chunk, and the index of the first.
func (r *roundState) getSegmentStates(participant genesis.Participant, chunk int) (states []segmentState, start int) {
	e := &r.entries[participant]
	if e.segments == nil {
		e.segments = make([]segmentState, r.Geometry.SegmentCount)
	}
	start, end := r.Geometry.GetSegmentRange(chunk)
	return e.segments[start:end], start
}

// changeSegmentState gives a segment the state next if it has the state previous, and updates entry.pending.
func (r *roundState) changeSegmentState(key segmentKey, previous, next segmentState) {
	e, chunk := &r.entries[key.participant], r.Geometry.GetChunkIndex(key.index)
	if states, start := r.getSegmentStates(key.participant, chunk); states[key.index-start] == previous {
		states[key.index-start] = next
		if e.pending &^= 1 << chunk; !slices.Contains(states, segmentAbsent) {
			e.pending |= 1 << chunk
		}
	}
}

func (d *downloads) addRequest(now time.Duration, s *source, key segmentKey) {
	s.requests.Add(now, s.peer.id, key, d.Geometry.SegmentBytes)
	s.requests.freeBytes -= d.Geometry.SegmentBytes
	d.changeSegmentState(key, segmentAbsent, segmentRequested)
	s.peer.outbox.Requests.Add(key.participant, key.index)
}

// HandleSegment reports a segment that a neighbour sent. isStored is false if its payload was not expected.
func (r *Round) HandleSegment(now time.Duration, sender genesis.Participant, segment update.SegmentID, isStored bool) {
	if int(segment.Participant) >= len(r.entries) || !r.isFull() {
		return
	}
	key, p := segmentKey{segment.Participant, segment.Index}, r.findPeer(sender)
	r.downloads.meter.recordSegment(now)
	isExpected := isStored && r.entries[key.participant].id == segment.ID
	if isExpected {
		r.storeSegment(now, key)
	}
	if r.scheduleStep(now); p == nil {
		return
	}
	p.unreportedCount++
	p.recordInput(now)
	if s := p.getSource(key.participant); !isExpected {
		r.downloads.failRequest(now, p, key)
	} else if wasOverdue := s.requests.IsOverdue(sender); s.requests.Complete(now, sender, key) {
		if s.state == sourceUntried || s.state == sourceFailed && !wasOverdue {
			s.state = sourceReliable
		}
		s.deliveredCount++
		p.deliveredCount, p.activeAt = p.deliveredCount+1, now
	}
}

// storeSegment records a verified segment, and announces its chunk once that is complete.
func (r *Round) storeSegment(now time.Duration, key segmentKey) {
	e, chunk := &r.entries[key.participant], r.Geometry.GetChunkIndex(key.index)
	states, start := r.getSegmentStates(key.participant, chunk)
	if e.stored.Contains(chunk) || states[key.index-start] == segmentStored {
		return
	}
	r.changeSegmentState(key, states[key.index-start], segmentStored)
	// A chunk that no verdict requires shows nothing about the arrival of its update.
	isOptional := (r.downloads.missing[key.participant] &^ r.downloads.required[key.participant]).Contains(chunk)
	if !isOptional {
		r.recordProgress(now, key.participant, chunk)
	}
	r.storedSegmentCount++
	r.downloads.failed[key.participant] &^= 1 << chunk
	if !r.holders.spareChunks.Contains(chunk) && !isOptional {
		e.downloadTime = now - e.headerAt
	}
	if e.pending.Contains(chunk) && !slices.Contains(states, segmentRequested) {
		e.stored |= 1 << chunk
		r.announcements.Add(key.participant, 1<<chunk)
	}
}

// receiveRejection ends the requests to p for a chunk. A lab withdraws an offer that way, which is no failure.
func (d *downloads) receiveRejection(now time.Duration, p *peer, participant genesis.Participant, chunk int) {
	isRejected := func(key segmentKey) bool {
		return key.participant == participant && d.Geometry.GetChunkIndex(key.index) == chunk
	}
	for _, key := range p.getSource(participant).requests.FindKeys(p.id, isRejected) {
		if participant == p.id {
			d.cancelRequest(p, key)
		} else {
			d.failRequest(now, p, key)
		}
	}
	*d.getAvailable(p, participant) &^= 1 << chunk
}

func (d *downloads) cancelRequest(p *peer, key segmentKey) {
	p.getSource(key.participant).requests.Cancel(p.id, key)
	d.releaseRequest(key)
}

// failRequest handles a rejection, or a segment of another payload of the same participant.
func (d *downloads) failRequest(now time.Duration, p *peer, key segmentKey) {
	// An honest holder may have the other payload of an equivocator, and nothing more of it is requested.
	if d.entries[key.participant].state == stateExcluded {
		d.cancelRequest(p, key)
	} else if p.getSource(key.participant).requests.Fail(now, p.id, key) {
		*d.getAvailable(p, key.participant) &^= 1 << d.Geometry.GetChunkIndex(key.index)
		d.recordFailure(p, key)
	}
}

func (d *downloads) recordFailure(p *peer, key segmentKey) {
	p.getSource(key.participant).state = sourceFailed
	d.releaseRequest(key)
	// The lab is asked at the first failure, also if a second holder owes the segment.
	if chunk := d.Geometry.GetChunkIndex(key.index); !d.failed[key.participant].Contains(chunk) {
		d.failed[key.participant] |= 1 << chunk
		d.changeSegmentState(key, segmentRequested, segmentAbsent)
	}
}

// countPending returns the number of peers that owe a segment and are not overdue.
func (d *downloads) countPending(key segmentKey) int {
	return d.holderRequests.CountPending(key) + d.labRequests.CountPending(key)
}

func (d *downloads) releaseRequest(key segmentKey) {
	if d.countPending(key) == 0 {
		d.changeSegmentState(key, segmentRequested, segmentAbsent)
	}
}

// expireRequests lets other peers supply the chunks that a slow or frozen peer owes.
func (d *downloads) expireRequests(now time.Duration) {
	d.holderRequests.SetProcessingDelay(d.timing.ProcessingDelay)
	d.labRequests.SetProcessingDelay(d.timing.ProcessingDelay)
	expired := append(d.holderRequests.Expire(now), d.labRequests.Expire(now)...)
	// A busy link raises the timeout, but delays no control message. A holder that is silent while others are not has stopped.
	silentSince := d.meter.lastInputAt - d.timing.ChunkTimeout()
	for _, p := range d.fullPeers {
		if p.lastMessageAt < silentSince {
			expired = append(expired, d.holderRequests.ExpirePeer(p.id, silentSince)...)
		}
	}
	for _, request := range expired {
		d.recordFailure(d.findPeer(request.Peer), request.Key)
	}
	d.updateLossDelay()
	d.markBottlenecks()
	d.hedgeRequests(now)
	d.hedgeSilentHolders()
	d.reportFailedHolders()
}

// reportFailedHolders tells the labs which holders should get no further first copies.
func (d *downloads) reportFailedHolders() {
	failed := lattice.NewBits(len(d.entries))
	for _, p := range d.fullPeers {
		if p.asHolder.state == sourceFailed {
			failed.Add(lattice.Slot(p.id))
		}
	}
	if bitmap := failed.AppendBitmap(nil, len(d.entries)); !failed.IsEmpty() && !slices.Equal(bitmap, d.failedHolders) {
		d.failedHolders = bitmap
		for _, p := range d.peers {
			if p.isOpen && (p.isFull || d.entries[p.id].state == stateUnknown || d.missing[p.id] != 0) {
				p.outbox.FailedHolders = bitmap
			}
		}
	}
}

func (d *downloads) cancelRequests(p *peer) {
	if !d.isFull() {
		return
	}
	for _, key := range append(d.holderRequests.RemovePeer(p.id), d.labRequests.RemovePeer(p.id)...) {
		d.releaseRequest(key)
	}
}
