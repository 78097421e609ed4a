package replica

import (
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
)

// headerOutput tracks the own header from its release until the driver has sent it.
type headerOutput uint8

const (
	headerNotPending headerOutput = iota
	// headerAwaitsGossip: gossip has yet to flush an own event with the header.
	headerAwaitsGossip
	// headerQueued: the next result of Ready has the header.
	headerQueued
	// headerReturned: the previous result of Ready had the header.
	headerReturned
)

// trackOwnHeader detects the output of gossip that sends the own header: a flush after its event, or its relay.
func (r *Replica) trackOwnHeader(ready *gossip.Ready) {
	round := r.round
	if round.headerOutput != headerAwaitsGossip {
		return
	}
	tip := round.consensus.GetGraph().GetTip(round.consensus.GetSelf())
	isFlushed := tip != nil && tip.View.AtLeast(lattice.Accept).Has(lattice.Slot(r.roster.Self)) && len(ready.Messages) > 0
	if isFlushed || slices.ContainsFunc(ready.DelayedHeaders, func(header certificate.Header) bool { return header.Participant == r.roster.Self }) {
		round.headerOutput = headerQueued
	}
}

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
	round := r.round
	if round == nil || round.headerOutput == headerAwaitsGossip {
		return
	}
	// r.now precedes the fsyncs of this Ready, which delay the header.
	if round.headerOutput == headerQueued {
		round.headerOutput = headerReturned
		return
	}
	round.headerOutput = headerNotPending
	if !round.isHeaderConfirmed && !round.awaitsTable && round.permission != signer.PermitNothing && r.signer.GetOwnHeader() != nil {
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
		// Receipts would be as late as the read-back, and would load the full nodes just before their deadline.
		round.awaitsTable = !r.catchUp.HasTimeForReadBack(r.now)
		return !round.awaitsTable
	}
	// If at most f deadline events lack the header after it has spread, those of f+1 honest nodes have it.
	return r.catchUp.CheckHeaderSpread(r.now, spreadDelay) &&
		(round.consensus == nil || round.consensus.CountDeadlineEventsWithout(r.roster.Self) <= round.Config.FaultBound())
}
