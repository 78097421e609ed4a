package transport

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

func TestRateTestsCannotOccupyALinkForAWholeRound(t *testing.T) {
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
}

// 200 members request a test every requestInterval for two hours, and run each to its limit.
func TestRateTestsLeaveMostOfEveryRoundToPayloads(t *testing.T) {
	const periodSeconds, maxBusySeconds = 120, 25
	for _, requestInterval := range []int{1, 5, 7, 10, 14, 60} {
		host, peerBudgets := new(Host), make([]resource.Bucket, 200)
		isBusy, busyUntil, busySeconds, acceptedCount := make([]bool, 7200), time.Duration(0), 0, 0
		for second := range isBusy {
			now := time.Duration(second) * time.Second
			if second%requestInterval == 0 && host.admitRateTest(now, &peerBudgets[acceptedCount]) == testAccepted {
				busyUntil, acceptedCount = now+MaxRateTestDuration, acceptedCount+1
			}
			if isBusy[second] = now < busyUntil; isBusy[second] {
				busySeconds++
			}
			if second >= periodSeconds && isBusy[second-periodSeconds] {
				busySeconds--
			}
			if busySeconds > maxBusySeconds {
				t.Fatalf("requestInterval %d: tests run for %d of the %d s before %v", requestInterval, busySeconds, periodSeconds, now)
			}
		}
		if acceptedCount < 60 {
			t.Errorf("requestInterval %d: %d tests were accepted, expected at least 60", requestInterval, acceptedCount)
		}
	}
}

func TestFoundersCanMeasureEachOtherAtOnce(t *testing.T) {
	host := &Host{options: Options{ServesOnlyRateTests: true}}
	for index := range int(hostRateTestLimit.Burst) {
		if answer := host.admitRateTest(time.Duration(index)*time.Second, new(resource.Bucket)); answer != testAccepted {
			t.Fatalf("test %d has the answer %d", index, answer)
		}
	}
}
