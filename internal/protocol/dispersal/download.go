package dispersal

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/update"
)

const (
	// maxPendingChunks bounds the chunks requested from one peer.
	maxPendingChunks = 4096
	// minWindowBytes batches small chunks, whose cost is the number of messages.
	minWindowBytes = 16 << 10
	maxWindowBytes = 16 << 20
	// maxRelayedChunks bounds the first copies that a node takes in one round without holding their stripes.
	maxRelayedChunks = 4 * update.MaxChunkCount
	// groupDuration is the time that the sure pieces of one group of updates take at the nominal link rate.
	groupDuration = 18 * time.Second
	// A priority is backlogged if it fills the windows of peers with more than 1/backlogDivisor of the speed of all peers.
	backlogDivisor = 3
)

// priority orders chunks; the lowest goes first. After the first two, each group of updates has one priority for the held
// stripes, which are fetched update by update, and then one for each other stripe, in the order of the node's rank.
type priority int

const (
	priorityFirstCopy priority = iota
	priorityHome
	priorityFirstGroup

	prioritiesPerGroup          = 1 + update.MaxChunkCount
	priorityNone       priority = math.MaxInt
)

type chunkKey struct {
	participant genesis.Participant
	index       int
}

// downloads is a full node's request scheduler. Its slices but queue are indexed by participant.
type downloads struct {
	tracker *fetch.Tracker[chunkKey]
	// missing chunks are needed and not stored. pending ones are requested and not overdue.
	missing, pending []update.ChunkSet
	// relayed chunks are first copies that the lab could give to no holder.
	relayed         []update.ChunkSet
	groupPriorities []priority
	// queue holds the participants with missing chunks, in the round's order.
	queue []genesis.Participant
	// backlog is the priority that used up the link in the last step, or priorityNone. Later ones were not requested.
	backlog priority

	homeChunks update.ChunkSet
	// bestStripe is the stripe in which the node ranks best. Its rank rises as the stripe index falls, cyclically.
	bestStripe int
	// interest is the union of all missing sets so far.
	interest     update.ChunkSet
	relayedCount int
	needsHello   bool
	nextHello    time.Duration
}

// source is a peer during one step.
type source struct {
	*peer
	speed float64
	// best is the best priority that it offers, or an earlier one.
	best priority
}

func (r *Round) initializeDownloads() {
	windowBytes, count := max(r.Geometry.ChunkBytes, minWindowBytes), len(r.entries)
	if r.Layout.Count() == 1 {
		windowBytes = max(windowBytes, update.TargetChunkBytes/2)
	}
	r.downloads = downloads{
		tracker: fetch.NewTracker[chunkKey](fetch.Options{
			MinWindowBytes: windowBytes, InitialWindowBytes: 2 * windowBytes,
			MaxWindowBytes: max(2*windowBytes, min(maxWindowBytes, maxPendingChunks/2*r.Geometry.ChunkBytes)),
			QueueDelay:     timing.ChunkQueueDelay, MinTimeout: r.timing.ChunkTimeout(),
			Backoff: fetch.Backoff{Min: r.timing.TransferPoll(), Max: r.timing.ProgressTimeout()},
		}),
		missing: make([]update.ChunkSet, count), pending: make([]update.ChunkSet, count), groupPriorities: make([]priority, count),
		relayed: make([]update.ChunkSet, count), homeChunks: r.getChunks(r.HomeStripes), backlog: priorityNone,
	}
	r.interest = r.homeChunks | r.sureChunks
	for stripe := range r.Layout.Count() {
		if r.Layout.Rank(stripe, r.creator) <= r.Layout.Rank(r.bestStripe, r.creator) {
			r.bestStripe = stripe
		}
	}
	groupCount := int(r.estimateTransferTime(r.Layout.SureDepth())/groupDuration) + 1
	for position, participant := range r.order {
		r.groupPriorities[participant] = priorityFirstGroup + priority(position*groupCount/r.labCount*prioritiesPerGroup)
	}
}

