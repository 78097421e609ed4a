package transport

import (
	"errors"
	"testing"
)

func TestRateTestsOfOnePeerAreBounded(t *testing.T) {
	c := newCluster(t, 4, 4)
	c.startHost(0)
	client := c.startHost(1)
	var previous *RateTest
	for index := range int(peerRateTestLimit.Burst) {
		test, err := client.StartRateTest(t.Context(), 0, index%2 == 0)
		if err != nil {
			t.Fatalf("test %d: %v", index, err)
		}
		if previous != nil {
			<-previous.connection.ctx.Done()
		}
		if test.connection.ctx.Err() != nil {
			t.Fatalf("test %d ended together with the previous one, expected it to replace that", index)
		}
		previous = test
	}
	if _, err := client.StartRateTest(t.Context(), 0, false); !errors.Is(err, ErrRateTestRefused) {
		t.Errorf("error = %v, expected ErrRateTestRefused", err)
	}
	if _, err := c.startHost(2).StartRateTest(t.Context(), 0, false); err != nil {
		t.Errorf("another peer's test: %v", err)
	}
}
