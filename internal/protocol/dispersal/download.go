package dispersal

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/update"
)

const (
	// A node takes first copies of stripes that it does not hold: up to one payload, and one more per labsPerRelayedPayload labs.
	labsPerRelayedPayload = 200
	// A priority is backlogged if it fills the windows of peers with more than 1/backlogDivisor of the speed of all peers.
	backlogDivisor = 3
)

// priority orders chunks; the lowest goes first. After the first two, each group of updates has one priority for the held
// stripes, which are fetched update by update, and then one for each other stripe, in the order of the node's rank.
// The first copies of a group precede the previous group.
type priority int

const (
	priorityFirstCopy priority = iota
	priorityHome
	priorityFirstGroup

	prioritiesPerGroup          = 1 + update.MaxChunkCount
	priorityNone       priority = math.MaxInt
)

// downloads is a full node's request scheduler. Its slices but queue are indexed by participant.
type downloads struct {
	holderRequests, labRequests *requestPool
	// missing chunks are needed and not stored. pending ones are requested and not overdue. failed ones have been overdue or rejected.
	missing, pending, failed []update.ChunkSet
	// relayed chunks are first copies that the lab could give to no holder.
	relayed []update.ChunkSet
	// queue holds the participants with missing chunks, in the round's order.
	queue []genesis.Participant
	// backlog is the priority that used up the link in the last step, or priorityNone. Later ones were not requested.
	backlog priority
	meter   rateMeter

	homeChunks update.ChunkSet
	// bestStripe is the stripe in which the node ranks best. Its rank rises as the stripe index falls, cyclically.
	bestStripe int
	// interest is the union of all missing sets so far.
	interest     update.ChunkSet
	relayedCount int
	needsHello   bool
	nextHello    time.Duration
}

func (r *Round) initializeDownloads() {
	count := len(r.entries)
	r.downloads = downloads{
		holderRequests: r.newRequestPool(holderQueueTime), labRequests: r.newRequestPool(labQueueTime),
		homeChunks: r.getChunks(r.HomeStripes), backlog: priorityNone,
		missing: make([]update.ChunkSet, count), pending: make([]update.ChunkSet, count), relayed: make([]update.ChunkSet, count),
		failed: make([]update.ChunkSet, count),
	}
	r.interest = r.homeChunks | r.sureChunks
	for stripe := range r.Layout.Count() {
		if r.Layout.Rank(stripe, r.creator) <= r.Layout.Rank(r.bestStripe, r.creator) {
			r.bestStripe = stripe
		}
	}
}

// planDownloads applies the fetch rule to every update, and submits the needed pieces that are complete to the audit.
func (r *Round) planDownloads(now time.Duration) {
	demanded, allMissing := r.getDemandedChunks(now), update.ChunkSet(0)
	mostlyStored := r.selectMostlyStoredChunks()
	r.queue = r.queue[:0]
	for _, participant := range r.order {
		e := &r.entries[participant]
		var needed update.ChunkSet
		switch e.state {
		case stateSealed:
			needed = r.homeChunks | r.heldChunks | r.relayed[participant]
		case stateRevealed:
			needed = r.homeChunks | r.heldChunks | r.relayed[participant] | e.substituted
			r.submitPieces(e, needed)
			needed |= mostlyStored
		case stateAccepted:
			if now >= r.demand.resumeAt {
				needed = demanded | mostlyStored&r.demand.unattested
			}
		}
		if r.missing[participant] = needed &^ e.stored; r.missing[participant] != 0 {
			r.queue = append(r.queue, participant)
			allMissing |= r.missing[participant]
		}
	}
	if added := allMissing &^ r.interest; added != 0 {
		r.interest |= added
		for _, p := range r.fullPeers {
			p.outbox.Interest |= added
		}
	}
}

