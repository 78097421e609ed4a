package timing

import "time"

// AuditWait bounds the time for which the verdict on a complete update waits for other updates: 15 s.
func (s Schedule) AuditWait() time.Duration { return s.Scale(15 * time.Second) }

// AuditFlush is the time from the start of the grace period after which no verdict waits for other updates: 30 s.
func (s Schedule) AuditFlush() time.Duration { return s.Scale(30 * time.Second) }
