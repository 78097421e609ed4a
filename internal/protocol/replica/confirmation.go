package replica

import "github.com/jinhollow/jinhollow/internal/protocol/signer"

// getConfirmedRound returns the open round if its update may be answered with 202 before the table, and otherwise 0.
func (r *Replica) getConfirmedRound() uint64 {
	if r.round == nil || !r.round.isHeaderConfirmed {
		return 0
	}
	return r.round.Round
}

// confirmHeader applies isOwnHeaderTimely once the header has been sent. That the node's own DAG finds it timely would
// not suffice: faulty nodes can hide their deadline events from the others.
func (r *Replica) confirmHeader() {
	if round := r.round; round != nil && !round.isHeaderConfirmed && round.permission != signer.PermitNothing && r.signer.GetOwnHeader() != nil {
		round.isHeaderConfirmed = r.isOwnHeaderTimely()
	}
}

// isOwnHeaderTimely reports whether the own header, which has been sent, is timely if the node stays connected. The time
// shows that only before the earliest honest deadline. Otherwise it needs evidence.
func (r *Replica) isOwnHeaderTimely() bool {
	round := r.round
	schedule := r.timing.GetSchedule(round.Config)
	lag := r.catchUp.GetLag()
	if round.consensus != nil {
		lag = max(lag, round.consensus.GetLag())
	}
	// On saturated CPUs a header spreads as slowly as a verdict.
	spreadDelay := schedule.SaturationDelay(lag)
	margin := schedule.ConfirmationMargin() + spreadDelay
	// A later deadline counts from the model certificate, which faulty nodes can give to one honest node first.
	isWithinPeriod := round.Round == 1 || r.closing.round+1 == round.Round && r.now+margin < r.closing.at+schedule.Period
	if isWithinPeriod && r.catchUp.IsBeforeEveryDeadline(r.now, margin) {
		return true
	}
	// If at most f deadline events lack the header after it has spread, those of f+1 honest nodes have it.
	return r.catchUp.CheckHeaderSpread(r.now, spreadDelay) &&
		(round.consensus == nil || round.consensus.CountDeadlineEventsWithout(r.roster.Self) <= round.Config.FaultBound())
}