// planDownloads applies the fetch rule to every update, and submits the needed pieces that are complete to the audit.
func (r *Round) planDownloads(now time.Duration) {
	var demanded, allMissing update.ChunkSet
	if r.demand != nil {
		if demanded = r.demand.unattested; !r.demand.attestationsDue.IsDue(now) {
			demanded &= r.heldChunks
		}
	}
	r.queue = r.queue[:0]
	for _, participant := range r.order {
		e := &r.entries[participant]
		var needed update.ChunkSet
		switch e.state {
		case stateSealed:
			needed = r.homeChunks | r.heldChunks | r.relayed[participant]
		case stateRevealed:
			needed = r.homeChunks | r.heldChunks | r.relayed[participant] | e.unendorsed
			if stripes := r.getWholeStripes(needed & e.stored &^ e.submitted); stripes != 0 {
				e.submitted |= r.getChunks(stripes)
				r.ready.Audits = append(r.ready.Audits, Audit{*e.header, stripes})
			}
		case stateAccepted:
			needed = demanded
		}
		if r.missing[participant] = needed &^ e.stored; r.missing[participant] != 0 {
			r.queue = append(r.queue, participant)
			allMissing |= r.missing[participant]
		}
	}
	if added := allMissing &^ r.interest; added != 0 {
		r.interest |= added
		for _, p := range r.peers {
			if p.isFull {
				p.outbox.Interest |= added
			}
		}
	}
}

// selectBest returns the best priority among candidates, which are chunks of participant, and those that have it.
func (r *Round) selectBest(participant genesis.Participant, candidates update.ChunkSet) (priority, update.ChunkSet) {
	// On a fixed ring the home stripes are the sure ones.
	if home := candidates & r.homeChunks; home != 0 && r.homeChunks != r.sureChunks {
		return priorityHome, home
	}
	if held := candidates & r.heldChunks; held != 0 {
		return r.groupPriorities[participant], held
	}
	if upToBest := candidates & (1<<((r.bestStripe+1)*r.Geometry.ChunksPerPiece) - 1); upToBest != 0 {
		candidates = upToBest
	}
	stripe := (bits.Len64(uint64(candidates)) - 1) / r.Geometry.ChunksPerPiece
	level := (r.bestStripe - stripe + r.Layout.Count()) % r.Layout.Count()
	return r.groupPriorities[participant] + 1 + priority(level), candidates & r.Geometry.GetPieceChunks(stripe)
}

// visitOffers calls visit for the best chunks that can be requested from p, of each update in order, until it returns false.
func (r *Round) visitOffers(p *peer, visit func(genesis.Participant, priority, update.ChunkSet) bool) {
	own := r.missing[p.id] &^ r.pending[p.id] & *r.getAvailable(p, p.id)
	if first := own & p.firstCopies; first != 0 {
		visit(p.id, priorityFirstCopy, first)
		return
	}
	if !p.isFull {
		// A light node's uplink is slow, so it supplies further copies only if no full node can.
		for index := 0; own != 0 && index < len(r.peers); index++ {
			if other := r.peers[index]; other.isFull && own&other.available[p.id] != 0 && !other.isUnreliable {
				own &^= other.available[p.id]
			}
		}
		if own != 0 {
			best, chunks := r.selectBest(p.id, own)
			visit(p.id, best, chunks)
		}
		return
	}
	for _, participant := range r.queue {
		if candidates := r.missing[participant] &^ r.pending[participant] & p.available[participant]; candidates != 0 {
			if best, chunks := r.selectBest(participant, candidates); !visit(participant, best, chunks) {
				return
			}
		}
	}
}

func (r *Round) findBestOffer(p *peer) priority {
	best := priorityNone
	r.visitOffers(p, func(participant genesis.Participant, offered priority, _ update.ChunkSet) bool {
		best = min(best, offered)
		return best > r.groupPriorities[participant]
	})
	return best
}

// requestChunks fills the peers' windows in the order of priority. It stops at a backlogged priority, because requests
// for later ones would take the link from it. Slow peers cannot cause that, however much they offer.
func (r *Round) requestChunks(now time.Duration) {
	sources, totalSpeed, busySpeed := make([]source, 0, 64), 0.0, 0.0
	for _, p := range r.peers {
		if p.pendingCount > 0 {
			p.requestedFor += now - r.lastStep
		}
		speed := 0.0
		if p.isFull {
			speed = float64(p.deliveredCount) / (p.requestedFor + timing.ChunkQueueDelay).Seconds()
		}
		totalSpeed += speed
		if best := r.findBestOffer(p); best != priorityNone && !r.tracker.IsOverdue(p.id) {
			sources = append(sources, source{p, speed, best})
		}
	}
	slices.SortStableFunc(sources, func(a, b source) int { return cmp.Compare(b.speed, a.speed) })
	for r.backlog = priorityFirstCopy; r.backlog != priorityNone; {
		next := priorityNone
		for index := range sources {
			s := &sources[index]
			if s.best <= r.backlog {
				if r.fillWindow(now, s.peer, r.backlog) {
					s.best, busySpeed = priorityNone, busySpeed+s.speed
				} else {
					s.best = r.findBestOffer(s.peer)
				}
			}
			next = min(next, s.best)
		}
		if backlogDivisor*busySpeed > totalSpeed {
			return
		}
		r.backlog = next
	}
}

