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
	*roundState
	schedule *schedule
	tally    *verdictTally
	follower *follower

	// unapprovableSet includes abandoned, which holds the updates that half of the creators have refused, cut without, or forked.
	unapprovableSet, abandoned lattice.Bits
	// arriving is the argument of SetArriving.
	arriving    lattice.Bits
	nextCheckAt time.Duration
	// endorsedAt holds, by participant, the first check after its update's last new endorsement.
	endorsedAt map[lattice.Slot]time.Duration
}

func newUnapprovableUpdates(state *roundState, schedule *schedule, tally *verdictTally, follower *follower) *unapprovableUpdates {
	return &unapprovableUpdates{
		roundState: state, schedule: schedule, tally: tally, follower: follower,
		unapprovableSet: state.graph.Space.NewBits(), abandoned: state.graph.Space.NewBits(), endorsedAt: map[lattice.Slot]time.Duration{},
	}
}

// isAwaitingUpdate reports whether a timely update is neither resolved nor abandoned, or most are unresolved. Refusals from
// f+1 creators and the own timeouts are no reason to stop waiting: an honest audit or timeout can be mistaken.
func (u *unapprovableUpdates) isAwaitingUpdate() bool {
	unresolved := u.schedule.timely.Without(u.tally.refreshResolved())
	return !unresolved.IsSubset(u.abandoned) || u.isMajority(unresolved)
}

func (u *unapprovableUpdates) isMajority(updates lattice.Bits) bool {
	return 2*updates.Count() > u.schedule.trainers.Count()
}

// GetUnapprovable returns the updates that too few creators can still approve or endorse. The caller must not modify or keep it.
func (r *Round) GetUnapprovable() lattice.Bits { return r.unapprovable.unapprovableSet }

// SetArriving takes the updates whose chunks the node is still receiving in time. Other creators are then silent because they
// are waiting for theirs, so silence makes none of these unapprovable. The caller must not modify updates afterwards.
func (r *Round) SetArriving(updates lattice.Bits) {
	// The sets of a Space have two more slots than participants, and so sometimes one more word.
	r.unapprovable.arriving = r.graph.Space.NewBits()
	r.unapprovable.arriving.AddAll(updates)
}

// updateUnapprovable counts a creator as a possible approver until it refuses, cuts or forks. Once a
// quorum is past that point, it also omits the creators that have been silent for SilenceTimeout (journal/giving-up.md).
func (u *unapprovableUpdates) updateUnapprovable() (hasRun bool) {
	closedAt, isClosed := u.schedule.closedAt.Get()
	if !isClosed || u.schedule.hasCut || !u.checkOrArmTimer(max(u.nextCheckAt, closedAt+u.timing.Feedback())) {
		return false
	}
	u.nextCheckAt = u.now + u.timing.Dissemination()
	u.wakeup.Arm(u.nextCheckAt)
	threshold := voting.GetApprovalThreshold(len(u.followed))
	// On saturated CPUs a creator collects its verdicts for longer, and they spread more slowly.
	saturationDelay := 2 * u.timing.SaturationDelay(u.Load.GetLag(u.now))
	isSilent := func(creator genesis.Creator) bool {
		return u.now >= max(u.schedule.activeAt[creator], closedAt)+u.timing.SilenceTimeout+saturationDelay
	}
	// A quorum has judged each of these updates, and some correct node has not approved it.
	partlyApproved := make(lattice.Bits, len(u.unapprovableSet))
	for index := range u.unapprovableSet {
		var approvals, finished, abandoning, active lattice.Counter
		for creator, event := range u.follower.released {
			approved := event.GetApproved().Word(index)
			awaited := ^event.GetRefused().Word(index)
			if u.graph.IsForker(genesis.Creator(creator)) {
				approved, awaited = 0, 0
			} else if event.GetLayerCount() > 0 {
				awaited = 0
			}
			pending := awaited &^ approved
			approvals.Add(approved)
			finished.Add(^pending)
			abandoning.Add(^awaited)
			if genesis.Creator(creator) != u.self && isSilent(genesis.Creator(creator)) {
				pending &= u.arriving.Word(index)
			}
			active.Add(approved | pending)
		}
		judged := finished.AtLeast(u.config.Quorum())
		u.abandoned[index] = u.schedule.timely[index] & abandoning.AtLeast(len(u.followed)-threshold+1)
		u.unapprovableSet[index] = u.abandoned[index] | u.schedule.timely[index]&judged&^active.AtLeast(threshold)
		partlyApproved[index] = judged &^ approvals.AtLeast(len(u.followed)-u.config.FaultBound())
	}
	for slot := range u.tally.newlyEndorsed.Without(u.tally.refreshResolved()).All() {
		u.endorsedAt[slot] = u.now
	}
	clear(u.tally.newlyEndorsed)
	hasWitness := u.follower.countWitnesses(0) > 0
	for slot := range u.schedule.timely.Without(u.unapprovableSet).All() {
		if !hasWitness && !partlyApproved.Has(slot) || u.tally.refreshResolved().Has(slot) {
			continue
		}
		// A substitute is silent until the substitution reaches its rank.
		isSubstituting := u.now-saturationDelay < u.endorsedAt[slot]+u.timing.SilenceTimeout || u.arriving.Has(slot)
		isFinished := func(creator genesis.Creator) bool {
			event := u.follower.released[creator]
			return event.GetLayerCount() > 0 || partlyApproved.Has(slot) && (event.GetRefused().Has(slot) || isSilent(creator) && !isSubstituting)
		}
		if !u.canBeEndorsed(slot, isFinished) {
			u.unapprovableSet.Add(slot)
		}
	}
	return true
}

// refuseUnapprovable signs refusals with the reason of DeferRefusal or an empty one, once no other update is unresolved.
func (r *Round) refuseUnapprovable() {
	unresolved := r.schedule.timely.Without(r.tally.refreshResolved())
	if !unresolved.IsSubset(r.unapprovable.unapprovableSet) || r.unapprovable.isMajority(unresolved) {
		return
	}
	for slot := range unresolved.Without(r.verdicts.refused).All() {
		r.Refuse(r.now, r.graph.GetHeaders(genesis.Participant(slot))[0], r.verdicts.deferredReasons[genesis.Participant(slot)])
		r.FlushVerdicts(r.now)
	}
}

// canBeEndorsed reports whether every stripe of an update has enough holders that endorse it or are not finished.
func (u *unapprovableUpdates) canBeEndorsed(slot lattice.Slot, isFinished func(creator genesis.Creator) bool) bool {
	for stripe := range u.layout.GetStripeCount() {
		_, isEnough := u.layout.FindSufficientDepth(stripe, func(creator genesis.Creator) bool {
			return !u.graph.IsForker(creator) && (!isFinished(creator) || u.follower.released[creator].GetEndorsed(stripe).Has(slot))
		})
		if !isEnough {
			return false
		}
	}
	return true
}
