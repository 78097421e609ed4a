package node

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/node/nodepb"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/payload"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/store"
)

// hasSigned reports whether the certified record of round holds any signature of lab.
func hasSigned(w *testNetwork, lab *testLab, round uint64) bool {
	w.require(lab.WaitForModel(w.ctx, round))
	record, err := lab.GetRound(round)
	w.require(err)
	signatures := slices.Concat(record.Decision.Certificate.Signatures, record.Model.Certificate.Signatures)
	return record.Decision.Table[lab.index].Kind != certificate.Missing ||
		slices.ContainsFunc(signatures, func(s certificate.Signature) bool { return int(s.Signer) == lab.index })
}

func waitForNotSigningReason(w *testNetwork, lab *testLab, expected string) {
	w.t.Helper()
	w.waitUntil(fmt.Sprintf("lab %d reports %q", lab.index, expected), func() bool {
		return strings.Contains(lab.Status().NotSigningReason, expected)
	})
}

func TestPowerLossOnAllNodesKeepsEveryDecision(t *testing.T) {
	w := newTestNetwork(t, 5, 4, shortPeriod)
	for range 3 {
		w.startAll()
		round := w.labs[0].Status().DecidedRound + 2
		w.require(w.labs[0].WaitForDecision(w.ctx, round))
		for _, lab := range w.labs {
			lab.Node.stop(ErrClosed)
		}
		for _, lab := range w.labs {
			lab.stop()
		}
		w.labs[0].start()
		_, err := w.labs[0].GetRound(round)
		w.require(err)
		w.labs[0].stop()
	}
	w.startAll()
	for _, lab := range w.labs {
		w.waitForAccept(lab)
	}
}

func TestLostDiskAbstainsAndReturns(t *testing.T) {
	type testCase struct {
		index   int
		prepare func(w *testNetwork, lab *testLab, old *store.MemoryFS) RecoveryMode
	}
	useEmptyDisk := func(_ *testNetwork, lab *testLab, _ *store.MemoryFS) RecoveryMode {
		lab.disk = store.NewMemoryFS()
		return RecoveryAutomatic
	}
	useOldDisk := func(_ *testNetwork, lab *testLab, old *store.MemoryFS) RecoveryMode {
		lab.disk = old
		return RecoveryAutomatic
	}
	for name, test := range map[string]testCase{
		"empty disk of a full node":  {3, useEmptyDisk},
		"empty disk of a light node": {4, useEmptyDisk},
		"old disk of a full node":    {3, useOldDisk},
		"old disk of a light node":   {4, useOldDisk},
		"declared restore":           {3, func(*testNetwork, *testLab, *store.MemoryFS) RecoveryMode { return RecoveryRestored }},
		"repeated init": {3, func(w *testNetwork, lab *testLab, _ *store.MemoryFS) RecoveryMode {
			lab.disk = store.NewMemoryFS()
			w.require(InitDataDirectory(lab.disk, w.config, nil, nil))
			return RecoveryAutomatic
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTestNetwork(t, 5, 4, shortPeriod)
			w.startAll()
			lab := w.labs[test.index]
			w.waitForAccept(lab)
			lab.stop()
			old := lab.disk.CrashClone(nil)
			lab.start()
			w.waitForAccept(lab)
			w.waitForAccept(lab)
			lab.stop()
			// The lab may have signed in the round after the last certified one. In the next it must not.
			w.waitForRound(w.labs[0].Status().Round + 1)
			certifiedRound := w.labs[0].Status().FinalizedRound
			w.waitForRound(certifiedRound)

			mode := test.prepare(w, lab, old)
			lab.start(func(options *Options) { options.Recovery = mode })
			waitForNotSigningReason(w, lab, "abstaining through round")
			for round := certifiedRound + 1; round <= certifiedRound+abstentionRounds; round++ {
				if hasSigned(w, lab, round) {
					t.Errorf("the lab signed in round %d after returning in round %d", round, certifiedRound+1)
				}
			}
			w.waitForAccept(lab)
		})
	}
}

