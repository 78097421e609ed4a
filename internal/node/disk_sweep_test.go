package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/node/proposals"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// diskSweep fails one operation of a lab's disk per step: the first in the first step, the second in the next, and so on.
type diskSweep struct {
	w   *nodetest.Network
	lab *nodetest.Lab
	// A read fails twice in a row, which the node cannot tell from a bad sector.
	failsReads        bool
	readsUntilFailure atomic.Int64
	hasFailedRead     atomic.Bool
}

func (s *diskSweep) injectReadFailures(options *node.Options) {
	options.FS = disk.FailReads(options.FS, func(string, int64, int64) bool {
		remainingCount := s.readsUntilFailure.Add(-1)
		isFailure := remainingCount == 1 || remainingCount == 0
		if isFailure {
			s.hasFailedRead.Store(true)
		}
		return isFailure
	})
}

// run calls step until one has too few operations to fail. step calls arm before the operations that may fail, and
// disarm after them.
func (s *diskSweep) run(step func(arm, disarm func())) {
	for index, hasFailed := 0, true; hasFailed; index++ {
		step(func() {
			if s.failsReads {
				s.readsUntilFailure.Store(int64(index) + 2)
			} else {
				s.lab.DiskFault.FailOperation(index, syscall.EIO)
			}
		}, func() {
			s.readsUntilFailure.Store(0)
			hasFailed = s.hasFailedRead.Swap(false) || s.lab.DiskFault.Cancel() != nil
			if !hasFailed && index == 0 {
				s.w.T.Fatal("the step has no disk operation")
			}
		})
	}
}

// runDiskSweep gives test a network whose full node 3 has the failing disk. The network's own checks require equal
// decisions and models, and that no node holds evidence.
func runDiskSweep(t *testing.T, failsReads bool, test func(s *diskSweep)) {
	options := nodetest.Options{Labs: 4, FullNodes: 4, Period: 10 * time.Second, Timeout: 24 * time.Hour}
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		s := &diskSweep{w: w, lab: w.Labs[3], failsReads: failsReads}
		for _, lab := range w.Labs[:3] {
			lab.Start()
		}
		s.lab.Start(s.injectReadFailures)
		w.WaitUntilAllSign()
		test(s)
	})
}

func runForReadsAndWrites(t *testing.T, test func(s *diskSweep)) {
	t.Run("writes", func(t *testing.T) { runDiskSweep(t, false, test) })
	t.Run("reads", func(t *testing.T) { runDiskSweep(t, true, test) })
}

func TestNoDiskFailureLosesAConfirmedUpdate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runForReadsAndWrites(t, func(s *diskSweep) {
		w := s.w
		s.run(func(arm, disarm func()) {
			w.WaitUntilAllSign()
			round := s.lab.GetStatus().Round
			arm()
			for _, lab := range w.Labs[:3] {
				lab.MustPublish(round)
			}
			_, err := s.lab.PublishVariant(round, 0)
			w.WaitForRound(round)
			time.Sleep(time.Second)
			disarm()
			if outcome := getOutcome(w, round, s.lab); err == nil && outcome != certificate.Accept {
				w.T.Errorf("the confirmed update of round %d has outcome %v after %v", round, outcome, s.lab.DiskFault.Cancel())
			}
		})
	})
}

func TestNoDiskFailureLosesAConfirmedProposal(t *testing.T) {
	runDiskSweep(t, false, func(s *diskSweep) {
		w, proposalCount := s.w, 0
		s.run(func(arm, disarm func()) {
			proposalCount++
			amendment := fmt.Sprintf("[settings]\nban_rounds = %d\n", proposalCount)
			arm()
			_, err := s.lab.Propose(w.Context, amendment)
			if disarm(); err != nil {
				nodetest.Must(s.lab.Propose(w.Context, amendment))
			}
			if count := len(nodetest.Must(proposals.Load(s.lab.Disk.CrashClone(nil), w.Config)).List()); count != proposalCount {
				w.T.Fatalf("%d of %d confirmed proposals are durable", count, proposalCount)
			}
			w.WaitUntil("a peer has the proposal", func() bool { return len(w.Labs[0].GetProposals()) == proposalCount })
			w.WaitUntilAllSign()
		})
	})
}

// The approval of a rollback is the only vote that reads the disk.
func TestNoDiskFailureLosesThePinOfAConfirmedRollbackApproval(t *testing.T) {
	runForReadsAndWrites(t, func(s *diskSweep) {
		w, name := s.w, modelstore.FormatName(modelstore.Pinned, 1)
		w.RunRound(1)
		amendment := encodeRollback(1, s.lab.GetStatus().ModelHash)
		w.Require(w.Labs[0].PinModel(w.Context, 1))
		expected := nodetest.Must(store.ReadFile(w.Labs[0].Disk, name))
		w.RunRound(2)
		s.run(func(arm, disarm func()) {
			w.Require(s.lab.Disk.RemoveAll(name))
			arm()
			_, err := s.lab.Propose(w.Context, amendment)
			if disarm(); err != nil {
				nodetest.Must(s.lab.Propose(w.Context, amendment))
			}
			crashedDisk := s.lab.Disk.CrashClone(nil)
			pin, err := store.ReadFile(crashedDisk, name)
			if count := len(nodetest.Must(proposals.Load(crashedDisk, w.Config)).List()); count != 1 || !bytes.Equal(pin, expected) {
				w.T.Fatalf("%d proposals are durable, expected 1, and the pin has %d bytes with error %v, expected its checkpoint", count, len(pin), err)
			}
			w.WaitUntilAllSign()
		})
	})
}

func TestCatchUpSurvivesTheFailureOfAnyDiskOperation(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for _, test := range []struct {
		failsReads    bool
		fragmentCount int
		lastRound     uint64
	}{{false, 1, 5}, {true, 1, 5}, {false, 2, 3}, {true, 2, 3}} {
		failsReads, lastRound := test.failsReads, test.lastRound
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			options := nodetest.Options{Labs: 4, FullNodes: 4, Period: 24 * time.Hour, Timeout: 12 * time.Hour, FragmentCount: test.fragmentCount}
			nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				runRounds(w, 1, lastRound)
				s, peer := &diskSweep{w: w, lab: w.Labs[3], failsReads: failsReads}, w.Labs[0]
				expectedModels, expectedWeights := nodetest.Must(peer.ListModels()), nodetest.Must(peer.ReadModel(lastRound-1))
				s.run(func(arm, disarm func()) {
					s.lab.Stop()
					s.lab.Disk = memoryfs.New()
					s.lab.Start(s.injectReadFailures)
					arm()
					w.WaitUntil("the node has all files", func() bool {
						_, err := s.lab.GetRecipe()
						return err == nil && s.lab.GetStatus().IsCurrent && slices.Equal(nodetest.Must(s.lab.ListModels()), expectedModels)
					})
					disarm()
					time.Sleep(2 * time.Second)
					// All of it must be durable.
					heal := w.Partition(s.lab)
					defer heal()
					s.lab.Kill()
					s.lab.Start()
					_, roundError := s.lab.GetRound(lastRound)
					_, recipeError := s.lab.GetRecipe()
					weights, err := s.lab.ReadModel(lastRound - 1)
					if err := errors.Join(roundError, recipeError, err); err != nil || !bytes.Equal(weights, expectedWeights) {
						t.Fatalf("after %v and a power loss the error is %v", s.lab.DiskFault.Cancel(), err)
					}
				})
			})
		})
	}
}
