package timing

import "testing"

func TestAuditEndsWithinTheGracePeriod(t *testing.T) {
	checkInequalities(t, func(s Schedule) []inequality {
		return []inequality{
			{"the wait ends before the flush", s.AuditWait(), s.AuditFlush()},
			{"flushed verdicts spread before the cut", s.AuditFlush() + s.VerdictBatch() + s.Dissemination(), s.Grace()},
		}
	})
}
