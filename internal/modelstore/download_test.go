package modelstore

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/blob"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
)

func TestDownloadResumesWithinAFragment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const round = aggregation.CheckpointCycles
		run := newTestRunOf([]genesis.Tensor{{Name: "weight", Shape: []int{200_000}}}, round, nil, func(*genesis.Settings) {})
		source, fileSystem := run.rounds[round], memoryfs.New()
		id, served := source.GetCheckpoint(0), blob.Wrap(source.states[0].GetBlob(), source.states[0].GetCheckpoint())
		addChunks := func(node *testNode, chunks ...int) {
			for _, chunk := range chunks {
				must(0, node.requireBuffer(id).AddChunk(chunk, must(serveFromBuffer(served, chunk))))
			}
		}
		load := aggregation.Jobs{Load: &aggregation.Load{Round: round, Source: source.Model}}
		first := run.startNode(t, 4, fileSystem, round)
		addChunks(first, 0, 2, 6)
		must(0, first.getBuffer(id).file.sync())
		addChunks(first, 1, 3)

		// The power loss keeps a random half of the unsynced sectors, which may include the receipts.
		for seed := range uint64(4) {
			crashed := fileSystem.CrashClone(rand.New(rand.NewPCG(seed, 0)))
			node := run.startNode(t, 4, crashed, round)
			missing, _ := errors.AsType[*aggregation.MissingFragmentsError](node.runJob(load))
			if node.GetPartialCheckpointRound() != round || len(missing.Resumed) != 1 || !slices.Equal(missing.Resumed[0].Chunks, []int{0, 2, 6}) {
				t.Fatalf("the node resumes round %d with %v, expected round %d and chunks 0, 2 and 6", node.GetPartialCheckpointRound(), missing.Resumed, round)
			}
			addChunks(node, 1, 3, 4, 5)
			must(0, node.runJob(load))
			node.Execute(&aggregation.Jobs{Releases: []aggregation.Blob{id}})
			node.finalizeRound(source)
			node.current.take()
			if node.requireModels(round); len(node.files.listInterruptedDownloads()) > 0 {
				t.Errorf("the files %v remain", node.files.listInterruptedDownloads())
			}
		}
	})
}

func TestDeferredRoundsTouchNoFragment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fragmentCount, certifiedRound, lastRound = 3, 11, 17
		run := newTestRun(fragmentCount, lastRound, nil)
		var operationCount atomic.Int64
		fileSystem := run.newDisk()
		node := run.startNode(t, 4, disk.Inject(fileSystem, func(operation, name string) error {
			if operation == "write" && !strings.Contains(name, string(Aggregate)) {
				operationCount.Add(1)
			}
			return nil
		}), certifiedRound)
		for _, round := range run.rounds[1:certifiedRound] {
			must(0, node.runJob(aggregation.Jobs{Step: &aggregation.Step{Round: round.Round, Parts: round.listParts(), Deferred: round.Fragments}}, round.parts...))
			node.finalizeRound(round)
		}
		if count := operationCount.Load(); count > 0 {
			t.Errorf("the deferred rounds have written fragments %d times", count)
		}
		restarted := run.startNode(t, 4, fileSystem.CrashClone(nil), certifiedRound)
		for _, node := range []*testNode{node, restarted} {
			node.requireModels(certifiedRound - 1)
			node.advanceTo(lastRound)
			node.requireModels(certifiedRound, lastRound)
		}
	})
}

func TestLoadReportsADownloadThatTheDiskHasDamaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const round = aggregation.CheckpointCycles
		run, fileSystem := newTestRun(1, round, nil), memoryfs.New()
		node, id := run.startNode(t, 4, fileSystem, round), run.rounds[round].GetCheckpoint(0)
		damageFile(fileSystem, node.downloadFragment(id).file.name)
		load := aggregation.Jobs{Load: &aggregation.Load{Round: round, Source: run.rounds[round].Model}}
		missing, _ := errors.AsType[*aggregation.MissingFragmentsError](node.runJob(load))
		if rounds := must(node.files.List(Checkpoint)); !slices.Equal(missing.Damaged, []aggregation.Blob{id}) || len(rounds) > 0 {
			t.Fatalf("the Load reports the damaged downloads %v and keeps checkpoints %v, expected %v and none", missing.Damaged, rounds, id)
		}
		node.Execute(&aggregation.Jobs{Releases: missing.Damaged})
		node.downloadFragment(id)
		must(0, node.runJob(load))
		node.finalizeRound(run.rounds[round])
		node.requireModels(round)
	})
}

func TestPinRefusesADownloadThatTheDiskHasDamaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pinnedRound, lastRound = 8, 28
		run := newTestRun(1, lastRound, nil)
		fileSystem := run.newDisk()
		node, peer := run.startNode(t, 4, fileSystem, 0), run.startNode(t, 0, run.newDisk(), 0)
		node.advanceTo(lastRound)
		peer.advanceTo(lastRound)
		node.peer.Store(peer)
		damageFile(fileSystem, node.downloadFragment(run.rounds[pinnedRound].GetCheckpoint(0)).file.name)
		if err, pins := node.Pin(node.ctx, pinnedRound), must(node.ListPins()); err == nil || len(pins) > 0 {
			t.Fatalf("Pin gives error %v and the pins %v, expected an error and none", err, pins)
		}
		must(0, node.Pin(node.ctx, pinnedRound))
		node.requireModels(pinnedRound)
	})
}
