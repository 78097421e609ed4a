package dispersal

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/update"
)

const (
	// A holder is a bottleneck if the mean holder is bottleneckFactor times as fast, and the chunks that no faster holder
	// offers take it bottleneckFactor times as long as all offered chunks take all holders.
	bottleneckFactor = 2
)

// removeOffered returns those of participant's chunks that no reliable holder offers, other than participant itself.
func (r *roundState) removeOffered(participant genesis.Participant, chunks update.ChunkSet) update.ChunkSet {
	return r.removeOfferedBy(sourceReliable, participant, chunks)
}

func (r *roundState) removeOfferedBy(state sourceState, participant genesis.Participant, chunks update.ChunkSet) update.ChunkSet {
	for index := 0; chunks != 0 && index < len(r.fullPeers); index++ {
		if p := r.fullPeers[index]; p.asHolder.state == state && p.id != participant {
			chunks &^= p.available[participant]
		}
	}
	return chunks
}

// markBottlenecks finds the holders that would delay the transfer if they stayed the only sources of their chunks.
// The comparison is between sources, so a slow downlink or CPU of this node marks none (journal/source-selection.md).
func (d *downloads) markBottlenecks() {
	var holders []*source
	totalSpeed := 0.0
	for _, p := range d.fullPeers {
		if p.asHolder.state == sourceReliable || p.asHolder.state == sourceBottleneck {
			p.asHolder.state = sourceReliable
			holders, totalSpeed = append(holders, &p.asHolder), totalSpeed+p.asHolder.speed
		}
	}
	slices.SortStableFunc(holders, func(a, b *source) int { return cmp.Compare(b.speed, a.speed) })
	unserved, offeredCount := make([]update.ChunkSet, len(d.queue)), 0
	for position, participant := range d.queue {
		unserved[position] = d.missing[participant] &^ d.removeOffered(participant, d.missing[participant])
		offeredCount += unserved[position].Count()
	}
	maxSeconds := max(bottleneckFactor*float64(offeredCount*d.Geometry.SegmentsPerChunk)/totalSpeed, d.timing.ChunkTimeout().Seconds())
	// Each chunk counts for the fastest holder that offers it and is no bottleneck.
	for _, s := range holders {
		getOffer := func(position int) update.ChunkSet {
			if participant := d.queue[position]; participant != s.peer.id {
				return unserved[position] & s.peer.available[participant]
			}
			return 0
		}
		if bottleneckFactor*s.speed*float64(len(holders)) < totalSpeed {
			count := 0
			for position := range unserved {
				count += getOffer(position).Count()
			}
			if float64(count*d.Geometry.SegmentsPerChunk) > s.speed*maxSeconds {
				s.state = sourceBottleneck
				continue
			}
		}
		for position := range unserved {
			unserved[position] &^= getOffer(position)
		}
	}
}

// findIdleSource returns a reliable source of a segment that owes nothing, or nil. That is a holder, or else the lab if it has
// delivered its earlier segments within the hedge delay in total.
func (d *downloads) findIdleSource(key segmentKey, idleHolders []*peer) *source {
	chunk := d.Geometry.GetChunkIndex(key.index)
	for _, p := range idleHolders {
		if p.id != key.participant && p.available[key.participant].Contains(chunk) {
			return &p.asHolder
		}
	}
	if p := d.findPeer(key.participant); p != nil && d.getAvailable(p, p.id).Contains(chunk) && p.asLab.isIdle() && p.asLab.requestedFor < d.timing.ChunkTimeout()/3 {
		return &p.asLab
	}
	return nil
}

func (s *source) isIdle() bool {
	return s.state == sourceReliable && s.requests.GetPendingBytes(s.peer.id) == 0
}

// hedgeRequests repeats a late request to an idle source, while that displaces no other request (journal/source-selection.md).
func (d *downloads) hedgeRequests(now time.Duration) {
	if getTransferTime(d.holderRequests.GetTotalPendingBytes()+d.labRequests.GetTotalPendingBytes(), d.linkMbit) > d.timing.MaxHedgeBacklog() {
		return
	}
	sentBefore := now - d.holderRequests.GetHedgeDelay()
	idleHolders := slices.DeleteFunc(slices.Clone(d.fullPeers), func(p *peer) bool { return !p.asHolder.isIdle() })
	for _, request := range append(d.holderRequests.ListPending(sentBefore), d.labRequests.ListPending(sentBefore)...) {
		key := request.Key
		states, start := d.getSegmentStates(key.participant, d.Geometry.GetChunkIndex(key.index))
		if s := d.findIdleSource(key, idleHolders); s != nil && states[key.index-start] == segmentRequested && d.countPending(key) == 1 {
			d.addRequest(now, s, key)
		}
	}
}

// hedgeSilentHolders lets other holders supply what a holder owes that has sent nothing for a while, although others have. Its host has
// probably stalled, and one missing piece holds up a whole stripe. It has not failed, and its requests stay (journal/reserve-stripes.md).
func (d *downloads) hedgeSilentHolders() {
	if d.isCPUSaturated() {
		return
	}
	owingCount := 0
	for _, p := range d.fullPeers {
		owingCount += min(d.holderRequests.GetPendingBytes(p.id), 1)
	}
	// The holders that owe segments share the link in turn.
	since := d.meter.lastInputAt - d.timing.ChunkTimeout()/3 - getTransferTime(2*owingCount*d.Geometry.SegmentBytes, d.linkMbit)
	for _, request := range d.holderRequests.ListPending(since) {
		silent, key := d.findPeer(request.Peer), request.Key
		if silent.lastMessageAt >= since {
			continue
		}
		silent.asHolder.isSilent = true
		isOtherSource := func(p *peer) bool {
			return p.asHolder.state == sourceReliable && !p.asHolder.isSilent && p.id != key.participant && p.available[key.participant].Contains(d.Geometry.GetChunkIndex(key.index))
		}
		if d.countPending(key) == 1 && slices.ContainsFunc(d.fullPeers, isOtherSource) {
			d.changeSegmentState(key, segmentRequested, segmentAbsent)
		}
	}
}
