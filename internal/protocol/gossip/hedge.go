package gossip

import (
	"encoding/binary"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// A tree has the least delay, so an announcement precedes its item only if a relay is slow. The node then sends one hedged request
// for that item, long before a repair would. It costs at most one further copy (journal/slow-relays.md).

// maxHedgedItemCount bounds the items that a hedged request yields. A longer gap is that of a node that catches up, or of a flood.
const maxHedgedItemCount = 4

// gap is an item that a neighbour has announced and that the node lacked at that time.
type gap struct {
	announcedAt time.Duration
	stream      int
	sequence    uint32
	// keySource is the announcer of key, or nil for an item of a stream.
	keySource *peer
	key       announcedKey
}

// hedge is the newest gap of a stream. source is the neighbour that was asked for it, or nil.
type hedge struct {
	sequence uint32
	source   *peer
}

// responseTimer measures how long a neighbour takes to answer hedged requests. It times one at once, for an item of timedStream.
type responseTimer struct {
	responseTime    time.Duration
	unansweredSince machine.Deadline
	timedStream     int
}

// recordGap takes a neighbour's new claim.
func (r *Round) recordGap(stream int, height uint32) {
	s, held := &r.streams[stream], r.getHeldHeight(stream)
	if s.hedge.sequence <= held && isShortGap(held, height) {
		s.hedge = hedge{sequence: held + 1}
		r.gaps = append(r.gaps, gap{announcedAt: r.now, stream: stream, sequence: held + 1})
	}
}

func isShortGap(held, claimed uint32) bool {
	return claimed > held && claimed-held <= maxHedgedItemCount
}

// recordKeyGap takes p's announcement of a key that the node lacks.
func (r *Round) recordKeyGap(p *peer, key announcedKey) {
	if !r.hedgedKeys.Has(int(key.participant)) {
		r.hedgedKeys.Add(int(key.participant))
		r.gaps = append(r.gaps, gap{announcedAt: r.now, keySource: p, key: key})
	}
}

// getHedgeTime returns when the oldest gap is due for its request. A node that is behind sends none.
func (r *Round) getHedgeTime() (at time.Duration, ok bool) {
	if len(r.gaps) == 0 || r.backlog.IsBehind() {
		return 0, false
	}
	return max(r.gaps[0].announcedAt+r.timing.HedgeDelay(), r.nextFlush), true
}

// sendHedgedRequests queues the requests that are due, and discards the leading gaps that are closed, so that they cause no tick.
// A saturated node discards all.
func (r *Round) sendHedgedRequests() {
	if r.isSaturated() {
		r.gaps = nil
	}
	for ; len(r.gaps) > 0; r.gaps = r.gaps[1:] {
		oldest := r.gaps[0]
		if !r.isGapOpen(oldest) {
			continue
		}
		if r.backlog.IsBehind() || oldest.announcedAt+r.timing.HedgeDelay() > r.now {
			return
		}
		if p := oldest.keySource; p != nil {
			p.unsentKeyRequests = binary.BigEndian.AppendUint16(p.unsentKeyRequests, oldest.key.participant)
		} else if p := r.findFastestClaimant(oldest.stream); p != nil {
			r.streams[oldest.stream].hedge.source = p
			if !p.unansweredSince.IsSet() {
				p.unansweredSince, p.timedStream = machine.At(r.now), oldest.stream
			}
			p.unrequested.Add(oldest.stream)
			r.statistics.HedgedRequests++
		}
	}
}

func (r *Round) isGapOpen(g gap) bool {
	if g.keySource != nil {
		return !r.matchAnnouncedKey(g.keySource, g.key)
	}
	isKept := g.stream >= r.creatorCount || !r.graph.IsLeading(genesis.Creator(g.stream)) && r.backlog.HasCapacity(genesis.Creator(g.stream))
	return r.getHeldHeight(g.stream) < g.sequence && !r.isClosed(g.stream) && isKept
}

// findFastestClaimant returns the neighbour that would close a stream's gap first, or nil. One that leaves a request unanswered ranks ever lower.
func (r *Round) findFastestClaimant(stream int) (fastest *peer) {
	held, leastTime := r.getHeldHeight(stream), time.Duration(0)
	for _, p := range r.peers {
		if !isShortGap(held, p.claimed[stream]) {
			continue
		}
		expectedTime := max(p.responseTime, r.topology.roundTrips[p.creator])
		if !p.isBase {
			expectedTime = max(expectedTime, r.timing.MaxRoundTrip)
		}
		if since, isWaiting := p.unansweredSince.Get(); isWaiting {
			expectedTime = max(expectedTime, r.now-since)
		}
		if fastest == nil || expectedTime < leastTime {
			fastest, leastTime = p, expectedTime
		}
	}
	return fastest
}

// recordHedgeAnswer takes each item from p, and reports whether it answers the stream's hedged request.
func (r *Round) recordHedgeAnswer(p *peer, stream int, sequence uint32) bool {
	if since, isWaiting := p.unansweredSince.Get(); isWaiting && stream == p.timedStream {
		p.responseTimer = responseTimer{responseTime: r.now - since}
	}
	return r.streams[stream].hedge == hedge{sequence, p}
}
