package node_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

func requireAccepted(t *testing.T, w *nodetest.Network, round uint64, lab *nodetest.Lab) {
	t.Helper()
	w.WaitForRound(round)
	table := nodetest.Must(w.Labs[0].GetRound(round)).Decision.Table
	if !slices.Contains(table.Accepted(), genesis.Participant(lab.Index)) {
		t.Fatalf("round %d has %v for lab %d", round, table[lab.Index].Kind, lab.Index)
	}
}

// The node is not started again, so its key comes from the shares.
func TestCleanStopAfterTheAcknowledgementKeepsTheUpdate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for name, test := range map[string]struct {
		index                  int
		period, beforeDeadline time.Duration
		closesEarly            bool
		maxDuration            time.Duration
	}{
		"full node at the deadline":   {3, 20 * time.Second, time.Second / 2, false, 5 * time.Second},
		"light node at the deadline":  {4, 20 * time.Second, time.Second / 2, false, 5 * time.Second},
		"early closing":               {4, 2 * time.Minute, 100 * time.Second, true, 5 * time.Second},
		"far deadline":                {4, 4 * time.Minute, 3 * time.Minute, false, 5 * time.Second},
		"far deadline, early closing": {4, 6 * time.Minute, 5 * time.Minute, true, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			options := nodetest.Options{Labs: 6, FullNodes: 4, Period: test.period, Timeout: 10 * time.Minute}
			nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				w.RunRound(1)
				stopping := w.Labs[test.index]
				for _, lab := range w.Labs[:5] {
					lab.MustPublish(2)
				}
				time.Sleep(stopping.GetStatus().TimeToDeadline - test.beforeDeadline)
				if last := w.Labs[5]; test.closesEarly {
					time.AfterFunc(time.Second/2, func() { _, _ = last.PublishVariant(2, 0) })
				}
				start := time.Now()
				w.Require(stopping.Drain(w.Context))
				if duration := time.Since(start); duration > test.maxDuration {
					t.Errorf("Drain took %v, expected at most %v", duration, test.maxDuration)
				}
				stopping.Stop()
				requireAccepted(t, w, 2, stopping)
			})
		})
	}
}

func TestDrainRefusesUpdatesAndIsBounded(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 7, FullNodes: 4, Period: 20 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		measureDrain := func(ctx context.Context, lab *nodetest.Lab, expected error) time.Duration {
			start := time.Now()
			w.RequireErrorIs(lab.Drain(ctx), expected)
			return time.Since(start)
		}
		w.RunRound(1)
		// One full node is too few to store an update.
		for _, lab := range w.Labs[1:4] {
			lab.Stop()
		}
		w.Labs[5].MustPublish(2)
		w.Labs[6].MustPublish(2)
		if duration := measureDrain(w.Context, w.Labs[4], nil); duration > 0 {
			t.Errorf("Drain took %v without an update", duration)
		}
		if _, err := w.Labs[4].PublishVariant(2, 0); !errors.Is(err, node.ErrNotSigning) {
			t.Errorf("a draining node answers an update with %v, expected %v", err, node.ErrNotSigning)
		}
		secondSignal, cancel := context.WithTimeout(w.Context, time.Second)
		defer cancel()
		if duration := measureDrain(secondSignal, w.Labs[5], node.ErrUndelivered); duration != time.Second {
			t.Errorf("Drain took %v with a context that ended after 1s", duration)
		}
		if duration := measureDrain(w.Context, w.Labs[6], node.ErrUndelivered); duration > 40*time.Second || w.Labs[6].GetStatus().Phase != node.PhaseStalled {
			t.Errorf("without a quorum Drain took %v, and ended in phase %s", duration, w.Labs[6].GetStatus().Phase)
		}
	})
}

func TestDrainReportsTheUpdateThatADiskFailureHolds(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		lab := w.Labs[0]
		lab.MustPublish(1)
		lab.Disk.SetWriteError(syscall.ENOSPC)
		w.Labs[1].MustPublish(1)
		w.WaitForNotSigningReason(lab, syscall.ENOSPC.Error())
		w.RequireErrorIs(lab.Drain(w.Context), node.ErrUndelivered)
		_ = lab.Kill()
	})
}

func TestDrainDirectlyAfterARestartKeepsTheUpdate(t *testing.T) {
	for name, index := range map[string]int{"full node": 3, "light node": 4} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{Labs: 6, FullNodes: 4, Period: 20 * time.Second}, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				w.RunRound(1)
				for _, lab := range w.Labs[:5] {
					lab.MustPublish(2)
				}
				stopping := w.Labs[index]
				stopping.Stop()
				stopping.Start()
				w.Require(stopping.Drain(w.Context))
				stopping.Stop()
				requireAccepted(t, w, 2, stopping)
			})
		})
	}
}

