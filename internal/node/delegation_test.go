package node_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/node/wal"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// startDelegatingLab returns a lab with delegates, which has published in round 2, two minutes before the deadline.
func startDelegatingLab(w *nodetest.Network, index int, delegates ...genesis.Participant) *nodetest.Lab {
	for _, lab := range w.Labs {
		lab.Start(func(options *node.Options) { options.RevealDelegates = delegates })
	}
	w.RunRound(1)
	w.Labs[index].MustPublish(2)
	return w.Labs[index]
}

var delegationOptions = nodetest.Options{Labs: 8, FullNodes: 7, Period: 2 * time.Minute, Timeout: 10 * time.Minute}

func TestStoppedNodeWithADelegateKeepsItsUpdate(t *testing.T) {
	for name, test := range map[string]struct {
		index int
		// beforeStop and afterStop act on delegate 1.
		beforeStop, afterStop func(delegate *nodetest.Lab)
	}{
		"light node":               {index: 7},
		"full node":                {index: 2},
		"one delegate is down":     {index: 7, beforeStop: func(delegate *nodetest.Lab) { delegate.Kill() }},
		"delegate loses its power": {index: 7, afterStop: func(delegate *nodetest.Lab) { delegate.Kill(); delegate.Start() }},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, delegationOptions, func(t *testing.T, w *nodetest.Network) {
				delegates := []genesis.Participant{1}
				if test.beforeStop != nil {
					delegates = append(delegates, 3)
				}
				stopping := startDelegatingLab(w, test.index, delegates...)
				if test.beforeStop != nil {
					test.beforeStop(w.Labs[1])
				}
				start := time.Now()
				if w.Require(stopping.Drain(w.Context)); time.Since(start) > 5*time.Second {
					t.Errorf("Drain took %v, expected at most 5 s", time.Since(start))
				}
				if stopping.Stop(); test.afterStop != nil {
					test.afterStop(w.Labs[1])
				}
				requireAccepted(t, w, 2, stopping)
			})
		})
	}
}

// The upload is complete long before the stop, and the second delegate is slower than the first, which then fails.
// See journal/bugs/bug-stop-waits-for-one-delegate.md.
func TestStoppedNodeHandsItsKeyToEveryReachableDelegate(t *testing.T) {
	nodetest.Run(t, delegationOptions, func(t *testing.T, w *nodetest.Network) {
		stopping := startDelegatingLab(w, 7, 1, 3)
		time.Sleep(10 * time.Second)
		time.AfterFunc(time.Second, w.Partition(w.Labs[3]))
		w.Require(stopping.Drain(w.Context))
		stopping.Stop()
		w.Labs[1].Kill()
		requireAccepted(t, w, 2, stopping)
	})
}

func TestOnlyDelegatesOfAStoppingNodeHaveItsKeyBeforeTheClosing(t *testing.T) {
	nodetest.Run(t, delegationOptions, func(t *testing.T, w *nodetest.Network) {
		stopping := startDelegatingLab(w, 7, 1)
		payload := nodetest.Must(stopping.SealUpdate(2, nodetest.Must(stopping.EncodeUpdate(2, stopping.BuildUpdate(2, 0)))))
		requireKeyHolders := func(expected ...int) {
			time.Sleep(30 * time.Second)
			var holders []int
			for _, lab := range w.Labs[:7] {
				if bytes.Contains(nodetest.Must(store.ReadWholeFile(lab.Disk, wal.FormatName(2))), payload.Reveal[:]) {
					holders = append(holders, lab.Index)
				}
			}
			if !slices.Equal(holders, expected) {
				t.Fatalf("the WALs of %v have the key, expected %v", holders, expected)
			}
		}
		requireKeyHolders()
		w.Require(stopping.Drain(w.Context))
		requireKeyHolders(1)
	})
}

func TestNodeWithoutAReachableDelegateWaitsForTheClosing(t *testing.T) {
	nodetest.Run(t, delegationOptions, func(t *testing.T, w *nodetest.Network) {
		stopping := startDelegatingLab(w, 7, 1, 7, 99)
		w.Labs[1].Kill()
		ctx, cancel := context.WithTimeout(w.Context, 30*time.Second)
		defer cancel()
		w.RequireErrorIs(stopping.Drain(ctx), node.ErrUndelivered)
		w.Require(stopping.Drain(w.Context))
		stopping.Stop()
		requireAccepted(t, w, 2, stopping)
	})
}

// See journal/bugs/bug-stopping-node-abandons-its-update.md.
func TestStoppingDelegateLosesNoKey(t *testing.T) {
	for name, test := range map[string]struct {
		delay        time.Duration
		hasOwnUpdate bool
	}{
		"simultaneous stops":            {0, true},
		"later stop":                    {10 * time.Second, true},
		"later stop without own update": {10 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, delegationOptions, func(t *testing.T, w *nodetest.Network) {
				first, second := startDelegatingLab(w, 1, 1, 2), w.Labs[2]
				if test.hasOwnUpdate {
					second.MustPublish(2)
				}
				results := make(chan error, 2)
				stopLab := func(lab *nodetest.Lab) {
					err := lab.Drain(w.Context)
					lab.Stop()
					results <- err
				}
				go stopLab(first)
				time.Sleep(test.delay)
				go stopLab(second)
				w.Require(<-results)
				w.Require(<-results)
				if requireAccepted(t, w, 2, first); test.hasOwnUpdate {
					requireAccepted(t, w, 2, second)
				}
			})
		})
	}
}
