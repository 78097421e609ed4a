package straggler

import (
	"maps"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

// maxBackoffCycles is the longest backoff, which follows those of 4 and 32 cycles.
const maxBackoffCycles = 256

// History holds the labs that a node does not await because of their earlier rounds. It is local policy, and ends with the process.
type History map[genesis.Participant]record

type record struct {
	// hasMissed says that a quorum has refused a stalled update of the lab, and none has been accepted since. That alone starts no backoff, because
	// faulty receivers can cause it. The lab then avoids them.
	hasMissed bool
	// stalls is the backoff for a further miss, which an accept ends. holds is that for exceeding Rule.MaxHoldTime. An accept does
	// not end it, because a lab could otherwise hold every other round for the whole grace period. The first hold in
	// maxBackoffCycles is free, because faulty receivers can cause it too. It is recorded as a backoff of no rounds.
	stalls, holds certificate.Ban
}

// ListLabsInBackoff returns the labs that round does not await, in ascending order.
func (h History) ListLabsInBackoff(round uint64) []genesis.Participant {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(h)), func(lab genesis.Participant) bool {
		return round > max(h[lab].stalls.LastRound, h[lab].holds.LastRound)
	})
}

// Outcome is what a finished round says about its updates.
type Outcome struct {
	Number        uint64
	TimelyWeight  int
	IsAccepted    func(genesis.Participant) bool
	CountRefusals func(genesis.Participant) int
	// IsContested reports whether so many audits have refused an update that the correct nodes alone may not approve it.
	IsContested func(genesis.Participant) bool
	// IsOverloaded says that a recent round was overloaded.
	IsOverloaded bool
}

// hasHeld reports whether participant's update has exceeded Rule.MaxHoldTime. Overloaded nodes can delay the verdicts on any
// update, so the wait for those counts only against one that is contested and has not been accepted.
func (r *Round) hasHeld(participant genesis.Participant, outcome Outcome) bool {
	w := r.waits[participant]
	return w.heldFor > r.MaxHoldTime || w.heldFor+w.undecidedFor > r.MaxHoldTime && !outcome.IsAccepted(participant) && outcome.IsContested(participant)
}

// AddRound takes a finished round. If updates with over two fifths of the timely weight have held it or are left unresolved, or if the
// network is overloaded, the cause is more likely the network, and it counts against no lab.
func (h History) AddRound(round *Round, outcome Outcome) {
	var offenders []genesis.Participant
	delayedWeight := 0
	for index, w := range round.waits {
		participant := genesis.Participant(index)
		if earlier, isKnown := h[participant]; isKnown && outcome.IsAccepted(participant) {
			h[participant] = record{holds: earlier.holds}
		}
		// A node that follows the cuts of others has not abandoned the update itself.
		isMiss := w.state != Arriving && !outcome.IsAccepted(participant) && outcome.CountRefusals(participant) >= round.Quorum
		switch {
		case w.isInBackoff:
		case isMiss || round.hasHeld(participant, outcome):
			offenders = append(offenders, participant)
			delayedWeight += round.Weights[index]
		case w.supply != SupplyNone && !outcome.IsAccepted(participant):
			delayedWeight += round.Weights[index]
		}
	}
	if outcome.IsOverloaded || 5*delayedWeight > 2*outcome.TimelyWeight {
		return
	}
	maxRounds := maxBackoffCycles * uint64(round.FragmentCount)
	for _, participant := range offenders {
		next, hasHeld := h[participant], round.hasHeld(participant, outcome)
		switch {
		case hasHeld && (next.holds.LastRound == 0 || outcome.Number > next.holds.LastRound+maxRounds):
			next.holds = certificate.Ban{PunishedRound: outcome.Number, LastRound: outcome.Number}
		case hasHeld:
			next.holds = next.holds.Escalate(outcome.Number, maxRounds, round.FragmentCount)
		case next.hasMissed:
			next.stalls = next.stalls.Escalate(outcome.Number, maxRounds, round.FragmentCount)
		default:
			next.hasMissed = true
		}
		h[participant] = next
	}
}
