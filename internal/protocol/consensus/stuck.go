package consensus

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/protocol/voting"
)

// stuckUpdates finds the updates that too few creators refuse to end the wait, and too few can still approve.
type stuckUpdates struct {
	stuck lattice.Bits
	// activeAt holds the time at which each creator's newest event was admitted.
	activeAt    []time.Duration
	nextCheckAt time.Duration
}

// updateStuck counts a creator as a possible approver until it refuses, cuts or forks. Once a
// quorum is past that point, it also omits the creators that have been silent for timing.SilenceTimeout.
func (r *Round) updateStuck() {
	closedAt, isClosed := r.closedAt.Get()
	if !isClosed || r.hasCut || !r.checkOrArm(max(r.nextCheckAt, closedAt+r.timing.Feedback())) {
		return
	}
	r.nextCheckAt = r.now + r.timing.Dissemination()
	r.wakeup.Arm(r.nextCheckAt)
	threshold := voting.GetApprovalThreshold(len(r.followed))
	for index := range r.stuck {
		var finished, possible, active lattice.Counter
		for creator, event := range r.released {
			approved := event.Approved().Word(index)
			pending := ^(approved | event.Refused().Word(index))
			if r.graph.IsForker(creator) {
				approved, pending = 0, 0
			} else if event.LayerCount() > 0 {
				pending = 0
			}
			finished.Add(^pending)
			possible.Add(approved | pending)
			if creator != r.self && r.now >= max(r.activeAt[creator], closedAt)+timing.SilenceTimeout {
				pending = 0
			}
			active.Add(approved | pending)
		}
		r.stuck[index] = r.timely[index] & (^possible.AtLeast(threshold) | finished.AtLeast(r.config.Quorum())&^active.AtLeast(threshold))
	}
	if r.countWitnesses(0) > 0 {
		for slot := range r.timely.Without(r.stuck, r.refreshResolved()).All() {
			if !r.canBeEndorsed(slot) {
				r.stuck.Add(slot)
			}
		}
	}
	r.hasNewVerdicts = true
}

// canBeEndorsed reports whether every stripe of an update has enough holders that endorse it or have not cut.
func (r *Round) canBeEndorsed(slot int) bool {
	for stripe := range r.layout.Count() {
		_, isEnough := r.layout.FindSufficientDepth(stripe, func(creator int) bool {
			event := r.released[creator]
			return !r.graph.IsForker(creator) && (event.LayerCount() == 0 || event.Endorsed(stripe).Has(slot))
		})
		if !isEnough {
			return false
		}
	}
	return true
}
