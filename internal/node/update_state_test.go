package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// The node is cut off before it publishes, and its own timer still has 3 s left.
func TestUpdateOfACutOffNodeIsQueuedUntilTheTableDecidesIt(t *testing.T) {
	for name, test := range map[string]struct {
		index    int
		outage   time.Duration
		expected error
	}{
		"full node returns in time":  {3, time.Second / 2, nil},
		"light node returns in time": {4, time.Second / 2, nil},
		"full node returns late":     {3, 10 * time.Second, node.ErrLate},
		"light node returns late":    {4, 10 * time.Second, node.ErrLate},
		"light node stays away":      {4, time.Minute, node.ErrLate},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{Labs: 6, FullNodes: 4, Period: 20 * time.Second}, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				w.RunRound(1)
				lab := w.Labs[test.index]
				time.Sleep(lab.GetStatus().TimeToDeadline - 6*time.Second)
				heal := w.Partition(lab)
				time.Sleep(3 * time.Second)
				start := time.Now()
				header := lab.MustPublish(2)
				if state, err := lab.GetUpdateState(header); state != node.UpdateQueued || time.Since(start) > 10*time.Millisecond {
					t.Fatalf("the state after %v is %q with error %v, expected %q at once", time.Since(start), state, err, node.UpdateQueued)
				}
				time.Sleep(test.outage)
				heal()
				w.Require(lab.WaitForDecision(w.Context, 2))
				state, err := lab.GetUpdateState(header)
				if !errors.Is(err, test.expected) || (state == node.UpdateAccepted) != (err == nil) {
					t.Fatalf("the state is %q with error %v, expected error %v", state, err, test.expected)
				}
				if err == nil {
					requireAccepted(t, w, 2, lab)
				}
			})
		})
	}
}