func TestDiskFromEarlierInTheOpenRoundIsDetected(t *testing.T) {
	for name, index := range map[string]int{"full node": 3, "light node": 4} {
		t.Run(name, func(t *testing.T) {
			w := newTestNetwork(t, 5, 4, longPeriod)
			w.startAll()
			w.runRound(1)
			lab := w.labs[index]
			lab.stop()
			old := lab.disk.CrashClone(nil)
			lab.start()
			lab.mustPublish(2)
			waitForHeaderAtFullNodes(w, lab, w.labs[:3])
			lab.stop()

			lab.disk = old
			lab.start()
			if _, err := lab.publish(2, 1); !errors.Is(err, ErrAlreadyPublished) && !errors.Is(err, ErrNotSigning) {
				t.Fatalf("a second update on the old disk gives error %v", err)
			}
			waitForNotSigningReason(w, lab, "the directory is old")
		})
	}
}

func waitForHeaderAtFullNodes(w *testNetwork, lab *testLab, fullNodes []*testLab) {
	for _, other := range fullNodes {
		w.waitUntil("the header has spread", func() bool {
			reply, err := callOnLoop(w.ctx, other.Node, func() (*nodepb.SyncReply, error) {
				return other.describeCaller(genesis.Participant(lab.index)), nil
			})
			return err == nil && len(reply.CallerHeader) > 0
		})
	}
}

func TestOverrideResumesAfterTooManyLostDisks(t *testing.T) {
	w := newTestNetwork(t, 4, 4, longPeriod)
	w.startAll()
	w.runRound(1)
	lost := w.labs[2:]
	for _, lab := range lost {
		lab.mustPublish(2)
		waitForHeaderAtFullNodes(w, lab, w.labs[:2])
		// Without the payload the round would wait for its deadline.
		w.waitUntil("a surviving node holds the payload", func() bool { return hasPayloadOf(w.labs[0], lab, 2) })
	}
	for _, lab := range lost {
		lab.stop()
		lab.disk = store.NewMemoryFS()
	}
	for _, lab := range lost {
		lab.start()
	}
	for _, lab := range lost {
		waitForNotSigningReason(w, lab, "abstaining through round 3")
	}
	w.labs[0].mustPublish(2)
	w.labs[1].mustPublish(2)
	parallel.Sleep(w.ctx, shortPeriod)
	if decidedRound := w.labs[0].Status().DecidedRound; decidedRound != 1 {
		t.Fatalf("round %d was decided although two of four nodes abstain", decidedRound)
	}
	for _, lab := range lost {
		lab.stop()
		lab.start(func(options *Options) { options.Recovery = RecoveryForceSigning })
	}
	w.waitForRound(2)
	w.runRound(3)
}

// hasPayloadOf reports whether lab's chunk log of round holds the first piece of author's update.
func hasPayloadOf(lab, author *testLab, round uint64) bool {
	pieces := must(model.EncodeUpdate(author.buildUpdate(round, 0), testTensors, payload.GetCodecLayout(lab.Config())))
	log, _ := store.ReadFile(lab.disk, fmt.Sprintf("%s/%d", payloadDirectory, round))
	return bytes.Contains(log, pieces[0])
}

func TestWALCutAnywhereNeverForksTheNode(t *testing.T) {
	w := newTestNetwork(t, 4, 4, longPeriod)
	w.startAll()
	lab := w.labs[3]
	first := lab.mustPublish(1)
	waitForHeaderAtFullNodes(w, lab, w.labs[:3])
	lab.stop()
	complete := lab.disk
	data, err := store.ReadFile(complete, formatWALName(1))
	w.require(err)
	// Package store tests every offset. These check what the node makes of a shorter log.
	for length := 0; length < len(data); length += max(len(data)/12, 1) {
		lab.disk = complete.CrashClone(nil)
		w.require(store.WriteFileAtomic(lab.disk, formatWALName(1), data[:length]))
		lab.start()
		if header, err := lab.publish(1, 1); err == nil {
			t.Fatalf("with %d of %d WAL bytes the node signed payload %s after payload %s", length, len(data), header.PayloadHash, first.PayloadHash)
		}
		lab.stop()
	}
	lab.disk = complete
	lab.start()
	w.runRound(1)
}