// fillWindow requests chunks up to the priority limit, and reports whether p offers more than its window takes.
func (r *Round) fillWindow(now time.Duration, p *peer, limit priority) (isBacklogged bool) {
	capacity := r.tracker.GetCapacity(now, p.id)
	// Nodes start at different chunks, so that they have something to exchange.
	rotation := r.creator * 7 % r.Geometry.ChunkCount
	r.visitOffers(p, func(participant genesis.Participant, offered priority, chunks update.ChunkSet) bool {
		if offered > limit {
			return limit == priorityHome || r.groupPriorities[participant] <= limit
		}
		for rotated := range update.ChunkSet(bits.RotateLeft64(uint64(chunks), -rotation)).All() {
			if isBacklogged = capacity <= 0; isBacklogged {
				return false
			}
			index := (rotated + rotation) % update.MaxChunkCount
			capacity -= r.Geometry.ChunkBytes
			r.tracker.Add(now, p.id, chunkKey{participant, index}, r.Geometry.ChunkBytes)
			r.pending[participant] |= 1 << index
			p.pendingCount++
			p.outbox.Requests.Add(participant, 1<<index)
		}
		return true
	})
	return isBacklogged
}

// HandleChunk reports a chunk that a neighbour sent. isStored is false if its payload was not expected.
func (r *Round) HandleChunk(now time.Duration, sender genesis.Participant, chunk update.ChunkID, isStored bool) {
	if int(chunk.Participant) >= len(r.entries) {
		return
	}
	e, key, p := &r.entries[chunk.Participant], chunkKey{chunk.Participant, chunk.Index}, r.findPeer(sender)
	isExpected := isStored && e.id == chunk.ID
	if isExpected && !e.stored.Contains(chunk.Index) {
		e.stored, e.progressAt = e.stored|1<<chunk.Index, now
		r.announcements.Add(chunk.Participant, 1<<chunk.Index)
	}
	switch {
	case p == nil || !r.isFull():
	case !isExpected:
		r.failRequest(now, p, key)
	case r.tracker.Complete(now, sender, key):
		p.deliveredCount, p.activeAt = p.deliveredCount+1, now
		r.releaseRequest(p, key)
	}
	r.scheduleStep(now)
}

// failRequest handles a rejection, or a chunk of another payload of the same participant.
func (r *Round) failRequest(now time.Duration, p *peer, key chunkKey) {
	if r.tracker.Fail(now, p.id, key) {
		*r.getAvailable(p, key.participant) &^= 1 << key.index
		p.isUnreliable = true
		r.releaseRequest(p, key)
	}
}

func (r *Round) releaseRequest(p *peer, key chunkKey) {
	p.pendingCount = r.tracker.GetPendingBytes(p.id) / r.Geometry.ChunkBytes
	if !r.tracker.IsPending(key) {
		r.pending[key.participant] &^= 1 << key.index
	}
}

// expireRequests lets other peers supply the chunks that a slow or frozen peer owes.
func (r *Round) expireRequests(now time.Duration) {
	for _, request := range r.tracker.Expire(now) {
		p := r.peersByID[request.Peer]
		p.isUnreliable = true
		r.releaseRequest(p, request.Key)
	}
}

func (r *Round) cancelRequests(p *peer) {
	if r.isFull() {
		for _, key := range r.tracker.RemovePeer(p.id) {
			p.isUnreliable = true
			r.releaseRequest(p, key)
		}
	}
}

// receiveFirstCopies also takes chunks of stripes that the node does not hold, so that a lab needs to reach only one full node.
func (r *Round) receiveFirstCopies(p *peer, chunks update.ChunkSet) {
	p.firstCopies |= chunks
	if relayed := chunks &^ r.heldChunks &^ r.relayed[p.id]; r.relayedCount < maxRelayedChunks {
		r.relayedCount += relayed.Count()
		r.relayed[p.id] |= relayed
	}
}
