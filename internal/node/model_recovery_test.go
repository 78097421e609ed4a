package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/signing"
)

func waitForStallReason(w *nodetest.Network, lab *nodetest.Lab, expected string) {
	w.T.Helper()
	w.WaitUntil(fmt.Sprintf("lab %d reports %q", lab.Index, expected), func() bool {
		return strings.Contains(lab.GetStatus().StallReason, expected)
	})
}

func encodeRollback(round uint64, hash signing.Hash) string {
	return string(nodetest.Must(genesis.Amendment{Rollback: &genesis.Rollback{Round: round, ModelHash: hash}}.Encode()))
}

// restartFromCheckpoints restarts every lab, the last with an empty disk, and waits until all hold the model of round.
func restartFromCheckpoints(w *nodetest.Network, round uint64) {
	w.T.Helper()
	for _, lab := range w.Labs {
		lab.Stop()
	}
	w.Labs[len(w.Labs)-1].Disk = memoryfs.New()
	for _, lab := range w.Labs {
		lab.Start()
	}
	w.WaitForRound(round)
}

func TestOperatorsRecomputeAfterHalfOfTheNodesSignedAWrongModel(t *testing.T) {
	options := nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.LongPeriod, Timeout: 20 * time.Minute}
	runWithFragmentCounts(t, options, func(t *testing.T, w *nodetest.Network) {
		var isRepaired atomic.Bool
		startAttack := func(round uint64) bool { return round == 2 && !isRepaired.Load() }
		for _, lab := range w.Labs {
			lab.Start(func(options *node.Options) {
				if lab.Index < 2 {
					options.Factory = testFactory{aggregatesWrongly: startAttack}
				}
			})
		}
		w.WaitUntilAllSign()
		w.RunRound(1)
		for _, lab := range w.Labs {
			lab.MustPublish(2)
		}
		waitForStallReason(w, w.Labs[0], "2 have signed other models")

		// A restart gives the right model, but the node must not contradict its signature without its operator.
		isRepaired.Store(true)
		w.Labs[0].Stop()
		w.Labs[0].Start()
		waitForStallReason(w, w.Labs[0], "2 have signed other models")
		w.Require(w.Labs[0].RecomputeModel(w.Context, 2))
		w.WaitForRound(2)
		if record := nodetest.Must(w.Labs[1].GetRound(2)); record.Model.Statement.AggregateRoot.IsZero() {
			t.Error("the round has lost its aggregate")
		}
		w.RunRound(3)
		restartFromCheckpoints(w, 3)
	})
}

func TestOperatorsSkipARoundWhosePiecesAreLostEverywhere(t *testing.T) {
	test := func(t *testing.T, w *nodetest.Network) {
		startWithPayloadDamage(t, w, w.Labs)
		w.RequireErrorIs(w.Labs[0].SkipModel(w.Context, 1), node.ErrRecoveryRefused)
		for _, lab := range w.Labs {
			lab.MustPublish(1)
		}
		for _, lab := range w.Labs[:3] {
			waitForStallReason(w, lab, "no peer has supplied all accepted pieces")
			w.Require(lab.SkipModel(w.Context, 1))
			time.Sleep(time.Second)
		}
		w.WaitForRound(1)
		record := nodetest.Must(w.Labs[4].GetRound(1))
		if len(record.Decision.Table.Accepted()) != 5 || record.Model.Statement.ModelHash != w.Config.Model.InitialHash {
			t.Errorf("the round accepts %v and has model %s", record.Decision.Table.Accepted(), record.Model.Statement.ModelHash)
		}
		w.RunRound(2)
		if !bytes.Equal(nodetest.Must(w.Labs[3].ReadModel(1)), nodetest.Must(w.Labs[3].ReadModel(0))) {
			t.Error("the rebuilt model of the skipped round is not the initial one")
		}
		restartFromCheckpoints(w, 2)
	}
	runWithStripeCounts(t, test)
	t.Run("fragments", func(t *testing.T) { nodetest.Run(t, fragmentedNetwork, test) })
}

