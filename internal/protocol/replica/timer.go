package replica

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// deadlineTimer keeps the deadlines of consecutive rounds.
//
// A round's deadline is one period after the previous round closed, and at least MinTrainingTime after it opened.
// A node learns both moments from a quorum's signatures, late but never early. So its own deadline is an upper bound
// of the network's, and is the only one that it acts on or reports. If it knows that it learned them on time, it has
// a lower bound too. The neighbours' unsigned reports only choose the trainer's estimate between the two.
type deadlineTimer struct {
	round    uint64
	schedule timing.Schedule
	openedAt time.Duration
	// earliest and latest bound the network's deadline.
	earliest, latest machine.Deadline
	reported         machine.Deadline
	// closedAt is when the node learned that the round has closed, and earliestNext bounds the next deadline.
	closedAt, earliestNext machine.Deadline
}

// OpenRound starts the timer of round, except that of round 1, which waits for Start. A round that opens again keeps its timer.
func (t *deadlineTimer) OpenRound(now time.Duration, round uint64, schedule timing.Schedule) {
	if round == t.round {
		return
	}
	previous := *t
	*t = deadlineTimer{round: round, schedule: schedule, openedAt: now}
	if closedAt, isClosed := previous.closedAt.Get(); isClosed && previous.round+1 == round {
		t.latest = machine.At(max(closedAt+schedule.Period, now+schedule.MinTrainingTime()))
		if previous.schedule.Period == schedule.Period {
			t.earliest = previous.earliestNext
		}
	} else if round > 1 {
		t.Start(now)
	}
}

// Start sets the deadline to one period from now, unless it is set.
func (t *deadlineTimer) Start(now time.Duration) { t.latest.Arm(now + t.schedule.Period) }

// GetDeadline returns the node's own deadline.
func (t *deadlineTimer) GetDeadline() (at time.Duration, isRunning bool) { return t.latest.Get() }

// EstimateDeadline returns when the network will stop accepting updates. It informs only the trainer.
func (t *deadlineTimer) EstimateDeadline() (at time.Duration, isRunning bool) {
	estimate := t.latest
	if reported, isReported := t.reported.Get(); isReported {
		earliest, _ := t.earliest.Get()
		estimate.Arm(max(reported, earliest))
	}
	return estimate.Get()
}

// SetReports replaces the deadlines that the neighbours report for the open round, unless there are none. It sorts deadlines.
func (t *deadlineTimer) SetReports(deadlines []time.Duration) {
	if slices.Sort(deadlines); len(deadlines) > 0 {
		t.reported = machine.At(deadlines[len(deadlines)/2])
	}
}

// ObserveClosing records the time at which the node learned that a quorum has passed its deadline.
func (t *deadlineTimer) ObserveClosing(at time.Duration) {
	if !t.closedAt.IsSet() && t.isOnTime(at, t.schedule.ClosingTolerance()) {
		t.earliestNext = machine.At(at + t.schedule.Period)
	}
	t.closedAt.Arm(at)
}

// ObserveDecision records the round's decision certificate, which proves that it has closed and precedes the next opening.
func (t *deadlineTimer) ObserveDecision(now time.Duration) {
	if t.isOnTime(now, t.schedule.Grace()+2*t.schedule.ClosingTolerance()) {
		earliest, _ := t.earliestNext.Get()
		t.earliestNext = machine.At(max(earliest, now+t.schedule.MinTrainingTime()))
	}
	t.closedAt.Arm(now)
}

// isOnTime reports whether no outage of this node delayed the news of a step that follows the deadline by at most maxDelay.
func (t *deadlineTimer) isOnTime(at, maxDelay time.Duration) bool {
	if earliest, isSet := t.earliest.Get(); isSet && at <= earliest+maxDelay {
		return true
	}
	hasSeenRoundOpen := t.round == 1 || at-t.openedAt >= t.schedule.MinObservationTime()
	return hasSeenRoundOpen && !t.latest.IsDue(at-maxDelay)
}

// IsClosed reports whether the node has a quorum's signatures that the round is closed.
func (t *deadlineTimer) IsClosed() bool { return t.closedAt.IsSet() }
