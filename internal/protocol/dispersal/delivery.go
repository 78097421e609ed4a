package dispersal

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/update"
)

// A round waits for an early update for its upload time at the slowest supported uplink. It waits up to uploadTimeoutFactor
// times as long while the update arrives at 1/minRateDivisor of that rate, because faulty receivers force a lab to resend.
const uploadTimeoutFactor, minRateDivisor = 3, 4

// busyHolderTimeoutFactor times ProgressTimeout is the longest wait for other holders of an update without progress.
const busyHolderTimeoutFactor = 3

// delivery decides when a full node stops waiting for an update. The update can still be accepted.
type delivery struct {
	// progressAt is when the header, the key, a chunk or enough endorsements of a stripe last arrived.
	headerAt, progressAt time.Duration
	// starvedFor rises while isStarved is true, and falls otherwise. So the time
	// for which the update waits behind others is never held against its lab. A pause of the process does not count either.
	starvedFor  time.Duration
	hasTimedOut bool
	// isRefused says that the update was in Ready.Unavailable.
	isRefused bool
}

func (r *Round) checkDeliveries(now time.Duration) {
	closedAt, isClosed := r.closedAt.Get()
	graceEnd, _ := r.Consensus.GraceEnd()
	interval, timeout, deliveryTimeout := r.timing.TransferPoll(), r.timing.ProgressTimeout(), r.timing.DeliveryTimeout()
	earliestEnd, latestEnd := closedAt-r.timing.HeaderSpread()+deliveryTimeout, graceEnd-r.timing.Grace()+deliveryTimeout
	if count := r.Consensus.Resolved().Count(); count != r.resolvedCount {
		r.resolvedCount, r.resolvedAt = count, now
	}
	r.starvedChunks = 0
	for index := range r.entries {
		e, missing := &r.entries[index], r.missing[index]
		if r.isStarved(genesis.Participant(index)) {
			e.starvedFor = min(e.starvedFor+interval, timeout)
		} else {
			e.starvedFor = max(e.starvedFor-interval, 0)
		}
		isStalled := isClosed && now >= max(e.progressAt, closedAt)+timeout
		switch e.state {
		case stateSealed:
			if isClosed && now >= max(e.headerAt, closedAt)+timeout {
				e.state, e.hasTimedOut = stateKeyless, true
			}
		case stateRevealed:
			isTooSlow := isClosed && now >= max(min(e.headerAt+r.getUploadTimeout(e.stored, missing), latestEnd), earliestEnd)
			// While updates are being resolved, busier holders may still reach this one's other stripes.
			// That wait is bounded, because faulty labs can have theirs resolved one by one.
			holdersDueAt := min(r.resolvedAt+r.timing.Feedback(), max(e.progressAt, closedAt)+busyHolderTimeoutFactor*timeout)
			isOverdue := missing&(r.heldChunks|r.homeChunks) != 0 || (missing != 0 && now >= holdersDueAt)
			e.hasTimedOut = isOverdue && ((isStalled && e.starvedFor >= timeout/3) || (isTooSlow && e.starvedFor >= timeout))
		}
		isAwaited := e.state == stateAccepted || (e.state == stateRevealed && !e.hasTimedOut)
		if isAwaited && min(e.starvedFor, now-e.progressAt) >= r.timing.ChunkTimeout()/2 {
			r.starvedChunks |= missing
		}
	}
	if isClosed && now >= graceEnd-r.timing.ApprovalLead() {
		r.flushAudit()
	}
	r.refuseUnavailable()
}

// getUploadTimeout returns the time from its header for which a round waits for an early update.
func (r *Round) getUploadTimeout(stored, missing update.ChunkSet) time.Duration {
	storedShare := float64(stored.Count()) / float64(max((stored|missing).Count(), 1))
	factor := min(max(minRateDivisor*storedShare, 1), uploadTimeoutFactor)
	return time.Duration(factor * float64(r.getSlowestUploadTime(r.Geometry.ChunkCount)))
}

// isStarved reports whether the link has room for a missing chunk of participant that no reliable holder offers.
func (r *Round) isStarved(participant genesis.Participant) bool {
	hasRoom := func(chunks update.ChunkSet) bool {
		best := priorityNone
		if chunks != 0 {
			best, _ = r.selectBest(participant, chunks)
		}
		return best < r.backlog
	}
	return hasRoom(r.missing[participant]) && hasRoom(r.removeOffered(participant, r.missing[participant]))
}

// isMinority reports whether count labs can all be faulty or slow. If more fail, the fault is more likely this node's.
func (r *Round) isMinority(count int) bool { return 2*count <= r.labCount }

// flushAuditIfComplete releases the approvals once the audit has the home pieces of every update that may still come.
func (r *Round) flushAuditIfComplete() {
	if r.hasFlushed || !r.closedAt.IsSet() {
		return
	}
	timedOutCount := 0
	for slot := range r.Consensus.Timely().Without(r.Consensus.Resolved()).All() {
		switch e := &r.entries[slot]; {
		case e.state == stateExcluded || r.homeChunks&^e.audited == 0:
		case e.hasTimedOut:
			timedOutCount++
		default:
			return
		}
	}
	if r.isMinority(timedOutCount) {
		r.flushAudit()
	}
}

// flushVerdictsIfComplete ends the batch of verdicts whenever the held stripes have grown, and are audited for every awaited update.
func (r *Round) flushVerdictsIfComplete() {
	if !r.hasFlushed || r.heldChunks&^r.flushedChunks == 0 {
		return
	}
	for slot := range r.Consensus.Timely().Without(r.Consensus.Resolved()).All() {
		if e := &r.entries[slot]; e.state != stateExcluded && !e.hasTimedOut && r.heldChunks&^e.audited != 0 {
			return
		}
	}
	r.flushedChunks |= r.heldChunks
	r.ready.FlushVerdicts = true
}

func (r *Round) flushAudit() {
	if !r.hasFlushed {
		r.hasFlushed, r.ready.FlushAudit = true, true
	}
}

// refuseUnavailable refuses the updates that have timed out once the cut waits for no other. Until then a timeout
// is private and revocable: with f faulty refusals, one mistaken refusal would make every node stop waiting.
func (r *Round) refuseUnavailable() {
	if !r.hasFlushed || r.demand != nil {
		return
	}
	unresolved, disputed := r.Consensus.Timely().Without(r.Consensus.Resolved()), r.Consensus.Disputed()
	for slot := range unresolved.All() {
		if e := &r.entries[slot]; !e.hasTimedOut && !e.isRefused && !disputed.Has(slot) {
			return
		}
	}
	for slot := range unresolved.All() {
		if e := &r.entries[slot]; e.hasTimedOut && !e.isRefused && r.isMinority(unresolved.Count()) {
			e.isRefused = true
			r.ready.Unavailable = append(r.ready.Unavailable, *e.header)
		}
	}
}
