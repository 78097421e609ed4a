package gossip

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/jinhollow/jinhollow/genesis"
)

// peer is what a Round knows about one neighbour. Slices and bit sets are indexed by stream.
type peer struct {
	id        genesis.Participant
	creator   int
	distances []uint8 // From this neighbour to each creator in the Topology.
	// joined is set by the neighbour's greeting. Until then it may be in another round, so it is sent only a greeting.
	joined bool
	// failureCount is the number of repair requests that timed out.
	failureCount int

	claimed       []uint32 // The heights that it announced or sent.
	sent          []uint32 // The heights up to which it needs nothing.
	syncTargets   []uint32 // claimed at its greeting; nil once this node holds them.
	subscriptions []byte   // A bitmap by creator.

	// Output for the next batch.
	greeting             Batch_Greeting
	subscriptionsChanged bool
	unsent               *bitset.BitSet // Streams of which to send the items above sent.
	unannounced          *bitset.BitSet
	unrequested          *bitset.BitSet
	needsAllForkProofs   bool
	forkProofs           [][]byte
	fetchRequests        [][]byte
	unansweredFetches    [][]byte

	// A token bucket of MaxSendBytesPerSecond.
	sendBudget int
	refilledAt time.Duration
}

// AddPeer starts to gossip with a new neighbour. It ignores a participant that is not another full node.
func (r *Round) AddPeer(now time.Duration, id genesis.Participant) {
	r.advanceClock(now)
	creator, ok := r.config.CreatorIndex(id)
	if !ok || creator == r.self {
		return
	}
	r.RemovePeer(now, id)
	streamCount := uint(len(r.streams))
	p := &peer{
		id: id, creator: creator, distances: r.topology.distances[creator](),
		claimed: make([]uint32, streamCount), sent: make([]uint32, streamCount),
		subscriptions: make([]byte, (r.creatorCount+7)/8),
		unsent:        bitset.New(streamCount), unannounced: bitset.New(streamCount), unrequested: bitset.New(streamCount),
		greeting:   Batch_GREETING_HELLO,
		sendBudget: MaxSendBytesPerSecond, refilledAt: now,
	}
	r.peers = append(r.peers, p)
	r.peersByCreator[creator] = p
	// A rotating neighbour is short-lived, so it only takes over the creators that have no upstream.
	isBase := slices.Contains(r.topology.Neighbors(r.self), creator)
	for creator, route := range r.routes {
		if route.upstream == nil || isBase && !route.repaired && r.rankUpstream(p, creator) < r.rankUpstream(route.upstream, creator) {
			r.setUpstream(creator, p, false)
		}
	}
	r.scheduleFlush()
}

// RemovePeer ends the gossip with a neighbour whose link is down.
func (r *Round) RemovePeer(now time.Duration, id genesis.Participant) {
	r.advanceClock(now)
	removed := r.findPeer(id)
	if removed == nil {
		return
	}
	r.peers = slices.DeleteFunc(r.peers, func(p *peer) bool { return p == removed })
	r.peersByCreator[removed.creator] = nil
	for creator, route := range r.routes {
		if route.upstream != removed {
			continue
		}
		var best *peer
		for _, p := range r.peers {
			if best == nil || r.rankUpstream(p, creator) < r.rankUpstream(best, creator) {
				best = p
			}
		}
		r.setUpstream(creator, best, false)
	}
}

func (r *Round) findPeer(id genesis.Participant) *peer {
	if creator, ok := r.config.CreatorIndex(id); ok {
		return r.peersByCreator[creator]
	}
	return nil
}

// IsSynced reports whether this node holds everything that the neighbour held in this round when it greeted.
func (r *Round) IsSynced(id genesis.Participant) bool {
	p := r.findPeer(id)
	if p == nil || !p.joined {
		return false
	}
	for stream, target := range p.syncTargets {
		if r.streams[stream].height < target && !r.isClosed(stream) {
			return false
		}
	}
	p.syncTargets = nil
	return true
}
