package timing

import "time"

// MaxHeaderDelay is the time for which a submitted header waits for an own event before the neighbours get it: 283 ms.
func (s Schedule) MaxHeaderDelay() time.Duration { return s.Dissemination() / 3 }

// HeaderFeedback is the time from a full node's header until it has every honest deadline event that lacks the header: 2.1 s.
func (s Schedule) HeaderFeedback() time.Duration { return s.HeaderSpread() + s.Dissemination() }
