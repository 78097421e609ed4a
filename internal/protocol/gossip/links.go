package gossip

import (
	"math"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// Every full node signs the round-trip times to its base neighbours, and all derive the trees of least delay
// from those notes. A link counts with the greater of its ends' claims, so a faulty node cannot shorten a link to
// an honest one. Delay never chooses the neighbours themselves, so being near does not help faulty nodes to surround a node.

// linkDown is the claim for a neighbour that has not answered. Other claims count timing.RoundTripUnit.
const linkDown = math.MaxUint8

// A node signs its claims in every claimRefreshRounds-th round, when it has lost a link, and when a claim has fallen by more
// than claimTolerance. A rise of a round-trip time is mostly due to load, and causes no note.
const (
	claimTolerance     = 1
	claimRefreshRounds = 8
)

// linkTimers are due when the node reports its links, and when it applies the others' reports.
type linkTimers struct {
	reportTimer, rerouteTimer machine.Deadline
}

// ping measures the round-trip time of one link.
type ping struct {
	// nonce keeps the neighbour from answering early.
	nonce      uint64
	sentAt     machine.Deadline
	isAnswered bool
	// unsentPong is the neighbour's nonce, or 0.
	unsentPong uint64
}

func (r *Round) writePing(out *outbox) {
	p := out.peer
	if p.isBase && !p.sentAt.IsSet() && !r.topology.isComplete() {
		out.reserve(0).Ping, p.sentAt = p.nonce, machine.At(r.now)
	}
	if p.unsentPong != 0 {
		out.reserve(0).Pong = machine.Take(&p.unsentPong)
	}
}

func (r *Round) receivePing(p *peer, batch *Batch) {
	if batch.Ping != 0 {
		p.unsentPong = batch.Ping
		r.scheduleFlush()
	}
	sentAt, isSent := p.sentAt.Get()
	if !isSent || p.isAnswered || batch.Pong != p.nonce {
		return
	}
	p.isAnswered = true
	// A sample includes the queues of both ends, so the estimate falls at once and rises slowly.
	sample := r.now - sentAt
	if previous, isKnown := r.topology.roundTrips[p.creator]; isKnown {
		sample = min(sample, previous+timing.RoundTripUnit)
	}
	r.topology.roundTrips[p.creator] = sample
	if r.topology.getClaim(r.self, p.creator) == linkDown {
		r.scheduleLinkReport()
	}
}

// scheduleLinkReport runs when the round opens, and when a base link is lost or returns. Trees do not change after the deadline (journal/dissemination.md).
func (r *Round) scheduleLinkReport() {
	r.reportTimer.Merge(r.now+r.timing.IdleTimeout, !r.topology.isComplete() && !r.deadlinePassed)
}

func (r *Round) runLinkTimers() {
	if r.reportTimer.Expire(r.now) {
		var claims []byte
		hasLostLink := false
		for _, creator := range r.topology.GetNeighbors(r.self) {
			hasLostLink = hasLostLink || r.peersByCreator[creator] == nil && r.topology.getClaim(r.self, creator) != linkDown
			claim := time.Duration(linkDown)
			if p := r.peersByCreator[creator]; p != nil && p.isAnswered && p.failureCount == 0 {
				claim = min(claim, r.topology.roundTrips[creator]/timing.RoundTripUnit)
			}
			claims = append(claims, byte(claim))
		}
		isNoShorter := func(claim, previous byte) bool { return int(claim)+claimTolerance >= int(previous) }
		if (r.number+uint64(r.self))%claimRefreshRounds == 0 || hasLostLink || !slices.EqualFunc(claims, r.topology.claims[r.self], isNoShorter) {
			r.unsignedNotes = append(r.unsignedNotes, Note{Kind: noteLinks, Body: claims})
		}
	}
	// A change of trees delays the items in flight, so after the deadline it waits for the next round. It also replaces the
	// repaired routes, which bypass a lost link by arbitrary paths.
	if r.rerouteTimer.Expire(r.now) && !r.deadlinePassed {
		for _, p := range r.peers {
			r.updateDelays(p)
		}
		r.reselectUpstreams(func(route) bool { return true })
	}
}

func (r *Round) applyLinkNote(creator genesis.Creator, claims []byte) {
	if len(claims) == len(r.topology.GetNeighbors(creator)) && !slices.Equal(claims, r.topology.claims[creator]) {
		r.topology.setClaims(creator, claims)
		r.rerouteTimer.Arm(r.now + r.timing.RerouteDelay())
	}
}

func (r *Round) updateDelays(p *peer) {
	if p.isBase {
		// A hop waits for about one tick, and the claims count both directions.
		p.delays = r.topology.computeDelays(r.self, p.creator, 1+uint32(2*r.timing.GossipTick()/timing.RoundTripUnit))
	}
}

// IsLost reports whether over two thirds of creator's base neighbours claim that their link to it is down. Faulty nodes can
// rarely cause that. It may be stale after the deadline, and once those neighbours have signed all their link notes of the round.
func (r *Round) IsLost(creator genesis.Creator) bool {
	return 3*int(r.topology.downCounts[creator]) > 2*len(r.topology.GetNeighbors(creator))
}

// getClaim returns what creator claims of its link to neighbor, or 0 without its link note.
func (t *Topology) getClaim(creator, neighbor genesis.Creator) byte {
	if t.claims[creator] == nil {
		return 0
	}
	return t.claims[creator][slices.Index(t.adjacency[creator], neighbor)]
}

// setClaims takes one claim for each base neighbour of creator.
func (t *Topology) setClaims(creator genesis.Creator, claims []byte) {
	previous := t.claims[creator]
	t.claims[creator] = claims
	for index, neighbor := range t.adjacency[creator] {
		if previous != nil && previous[index] == linkDown {
			t.downCounts[neighbor]--
		}
		if claims[index] == linkDown {
			t.downCounts[neighbor]++
		}
		delay := max(claims[index], t.getClaim(neighbor, creator))
		t.linkDelays[creator][index], t.linkDelays[neighbor][slices.Index(t.adjacency[neighbor], creator)] = delay, delay
	}
}

// computeDelays returns the least delay from self through neighbor to each creator, by the Bellman-Ford algorithm with a queue.
func (t *Topology) computeDelays(self, neighbor genesis.Creator, hopDelay uint32) []uint32 {
	delays, isQueued := slices.Repeat([]uint32{math.MaxUint32}, len(t.adjacency)), make([]bool, len(t.adjacency))
	delays[neighbor] = hopDelay + uint32(t.linkDelays[self][slices.Index(t.adjacency[self], neighbor)])
	for queue := append(make([]int, 0, 2*len(delays)), int(neighbor)); len(queue) > 0; queue = queue[1:] {
		creator := queue[0]
		isQueued[creator] = false
		for index, next := range t.adjacency[creator] {
			if delay := delays[creator] + hopDelay + uint32(t.linkDelays[creator][index]); delay < delays[next] {
				if delays[next] = delay; !isQueued[next] {
					isQueued[next], queue = true, append(queue, int(next))
				}
			}
		}
	}
	return delays
}
