package replica

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/roundclock"
)

// startTimer gives the round that has just opened its initial deadline, which is an upper bound of the network's.
// Round 1 waits for a quorum's online notes. A round that opens again keeps its earlier deadline.
func (r *Replica) startTimer() {
	r.round.openedAt = r.now
	if number := r.round.Round; number > 1 {
		at, basis := r.closing.GetDeadline(r.now, number, r.getSchedule())
		r.catchUp.SetDeadline(r.now, at, basis)
	}
	r.resumeTimer()
	r.followDeadline()
	// If an earlier process has published, the round may have closed early.
	r.closing.OpenRound(r.now, r.round.Round, r.round.deadline.IsDue(r.now) || r.signer.GetOwnHeader() != nil, r.timing)
}

func (r *Replica) recordInput(now time.Duration) {
	r.now = now
	r.closing.RecordInput(now, r.timing)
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

// followLag postpones a full node's deadline while its CPU is saturated. Updates that were published as advised are then
// still being encoded, and their headers are still spreading (journal/bugs/bug-headers-late-on-saturated-hosts.md).
func (r *Replica) followLag() {
	round := r.round
	if round == nil || round.consensus == nil {
		return
	}
	if round.consensus.Load.FallbackLag = r.catchUp.GetLag(); round.state == stateOpen {
		round.postponement = r.getSchedule().DeadlinePostponement(max(round.consensus.GetLag(), r.catchUp.GetLag()))
		round.consensus.PostponeDeadline(r.now, round.postponement)
	}
}

// isPastDeadline reports whether the open round's postponed deadline has come.
func (r *Replica) isPastDeadline() bool {
	return r.round.state > stateOpen || r.round.deadline.IsDue(r.now-r.round.postponement)
}

// observeClosing takes a quorum's signatures that the open round is closed.
func (r *Replica) observeClosing(basis roundclock.Basis) {
	if r.enterState(stateDeadline); !r.isClosed() {
		r.closing.RecordClosing(r.now, r.round.Round, basis)
		r.emit(Event{Kind: EventClosing, Round: r.round.Round})
	}
}

func (r *Replica) isClosed() bool { return r.closing.Round == r.round.Round }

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
	return r.round.Period()
}
