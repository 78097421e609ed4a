package modelstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/blob"
	"github.com/jinhollow/jinhollow/internal/chain"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/testmodel"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

// testRun is a history whose models were computed in memory, without a Store.
type testRun struct {
	testnetwork.Network
	initialFile []byte
	rounds      []testRound
}

type testRound struct {
	aggregation.Model
	states []*model.State
	// parts is nil if the round has returned to sourceRound.
	parts       []*heldBlob
	sourceRound uint64
	// amendment is that of the round's decision.
	amendment string
}

// newTestRun returns lastRound rounds. sourceRounds maps each skip and rollback to the round whose model it takes.
func newTestRun(fragmentCount int, lastRound uint64, sourceRounds map[uint64]uint64) *testRun {
	tensors := []genesis.Tensor{{Name: "bias", Shape: []int{5}}, {Name: "weight", Shape: []int{13, 70}}}
	return newTestRunOf(tensors, lastRound, sourceRounds, func(settings *genesis.Settings) { settings.FragmentCount = fragmentCount })
}

func newTestRunOf(tensors []genesis.Tensor, lastRound uint64, sourceRounds map[uint64]uint64, edit func(*genesis.Settings)) *testRun {
	random := rand.New(rand.NewPCG(1, 1))
	generateValues := func(count int) (values []float32) {
		for range count {
			values = append(values, float32(0.01*random.NormFloat64()))
		}
		return values
	}
	weights := generateValues(genesis.Model{Tensors: tensors}.ParameterCount())
	run := &testRun{Network: testnetwork.New(5, 4, func(file *genesis.File) {
		edit(&file.Settings)
		file.Model = testmodel.BuildWithSettings(file.Settings, tensors, weights, nil)
	})}
	config, initial := run.Config, testRound{Model: aggregation.NewModel(0, run.Config.InitialFragmentHashes())}
	var file bytes.Buffer
	must(0, safetensors.Write(&file, tensors, weights))
	for _, fragment := range config.Fragments() {
		var values []float32
		for index, slice := range fragment.Slices {
			values = append(values, weights[slice.Start:][:fragment.Tensors[index].ElementCount()]...)
		}
		initial.states = append(initial.states, must(model.NewState(config.Settings.ProtocolVersion, fragment.Tensors, values)))
	}
	run.initialFile, run.rounds = file.Bytes(), []testRound{initial}
	for number := uint64(1); number <= lastRound; number++ {
		if source, isLoaded := sourceRounds[number]; isLoaded {
			run.rounds = append(run.rounds, run.newLoadedRound(source))
			continue
		}
		rules, pieces := newRules(config, number), make([][]model.Piece, availability.GetStripeCount(config))
		for participant := range genesis.Participant(len(config.Members)) {
			for stripe, piece := range must(rules.Layout.Encode(generateValues(rules.Layout.GetParameterCount()))) {
				pieces[stripe] = append(pieces[stripe], model.Piece{Participant: participant, ReaderAt: bytes.NewReader(piece)})
			}
		}
		var results [][]byte
		for stripe := range pieces {
			results = append(results, must(rules.AggregateStripe(stripe, pieces[stripe], "")))
		}
		run.rounds = append(run.rounds, run.newSteppedRound(config, results))
	}
	return run
}

// newLoadedRound returns the next round, which is a skip or a rollback.
func (r *testRun) newLoadedRound(sourceRound uint64) testRound {
	source := r.rounds[sourceRound]
	return testRound{Model: aggregation.NewModel(uint64(len(r.rounds)), source.Fragments), states: source.states, sourceRound: sourceRound}
}

// newSteppedRound returns the next round, which applies results.
func (r *testRun) newSteppedRound(config *genesis.Config, results [][]byte) testRound {
	number := uint64(len(r.rounds))
	previous, index := r.rounds[number-1], config.FragmentIndex(number)
	round := testRound{states: slices.Clone(previous.states)}
	for stripe, result := range results {
		id := aggregation.Blob{Kind: aggregation.BlobPart, Index: uint8(stripe), Round: number}
		buffer := blob.Wrap(GetLayout(config, id), result)
		id.Root = buffer.Root
		round.parts = append(round.parts, &heldBlob{Buffer: buffer, id: id})
	}
	round.states[index] = previous.states[index].Clone()
	must(0, round.states[index].Apply(results, model.NewStep(config, nil)))
	round.Model = aggregation.NewModel(number, previous.Fragments.With(index, round.states[index].GetHash()))
	return round
}

