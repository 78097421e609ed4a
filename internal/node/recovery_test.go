package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/node/wal"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// hasSigned reports whether the certified record of round holds any signature of lab.
func hasSigned(w *nodetest.Network, lab *nodetest.Lab, round uint64) bool {
	w.Require(lab.WaitForModel(w.Context, round))
	record, err := lab.GetRound(round)
	w.Require(err)
	signatures := slices.Concat(record.Decision.Certificate.Signatures, record.Model.Certificate.Signatures)
	return record.Decision.Table[lab.Index].Kind != certificate.Missing ||
		slices.ContainsFunc(signatures, func(s certificate.Signature) bool { return int(s.Signer) == lab.Index })
}

func TestPowerLossOnAllNodesKeepsEveryDecision(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		for range 3 {
			w.StartAll()
			round := w.Labs[0].GetStatus().DecidedRound + 2
			w.Require(w.Labs[0].WaitForDecision(w.Context, round))
			for _, lab := range w.Labs {
				lab.Disk.SetWriteError(syscall.EIO)
				lab.BeginClose()
			}
			for _, lab := range w.Labs {
				lab.Stop()
			}
			w.Labs[0].Start()
			_, err := w.Labs[0].GetRound(round)
			w.Require(err)
			w.Labs[0].Stop()
		}
		w.StartAll()
		for _, lab := range w.Labs {
			w.WaitForAccept(lab)
		}
	})
}

func TestLostDiskAbstainsAndReturns(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	type testCase struct {
		index   int
		prepare func(w *nodetest.Network, lab *nodetest.Lab, old *memoryfs.FS) signer.Recovery
	}
	useEmptyDisk := func(_ *nodetest.Network, lab *nodetest.Lab, _ *memoryfs.FS) signer.Recovery {
		lab.Disk = memoryfs.New()
		return signer.RecoveryAutomatic
	}
	useOldDisk := func(_ *nodetest.Network, lab *nodetest.Lab, old *memoryfs.FS) signer.Recovery {
		lab.Disk = old
		return signer.RecoveryAutomatic
	}
	for name, test := range map[string]testCase{
		"empty disk of a full node":  {3, useEmptyDisk},
		"empty disk of a light node": {4, useEmptyDisk},
		"old disk of a full node":    {3, useOldDisk},
		"old disk of a light node":   {4, useOldDisk},
		"declared restore": {3, func(*nodetest.Network, *nodetest.Lab, *memoryfs.FS) signer.Recovery {
			return signer.RecoveryRestored
		}},
		"repeated init": {3, func(w *nodetest.Network, lab *nodetest.Lab, _ *memoryfs.FS) signer.Recovery {
			lab.Disk = memoryfs.New()
			w.Require(node.InitDataDirectory(lab.Disk, w.Config, nil, nil))
			return signer.RecoveryAutomatic
		}},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				lab := w.Labs[test.index]
				w.WaitForAccept(lab)
				lab.Kill()
				old := lab.Disk.CrashClone(nil)
				lab.Start()
				w.WaitForAccept(lab)
				w.WaitForAccept(lab)
				lab.Kill()
				// The lab may have signed in the round after the last certified one. In the next it must not.
				w.WaitForRound(w.Labs[0].GetStatus().Round + 1)
				certifiedRound := w.Labs[0].GetStatus().FinalizedRound
				w.WaitForRound(certifiedRound)

				mode := test.prepare(w, lab, old)
				lab.Start(func(options *node.Options) { options.Recovery = mode })
				w.WaitForNotSigningReason(lab, "abstaining through round")
				for round, expected := range map[uint64]bool{certifiedRound + 1: false, certifiedRound + 2: true} {
					if actual := hasSigned(w, lab, round); actual != expected {
						t.Errorf("hasSigned is %t in round %d after a return in round %d", actual, round, certifiedRound+1)
					}
				}
				w.WaitForAccept(lab)
			})
		})
	}
}

func TestDiskFromEarlierInTheOpenRoundIsDetected(t *testing.T) {
	for name, index := range map[string]int{"full node": 3, "light node": 4} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				w.RunRound(1)
				lab := w.Labs[index]
				old := lab.Disk.CrashClone(nil)
				lab.Stop()
				lab.Start()
				lab.MustPublish(2)
				waitForHeaderAtFullNodes(w, lab, w.Labs[:3])
				lab.Stop()

				lab.Disk = old
				lab.Start()
				if _, err := lab.PublishVariant(2, 1); !errors.Is(err, node.ErrAlreadyPublished) && !errors.Is(err, node.ErrNotSigning) {
					t.Fatalf("a second update on the old disk gives error %v", err)
				}
				w.WaitForNotSigningReason(lab, "the directory is old")
			})
		})
	}
}

func waitForHeaderAtFullNodes(w *nodetest.Network, lab *nodetest.Lab, fullNodes []*nodetest.Lab) {
	for _, other := range fullNodes {
		w.WaitUntil("the header has spread", func() bool {
			return other.HasHeaderOf(genesis.Participant(lab.Index))
		})
	}
}

