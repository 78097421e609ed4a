package consensus

import (
	"testing"
	"time"
)

// An update that is published over 250 ms after the deadline must not count because of a short pause, such as a slow fsync.
func TestPauseDelaysTheDeadlineEventOnlyForItsRecovery(t *testing.T) {
	const millisecond = time.Millisecond
	// The times are relative to the deadline.
	for _, test := range []struct{ pauseStart, pauseEnd, expected time.Duration }{
		{-2300 * millisecond, -300 * millisecond, 0},
		{-2 * time.Second, time.Second, 1200 * millisecond},
		{-20 * time.Second, time.Second, 4 * time.Second},
		{-300 * millisecond, 100 * millisecond, 100 * millisecond},
	} {
		node := newCluster(t, 4, 4, nil).nodes[0]
		now := testPeriod + test.pauseStart
		node.Tick(now)
		node.ExpectTick(now, now)
		for now = testPeriod + test.pauseEnd; now < 2*testPeriod; now += 100 * millisecond {
			node.Tick(now)
			if node.Ready(); node.GetPhase() != PhaseOpen {
				break
			}
			node.ExpectTick(now, now)
		}
		if actual := now - testPeriod; actual != test.expected {
			t.Errorf("%+v: the deadline is marked at %v", test, actual)
		}
	}
}
