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
	labsPerRelayedPayload = 100
	// A priority is backlogged if it fills the windows of peers with more than 1/backlogDivisor of the speed of all peers.
	backlogDivisor = 3
)

// priority orders chunks; the lowest goes first. After the first two, each group of updates has one priority for the active
// stripes, which are fetched update by update, and then one for each other stripe, in the order of the node's rank.
// The first copies of a group precede the previous group.
type priority int

const (
	priorityFirstCopy priority = iota
	priorityAuditStripe
	priorityFirstGroup

	prioritiesPerGroup          = 1 + update.MaxChunkCount
	priorityNone       priority = math.MaxInt
)

// downloads is a full node's request scheduler. Its slices but queue are indexed by participant.
type downloads struct {
	holderRequests, labRequests *requestPool
	// missing chunks are needed and not stored. pending ones are requested and not overdue. failed ones have been overdue or rejected.
	missing, pending, failed []update.ChunkSet
	// hedged chunks were released for a second request before they were overdue.
	hedged []update.ChunkSet
	// relayed chunks are first copies that the lab could give to no holder.
	relayed []update.ChunkSet
	// queue holds the participants with missing chunks, in the round's order.
	queue []genesis.Participant
	// backlog is the priority that used up the link in the last step, or priorityNone. Later ones were not requested.
	backlog priority
	meter   rateMeter

	auditChunks update.ChunkSet
	// interest is the union of all missing sets so far.
	interest     update.ChunkSet
	relayedCount int
	needsHello   bool
	nextHello    time.Duration
}

func (r *Round) initializeDownloads() {
	count := len(r.entries)
	r.downloads = downloads{
		holderRequests: r.newRequestPool(r.timing.RequestQueueTime), labRequests: r.newRequestPool(r.timing.RequestQueueTime / 2),
		auditChunks: r.getChunks(r.AuditStripes), backlog: priorityNone,
		missing: make([]update.ChunkSet, count), pending: make([]update.ChunkSet, count), relayed: make([]update.ChunkSet, count),
		failed: make([]update.ChunkSet, count), hedged: make([]update.ChunkSet, count),
	}
	r.interest = r.auditChunks | r.primaryChunks
}

// visitOffers calls visit for the best chunks that can be requested from s, of each update in order, until it returns false.
func (r *Round) visitOffers(s *source, visit func(genesis.Participant, priority, update.ChunkSet) bool) {
	p := s.peer
	if s == &p.asHolder {
		for _, participant := range r.queue {
			candidates := r.missing[participant] &^ r.pending[participant] & p.available[participant]
			// A slow holder's uplink is left to the chunks that have no other source.
			if s.isBottleneck || s.hasFailed {
				candidates = r.removeOffered(participant, candidates)
			}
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
	// On a link far below its capacity the holders' uplinks may be the limit, and a light node's has no other use.
	if !p.isFull && r.linkMbit < r.Config.CapacityMbit(r.Self) {
		candidates = offered
	}
	if first := candidates&p.firstCopies | offered&r.failed[p.id]; first != 0 {
		visit(p.id, max(r.groupPriorities[p.id]-prioritiesPerGroup-1, priorityFirstCopy), first)
	} else if candidates != 0 {
		best, chunks := r.selectBest(p.id, candidates)
		visit(p.id, best, chunks)
	}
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
		s.updateSpeed(now-r.lastStep, r.timing.ChunkQueueDelay)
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
// for later ones would take the link from it. Slow sources cannot cause that, however much they offer (journal/fetch-rule.md).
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
			return limit == priorityAuditStripe || r.groupPriorities[participant] <= limit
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

// receiveFirstCopies also takes chunks of stripes that the node does not hold, so that a lab needs to reach only one full node (journal/fetch-rule.md).
func (r *Round) receiveFirstCopies(p *peer, chunks update.ChunkSet) {
	p.firstCopies |= chunks
	if relayed := chunks &^ r.activeChunks &^ r.relayed[p.id]; r.relayedCount < (r.labCount/labsPerRelayedPayload+1)*r.Geometry.ChunkCount {
		r.relayedCount += relayed.Count()
		r.relayed[p.id] |= relayed
	}
}