// submitPieces audits the sure pieces together, so that their endorsements share one bitmap in an event.
func (r *Round) submitPieces(e *entry, needed update.ChunkSet) {
	if r.sureChunks&^e.stored != 0 {
		needed &= r.homeChunks &^ r.sureChunks
	}
	if stripes := r.getWholeStripes(needed & e.stored &^ e.submitted); stripes != 0 {
		e.submitted |= r.getChunks(stripes)
		r.ready.Audits = append(r.ready.Audits, Audit{*e.header, stripes})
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

// visitOffers calls visit for the best chunks that can be requested from s, of each update in order, until it returns false.
func (r *Round) visitOffers(s *source, visit func(genesis.Participant, priority, update.ChunkSet) bool) {
	p := s.peer
	if s == &p.asHolder {
		for _, participant := range r.queue {
			candidates := r.missing[participant] &^ r.pending[participant] & p.available[participant]
			if candidates != 0 && participant != p.id {
				if best, chunks := r.selectBest(participant, candidates); !visit(participant, best, chunks) {
					return
				}
			}
		}
		return
	}
	// A lab supplies only what no holder can, because its uplink may be slow.
	// A chunk that a holder has failed to deliver counts as a first copy, or each faulty holder could delay it in turn.
	offered := r.missing[p.id] &^ r.pending[p.id] & *r.getAvailable(p, p.id)
	candidates := r.removeOffered(p.id, offered)
	if first := candidates&p.firstCopies | offered&r.failed[p.id]; first != 0 {
		visit(p.id, max(r.groupPriorities[p.id]-prioritiesPerGroup-1, priorityFirstCopy), first)
	} else if candidates != 0 {
		best, chunks := r.selectBest(p.id, candidates)
		visit(p.id, best, chunks)
	}
}

// removeOffered returns those of participant's chunks that no reliable holder offers, other than participant itself.
func (r *Round) removeOffered(participant genesis.Participant, chunks update.ChunkSet) update.ChunkSet {
	for index := 0; chunks != 0 && index < len(r.fullPeers); index++ {
		if p := r.fullPeers[index]; p.asHolder.isReliable() && p.id != participant {
			chunks &^= p.available[participant]
		}
	}
	return chunks
}

func (r *Round) findBestOffer(s *source) priority {
	best := priorityNone
	r.visitOffers(s, func(participant genesis.Participant, offered priority, _ update.ChunkSet) bool {
		best = min(best, offered)
		return best > r.groupPriorities[participant]
	})
	return best
}

// listSources returns the sources that offer a missing chunk, the fastest first, and the sum of all sources' speeds.
func (r *Round) listSources(now time.Duration) (sources []*source, totalSpeed float64) {
	addSource := func(s *source) {
		s.updateSpeed(now - r.lastStep)
		totalSpeed += s.speed
		if s.best = r.findBestOffer(s); s.best != priorityNone && !s.requests.IsOverdue(s.peer.id) {
			sources = append(sources, s)
		}
	}
	for _, p := range r.peers {
		if r.missing[p.id] != 0 {
			addSource(&p.asLab)
		}
		if p.isFull {
			addSource(&p.asHolder)
		}
	}
	slices.SortStableFunc(sources, func(a, b *source) int {
		return cmp.Or(cmp.Compare(b.speed, a.speed), cmp.Compare(a.requestedFor, b.requestedFor))
	})
	return sources, totalSpeed
}

// requestChunks fills the windows in the order of priority. It stops at a backlogged priority, because requests
// for later ones would take the link from it. Slow sources cannot cause that, however much they offer.
func (r *Round) requestChunks(now time.Duration) {
	r.updateFreeBytes(r.holderRequests)
	r.updateFreeBytes(r.labRequests)
	sources, totalSpeed := r.listSources(now)
	busySpeed := 0.0
	for r.backlog = priorityFirstCopy; r.backlog != priorityNone; {
		next := priorityNone
		for _, s := range sources {
			if s.best <= r.backlog {
				if r.fillWindow(now, s, r.backlog) {
					s.best, busySpeed = priorityNone, busySpeed+s.speed
				} else {
					s.best = r.findBestOffer(s)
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

// fillWindow requests chunks up to the priority limit, and reports whether s offers more than its window takes.
func (r *Round) fillWindow(now time.Duration, s *source, limit priority) (isBacklogged bool) {
	capacity := min(s.requests.GetCapacity(now, s.peer.id), s.requests.freeBytes)
	// Nodes start at different chunks, so that they have something to exchange.
	rotation := r.creator * 7 % r.Geometry.ChunkCount
	r.visitOffers(s, func(participant genesis.Participant, offered priority, chunks update.ChunkSet) bool {
		if offered > limit {
			return limit == priorityHome || r.groupPriorities[participant] <= limit
		}
		for rotated := range update.ChunkSet(bits.RotateLeft64(uint64(chunks), -rotation)).All() {
			if isBacklogged = capacity <= 0; isBacklogged {
				return false
			}
			capacity -= r.Geometry.ChunkBytes
			r.addRequest(now, s, chunkKey{participant, (rotated + rotation) % update.MaxChunkCount})
		}
		return true
	})
	return isBacklogged
}

// receiveFirstCopies also takes chunks of stripes that the node does not hold, so that a lab needs to reach only one full node.
func (r *Round) receiveFirstCopies(p *peer, chunks update.ChunkSet) {
	p.firstCopies |= chunks
	if relayed := chunks &^ r.heldChunks &^ r.relayed[p.id]; r.relayedCount < (r.labCount/labsPerRelayedPayload+1)*r.Geometry.ChunkCount {
		r.relayedCount += relayed.Count()
		r.relayed[p.id] |= relayed
	}
}
