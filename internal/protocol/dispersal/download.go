package dispersal

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/update"
)

const (
	// A node takes first copies of stripes that it does not hold: up to one payload, and one more per labsPerRelayedPayload labs.
	labsPerRelayedPayload = 100
	// busySourceCount holders supply a node of a large network. First windows for fewer would queue for seconds at a slow holder.
	busySourceCount = 40
	// A priority is backlogged if it fills the windows of peers with more than 1/backlogDivisor of the speed of all peers.
	backlogDivisor = 3
)

// priority orders chunks; the lowest goes first. After the first two, each group of updates has one priority for each
// stripe, in the order of downloads.fetchOrder. The first copies of a group precede the previous group.
type priority int

const (
	priorityFirstCopy priority = iota
	// The first copies of the second group take this value, so that they follow those of the first.
	_
	priorityFirstGroup

	prioritiesPerGroup          = 1 + update.MaxChunkCount
	priorityNone       priority = math.MaxInt
)

// downloads is a full node's request scheduler. Its slices but queue are indexed by participant.
type downloads struct {
	*roundState
	holders  *holders
	reserves *reserves

	holderRequests, labRequests *requestPool
	// missing chunks are to be fetched. The node's verdicts depend only on the required ones among them. The last request for a
	// failed one was overdue or rejected.
	missing, required, failed []update.ChunkSet
	// fetchOrder holds the chunks of each priority within a group. The first primaryCount have the primary and audit stripes
	// that the node keeps.
	fetchOrder   []update.ChunkSet
	primaryCount int
	// isOrderedByUpdate says that all active stripes have one priority.
	isOrderedByUpdate bool
	// queue holds the participants with missing chunks, in the round's order.
	// requiredCount of them lack a required one.
	queue         []genesis.Participant
	requiredCount int
	// submittedAt is the last step that has submitted all complete pieces.
	submittedAt time.Duration
	// backlog is the priority that used up the link in the last step, or priorityNone. Later ones were not requested.
	backlog priority
	meter   rateMeter
	// failedHolders is the last Message.FailedHolders.
	failedHolders []byte

	// interest is the union of all missing sets so far.
	interest update.ChunkSet
	// newInterest is the part of it to which the holders have until newInterestEnd to reply with their offers.
	newInterest    update.ChunkSet
	newInterestEnd machine.Deadline

	relayedCount int
	needsHello   bool
	nextHello    time.Duration
}

func (d *downloads) initializeDownloads() {
	count := len(d.entries)
	*d = downloads{
		roundState: d.roundState, holders: d.holders, reserves: d.reserves,
		holderRequests: d.newRequestPool(d.timing.RequestQueueTime, min(d.labCount, busySourceCount)),
		labRequests:    d.newRequestPool(d.timing.RequestQueueTime/2, d.labCount),
		backlog:        priorityNone,
		missing:        make([]update.ChunkSet, count), required: make([]update.ChunkSet, count), failed: make([]update.ChunkSet, count),
	}
	d.interest = d.holders.auditChunks | d.holders.primaryChunks
	d.orderStripes(d.openedAt)
}

// visitOffers calls visit for the best chunks that can be requested from s, of each update in order, until it returns false.
func (d *downloads) visitOffers(s *source, visit func(genesis.Participant, priority, update.ChunkSet) bool) {
	p := s.peer
	if s == &p.asHolder {
		for _, participant := range d.queue {
			candidates := d.missing[participant] & p.available[participant]
			if candidates == 0 {
				continue
			}
			candidates &^= d.entries[participant].pending
			// A slow holder's uplink is left to the chunks that have no other source.
			if s.state >= sourceBottleneck {
				candidates = d.removeOffered(participant, candidates)
			}
			if candidates != 0 && participant != p.id {
				if best, chunks := d.selectBest(participant, candidates); !visit(participant, best, chunks) {
					return
				}
			}
		}
		return
	}
	// A lab supplies only the required chunks that no holder can, because its uplink may be slow. A chunk that a holder has failed to deliver counts as
	// a first copy, because otherwise each faulty holder could delay it by one timeout.
	offered := d.required[p.id] &^ d.entries[p.id].pending & *d.getAvailable(p, p.id)
	candidates := d.removeOfferedBy(sourceUntried, p.id, d.removeOffered(p.id, offered))
	// A light node offers its chunks without an interest, and so a round trip before the holders that supply its update.
	if allChunks := d.Geometry.GetAllChunks(); !p.isFull && candidates&d.newInterest != 0 && d.removeOffered(p.id, allChunks) != allChunks {
		candidates &^= d.newInterest &^ p.firstCopies
	}
	// On a link far below its capacity the holders' uplinks may be the limit, and a light node's has no other use.
	if !p.isFull && (d.linkMbit < d.Config.CapacityMbit(d.Self) || d.meter.isUnderused) {
		candidates = offered
	}
	if first := candidates&p.firstCopies | offered&d.failed[p.id]; first != 0 {
		visit(p.id, d.getFirstCopyPriority(p.id), first)
	} else if candidates != 0 {
		best, chunks := d.selectBest(p.id, candidates)
		visit(p.id, best, chunks)
	}
}