func (r testRound) listParts() (ids []aggregation.Blob) {
	for _, part := range r.parts {
		ids = append(ids, part.id)
	}
	return ids
}

// testNode drives a Store as package aggregation does. Only peer, which may be nil, supplies files.
type testNode struct {
	aggregation.JobHandler
	*Store
	t     *testing.T
	run   *testRun
	chain *chain.Chain
	// round is that of the finalized model.
	round   uint64
	results chan error
	hashes  genesis.FragmentHashes
	peer    atomic.Pointer[testNode]
}

func (r *testRun) newDisk() *memoryfs.FS {
	fileSystem := memoryfs.New()
	must(0, must(OpenFiles(fileSystem)).ImportInitialModel(r.Config, bytes.NewReader(r.initialFile)))
	return fileSystem
}

// startNode opens the Store of a lab whose chain has certifiedRound. It needs a synctest bubble.
func (r *testRun) startNode(t *testing.T, lab int, fileSystem store.FS, certifiedRound uint64, edits ...func(*Options)) *testNode {
	n := &testNode{t: t, run: r, chain: must(chain.Open(memoryfs.New(), r.Config)), results: make(chan error, 1)}
	for round := range certifiedRound {
		n.certifyRound(round + 1)
	}
	isOpen := make(chan struct{})
	options := Options{
		FS: fileSystem, Chain: n.chain, Key: r.Keys[lab].Public(), Logger: slog.New(slog.DiscardHandler), ReportDiskFailure: func(error) {},
		Post: func(input func(time.Duration, aggregation.JobHandler)) {
			<-isOpen
			input(0, n)
		},
	}
	for _, edit := range edits {
		edit(&options)
	}
	s, held, err := Open(options)
	if n.Store = must(s, err); held != nil {
		n.round = held.Round
	}
	close(isOpen)
	t.Cleanup(n.stop)
	return n
}

func (n *testNode) stop() {
	n.Close()
	n.chain.Close()
}

func (n *testNode) Retrieve(_ time.Duration, target aggregation.Blob) {
	var ids []aggregation.Blob
	peer := n.peer.Load()
	switch {
	case peer == nil:
	case target.Kind == aggregation.BlobCheckpoint && slices.ContainsFunc(peer.listFragmentFiles(target.Round, target.Index), peer.files.exists):
		n.downloadFragment(target)
		ids = append(ids, target)
	case target.Kind == aggregation.BlobManifest && peer.files.exists(newAggregateID(target.Round)):
		for _, part := range n.run.rounds[target.Round].parts {
			n.setBuffer(part.id, &heldBlob{Buffer: part.Buffer, id: part.id})
			ids = append(ids, part.id)
		}
	}
	n.finishRetrieval(target, ids)
	n.Execute(&aggregation.Jobs{Releases: ids})
}

// downloadFragment completes the download of id.
func (n *testNode) downloadFragment(id aggregation.Blob) *heldBlob {
	state, held := n.run.rounds[id.Round].states[id.Index], n.requireBuffer(id)
	served := blob.Wrap(state.GetBlob(), state.GetCheckpoint())
	for chunk := range served.Layout.GetChunkCount() {
		must(0, held.AddChunk(chunk, must(serveFromBuffer(served, chunk))))
	}
	return held
}

// loadModel makes the model of sourceRound that of round, and downloads the fragments that the node lacks.
func (n *testNode) loadModel(round, sourceRound uint64) error {
	source := n.run.rounds[sourceRound].Model
	jobs := aggregation.Jobs{Load: &aggregation.Load{Round: round, Source: source}}
	err := n.runJob(jobs)
	missing, isMissing := errors.AsType[*aggregation.MissingFragmentsError](err)
	if !isMissing || n.peer.Load() == nil {
		return err
	}
	var downloads []aggregation.Blob
	for _, index := range missing.Indexes {
		downloads = append(downloads, n.downloadFragment(source.GetCheckpoint(index)).id)
	}
	defer n.Execute(&aggregation.Jobs{Releases: downloads})
	return n.runJob(jobs)
}

