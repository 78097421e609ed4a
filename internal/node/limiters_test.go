package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
)

func TestCostDelaysOnlyItsSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiters peerLimiters
		start := time.Now()
		limiters.charge(1, 5*replica.MaxCostPerSecond)
		if err := limiters.wait(t.Context(), 2, 1); err != nil || time.Since(start) > 0 {
			t.Errorf("another sender waits for %v (error: %v)", time.Since(start), err)
		}
		if err := limiters.wait(t.Context(), 1, 1); err != nil || time.Since(start) < 4*time.Second {
			t.Errorf("the sender waits for %v (error: %v)", time.Since(start), err)
		}
	})
}

func TestPenaltyDoublesAndIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiters peerLimiters
		measureWait := func(id genesis.Participant) time.Duration {
			start := time.Now()
			if err := limiters.wait(t.Context(), id, 1); err != nil {
				t.Fatal(err)
			}
			return time.Since(start)
		}
		for index, step := range []struct{ pauseSeconds, expectedSeconds time.Duration }{
			{0, 1}, {0, 2}, {0, 4}, {31, 8}, {0, 16}, {0, 32}, {0, 32}, {32, 1},
		} {
			time.Sleep(step.pauseSeconds * time.Second)
			// The messages that are queued at a disconnection are reported too.
			limiters.penalties.impose(1)
			limiters.penalties.impose(1)
			if other, own := measureWait(2), measureWait(1); other != 0 || own != step.expectedSeconds*time.Second {
				t.Errorf("penalty %d delays its peer by %v and another by %v, expected %d s and 0", index, own, other, step.expectedSeconds)
			}
		}
	})
}
