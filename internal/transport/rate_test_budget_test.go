package transport

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

func TestRateTestsCannotOccupyALinkForAWholeRound(t *testing.T) {
	knownbug.ExpectFailure(t, "the node serves rate tests for", func(t *testing.T) {
		c := newCluster(t, 16, 4)
		c.startHost(0)
		var total time.Duration
		for lab := 4; lab < 8; lab++ {
			client := c.startHost(lab)
			for range int(peerRateTestLimit.Burst) {
				if test, err := client.StartRateTest(t.Context(), 0, false); err == nil {
					total += MaxRateTestDuration
					test.connection.close(ErrClosed)
				}
			}
		}
		if period := c.Config.Settings.Period(); total >= period {
			t.Errorf("the node serves rate tests for %v in a row, and a round takes %v", total, period)
		}
	})
}
