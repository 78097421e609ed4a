package dispersal

import (
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/update"
)

const (
	// A peer is in debt once it was sent creditRatio times the chunks that it delivered, plus initialCredit.
	creditRatio   = 8
	initialCredit = 32
	// Peers in debt share what the others leave of usableShare of the nominal link rate, and at least minDebtorShare of it.
	usableShare    = 0.65
	minDebtorShare = 0.05
	// uploadBurst is how far the sent bytes may run ahead of those rates.
	uploadBurst = 2 * timing.BusyTransferBatch
)

// uploads keeps peers that only fetch from taking the uplink. Each field is the time at which a link of
// its share of the nominal rate would have sent the chunks so far: all of them, or those for peers in debt.
type uploads struct {
	usableBusyUntil, debtorsBusyUntil time.Duration
}

// serveRequests sends the requested chunks at once, unless p is in debt. Each peer's chunks keep the order of its requests.
func (r *Round) serveRequests(now time.Duration, p *peer, requests ChunkList) error {
	var chunks []update.ChunkID
	for participant, index := range requests.All() {
		e := &r.entries[participant]
		isOffered := e.stored.Contains(index) && (r.isFull() || p.offered.Contains(index))
		// An honest peer fetches a chunk a second time only after it has lost it.
		isWithinQuota := p.sentCount+len(chunks) < 2*len(p.available)*r.Geometry.ChunkCount
		chunk := update.ChunkID{ID: e.id, Index: index}
		switch {
		case !isOffered || !isWithinQuota:
			if p.outbox.Rejections.Count() < maxPendingChunks {
				p.outbox.Rejections.Add(participant, 1<<index)
			}
		case participant == r.Self && r.publication != nil && !p.sentOwn.Contains(index):
			p.sentOwn |= 1 << index
			r.publication.activeAt = now
			chunks = append(chunks, chunk)
		case p.sentCount+len(chunks) < creditRatio*p.deliveredCount+initialCredit && len(p.deferred) == 0:
			chunks = append(chunks, chunk)
		default:
			p.deferred = append(p.deferred, chunk)
		}
	}
	if len(p.deferred) > 2*maxPendingChunks {
		p.deferred = nil
		return fmt.Errorf("more than %d chunk requests are pending", 2*maxPendingChunks)
	}
	r.sendChunks(now, p, chunks)
	return nil
}

func (r *Round) sendChunks(now time.Duration, p *peer, chunks []update.ChunkID) {
	if len(chunks) == 0 {
		return
	}
	p.sentCount, p.activeAt = p.sentCount+len(chunks), now
	duration := getTransferTime(len(chunks)*r.Geometry.ChunkBytes, usableShare*r.Config.Settings.LinkMbit)
	r.usableBusyUntil = min(max(r.usableBusyUntil, now), now+2*uploadBurst) + duration
	r.ready.Sends = append(r.ready.Sends, Send{p.id, chunks})
}

// sendDeferredChunks gives the spare capacity to the peers with the least debt, in proportion to what they delivered.
func (r *Round) sendDeferredChunks(now time.Duration) {
	getDebt := func(p *peer) float64 {
		return float64(p.sentCount) / float64(creditRatio*p.deliveredCount+initialCredit)
	}
	for {
		var best *peer
		for _, p := range r.fullPeers {
			if len(p.deferred) > 0 && (best == nil || getDebt(p) < getDebt(best)) {
				best = p
			}
		}
		if best == nil {
			return
		}
		if getDebt(best) >= 1 && min(r.usableBusyUntil, r.debtorsBusyUntil) > now+uploadBurst {
			r.scheduleStep(now)
			return
		}
		count := min(len(best.deferred), minWindowBytes/r.Geometry.ChunkBytes+1)
		duration := getTransferTime(count*r.Geometry.ChunkBytes, minDebtorShare*r.Config.Settings.LinkMbit)
		r.debtorsBusyUntil = min(max(r.debtorsBusyUntil, now), now+uploadBurst) + duration
		r.sendChunks(now, best, best.deferred[:count:count])
		best.deferred = best.deferred[count:]
	}
}
