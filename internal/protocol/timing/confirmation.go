package timing

import "time"

// MaxHeaderDelay is the time for which a submitted header waits for an own event before the neighbours get it: 283 ms.
func (s Schedule) MaxHeaderDelay() time.Duration { return s.Dissemination() / 3 }