func TestDrainOfAnIsolatedNodeEndsBeforeTheDeadline(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		lab := w.Labs[4]
		lab.MustPublish(1)
		for _, stopped := range w.Labs {
			stopped.Stop()
		}
		lab.Start()
		start := time.Now()
		if w.RequireErrorIs(lab.Drain(w.Context), node.ErrUndelivered); time.Since(start) > 10*time.Second {
			t.Errorf("Drain took %v, expected at most 10s", time.Since(start))
		}
	})
}

func TestUpdateWhoseHeaderWasNotStoredIsNotPublished(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		var failsWAL atomic.Bool
		lab := w.Labs[0]
		lab.Start(func(options *node.Options) {
			options.FS = disk.Inject(options.FS, func(operation, name string) error {
				if operation == "write" && strings.HasPrefix(name, "wal") && failsWAL.CompareAndSwap(true, false) {
					return syscall.ENOSPC
				}
				return nil
			})
		})
		for _, other := range w.Labs[1:] {
			other.Start()
		}
		w.WaitUntilAllSign()
		time.Sleep(10 * time.Second)
		failsWAL.Store(true)
		_, err := lab.PublishVariant(1, 0)
		w.RequireErrorIs(err, syscall.ENOSPC)
		time.Sleep(10 * time.Second)
		if status := lab.GetStatus(); status.Phase != node.PhaseOpen || status.Published {
			t.Errorf("the phase is %s and published is %t, expected open and false", status.Phase, status.Published)
		}
	})
}

func TestDrainAfterARestartOnAFailedDiskReportsTheUpdate(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		lab := w.Labs[0]
		lab.MustPublish(1)
		lab.Stop()
		lab.Start(func(options *node.Options) {
			options.FS = disk.Inject(options.FS, func(_, name string) error {
				if strings.HasPrefix(name, "wal/") {
					return syscall.EIO
				}
				return nil
			})
		})
		w.WaitForNotSigningReason(lab, syscall.EIO.Error())
		w.RequireErrorIs(lab.Drain(w.Context), node.ErrUndelivered)
		_ = lab.Kill()
	})
}

func TestDrainInRound1WaitsForAQuorumUntilATimeout(t *testing.T) {
	for name, test := range map[string]struct {
		index         int
		quorumReturns bool
	}{
		"full node without a quorum":  {0, false},
		"light node without a quorum": {4, false},
		"full node, quorum returns":   {0, true},
		"light node, quorum returns":  {4, true},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: 30 * time.Second}, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				stopping := w.Labs[test.index]
				stopping.MustPublish(1)
				for _, lab := range w.Labs {
					_ = lab.Kill()
				}
				for _, index := range []int{0, 1, 4} {
					w.Labs[index].Start()
				}
				time.Sleep(15 * time.Second)
				ctx, cancel := context.WithTimeout(w.Context, time.Minute)
				defer cancel()
				start, result := time.Now(), make(chan error, 1)
				go func() { result <- stopping.Drain(ctx) }()
				if test.quorumReturns {
					time.Sleep(3 * time.Second)
					w.Labs[2].Start()
					w.Labs[3].Start()
					w.Require(<-result)
					requireAccepted(t, w, 1, stopping)
				} else if w.RequireErrorIs(<-result, node.ErrUndelivered); time.Since(start) > 10*time.Second {
					t.Errorf("Drain took %v, expected at most 10s", time.Since(start))
				}
			})
		})
	}
}

// See journal/bugs/bug-stopping-node-abandons-its-update.md.
func TestDrainOutlastsShortOutages(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 6, FullNodes: 4, Period: 2 * time.Minute, Timeout: 10 * time.Minute}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		// One full node is too few to store an update, so Drain lasts through both of its outages.
		for _, lab := range w.Labs[1:4] {
			lab.Stop()
		}
		stopping := w.Labs[4]
		stopping.MustPublish(2)
		result := make(chan error, 1)
		go func() { result <- stopping.Drain(w.Context) }()
		for index := range 2 {
			time.Sleep(20 * time.Second)
			w.Labs[0].Stop()
			time.Sleep(6 * time.Second)
			if len(result) > 0 {
				t.Fatalf("Drain returned %v before the end of outage %d", <-result, index)
			}
			w.Labs[0].Start()
		}
		for _, lab := range w.Labs[1:4] {
			lab.Start()
		}
		w.Require(<-result)
		stopping.Stop()
		requireAccepted(t, w, 2, stopping)
	})
}
