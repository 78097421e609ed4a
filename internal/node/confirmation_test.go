package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// The node is cut off before it publishes, and its own timer still has 3 s left.
func TestUpdateOfACutOffNodeIsAnsweredByTheOutcome(t *testing.T) {
	for name, test := range map[string]struct {
		index    int
		outage   time.Duration
		expected error
	}{
		"full node returns in time":  {3, time.Second / 2, nil},
		"light node returns in time": {4, time.Second / 2, nil},
		"full node returns late":     {3, 10 * time.Second, node.ErrLate},
		"light node returns late":    {4, 10 * time.Second, node.ErrLate},
		"light node stays away":      {4, time.Minute, node.ErrUnconfirmed},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{Labs: 6, FullNodes: 4, Period: 20 * time.Second}, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				w.RunRound(1)
				lab := w.Labs[test.index]
				time.Sleep(lab.GetStatus().TimeToDeadline - 6*time.Second)
				heal := w.Partition(lab)
				time.Sleep(3 * time.Second)
				lab.MustPublish(2)
				start, healing := time.Now(), time.AfterFunc(test.outage, heal)
				defer healing.Stop()
				err := lab.ConfirmUpdate(w.Context, 2)
				if !errors.Is(err, test.expected) || time.Since(start) < min(test.outage, 45*time.Second) {
					t.Fatalf("the answer after %v is %v, expected %v after the outage of %v", time.Since(start), err, test.expected, test.outage)
				}
				if err == nil {
					requireAccepted(t, w, 2, lab)
				}
			})
		})
	}
}

func TestAdvisedUpdateIsConfirmedAtOnce(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 6, FullNodes: 4, Period: 20 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		status := w.Labs[4].GetStatus()
		time.Sleep(status.TimeToDeadline - status.PublishLead)
		start := time.Now()
		for _, lab := range w.Labs[3:5] {
			lab.MustPublish(2)
			w.Require(lab.ConfirmUpdate(w.Context, 2))
		}
		if heldTime := time.Since(start); heldTime > 10*time.Millisecond {
			t.Errorf("the answers took %v", heldTime)
		}
	})
}
