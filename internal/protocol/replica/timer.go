package replica

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// closing is when the node first had a quorum's signatures that a round is closed. It learns that late but never early.
type closing struct {
	round uint64
	// certifiedAt is when it learned of the round's model certificate, with which the signers have opened the next round.
	at, certifiedAt time.Duration
	// mayBeLate says that the node may have learned of either much later than the others.
	mayBeLate bool
}

// getDeadline returns the initial deadline of a round that opens at now. needsSamples says that it may be late.
// It does not depend on when this node got the model: faulty nodes can close a round at the earliest honest deadline.
func (c closing) getDeadline(now time.Duration, round uint64, schedule timing.Schedule) (at time.Duration, needsSamples bool) {
	if c.round+1 != round {
		return now + schedule.Period, true
	}
	return max(c.at+schedule.Period, c.certifiedAt+schedule.MinTrainingTime()), c.mayBeLate
}

// startTimer gives the round that has just opened its initial deadline, which is an upper bound of the network's.
// Round 1 waits for a quorum's online notes. A round that opens again keeps its earlier deadline.
func (r *Replica) startTimer() {
	if number := r.round.Round; number > 1 {
		at, needsSamples := r.closing.getDeadline(r.now, number, r.timing.GetSchedule(r.round.Config))
		r.catchUp.SetDeadline(r.now, at, needsSamples && r.round.Config.AcceptsUpdates())
	}
	r.resumeTimer()
	// The round may have closed before it opened here, also early if an earlier process has published.
	if r.followDeadline(); r.closing.round+1 != r.round.Round || r.round.deadline.IsDue(r.now) || r.signer.GetOwnHeader() != nil {
		r.round.resumedAt = machine.At(r.now)
	}
}

// recordInput takes the time of a peer's input. A connected node is never idle, because it samples its neighbours,
// also if one sample goes to a silent one.
func (r *Replica) recordInput(now time.Duration) {
	if r.round != nil && r.lastInputAt.IsDue(now-r.timing.IdleTimeout-r.timing.MaintenanceInterval) {
		r.round.resumedAt = machine.At(now)
	}
	r.now, r.lastInputAt = now, machine.At(now)
}

// hasJustResumed reports whether the node may still be receiving what it has missed in the open round.
func (r *Replica) hasJustResumed() bool {
	return r.round != nil && r.round.resumedAt.IsSet() && !r.round.resumedAt.IsDue(r.now-r.timing.CallTimeout)
}

// followDeadline gives the open round the deadline, which samples of other full nodes may have lowered.
func (r *Replica) followDeadline() {
	round, deadline := r.round, r.catchUp.GetDeadline()
	if at, isSet := deadline.Get(); isSet && deadline != round.deadline {
		if round.deadline, r.lastDeadline = deadline, deadline; round.consensus != nil {
			round.consensus.SetDeadline(at)
		}
	}
}

// observeClosing takes a quorum's signatures that the open round is closed.
func (r *Replica) observeClosing() {
	if r.enterState(stateDeadline); !r.isClosed() {
		r.closing = closing{round: r.round.Round, at: r.now, mayBeLate: r.round.state == stateDecided || r.hasJustResumed()}
		r.emit(Event{Kind: EventClosing, Round: r.round.Round})
	}
}

func (r *Replica) isClosed() bool { return r.closing.round == r.round.Round }

// GetDeadline returns the deadline of the last round that has had one.
func (r *Replica) GetDeadline() (at time.Duration, isRunning bool) { return r.lastDeadline.Get() }

// getTimeToDeadline returns the round period until the timer of round 1 starts.
func (r *Replica) getTimeToDeadline() time.Duration {
	if r.round.state > stateOpen {
		return 0
	}
	if deadline, isRunning := r.round.deadline.Get(); isRunning {
		return max(deadline-r.now, 0)
	}
	return r.round.Config.Settings.Period()
}
