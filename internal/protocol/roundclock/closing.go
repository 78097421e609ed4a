package roundclock

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// Basis says from what a deadline derives.
type Basis uint8

// The values of Basis.
const (
	Observed  Basis = iota // from steps of the previous round that the node saw when the others did
	Estimated              // from the opening, or from steps of which it may have learned late; samples must confirm it
)

// Closing records when the node learned that a round is closed, which is late but never early.
type Closing struct {
	// Round is the last round that the node has seen close.
	Round uint64
	// certifiedAt is when it learned of the round's model certificate, with which the signers have opened the next round.
	closedAt, certifiedAt time.Duration
	basis                 Basis
	// catchUpEnd is until when the node may be receiving what it has missed in the open round.
	catchUpEnd  time.Duration
	lastInputAt machine.Deadline
}

// GetDeadline returns the initial deadline of a round that opens at now. It does not depend on when this node got the
// model: faulty nodes can close a round at the earliest honest deadline.
func (c *Closing) GetDeadline(now time.Duration, round uint64, schedule timing.Schedule) (time.Duration, Basis) {
	if c.Round+1 != round {
		return now + schedule.Period, Estimated
	}
	return max(c.closedAt+schedule.Period, c.certifiedAt+schedule.MinTrainingTime()), c.basis
}

// OpenRound takes the opening of round. mayHaveClosed says that the other nodes may have closed it before.
func (c *Closing) OpenRound(now time.Duration, round uint64, mayHaveClosed bool, tuning *timing.Parameters) {
	if c.catchUpEnd = 0; mayHaveClosed || c.Round+1 != round {
		c.catchUpEnd = now + tuning.CallTimeout
	}
}

// RecordInput takes the time of a peer's input. A connected node is never idle, because it samples its neighbours.
func (c *Closing) RecordInput(now time.Duration, tuning *timing.Parameters) {
	if c.lastInputAt.IsDue(now - tuning.IdleTimeout - tuning.MaintenanceInterval) {
		c.catchUpEnd = now + tuning.CallTimeout
	}
	c.lastInputAt = machine.At(now)
}

// RecordClosing takes the first proof that round is closed. basis is Estimated if that is its decision.
func (c *Closing) RecordClosing(now time.Duration, round uint64, basis Basis) {
	c.Round, c.closedAt, c.basis = round, now, basis
	c.RecordCertificate(now)
}

// RecordCertificate takes the arrival of a model certificate.
func (c *Closing) RecordCertificate(now time.Duration) {
	if c.certifiedAt = now; now < c.catchUpEnd {
		c.basis = Estimated
	}
}
