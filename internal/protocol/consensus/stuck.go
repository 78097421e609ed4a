package consensus

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/voting"
)

// stuckUpdates finds the updates that too few creators refuse to end the wait, and too few can still approve.
type stuckUpdates struct {
	stuck lattice.Bits
	// activeAt holds the time at which each creator's newest verdicts, or its end of a grace step, were admitted.
	// Other events do not count: a faulty creator can emit them throughout the grace period.
	activeAt    []time.Duration
	nextCheckAt time.Duration
	// endorsedAt holds, by participant, the first check after its update's last new endorsement.
	endorsedAt map[int]time.Duration
}

// isAwaitingUpdate reports whether a timely update can still be accepted, or most are unresolved. Refusals from f+1 creators
// and the own delivery timeout are no reason to stop waiting: an honest audit or timeout can be mistaken.
func (r *Round) isAwaitingUpdate() bool {
	unresolved := r.timely.Without(r.refreshResolved())
	return !unresolved.IsSubset(r.stuck) || 2*unresolved.Count() > r.trainers.Count()
}

// Stuck returns the updates that too few creators can still approve or endorse. The caller must not modify or keep it.
func (r *Round) Stuck() lattice.Bits { return r.stuck }

// updateStuck counts a creator as a possible approver until it refuses, cuts or forks. Once a
// quorum is past that point, it also omits the creators that have been silent for SilenceTimeout.
func (r *Round) updateStuck() {
	closedAt, isClosed := r.closedAt.Get()
	if !isClosed || r.hasCut || !r.checkOrArm(max(r.nextCheckAt, closedAt+r.timing.Feedback())) {
		return
	}
	r.nextCheckAt = r.now + r.timing.Dissemination()
	r.wakeup.Arm(r.nextCheckAt)
	threshold := voting.GetApprovalThreshold(len(r.followed))
	isSilent := func(creator int) bool { return r.now >= max(r.activeAt[creator], closedAt)+r.timing.SilenceTimeout }
	// A quorum has judged each of these updates, and some correct node has not approved it.
	controversial := make(lattice.Bits, len(r.stuck))
	for index := range r.stuck {
		var approvals, finished, possible, active lattice.Counter
		for creator, event := range r.released {
			approved := event.Approved().Word(index)
			pending := ^(approved | event.Refused().Word(index))
			if r.graph.IsForker(creator) {
				approved, pending = 0, 0
			} else if event.LayerCount() > 0 {
				pending = 0
			}
			approvals.Add(approved)
			finished.Add(^pending)
			possible.Add(approved | pending)
			if creator != r.self && isSilent(creator) {
				pending = 0
			}
			active.Add(approved | pending)
		}
		judged := finished.AtLeast(r.config.Quorum())
		r.stuck[index] = r.timely[index] & (^possible.AtLeast(threshold) | judged&^active.AtLeast(threshold))
		controversial[index] = judged &^ approvals.AtLeast(len(r.followed)-r.config.FaultBound())
	}
	for slot := range r.newlyEndorsed.Without(r.refreshResolved()).All() {
		r.endorsedAt[slot] = r.now
	}
	clear(r.newlyEndorsed)
	hasWitness := r.countWitnesses(0) > 0
	for slot := range r.timely.Without(r.stuck).All() {
		if !hasWitness && !controversial.Has(slot) || r.refreshResolved().Has(slot) {
			continue
		}
		// A substitute is silent until the substitution reaches its rank.
		isSubstituting := r.now < r.endorsedAt[slot]+r.timing.SilenceTimeout
		isFinished := func(creator int) bool {
			event := r.released[creator]
			return event.LayerCount() > 0 || controversial.Has(slot) && (event.Refused().Has(slot) || isSilent(creator) && !isSubstituting)
		}
		if !r.canBeEndorsed(slot, isFinished) {
			r.stuck.Add(slot)
		}
	}
}

// canBeEndorsed reports whether every stripe of an update has enough holders that endorse it or are not finished.
func (r *Round) canBeEndorsed(slot int, isFinished func(creator int) bool) bool {
	for stripe := range r.layout.Count() {
		_, isEnough := r.layout.FindSufficientDepth(stripe, func(creator int) bool {
			return !r.graph.IsForker(creator) && (!isFinished(creator) || r.released[creator].Endorsed(stripe).Has(slot))
		})
		if !isEnough {
			return false
		}
	}
	return true
}
