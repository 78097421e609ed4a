package timing

import "time"

// VerdictBatch bounds the time for which a node holds back a verdict that can complete the round: 3.75 s.
func (s Schedule) VerdictBatch() time.Duration { return s.Scale(3750 * time.Millisecond) }
