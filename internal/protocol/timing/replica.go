package timing

import "time"

const (
	// TimerSaveInterval is the time between a full node's records of the time that is left to its deadline.
	TimerSaveInterval = 10 * time.Second
	// MinResumedTime is the least time from a restart to the deadline, in which the stored headers spread.
	MinResumedTime = 5 * time.Second
)

// MinTrainingTime is the least time from a model certificate to the next round's deadline: 60 s.
func (s Schedule) MinTrainingTime() time.Duration { return s.Period / 2 }

// ConfirmationMargin is the time before its deadline from which a node confirms an update only by the certified table: 2.95 s.
func (s Schedule) ConfirmationMargin() time.Duration { return s.HeaderSpread() + s.ClockTolerance() }
