package replica

// isOwnHeaderTimely reports whether the own header, which has been sent, is timely if the node stays connected. The time
// shows that only before the earliest honest deadline. Otherwise it needs evidence.
func (r *Replica) isOwnHeaderTimely() bool {
	round := r.round
	schedule := r.timing.GetSchedule(round.Config)
	margin := schedule.ConfirmationMargin()
	// A later deadline counts from the model certificate, which faulty nodes can give to one honest node first.
	isWithinPeriod := round.Round == 1 || r.closing.round+1 == round.Round && r.now+margin < r.closing.at+schedule.Period
	if isWithinPeriod && r.catchUp.IsBeforeEveryDeadline(r.now, margin) {
		return true
	}
	// If at most f deadline events lack the header after it has spread, those of f+1 honest nodes have it.
	return r.catchUp.CheckHeaderSpread(r.now) &&
		(round.consensus == nil || round.consensus.CountDeadlineEventsWithout(r.roster.Self) <= round.Config.FaultBound())
}
