package modelstore

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/disk"
)

func TestFailedPinLeavesNoFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const round = 5
		run := newTestRun(3, round+1, nil)
		fileSystem := run.newDisk()
		node := run.startNode(t, 0, disk.Inject(fileSystem, func(operation, name string) error {
			if operation != "remove" && operation != "open" && strings.Contains(name, "pinned-5.2") {
				return syscall.ENOSPC
			}
			return nil
		}), 0)
		node.advanceTo(round + 1)
		if err := node.Pin(node.ctx, round); err == nil {
			t.Fatal("Pin has stored the last fragment")
		}
		if rounds := must(must(OpenFiles(fileSystem.CrashClone(nil))).List(Pinned)); len(rounds) > 0 {
			t.Errorf("rounds %v have pinned files", rounds)
		}
	})
}

func TestPinThatLacksAFragmentIsListedAsIncomplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const round, lastRound = 5, 60
		run := newTestRun(3, lastRound, nil)
		node := run.startNode(t, 0, run.newDisk(), 0)
		node.advanceTo(round)
		must(0, node.Pin(node.ctx, round))
		node.advanceTo(lastRound)
		must(0, node.removeFiles(fileID{Pinned, round, 1}))
		// A failure must not delete the other fragments of a pin that has once been complete.
		if err := node.Pin(node.ctx, round); err == nil {
			t.Fatal("Pin has restored a fragment without a source")
		}
		if pins, incomplete := must(node.ListPins()), must(node.ListIncompletePins()); len(pins) > 0 || !slices.Equal(incomplete, []uint64{round}) {
			t.Errorf("the pins are %v and the incomplete ones %v, expected none and round %d", pins, incomplete, round)
		}
	})
}

func TestRemovedPinStaysRemovedAfterAPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		run := newTestRun(1, 2, nil)
		fileSystem := run.newDisk()
		node := run.startNode(t, 0, fileSystem, 0)
		node.advanceTo(2)
		must(0, node.Pin(node.ctx, 1))
		must(0, node.Unpin(1))
		if pins := must(run.startNode(t, 0, fileSystem.CrashClone(nil), 2).ListPins()); len(pins) > 0 {
			t.Errorf("the pins are %v, expected none", pins)
		}
	})
}

func TestInterruptedPinKeepsItsFragmentsAndIsCompleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const round, lastRound = 24, 75
		run := newTestRun(3, lastRound, nil)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var isStalled atomic.Bool
		node, peer := run.startNode(t, 4, disk.Inject(run.newDisk(), func(_, name string) error {
			if strings.Contains(name, "download-24.1") && !isStalled.Swap(true) {
				cancel()
				time.Sleep(time.Second)
			}
			return nil
		}), 0), run.startNode(t, 0, run.newDisk(), 0)
		node.advanceTo(lastRound - 1)
		peer.advanceTo(lastRound - 1)
		node.peer.Store(peer)
		if err := node.Pin(ctx, round); err == nil || !slices.Equal(must(node.ListIncompletePins()), []uint64{round}) {
			t.Fatalf("Pin gives error %v and the incomplete pins %v, expected an error and round %d", err, must(node.ListIncompletePins()), round)
		}
		node.advanceTo(lastRound)
		time.Sleep(time.Minute)
		if node.requireModels(round); !slices.Equal(must(node.ListPins()), []uint64{round}) {
			t.Errorf("the pins are %v, expected round %d", must(node.ListPins()), round)
		}
	})
}
