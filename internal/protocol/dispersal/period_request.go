package dispersal

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// loadHistory is what a full node's period request rests on (journal/period-exponent.md).
type loadHistory struct {
	// transferTimes holds those of the last rounds with updates, the newest first. An unmeasured one is 0.
	transferTimes [4]time.Duration
	// isOverloaded says that the last of those rounds lost updates for which the links had no room.
	isOverloaded bool
}

// backlogMeter observes a full node's downloads from the closing to its cut.
type backlogMeter struct {
	// backlogTime is the time for which the node's request windows were full.
	backlogTime time.Duration
	// queued holds the unresolved updates that, at the last poll, had their key and lacked only chunks that were on offer.
	queued lattice.Bits
	// arriving holds the unresolved updates that had their key and a source when the grace period ended.
	arriving lattice.Bits
}

// measureBacklog runs once per TransferPoll.
func (r *Round) measureBacklog(now time.Duration) {
	if !r.closedAt.IsSet() || r.holders.demand != nil {
		return
	}
	if r.downloads.backlog != priorityNone {
		r.backlogs.backlogTime += r.timing.TransferPoll()
	}
	r.backlogs.queued = r.getUnresolved()
	for slot := range r.backlogs.queued.All() {
		if participant := genesis.Participant(slot); r.downloads.required[participant] == 0 || r.deliveries.isStarved(participant) {
			r.backlogs.queued.Remove(slot)
		}
	}
	r.backlogs.arriving = r.advisor.transferMeter.overdue.Clone()
	for slot := range r.backlogs.arriving.All() {
		if r.entries[slot].state != stateRevealed || r.advisor.hasNoSource(now, genesis.Participant(slot)) {
			r.backlogs.arriving.Remove(slot)
		}
	}
}

// recordLoad runs at the end of the round. An outage, a refusal or a slow lab loses updates on idle links, which is no overload.
func (r *Round) recordLoad() {
	meter, history := &r.advisor.transferMeter, &r.machine.load
	// A round that accepts nothing can end before the first poll after the cut.
	if closedAt, isClosed := r.closedAt.Get(); isClosed && r.holders.demand != nil {
		r.advisor.measureTransfer(max(r.lastStep, closedAt), true)
	}
	if !meter.isDone || r.Consensus.GetTimely().IsEmpty() {
		return
	}
	copy(history.transferTimes[1:], history.transferTimes[:])
	history.transferTimes[0] = max(meter.sample, 1)
	// Small updates fit into the request windows, however slow the link is. Faulty labs cannot account for a third of the weight.
	history.isOverloaded = r.backlogs.backlogTime >= r.timing.Grace()/2 && r.sumLostWeight(r.backlogs.queued) > 0 ||
		3*r.sumLostWeight(r.backlogs.arriving) >= r.Config.TotalWeight()
}

func (r *Round) sumLostWeight(updates lattice.Bits) (weight int) {
	for slot := range updates.All() {
		if r.entries[slot].state != stateAccepted {
			weight += r.Config.Weight(genesis.Participant(slot))
		}
	}
	return weight
}

// GetPeriodRequest returns the period exponent that a full node requests in a round with config and state. It is the least one
// in whose period the recent transfers fit, and exceeds that of state only after an overloaded round.
func (m *Machine) GetPeriodRequest(tuning *timing.Parameters, config *genesis.Config, state certificate.PeriodState) uint8 {
	transferTime := slices.Max(m.load.transferTimes[:])
	if transferTime == 0 {
		return state.Exponent
	}
	var needed certificate.PeriodState
	for needed.Exponent < certificate.MaxPeriodExponent && !fitsPeriod(transferTime, tuning.GetSchedule(config, needed)) {
		needed.Exponent++
	}
	if m.load.isOverloaded {
		return needed.Exponent
	}
	return min(needed.Exponent, state.Exponent)
}

func fitsPeriod(transferTime time.Duration, schedule timing.Schedule) bool {
	return schedule.PublishMargin()+transferTime*5/4-schedule.Grace()*3/4 <= schedule.MaxPublishLead()
}
