package catchup

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// spreadCheck looks for evidence that the own header is timely, when the time does not show it.
type spreadCheck struct {
	startTime machine.Deadline
	// A receipt is the reply of a full node that holds the header before its deadline. f+1 of a quorum's are honest.
	hasRequestedReceipts, hasReceipts bool
}

// IsBeforeEveryDeadline is IsBeforeDeadline, and also requires that nothing indicates an earlier deadline at another node.
// One honest deadline event and f faulty ones close the round, but only f+1 samples lower the own deadline.
func (m *Machine) IsBeforeEveryDeadline(now, margin time.Duration) bool {
	c := &m.clock
	return !c.needsSamples && !c.earliestBound.IsDue(now+margin-m.getSchedule().ClockTolerance()) && m.IsBeforeDeadline(now, margin)
}

// CheckHeaderSpread reports whether the own header, which has been sent, has reached the honest full nodes. The check starts
// at the first call that precedes the deadline by ConfirmationMargin. After DeliverHeader it needs a quorum's receipts,
// which also prove the header timely. Otherwise it needs only time, and the caller's DAG has the deadline events.
// spreadDelay lengthens that time once for the header, and once for the events.
func (m *Machine) CheckHeaderSpread(now, spreadDelay time.Duration) bool {
	check, schedule := &m.round.spreadCheck, m.getSchedule()
	if !check.startTime.IsSet() && m.IsBeforeDeadline(now, schedule.ConfirmationMargin()) {
		check.startTime = machine.At(now)
	}
	if m.round.header != nil {
		return check.hasReceipts
	}
	return check.startTime.IsDue(now-schedule.HeaderFeedback()-2*spreadDelay) && m.IsBeforeDeadline(now, 0)
}

// collectReceipts extends the read-back to a quorum. It waits for HeaderSpread, because a callee that lacks the header signs an event for it.
func (m *Machine) collectReceipts() {
	check := &m.round.spreadCheck
	if m.round.header != nil && !check.hasRequestedReceipts && check.startTime.IsDue(m.now-m.getSchedule().HeaderSpread()) {
		request := encodeHeaderSubmission(*m.round.header)
		m.round.readBackTime.Clear()
		m.round.readBack.Cancel()
		check.hasRequestedReceipts, m.round.readBack = true, m.queries.Start(&query{
			Peers: m.clock.role.OrderPeers(), Required: m.clock.role.GetQuorumSize(), BuildRequest: func() []byte { return request },
			Accept: func(_ genesis.Participant, reply *Input) bool {
				return reply != nil && reply.hadHeaders && reply.progress.GetOpenRound() == m.round.number && reply.progress.GetDeadlineMilliseconds() > 0
			},
			Finish: func() { check.hasReceipts = true },
		})
	}
	if check.hasRequestedReceipts && (m.clock.deadline.IsDue(m.now) || m.isRoundDecided()) {
		m.round.readBack.Cancel()
	}
}