func TestFailedWriteStopsSigningUntilTheDiskRecovers(t *testing.T) {
	w := newTestNetwork(t, 5, 4, shortPeriod)
	w.startAll()
	for _, lab := range w.labs[3:] {
		w.waitForAccept(lab)
		lab.disk.SetWriteError(syscall.ENOSPC)
		waitForNotSigningReason(w, lab, syscall.ENOSPC.Error())
		decidedRound := lab.chain.Head().DecidedRound()
		silentRound := w.labs[0].Status().Round + 2
		w.require(w.labs[0].WaitForModel(w.ctx, silentRound))
		if _, err := lab.GetRound(decidedRound + 2); !errors.Is(err, ErrNotFound) {
			t.Errorf("the node reports a decision that it cannot store (error: %v)", err)
		}
		lab.disk.SetWriteError(nil)
		if hasSigned(w, lab, silentRound) {
			t.Errorf("lab %d signed in round %d with a full disk", lab.index, silentRound)
		}
		w.waitForAccept(lab)
	}
}

func TestSecondProcessWithTheSameKeyRefusesToRun(t *testing.T) {
	w := newTestNetwork(t, 5, 4, longPeriod)
	w.startAll()
	w.runRound(1)
	for _, lab := range w.labs[3:] {
		// The check can miss the first process if a reply is late, so the test retries.
		w.waitUntil("the second process refuses to run", func() bool {
			options := lab.buildOptions()
			options.FS = lab.disk.CrashClone(nil)
			second, err := Start(options)
			w.require(err)
			select {
			case <-second.Done():
			case <-second.keyCheck.isPassed:
			}
			return errors.Is(second.Close(), ErrKeyInUse)
		})
	}
	w.runRound(2)
}

func TestUndetectedSecondProcessNeverSigns(t *testing.T) {
	w := newTestNetwork(t, 4, 4, longPeriod)
	w.labs[0].start()
	lab := w.labs[0]
	_, err := callOnLoop(w.ctx, lab.Node, func() (struct{}, error) {
		lab.abstainThrough(5, "the data directory was empty")
		lab.handleUnknownOwnMessage(4, "an event") // The lost disk explains this one.
		if reason := lab.getAbstention(6); reason != "" {
			return struct{}{}, fmt.Errorf("round 6: %s", reason)
		}
		for round := uint64(5); round < 9; round++ {
			lab.handleUnknownOwnMessage(round, "an event")
			if reason := lab.getAbstention(round + 1); !strings.Contains(reason, "another process") {
				return struct{}{}, fmt.Errorf("after a message in round %d the abstention is %q", round, reason)
			}
		}
		return struct{}{}, nil
	})
	w.require(err)
}

func TestInventedRoundNeitherMovesNorBlocksANode(t *testing.T) {
	w := newTestNetwork(t, 7, 7, shortPeriod)
	for _, lab := range w.labs[:6] {
		lab.start(func(options *Options) {
			if lab.index == 1 {
				options.Hooks.AlterProgress = func(progress *nodepb.Progress) {
					progress.CertifiedRound, progress.DecidedRound = math.MaxUint64-1, math.MaxUint64
				}
			}
		})
	}
	w.waitUntilAllSign()
	w.waitForRound(2)
	lab := w.labs[6]
	lab.disk = store.NewMemoryFS()
	lab.start()
	w.waitForAccept(lab)
}

func TestFullNodeRestartsWithAllItsNeighborsDead(t *testing.T) {
	const fullNodeCount = 40
	w := newTestNetwork(t, fullNodeCount, fullNodeCount, longPeriod)
	lab := w.labs[fullNodeCount-1]
	neighbors := gossip.NewTopology(w.config).Neighbors(lab.index)
	if len(neighbors) > w.config.FaultBound() {
		t.Fatalf("the node has %d base neighbours, more than the fault bound %d", len(neighbors), w.config.FaultBound())
	}
	w.startAll()
	w.runRound(1)
	lab.stop()
	for _, index := range neighbors {
		w.labs[index].stop()
	}
	lab.start()
	lab.mustPublish(2)
	waitForHeaderAtFullNodes(w, lab, slices.DeleteFunc(slices.Clone(w.labs), func(other *testLab) bool { return other.Node == nil }))
}

func TestRestartedNodeSignsNothingUntilMoreThanFPeersAnswer(t *testing.T) {
	w := newTestNetwork(t, 4, 4, longPeriod)
	w.startAll()
	w.runRound(1)
	for _, lab := range w.labs[1:] {
		lab.stop()
	}
	lab := w.labs[1]
	lab.start()
	parallel.Sleep(w.ctx, 2*firstSyncTimeout)
	if reason := lab.Status().NotSigningReason; reason != syncingReason {
		t.Fatalf("with one peer, the reason for not signing is %q", reason)
	}
	w.labs[2].start()
	lab.mustPublish(2)
}
