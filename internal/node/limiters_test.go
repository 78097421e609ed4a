package node

import (
	"testing"
	"testing/synctest"
	"time"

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