func (d *downloads) getFirstCopyPriority(lab genesis.Participant) priority {
	return max(d.groupPriorities[lab]-prioritiesPerGroup-1, priorityFirstCopy)
}

func (d *downloads) findBestOffer(s *source) priority {
	best := priorityNone
	d.visitOffers(s, func(participant genesis.Participant, offered priority, _ update.ChunkSet) bool {
		best = min(best, offered)
		return best > d.groupPriorities[participant]
	})
	return best
}

// listSources returns the sources that offer a missing chunk, the fastest first, and the sum of all sources' speeds.
func (d *downloads) listSources(now time.Duration) (sources []*source, totalSpeed float64) {
	addSource := func(s *source) {
		s.updateSpeed(now-d.lastStep, d.timing.ChunkQueueDelay)
		totalSpeed += s.speed
		if s.best = d.findBestOffer(s); s.best != priorityNone && !s.requests.IsOverdue(s.peer.id) && !s.isSilent {
			sources = append(sources, s)
		}
	}
	for _, p := range d.peers {
		if d.required[p.id] != 0 {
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
func (d *downloads) requestChunks(now time.Duration) {
	if d.newInterest != 0 {
		d.newInterestEnd.Arm(now + d.timing.MaxRoundTrip + d.timing.TransferBatch())
	}
	if d.newInterestEnd.Expire(now) {
		d.newInterest = 0
	}
	d.updateFreeBytes(d.holderRequests)
	d.updateFreeBytes(d.labRequests)
	sources, totalSpeed := d.listSources(now)
	busySpeed := 0.0
	for d.backlog = priorityFirstCopy; d.backlog != priorityNone; {
		next := priorityNone
		for _, s := range sources {
			if s.best <= d.backlog {
				if d.fillWindow(now, s, d.backlog) {
					s.best, busySpeed = priorityNone, busySpeed+s.speed
				} else {
					s.best = d.findBestOffer(s)
				}
			}
			next = min(next, s.best)
		}
		if backlogDivisor*busySpeed > totalSpeed && d.mergePrimaryPriorities(next) != d.mergePrimaryPriorities(d.backlog) {
			d.backlog = d.mergePrimaryPriorities(d.backlog)
			return
		}
		d.backlog = next
	}
}

// mergePrimaryPriorities maps the priorities of a group's primary stripes to the first of them. A backlog of one holds back no other,
// because on long paths only the windows of all holders together fill the link.
func (d *downloads) mergePrimaryPriorities(value priority) priority {
	if level := (value - priorityFirstGroup) % prioritiesPerGroup; value != priorityNone && level > 0 && int(level) < d.primaryCount {
		return value - level
	}
	return value
}

// fillWindow requests chunks up to the priority limit, and reports whether s offers more than its window takes.
func (d *downloads) fillWindow(now time.Duration, s *source, limit priority) (isBacklogged bool) {
	capacity := min(s.requests.GetCapacity(now, s.peer.id), s.requests.freeBytes)
	// Nodes start at different chunks, so that neighbours can supply each other.
	rotation := int(d.creator*7) % d.Geometry.ChunkCount
	// A lab sends each chunk only once, and in ascending order its first stripes are complete soonest.
	if s == &s.peer.asLab && d.hasEarlyStripes() {
		rotation = 0
	}
	d.visitOffers(s, func(participant genesis.Participant, offered priority, chunks update.ChunkSet) bool {
		if offered > limit {
			return d.groupPriorities[participant] <= limit
		}
		for rotated := range update.ChunkSet(bits.RotateLeft64(uint64(chunks), -rotation)).All() {
			states, start := d.getSegmentStates(participant, (rotated+rotation)%update.MaxChunkCount)
			for offset, state := range states {
				if state != segmentAbsent {
					continue
				}
				if isBacklogged = capacity <= 0; isBacklogged {
					return false
				}
				capacity -= d.Geometry.SegmentBytes
				d.addRequest(now, s, segmentKey{participant, start + offset})
			}
		}
		return true
	})
	return isBacklogged
}

// isLabQueued reports whether lab offers a missing chunk, and has no request because those to other labs use up the pool.
func (d *downloads) isLabQueued(lab genesis.Participant) bool {
	if d.labRequests.freeBytes > 0 || d.missing[lab] == 0 {
		return false
	}
	p := d.findPeer(lab)
	return p != nil && d.labRequests.GetPendingBytes(lab) == 0 && !d.labRequests.IsOverdue(lab) && d.findBestOffer(&p.asLab) != priorityNone
}

// receiveFirstCopies also takes chunks of stripes that the node does not hold, so that a lab needs to reach only one full node (journal/fetch-rule.md).
func (d *downloads) receiveFirstCopies(p *peer, chunks update.ChunkSet) {
	p.firstCopies |= chunks
	if relayed := chunks &^ d.holders.activeChunks &^ d.holders.relayed[p.id]; d.relayedCount < (d.labCount/labsPerRelayedPayload+1)*d.Geometry.ChunkCount {
		d.relayedCount += relayed.Count()
		d.holders.relayed[p.id] |= relayed
	}
}