func (n *testNode) HandleModel(_ time.Duration, hashes genesis.FragmentHashes, _ certificate.Optional[certificate.Standings], err error) {
	n.hashes = hashes
	n.results <- err
}

func (n *testNode) certifyRound(number uint64) {
	head, round := n.chain.GetHead(), n.run.rounds[number]
	if number <= head.CertifiedRound {
		return
	}
	decision := head.GetRoundContext().NewDecision(make(certificate.Table, len(head.Config.Members)), round.amendment, signing.Hash{})
	statement := certificate.ModelStatement{NetworkID: head.Config.NetworkID, Round: number, DecisionDigest: decision.Statement.Digest()}
	if statement.SetFragmentHashes(round.Fragments); round.parts != nil {
		statement.AggregateRoot = aggregation.ComputeAggregateRoot(head.Config, round.listParts())
	}
	must(0, errors.Join(n.chain.AddTrustedDecision(decision), n.chain.AddTrustedModel(certificate.Model{Statement: statement})))
}

// runJob returns the error of the Step or Load of jobs, which has the given blobs.
func (n *testNode) runJob(jobs aggregation.Jobs, blobs ...*heldBlob) error {
	var releases []aggregation.Blob
	for _, held := range blobs {
		n.setBuffer(held.id, &heldBlob{Buffer: held.Buffer, id: held.id})
		releases = append(releases, held.id)
	}
	n.Execute(&jobs)
	defer n.Execute(&aggregation.Jobs{Releases: releases})
	return <-n.results
}

func (n *testNode) finalizeRound(round testRound) {
	n.t.Helper()
	if n.hashes != round.Fragments {
		n.t.Fatalf("round %d has hashes %v, expected %v", round.Round, n.hashes.List(), round.Fragments.List())
	}
	n.certifyRound(round.Round)
	n.round = round.Round
	n.Execute(&aggregation.Jobs{Finalized: &round.Model})
	<-n.lastTask
	synctest.Wait()
}

func (n *testNode) advanceTo(lastRound uint64) {
	n.t.Helper()
	for n.round < lastRound {
		round := n.run.rounds[n.round+1]
		var err error
		if round.parts == nil {
			err = n.loadModel(round.Round, round.sourceRound)
		} else {
			err = n.runJob(aggregation.Jobs{Step: &aggregation.Step{Round: round.Round, Parts: round.listParts()}}, round.parts...)
		}
		if err != nil {
			n.t.Fatalf("round %d: %v", round.Round, err)
		}
		n.finalizeRound(round)
	}
}

// requireModels requires that the node lists rounds, and returns the right bytes for them.
func (n *testNode) requireModels(rounds ...uint64) {
	n.t.Helper()
	listed := must(n.ListModels())
	for _, round := range rounds {
		if !slices.Contains(listed, round) {
			n.t.Fatalf("the node lists rounds %v, expected %d among them", listed, round)
		}
		for index, expected := range n.run.rounds[round].states {
			reader, err := n.OpenFragment(n.ctx, round, index)
			if err != nil {
				n.t.Fatalf("open fragment %d of round %d: %v", index, round, err)
			}
			actual, err := io.ReadAll(reader)
			if reader.Close(); err != nil || !bytes.Equal(actual, expected.GetCheckpoint()) {
				n.t.Fatalf("fragment %d of round %d has other bytes than expected, with error %v", index, round, err)
			}
		}
	}
}

// runForFragmentCounts runs test in a synctest bubble, for a full and a light node.
func runForFragmentCounts(t *testing.T, test func(t *testing.T, fragmentCount, lab int)) {
	for _, fragmentCount := range []int{1, 3} {
		for name, lab := range map[string]int{"full": 0, "light": 4} {
			t.Run(fmt.Sprintf("%d fragments, %s", fragmentCount, name), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) { test(t, fragmentCount, lab) })
			})
		}
	}
}

// newEventfulRun has checkpoints, pruning, a skip, and a rollback to pinnedRound.
func newEventfulRun(fragmentCount int) (run *testRun, pinnedRound, lastRound uint64) {
	cycle := uint64(fragmentCount)
	pinnedRound, lastRound = 2*cycle+1, 17*cycle
	return newTestRun(fragmentCount, lastRound+cycle+1, map[uint64]uint64{5*cycle + 1: 5 * cycle, 14*cycle + 1: pinnedRound}), pinnedRound, lastRound
}

