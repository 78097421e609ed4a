package consensus

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/voting"
)

// unapprovableUpdates finds the updates that cannot become acceptable although half of the creators have not refused them.
//
// A node refuses an unapprovable update, and waits for it until it is abandoned. Only the latter follows from the DAG alone. A cut on
// the own timeout would leave the other nodes, which may not have timed out, waiting for the rest of the grace period.
type unapprovableUpdates struct {
	// unapprovable includes abandoned, which holds the updates that half of the creators have refused, cut without, or forked.
	unapprovable, abandoned lattice.Bits
	// arriving is the argument of SetArriving.
	arriving lattice.Bits
	// activeAt holds the time at which each creator's newest verdicts, or its end of a grace step, were admitted.
	// Other events do not count: a faulty creator can emit them throughout the grace period.
	activeAt    []time.Duration
	nextCheckAt time.Duration
	// endorsedAt holds, by participant, the first check after its update's last new endorsement.
	endorsedAt map[int]time.Duration
}

// isAwaitingUpdate reports whether a timely update is neither resolved nor abandoned, or most are unresolved. Refusals from
// f+1 creators and the own timeouts are no reason to stop waiting: an honest audit or timeout can be mistaken.
func (r *Round) isAwaitingUpdate() bool {
	unresolved := r.timely.Without(r.refreshResolved())
	return !unresolved.IsSubset(r.abandoned) || r.isMajority(unresolved)
}

func (r *Round) isMajority(updates lattice.Bits) bool { return 2*updates.Count() > r.trainers.Count() }

// GetUnapprovable returns the updates that too few creators can still approve or endorse. The caller must not modify or keep it.
func (r *Round) GetUnapprovable() lattice.Bits { return r.unapprovable }

// SetArriving takes the updates whose chunks the node is still receiving in time. Other creators are then silent because they
// are waiting for theirs, so silence makes none of these unapprovable. The caller must not modify updates afterwards.
func (r *Round) SetArriving(updates lattice.Bits) {
	// The sets of a Space have two more slots than participants, and so sometimes one more word.
	r.arriving = r.graph.Space.NewBits()
	r.arriving.AddAll(updates)
}

// updateUnapprovable counts a creator as a possible approver until it refuses, cuts or forks. Once a
// quorum is past that point, it also omits the creators that have been silent for SilenceTimeout (journal/giving-up.md).
func (r *Round) updateUnapprovable() {
	closedAt, isClosed := r.closedAt.Get()
	if !isClosed || r.hasCut || !r.checkOrArmTimer(max(r.nextCheckAt, closedAt+r.timing.Feedback())) {
		return
	}
	r.nextCheckAt = r.now + r.timing.Dissemination()
	r.wakeup.Arm(r.nextCheckAt)
	threshold := voting.GetApprovalThreshold(len(r.followed))
	isSilent := func(creator int) bool { return r.now >= max(r.activeAt[creator], closedAt)+r.timing.SilenceTimeout }
	// A quorum has judged each of these updates, and some correct node has not approved it.
	partlyApproved := make(lattice.Bits, len(r.unapprovable))
	for index := range r.unapprovable {
		var approvals, finished, abandoning, active lattice.Counter
		for creator, event := range r.released {
			approved := event.GetApproved().Word(index)
			awaited := ^event.GetRefused().Word(index)
			if r.graph.IsForker(creator) {
				approved, awaited = 0, 0
			} else if event.GetLayerCount() > 0 {
				awaited = 0
			}
			pending := awaited &^ approved
			approvals.Add(approved)
			finished.Add(^pending)
			abandoning.Add(^awaited)
			if creator != r.self && isSilent(creator) {
				pending &= r.arriving.Word(index)
			}
			active.Add(approved | pending)
		}
		judged := finished.AtLeast(r.config.Quorum())
		r.abandoned[index] = r.timely[index] & abandoning.AtLeast(len(r.followed)-threshold+1)
		r.unapprovable[index] = r.abandoned[index] | r.timely[index]&judged&^active.AtLeast(threshold)
		partlyApproved[index] = judged &^ approvals.AtLeast(len(r.followed)-r.config.FaultBound())
	}
	for slot := range r.newlyEndorsed.Without(r.refreshResolved()).All() {
		r.endorsedAt[slot] = r.now
	}
	clear(r.newlyEndorsed)
	hasWitness := r.countWitnesses(0) > 0
	for slot := range r.timely.Without(r.unapprovable).All() {
		if !hasWitness && !partlyApproved.Has(slot) || r.refreshResolved().Has(slot) {
			continue
		}
		// A substitute is silent until the substitution reaches its rank.
		isSubstituting := r.now < r.endorsedAt[slot]+r.timing.SilenceTimeout || r.arriving.Has(slot)
		isFinished := func(creator int) bool {
			event := r.released[creator]
			return event.GetLayerCount() > 0 || partlyApproved.Has(slot) && (event.GetRefused().Has(slot) || isSilent(creator) && !isSubstituting)
		}
		if !r.canBeEndorsed(slot, isFinished) {
			r.unapprovable.Add(slot)
		}
	}
	r.refuseUnapprovable()
}

// refuseUnapprovable signs refusals with an empty reason, once no other update is unresolved.
func (r *Round) refuseUnapprovable() {
	unresolved := r.timely.Without(r.refreshResolved())
	if !unresolved.IsSubset(r.unapprovable) || r.isMajority(unresolved) {
		return
	}
	for slot := range unresolved.Without(r.verdicts.refused).All() {
		r.Refuse(r.now, r.graph.GetHeaders(genesis.Participant(slot))[0], nil)
		r.FlushVerdicts(r.now)
	}
}

// canBeEndorsed reports whether every stripe of an update has enough holders that endorse it or are not finished.
func (r *Round) canBeEndorsed(slot int, isFinished func(creator int) bool) bool {
	for stripe := range r.layout.GetStripeCount() {
		_, isEnough := r.layout.FindSufficientDepth(stripe, func(creator int) bool {
			return !r.graph.IsForker(creator) && (!isFinished(creator) || r.released[creator].GetEndorsed(stripe).Has(slot))
		})
		if !isEnough {
			return false
		}
	}
	return true
}
