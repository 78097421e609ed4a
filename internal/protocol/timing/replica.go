package timing

import "time"

const (
	// TimerSaveInterval is the time between a full node's records of the time that is left to its deadline.
	TimerSaveInterval = 10 * time.Second
	// MinResumedTime is the least time from a restart to the deadline, in which the stored headers spread.
	MinResumedTime = 5 * time.Second
)

// MinTrainingTime is the least time from a model certificate to the next round's deadline: 60 s. A light node's half
// period starts only once it has the aggregate (journal/bugs/bug-light-nodes-lose-their-half-period.md).
func (s Schedule) MinTrainingTime() time.Duration {
	return s.Period/2 + min(s.LightTime.Truncate(time.Second), s.Period/2)
}

// MaxHeaderDelay is the time for which a submitted header waits for an own event before the neighbours get it: 283 ms.
func (s Schedule) MaxHeaderDelay() time.Duration { return s.Dissemination() / 3 }

// LastHeaderWindow is the time before the deadline in which a header has no time to spare for a slow repair: 2.95 s.
func (s Schedule) LastHeaderWindow() time.Duration { return s.HeaderSpread() + s.ClockTolerance() }