func TestRollbackIsApprovedOnlyWithItsCheckpoint(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runWithStripeCounts(t, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		hashes := map[uint64]signing.Hash{}
		for round := uint64(1); round <= 17; round++ {
			w.RunRound(round)
			hashes[round] = w.Labs[0].GetStatus().ModelHash
			if round == 3 {
				w.Require(w.Labs[3].PinModel(w.Context, round))
			}
		}
		for amendment, expected := range map[string]error{
			encodeRollback(2, hashes[2]):  node.ErrModelUnavailable,
			encodeRollback(3, hashes[2]):  node.ErrInvalidChange,
			encodeRollback(18, hashes[2]): node.ErrInvalidChange,
		} {
			_, err := w.Labs[0].Propose(w.Context, amendment)
			w.RequireErrorIs(err, expected)
		}
		if proposals := w.Labs[0].GetProposals(); len(proposals) > 0 {
			t.Fatalf("the node has approved %q", proposals[0].Amendment)
		}

		// The approvers fetch the only copy, so its loss afterwards stalls nothing.
		for _, lab := range w.Labs[:3] {
			nodetest.Must(lab.Propose(w.Context, encodeRollback(3, hashes[3])))
		}
		w.Require(w.Labs[3].UnpinModel(3))
		w.RequireErrorIs(w.Labs[0].UnpinModel(3), node.ErrInvalidChange)
		time.Sleep(time.Minute)
		w.RunRound(18)
		if hash := w.Labs[4].GetStatus().ModelHash; hash != hashes[3] {
			t.Fatalf("the model after the rollback is %s, expected %s", hash, hashes[3])
		}
		w.RunRound(19)
		if accepted := nodetest.Must(w.Labs[0].GetRound(19)).Decision.Table.Accepted(); len(accepted) != 5 {
			t.Errorf("the round after the rollback accepts only %v", accepted)
		}
		restartFromCheckpoints(w, 19)
	})
}

func TestPromotedNodeChecksRollbackBeforeItsStatusFollows(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		promoted, result := w.Labs[4], make(chan error, 1)
		for _, lab := range w.Labs[:4] {
			lab.Start()
		}
		var running atomic.Pointer[node.Node]
		var proposal sync.Once
		promoted.Start(func(options *node.Options) {
			// The observer runs on the event loop, which publishes the status afterwards.
			options.Observer = func(node.Event) {
				if n := running.Load(); n != nil && n.GetConfig().IsFull(4) && !n.GetStatus().Full {
					proposal.Do(func() {
						go func() {
							_, err := n.Propose(w.Context, encodeRollback(1, signing.Hash{1}))
							result <- err
						}()
						time.Sleep(time.Millisecond)
					})
				}
			}
		})
		running.Store(promoted.Node)
		w.RunRound(1)
		amendment := nodetest.Must(genesis.Amendment{Promote: []genesis.Promotion{{Participant: 4, Address: promoted.Address}}}.Encode())
		for _, lab := range w.Labs[:3] {
			nodetest.Must(lab.Propose(w.Context, string(amendment)))
		}
		w.WaitUntil("the promoted node has answered the proposal", func() bool { return len(result) > 0 })
		if err := <-result; err == nil || !strings.Contains(err.Error(), "the rollback has model_hash") {
			t.Errorf("a rollback to a wrong model gives the error %v, expected a mismatch of model_hash", err)
		}
	})
}

func TestApproverOfARollbackRestoresItsPinAfterALostDisk(t *testing.T) {
	runWithFragmentCounts(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		approver := w.Labs[0]
		nodetest.Must(approver.Propose(w.Context, encodeRollback(1, approver.GetStatus().ModelHash)))
		w.WaitUntil("the approval has spread", func() bool { return len(w.Labs[1].GetProposals()) == 1 })
		w.RunRound(2)
		approver.Stop()
		approver.Disk = memoryfs.New()
		approver.Start()
		w.WaitForRound(4)
		if pins := nodetest.Must(approver.ListPinnedModels()); !slices.Equal(pins, []uint64{1}) {
			t.Errorf("the approver has pins %v, expected [1]", pins)
		}
		if pins := nodetest.Must(w.Labs[1].ListPinnedModels()); len(pins) > 0 {
			t.Errorf("a node without an approval has pins %v, expected none", pins)
		}
	})
}

func TestOneNewPinResumesAStalledRollbackOnAllNodes(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		amendment, online := encodeRollback(1, w.Labs[0].GetStatus().ModelHash), w.Labs[:3]
		w.RunRound(2)
		w.Labs[3].Stop()
		for _, lab := range online {
			nodetest.Must(lab.Propose(w.Context, amendment))
		}
		time.Sleep(time.Second)
		aggregateName := modelstore.FormatName(modelstore.Aggregate, 1) // With it, a node would rebuild the checkpoint.
		aggregate := nodetest.Must(store.ReadFile(online[0].Disk, aggregateName))
		for _, lab := range online {
			w.Require(errors.Join(lab.Disk.RemoveAll(modelstore.FormatName(modelstore.Pinned, 1)), lab.Disk.RemoveAll(aggregateName)))
		}
		waitForStallReason(w, online[0], "no peer has supplied the checkpoint of round 1")
		w.Require(store.WriteFileAtomic(online[0].Disk, aggregateName, aggregate))
		w.Require(online[0].PinModel(w.Context, 1))
		w.WaitUntil("the rollback is certified", func() bool { return online[0].GetConfig().Rollback != nil })
	})
}
