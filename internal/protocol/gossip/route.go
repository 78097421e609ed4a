package gossip

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// route says where a creator's items come from.
type route struct {
	upstream *peer // nil for this node's own items and while it has no neighbour.
	// repaired is set if upstream was chosen because it delivered, and not by its delay in the Topology.
	repaired bool
	// backup is a second subscription, or nil.
	backup *peer
}

// reliability is what a neighbour has done as a source.
type reliability struct {
	// failureCount is the number of items, since it last delivered a new one, that were overdue from it.
	failureCount int
	// duplicateScore is a decaying count of the repaired items that it delivered after another neighbour.
	duplicateScore int
}

// rankUpstream orders the neighbours as sources for a creator: those that deliver, base neighbours,
// by delay, then pseudo-randomly to balance the load.
func (r *Round) rankUpstream(p *peer, creator genesis.Creator) uint64 {
	mixed := (uint64(p.creator)<<32 ^ uint64(creator)<<16 ^ uint64(r.self)) * 0x9e3779b97f4a7c15
	mixed = (mixed ^ mixed>>29) * 0xbf58476d1ce4e5b9
	rank := mixed >> 32
	if p.isBase {
		rank |= uint64(p.delays[creator]) << 32
	} else {
		rank |= 1 << 62
	}
	if p.failureCount > 0 {
		rank |= 1 << 63
	}
	return rank
}