func TestOverrideResumesAfterTooManyLostDisks(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		lost := w.Labs[2:]
		for _, lab := range lost {
			lab.MustPublish(2)
			waitForHeaderAtFullNodes(w, lab, w.Labs[:2])
			// Without the payload the round would wait for its deadline.
			w.WaitUntil("a surviving node holds the payload", func() bool { return hasPayloadOf(w.Labs[0], lab, 2) })
		}
		for _, lab := range lost {
			lab.Kill()
			lab.Disk = memoryfs.New()
		}
		for _, lab := range lost {
			lab.Start()
		}
		for _, lab := range lost {
			w.WaitForNotSigningReason(lab, "abstaining through round 2")
		}
		w.Labs[0].MustPublish(2)
		w.Labs[1].MustPublish(2)
		time.Sleep(nodetest.ShortPeriod)
		if decidedRound := w.Labs[0].GetStatus().DecidedRound; decidedRound != 1 {
			t.Fatalf("round %d was decided although two of four nodes abstain", decidedRound)
		}
		for _, lab := range lost {
			lab.Kill()
			lab.Start(func(options *node.Options) { options.Recovery = signer.RecoveryForceSigning })
		}
		w.WaitForRound(2)
		w.RunRound(3)
	})
}

// hasPayloadOf reports whether lab's chunk log of round holds the first piece of author's update.
func hasPayloadOf(lab, author *nodetest.Lab, round uint64) bool {
	payload := nodetest.Must(author.SealUpdate(round, nodetest.Must(author.EncodeUpdate(round, author.BuildUpdate(round, 0)))))
	log, _ := store.ReadFile(lab.Disk, fmt.Sprintf("%s/%d", node.PayloadDirectory, round))
	return bytes.Contains(log, payload.Frames[0])
}

func TestWALCutAnywhereNeverForksTheNode(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		lab := w.Labs[3]
		first := lab.MustPublish(1)
		waitForHeaderAtFullNodes(w, lab, w.Labs[:3])
		lab.Kill()
		complete := lab.Disk
		data, err := store.ReadFile(complete, wal.FormatName(1))
		w.Require(err)
		// Package store tests every offset. These check what the node makes of a shorter log.
		for length := 0; length < len(data); length += max(len(data)/12, 1) {
			lab.Disk = complete.CrashClone(nil)
			w.Require(store.WriteFileAtomic(lab.Disk, wal.FormatName(1), data[:length]))
			lab.Start()
			if header, err := lab.PublishVariant(1, 1); err == nil {
				t.Fatalf("with %d of %d WAL bytes the node signed payload %s after payload %s", length, len(data), header.PayloadHash, first.PayloadHash)
			}
			lab.Kill()
		}
		lab.Disk = complete
		lab.Start()
		w.RunRound(1)
	})
}

func TestFailedWriteStopsSigningUntilTheDiskRecovers(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		for _, lab := range w.Labs[3:] {
			w.WaitForAccept(lab)
			lab.Disk.SetWriteError(syscall.ENOSPC)
			w.WaitForNotSigningReason(lab, syscall.ENOSPC.Error())
			decidedRound := lab.GetDecidedRound()
			silentRound := w.Labs[0].GetStatus().Round + 2
			w.Require(w.Labs[0].WaitForModel(w.Context, silentRound))
			if _, err := lab.GetRound(decidedRound + 2); !errors.Is(err, node.ErrNotFound) {
				t.Errorf("the node reports a decision that it cannot store (error: %v)", err)
			}
			lab.Disk.SetWriteError(nil)
			if hasSigned(w, lab, silentRound) {
				t.Errorf("lab %d signed in round %d with a full disk", lab.Index, silentRound)
			}
			w.WaitForAccept(lab)
		}
	})
}

func TestSecondProcessWithTheSameKeyRefusesToRun(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		for _, lab := range w.Labs[3:] {
			options := lab.BuildOptions()
			options.FS = lab.Disk.CrashClone(nil)
			second := nodetest.Must(node.Start(options))
			time.Sleep(time.Second)
			w.RequireErrorIs(second.Close(), signer.ErrKeyInUse)
		}
		w.RunRound(2)
	})
}

func TestInventedRoundNeitherMovesNorBlocksANode(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 7, FullNodes: 7, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		for _, lab := range w.Labs[:6] {
			lab.Start(func(options *node.Options) {
				if lab.Index == 1 {
					options.Factory = testFactory{alterProgress: func(progress *nodepb.Progress) {
						progress.CertifiedRound, progress.DecidedRound = math.MaxUint64-1, math.MaxUint64
					}}
				}
			})
		}
		w.WaitUntilAllSign()
		w.WaitForRound(2)
		lab := w.Labs[6]
		lab.Disk = memoryfs.New()
		lab.Start()
		w.WaitForAccept(lab)
	})
}

func TestFullNodeRestartsWithAllItsNeighborsDead(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const fullNodeCount = 40
	nodetest.Run(t, nodetest.Options{Labs: fullNodeCount, FullNodes: fullNodeCount, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		lab := w.Labs[fullNodeCount-1]
		neighbors := gossip.NewTopology(w.Config).GetNeighbors(genesis.Creator(lab.Index))
		if len(neighbors) > w.Config.FaultBound() {
			t.Fatalf("the node has %d base neighbours, more than the fault bound %d", len(neighbors), w.Config.FaultBound())
		}
		w.StartAll()
		w.RunRound(1)
		lab.Stop()
		for _, index := range neighbors {
			w.Labs[index].Stop()
		}
		lab.Start()
		lab.MustPublish(2)
		waitForHeaderAtFullNodes(w, lab, slices.DeleteFunc(slices.Clone(w.Labs), func(other *nodetest.Lab) bool { return other.Node == nil }))
	})
}

func TestRestartedNodeSignsNothingUntilMoreThanFPeersAnswer(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		for _, lab := range w.Labs[1:] {
			lab.Stop()
		}
		lab := w.Labs[1]
		lab.Start()
		time.Sleep(6 * time.Second)
		if reason := lab.GetStatus().NotSigningReason; !strings.Contains(reason, "waiting for a quorum") {
			t.Fatalf("with one peer, the reason for not signing is %q", reason)
		}
		w.Labs[2].Start()
		lab.MustPublish(2)
	})
}
