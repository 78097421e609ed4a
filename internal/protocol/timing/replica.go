package timing

import "time"

// MinTrainingTime is the least time from a round's opening to its deadline: 60 s.
func (s Schedule) MinTrainingTime() time.Duration { return s.Period / 2 }

// ClosingTolerance is how long after its own deadline a connected node learns that the round has closed: 3.4 s.
func (s Schedule) ClosingTolerance() time.Duration { return 4 * s.Dissemination() }

// MinObservationTime is the time for which a node must have seen a round open to know that it has not joined after the closing: 30 s.
func (s Schedule) MinObservationTime() time.Duration { return s.MinTrainingTime() / 2 }
