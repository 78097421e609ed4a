package node_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/node/wal"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// Labs 7 and 8 are light. Lab 8 never publishes in round 2, which therefore lasts until its deadline.
var keyShareOptions = nodetest.Options{Labs: 9, FullNodes: 7, Period: 2 * time.Minute, Timeout: 10 * time.Minute}

func publishInRound2(w *nodetest.Network, index int) *nodetest.Lab {
	w.StartAll()
	w.RunRound(1)
	w.Labs[index].MustPublish(2)
	return w.Labs[index]
}

// See journal/bugs/bug-stored-update-needs-its-lab.md.
func TestUploadedUpdateCountsWhateverHappensToItsLab(t *testing.T) {
	for name, fail := range map[string]func(*nodetest.Network, *nodetest.Lab){
		"power loss": func(_ *nodetest.Network, lab *nodetest.Lab) { lab.Kill() },
		"partition": func(w *nodetest.Network, lab *nodetest.Lab) {
			time.AfterFunc(lab.GetStatus().TimeToDeadline+time.Minute, w.Partition(lab, w.Labs[5]))
		},
	} {
		for role, index := range map[string]int{"full": 2, "light": 7} {
			t.Run(name+" of a "+role+" node", func(t *testing.T) {
				nodetest.Run(t, keyShareOptions, func(t *testing.T, w *nodetest.Network) {
					lab := publishInRound2(w, index)
					time.Sleep(2 * time.Second)
					fail(w, lab)
					requireAccepted(t, w, 2, lab)
				})
			})
		}
	}
}

func TestStoppedNodeExitsWithin5SecondsAndKeepsItsUpdate(t *testing.T) {
	killNodes := func(labs []*nodetest.Lab) {
		for _, lab := range labs {
			lab.Kill()
		}
	}
	for name, test := range map[string]struct {
		index     int
		afterStop func(w *nodetest.Network)
	}{
		"light node, then f full nodes fail": {7, func(w *nodetest.Network) { killNodes(w.Labs[1:3]) }},
		"light node, then f others fail":     {7, func(w *nodetest.Network) { killNodes(w.Labs[4:6]) }},
		"full node, then another fails":      {2, func(w *nodetest.Network) { killNodes(w.Labs[3:4]) }},
		"all full nodes lose their power": {7, func(w *nodetest.Network) {
			killNodes(w.Labs[:7])
			for _, lab := range w.Labs[:7] {
				lab.Start()
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, keyShareOptions, func(t *testing.T, w *nodetest.Network) {
				stopping, start := publishInRound2(w, test.index), time.Now()
				if w.Require(stopping.Drain(w.Context)); time.Since(start) > 5*time.Second {
					t.Errorf("Drain took %v, expected at most 5 s", time.Since(start))
				}
				stopping.Stop()
				test.afterStop(w)
				requireAccepted(t, w, 2, stopping)
			})
		})
	}
}

func TestNoNodeHasTheKeyOfAStoppedLabBeforeTheClosing(t *testing.T) {
	nodetest.Run(t, keyShareOptions, func(t *testing.T, w *nodetest.Network) {
		stopping := publishInRound2(w, 7)
		key := nodetest.Must(stopping.SealUpdate(2, nodetest.Must(stopping.EncodeUpdate(2, stopping.BuildUpdate(2, 0))))).Reveal.GetKey()
		countKeyHolders := func() (count int) {
			for _, lab := range w.Labs[:7] {
				if bytes.Contains(nodetest.Must(store.ReadWholeFile(lab.Disk, wal.FormatName(2))), key[:]) {
					count++
				}
			}
			return count
		}
		w.Require(stopping.Drain(w.Context))
		stopping.Stop()
		time.Sleep(w.Labs[0].GetStatus().TimeToDeadline - time.Second)
		if count := countKeyHolders(); count > 0 {
			t.Errorf("%d WALs have the key before the deadline", count)
		}
		if requireAccepted(t, w, 2, stopping); countKeyHolders() != 7 {
			t.Errorf("%d WALs have the key after the decision, expected 7", countKeyHolders())
		}
	})
}

func TestNodeThatReachesOnlyFHoldersDoesNotCallItsUpdateStored(t *testing.T) {
	nodetest.Run(t, keyShareOptions, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		stopping := w.Labs[7]
		heal := w.Partition(stopping, w.Labs[0], w.Labs[2])
		stopping.MustPublish(2)
		ctx, cancel := context.WithTimeout(w.Context, 8*time.Second)
		defer cancel()
		w.RequireErrorIs(stopping.Drain(ctx), node.ErrUndelivered)
		heal()
		w.Require(stopping.Drain(w.Context))
		stopping.Stop()
		requireAccepted(t, w, 2, stopping)
	})
}

// See journal/bugs/bug-stopping-node-abandons-its-update.md.
func TestTwoFullNodesThatStopTogetherKeepBothUpdates(t *testing.T) {
	nodetest.Run(t, keyShareOptions, func(t *testing.T, w *nodetest.Network) {
		stopping, results := []*nodetest.Lab{publishInRound2(w, 1), w.Labs[2]}, make(chan error)
		stopping[1].MustPublish(2)
		for _, lab := range stopping {
			go func() {
				err := lab.Drain(w.Context)
				lab.Stop()
				results <- err
			}()
		}
		w.Require(<-results)
		w.Require(<-results)
		requireAccepted(t, w, 2, stopping[0])
		requireAccepted(t, w, 2, stopping[1])
	})
}