func TestPowerLossAtEveryWriteLosesNoModel(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runForFragmentCounts(t, func(t *testing.T, fragmentCount, lab int) {
		run, pinnedRound, lastRound := newEventfulRun(fragmentCount)
		type crash struct {
			disk           *memoryfs.FS
			certifiedRound uint64
			isPinned       bool
		}
		var mutex sync.Mutex
		var crashes []crash
		var node *testNode
		fileSystem, random, isPinned := run.newDisk(), rand.New(rand.NewPCG(2, 2)), false
		node = run.startNode(t, lab, disk.Inject(fileSystem, func(string, string) error {
			mutex.Lock()
			defer mutex.Unlock()
			if node != nil {
				round := node.chain.GetHead().CertifiedRound
				crashes = append(crashes, crash{fileSystem.CrashClone([]*rand.Rand{nil, random}[random.IntN(2)]), round, isPinned})
			}
			return nil
		}), 0)
		node.advanceTo(pinnedRound + 1)
		must(0, node.Pin(node.ctx, pinnedRound))
		isPinned = true
		node.advanceTo(lastRound)
		for index, crash := range crashes {
			restarted := run.startNode(t, lab, crash.disk, crash.certifiedRound)
			if restarted.round != crash.certifiedRound {
				t.Fatalf("crash %d restores round %d, expected %d", index, restarted.round, crash.certifiedRound)
			}
			restarted.advanceTo(crash.certifiedRound + uint64(fragmentCount) + 1)
			listed := must(restarted.ListModels())
			if restarted.requireModels(0, crash.certifiedRound, restarted.round, min(listed[index%len(listed)], restarted.round)); crash.isPinned {
				restarted.requireModels(pinnedRound)
			}
			restarted.stop()
		}
	})
}

func TestFailureOfAnyWriteLosesNoModel(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runForFragmentCounts(t, func(t *testing.T, fragmentCount, lab int) {
		lastRound := uint64(9 * fragmentCount)
		run := newTestRun(fragmentCount, lastRound, map[uint64]uint64{lastRound - 1 - 3*uint64(fragmentCount): 2})
		for index, hasFailed := 0, true; hasFailed; index++ {
			var fault disk.Countdown
			fileSystem := run.newDisk()
			node := run.startNode(t, lab, disk.Inject(fileSystem, fault.CheckOperation), 0)
			fault.FailOperation(index, syscall.EIO)
			node.advanceTo(lastRound)
			time.Sleep(time.Minute)
			hasFailed = fault.Cancel() != nil
			node.stop()
			restarted := run.startNode(t, lab, fileSystem.CrashClone(nil), lastRound)
			restarted.requireModels(0, lastRound)
			restarted.stop()
		}
	})
}

func damageFile(fileSystem store.FS, name string) {
	file := must(fileSystem.OpenFile(name, os.O_RDWR))
	defer file.Close()
	must(file.WriteAt([]byte("damage"), must(file.Size())/2))
}

// Each fragment has an earlier checkpoint and aggregates, so that no peer is needed.
func TestDamagedOrDeletedFragmentsAreRebuilt(t *testing.T) {
	runForFragmentCounts(t, func(t *testing.T, fragmentCount, lab int) {
		lastRound := uint64(9*fragmentCount + 1)
		run := newTestRun(fragmentCount, lastRound+uint64(2*fragmentCount), nil)
		original := run.newDisk()
		node := run.startNode(t, lab, original, 0)
		node.advanceTo(lastRound)
		for _, id := range must(node.files.listFiles(Checkpoint, Latest)) {
			if id.round == 0 {
				continue
			}
			for _, mode := range []string{"damaged before the start", "damaged", "deleted before the start", "deleted"} {
				fileSystem := original.Clone()
				breakFile := func() {
					if damageFile(fileSystem, id.String()); strings.HasPrefix(mode, "deleted") {
						must(0, fileSystem.RemoveAll(id.String()))
					}
				}
				if strings.HasSuffix(mode, "start") {
					breakFile()
				}
				restarted := run.startNode(t, lab, fileSystem, lastRound)
				if restarted.round != lastRound {
					t.Fatalf("with %s %s the node restores round %d, expected %d", id, mode, restarted.round, lastRound)
				} else if !strings.HasSuffix(mode, "start") {
					breakFile()
				}
				restarted.requireModels(append(must(restarted.ListModels()), lastRound)...)
				restarted.advanceTo(lastRound + uint64(2*fragmentCount))
				if file, err := restarted.files.open(id); err == nil && !restarted.isCertified(id, file) {
					t.Errorf("%s was %s, and is not repaired", id, mode)
				}
				restarted.stop()
			}
		}
	})
}

func TestDownloadedFragmentsSurviveAPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fragmentCount, checkpointRound, laterRound = 3, 12, 24
		run, fileSystem := newTestRun(fragmentCount, laterRound+fragmentCount, nil), memoryfs.New()
		// loadCheckpoint returns the fragments that a Load lacks after the download of those with the given indexes.
		loadCheckpoint := func(node *testNode, round testRound, indexes ...int) []int {
			var downloads []*heldBlob
			for _, index := range indexes {
				state := round.states[index]
				downloads = append(downloads, &heldBlob{Buffer: blob.Wrap(state.GetBlob(), state.GetCheckpoint()), id: round.GetCheckpoint(index)})
			}
			err := node.runJob(aggregation.Jobs{Load: &aggregation.Load{Round: round.Round, Source: round.Model}}, downloads...)
			if missing, isMissing := errors.AsType[*aggregation.MissingFragmentsError](err); isMissing {
				return missing.Indexes
			}
			return must([]int(nil), err)
		}
		loadCheckpoint(run.startNode(t, 4, fileSystem, checkpointRound), run.rounds[checkpointRound], 1)

		resumed := run.startNode(t, 4, fileSystem.CrashClone(nil), laterRound)
		missing := loadCheckpoint(resumed, run.rounds[checkpointRound], 0)
		if round := resumed.GetPartialCheckpointRound(); round != checkpointRound || !slices.Equal(missing, []int{2}) {
			t.Fatalf("the node resumes round %d and lacks fragments %v, expected round %d and [2]", round, missing, checkpointRound)
		}
		loadCheckpoint(resumed, run.rounds[checkpointRound], 2)
		resumed.finalizeRound(run.rounds[checkpointRound])
		resumed.advanceTo(laterRound + fragmentCount)
		resumed.requireModels(checkpointRound, resumed.round)

		retargeted := run.startNode(t, 4, fileSystem.CrashClone(nil), laterRound)
		loadCheckpoint(retargeted, run.rounds[laterRound], 0)
		if rounds := must(retargeted.files.List(Checkpoint)); !slices.Equal(rounds, []uint64{laterRound}) {
			t.Errorf("the node has fragments of rounds %v, expected only those of the new download", rounds)
		}
	})
}

func TestDiskUseStaysWithinTheEstimate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runForFragmentCounts(t, func(t *testing.T, fragmentCount, lab int) {
		lastRound, root := uint64(25*fragmentCount), t.TempDir()
		run, fileSystem := newTestRun(fragmentCount, lastRound, nil), must(store.NewOSFS(root))
		must(0, must(OpenFiles(fileSystem)).ImportInitialModel(run.Config, bytes.NewReader(run.initialFile)))
		var mutex sync.Mutex
		var maxBytes int64
		node := run.startNode(t, lab, disk.Inject(fileSystem, func(string, string) error {
			var files []os.FileInfo
			var byteCount int64
			for _, entry := range must(os.ReadDir(root + "/" + directory)) {
				if info, err := entry.Info(); err == nil && !slices.ContainsFunc(files, func(other os.FileInfo) bool { return os.SameFile(info, other) }) {
					files, byteCount = append(files, info), byteCount+info.Size()
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			maxBytes = max(maxBytes, byteCount)
			return nil
		}), 0, func(options *Options) { options.Retention.CheckpointGigabytes = new(uint32(0)) })
		node.advanceTo(lastRound)
		node.stop()
		// Without older checkpoints, a full node needs at most a checkpoint more than a light node.
		limit := EstimateDiskBytes(run.Config, false)
		if lab == 0 {
			limit += model.GetCheckpointSize(run.Config, 1)
		}
		if maxBytes > limit {
			t.Errorf("the files have had %d bytes, expected at most %d", maxBytes, limit)
		}
	})
}
