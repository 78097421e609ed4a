package replica

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// Round 4 opens at 880 s, with its deadline at 1,000 s. Every neighbour reports that the next round has ended.
func TestDeadlineAndEstimate(t *testing.T) {
	schedule := timing.Schedule{Period: 2 * time.Minute, FullNodeCount: 4}
	for name, test := range map[string]struct {
		round                              uint64
		closing, decision, open            time.Duration // in seconds
		expectedDeadline, expectedEstimate time.Duration
	}{
		"a fast sync keeps the period":               {5, 1000, 1010, 1020, 1120, 1120},
		"without the closing the decision bounds it": {5, 0, 1010, 1020, 1130, 1070},
		"a late model leaves the first bound":        {5, 1000, 1010, 1500, 1560, 1120},
		"after an outage the neighbours advise":      {5, 1060, 1060, 1061, 1180, 0},
		"catch-up gives only an upper bound":         {7, 1000, 1010, 1300, 1420, 0},
	} {
		var timer deadlineTimer
		timer.OpenRound(880*time.Second, 4, schedule)
		if test.closing != 0 {
			timer.ObserveClosing(test.closing * time.Second)
		}
		timer.ObserveDecision(test.decision * time.Second)
		timer.OpenRound(test.open*time.Second, test.round, schedule)
		timer.SetReports(make([]time.Duration, 3))
		deadline, _ := timer.GetDeadline()
		estimate, _ := timer.EstimateDeadline()
		if deadline != test.expectedDeadline*time.Second || estimate != test.expectedEstimate*time.Second {
			t.Errorf("%s: deadline %v and estimate %v, expected %d and %d s", name, deadline, estimate, test.expectedDeadline, test.expectedEstimate)
		}
	}
}