// reselectUpstreams moves the selected subscriptions to the best-ranked neighbours.
func (r *Round) reselectUpstreams(isSelected func(route) bool) {
	for index, route := range r.routes {
		creator := genesis.Creator(index)
		if !isSelected(route) {
			r.updateBackup(creator)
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

// setUpstream moves the subscription to a creator to p, which may be nil.
func (r *Round) setUpstream(creator genesis.Creator, p *peer, repaired bool) {
	if route := &r.routes[creator]; creator != r.self && route.upstream != p {
		r.moveSubscription(creator, route.upstream, p)
		route.upstream, route.repaired = p, repaired
	}
	r.updateBackup(creator)
}

// moveSubscription tells previous and p, which may be nil, that the route of creator changes.
func (r *Round) moveSubscription(creator genesis.Creator, previous, p *peer) {
	if previous != nil {
		previous.subscriptionsChanged = true
	}
	if p != nil {
		p.subscriptionsChanged = true
		// p may not know the current heights, and would push items that this node holds.
		for stream := int(creator); stream < len(r.streams); stream += r.creatorCount {
			if r.getHeldHeight(stream) > 0 && !r.streams[stream].isFull {
				p.unrequested.Add(stream)
			}
		}
	}
	r.scheduleFlush()
}

// repair tracks a stream in which a neighbour claims more items than this node has admitted.
type repair struct {
	stream    int
	startedAt time.Duration // The start of the current timeout.
	// target is the highest claim when the timeout started, and held the local height at that time.
	target, held uint32
	// requested lists the neighbours that were asked since the local height last advanced, oldest first.
	requested []*peer
}

// recordClaim notes that p holds a stream up to height.
func (r *Round) recordClaim(p *peer, stream int, height uint32) {
	p.claimed[stream] = max(p.claimed[stream], height)
	p.sent[stream] = max(p.sent[stream], height)
	s := &r.streams[stream]
	if height <= s.height || s.repair != nil || r.isClosed(stream) {
		return
	}
	s.repair = &repair{stream: stream, target: height}
	if r.routes[stream%r.creatorCount].upstream == nil {
		r.requestRepair(s.repair)
	}
	r.scheduleRepair(s.repair)
}

// scheduleRepair keeps r.repairs sorted by start, and so by expiry.
func (r *Round) scheduleRepair(pending *repair) {
	pending.startedAt, pending.held = r.now, r.getHeldHeight(pending.stream)
	r.repairs = append(r.repairs, pending)
}

// getRepairTime returns when the oldest repair times out, or the timeout shortens.
func (r *Round) getRepairTime() time.Duration {
	at := r.repairs[0].startedAt + r.repairTimeout
	if r.repairTimeout > r.timing.RepairTimeout() {
		at = min(at, r.duplicatesDecayedAt+r.timing.PollInterval)
	}
	return max(at, r.nextFlush)
}

// updateRepairTimeout lengthens the timeout by the own lag, or by the delay of the network, which duplicates show: their
// sender was slow and not broken. It takes the median over the neighbours, so that a few cannot slow the repairs down (journal/dissemination.md).
func (r *Round) updateRepairTimeout() {
	halvingCount := (r.now - r.duplicatesDecayedAt) / r.timing.PollInterval
	r.duplicatesDecayedAt += halvingCount * r.timing.PollInterval
	scores := make([]int, 1, 64)
	for _, p := range r.peers {
		p.duplicateScore >>= halvingCount
		scores = append(scores, p.duplicateScore)
	}
	slices.Sort(scores)
	base := r.timing.RepairTimeout()
	extension := r.timing.OverloadDelay(r.core.Load.GetLag(r.now))
	if !r.isNearDeadline() {
		extension = max(extension, base*time.Duration(scores[len(scores)/2])/duplicatesPerStep)
		extension += r.timing.SaturationDelay(r.core.Load.GetLag(r.now)) / 4
	}
	r.repairTimeout = base + extension
}

// isNearDeadline reports whether a header that was published as advised may have only its margin left
// to spread. Faulty neighbours can cause duplicates and false claims, so neither may then prolong a repair.
func (r *Round) isNearDeadline() bool {
	return r.core.IsDeadlineWithin(r.now, r.timing.LastHeaderWindow()+r.timing.PollInterval)
}

// duplicatesPerStep is the median duplicateScore that adds one timing.Schedule.RepairTimeout.
const duplicatesPerStep = 2

// delivery is the first unverified copy of a stream's next item.
type delivery struct {
	source   *peer
	sequence uint32
	// isRepair says that source was asked for it.
	isRepair bool
}

// recordDelivery takes an unverified item. It counts for its sender only in confirmDelivery.
func (r *Round) recordDelivery(p *peer, stream int, sequence uint32) {
	s := &r.streams[stream]
	isHedged := r.recordHedgeAnswer(p, stream, sequence)
	// Near the deadline, duplicates result from isUrgentHeader and show no delay.
	if held := r.getHeldHeight(stream); sequence <= held && sequence <= s.repairedHeight && !r.isNearDeadline() {
		p.duplicateScore = min(p.duplicateScore+1, (timing.MaxRepairScale-1)*duplicatesPerStep)
	} else if sequence == held+1 && !r.isLinked(s.delivery.source) {
		s.delivery = delivery{p, sequence, isHedged || s.repair != nil && slices.Contains(s.repair.requested, p)}
	}
	r.recordClaim(p, stream, sequence)
}

// confirmDelivery takes a stream's newly admitted item. The neighbour that has repaired it becomes the upstream of its
// creator (journal/dissemination.md). One whose copy was forged is no longer linked.
func (r *Round) confirmDelivery(stream int) {
	s := &r.streams[stream]
	if s.height < s.delivery.sequence {
		return
	}
	if confirmed := machine.Take(&s.delivery); r.isLinked(confirmed.source) {
		if confirmed.source.failureCount = 0; confirmed.isRepair {
			r.setUpstream(genesis.Creator(stream%r.creatorCount), confirmed.source, true)
		}
	}
}

// isLinked reports whether p, which may be nil, is still a neighbour.
func (r *Round) isLinked(p *peer) bool { return p != nil && r.peersByCreator[p.creator] == p }

// discardCompletedRepairs removes leading repairs that need no timeout, so that they cause no tick.
func (r *Round) discardCompletedRepairs() {
	for len(r.repairs) > 0 && r.getHighestClaim(r.repairs[0].stream) <= r.streams[r.repairs[0].stream].height {
		r.streams[r.repairs[0].stream].repair = nil
		r.repairs = r.repairs[1:]
	}
}

func (r *Round) expireRepairs() {
	for len(r.repairs) > 0 && min(r.getRepairTime(), r.repairs[0].startedAt+r.repairTimeout) <= r.now {
		pending := r.repairs[0]
		// The repair stays due, so that a neighbour's bursts delay it only until the backlog is empty.
		if r.backlog.IsBehind() && pending.stream < r.creatorCount && r.getHeldHeight(pending.stream) < pending.target {
			return
		}
		r.repairs = r.repairs[1:]
		if r.advanceRepair(pending) {
			r.scheduleRepair(pending)
		} else {
			r.streams[pending.stream].repair = nil
		}
	}
}

// advanceRepair handles a timeout and reports whether the repair continues. It continues while items are held but
// not admitted, because the consensus layer may yet discard them (journal/dissemination.md).
func (r *Round) advanceRepair(pending *repair) bool {
	highest, held := r.getHighestClaim(pending.stream), r.getHeldHeight(pending.stream)
	if highest <= r.streams[pending.stream].height || r.isClosed(pending.stream) {
		return false
	}
	if held > pending.held {
		pending.requested = nil
	} else if count := len(pending.requested); count > 0 && held < pending.target {
		pending.requested[count-1].failureCount++
	}
	// A node that cannot verify the events that it has, or would not keep further ones, requests none.
	canTakeMore := pending.stream >= r.creatorCount || !r.backlog.IsBehind() && r.backlog.HasCapacity(genesis.Creator(pending.stream))
	overdue := held < min(pending.target, highest) && canTakeMore
	pending.target = highest
	return !overdue || r.requestFromAllClaimants(pending) || r.requestRepair(pending)
}

// requestFromAllClaimants asks the remaining claimants of an event once a request has failed near the deadline, because each
// faulty neighbour could cost another timeout. It reports whether it has asked one.
func (r *Round) requestFromAllClaimants(pending *repair) bool {
	requestCount := len(pending.requested)
	if requestCount == 0 || pending.stream >= r.creatorCount || !r.isNearDeadline() {
		return false
	}
	for _, p := range r.peers {
		if p.claimed[pending.stream] > r.getHeldHeight(pending.stream) && !slices.Contains(pending.requested, p) {
			r.sendRepairRequest(pending, p)
		}
	}
	return len(pending.requested) > requestCount
}

// repairWindow bounds the events of a leading creator that one repair requests. The node admits only a few of them at a time,
// and would charge an honest neighbour for the rest of the chain after each timeout (journal/ablation.md).
const repairWindow = 32

// requestRepair asks the least often asked, then most reliable, neighbour that claims a missing item. It reports
// false if each was asked RepairAttemptCount times; a new announcement then starts a new repair.
func (r *Round) requestRepair(pending *repair) bool {
	held := r.getHeldHeight(pending.stream)
	var best *peer
	bestAttempts := r.timing.RepairAttemptCount
	for offset := range r.peers {
		p := r.peers[(offset+pending.stream)%len(r.peers)]
		if p.claimed[pending.stream] <= held {
			continue
		}
		attempts := 0
		for _, requested := range pending.requested {
			if requested == p {
				attempts++
			}
		}
		if attempts < bestAttempts || best != nil && attempts == bestAttempts && p.isMoreReliable(best) {
			best, bestAttempts = p, attempts
		}
	}
	if best == nil {
		return false
	}
	r.sendRepairRequest(pending, best)
	return true
}

func (r *Round) sendRepairRequest(pending *repair, p *peer) {
	pending.requested = append(pending.requested, p)
	creator, held := genesis.Creator(pending.stream), r.getHeldHeight(pending.stream)
	r.streams[pending.stream].repairedHeight = p.claimed[pending.stream]
	if pending.stream < r.creatorCount && p.claimed[pending.stream] > held+repairWindow && r.core.GetGraph().IsLeading(creator) {
		r.queueFetch(p, dag.BuildRangeRequest(creator, held+1, repairWindow))
	} else {
		p.unrequested.Add(pending.stream)
	}
	r.statistics.RepairRequests++
	r.scheduleFlush()
}

func (p *peer) isMoreReliable(other *peer) bool {
	if p.failureCount != other.failureCount {
		return p.failureCount < other.failureCount
	}
	return p.isBase && !other.isBase
}

func (r *Round) getHighestClaim(stream int) (height uint32) {
	for _, p := range r.peers {
		height = max(height, p.claimed[stream])
	}
	return height
}
