package node_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/blob"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/internal/transport"
)

const fragmentCount = 4

// fragmentedNetwork has one light node.
var fragmentedNetwork = nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.LongPeriod, FragmentCount: fragmentCount, Timeout: time.Hour}

// runWithFragmentCounts runs test with an unsplit model and with fragments.
func runWithFragmentCounts(t *testing.T, options nodetest.Options, test func(t *testing.T, w *nodetest.Network)) {
	for _, count := range []int{1, fragmentCount} {
		options := options
		options.FragmentCount = count
		t.Run(fmt.Sprintf("%d fragments", count), func(t *testing.T) { nodetest.Run(t, options, test) })
	}
}

func readWeights(file io.Reader, tensors []genesis.Tensor) []float32 {
	_, weights, err := safetensors.Read(file, tensors)
	return nodetest.Must(weights, err)
}

// requireCertifiedModel checks the checkpoint file that lab exports against the certificate of round.
func requireCertifiedModel(w *nodetest.Network, lab *nodetest.Lab, round uint64) {
	w.T.Helper()
	var file bytes.Buffer
	w.Require(lab.WriteCheckpoint(w.Context, round, &file))
	imported := nodetest.Must(model.ImportCheckpointFile(&file, model.ImportOptions{ProtocolVersion: genesis.ProtocolVersion}))
	if expected := nodetest.Must(lab.GetRound(round)).Model.Statement.GetFragmentHashes(); imported.Hashes != expected {
		w.T.Fatalf("lab %d exports round %d with hashes %v, expected %v", lab.Index, round, imported.Hashes.List(), expected.List())
	}
}

func TestEachRoundMovesOneFragment(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	nodetest.Run(t, fragmentedNetwork, func(t *testing.T, w *nodetest.Network) {
		const lastRound = 9*fragmentCount + 1
		w.StartAll()
		models := [][]float32{nodetest.BuildVector(0, 0, 1)}
		for round := uint64(1); round <= lastRound; round++ {
			w.RunRound(round)
			lab := w.Labs[round%5]
			weights := readWeights(bytes.NewReader(nodetest.Must(lab.ReadModel(round))), nodetest.Tensors)
			for index, fragment := range w.Config.Fragments() {
				file, start := nodetest.Must(lab.OpenFragment(w.Context, round, index)), fragment.Slices[0].Start
				actual := readWeights(file, fragment.Tensors)
				file.Close()
				hasMoved := !slices.Equal(actual, models[round-1][start:][:len(actual)])
				if !slices.Equal(actual, weights[start:][:len(actual)]) || hasMoved != (index == w.Config.FragmentIndex(round)) {
					t.Fatalf("fragment %d of round %d differs from the whole model, or hasMoved is %t", index, round, hasMoved)
				}
			}
			models = append(models, weights)
		}
		for _, lab := range []*nodetest.Lab{w.Labs[1], w.Labs[4]} {
			for round := uint64(1); round <= lastRound; round++ {
				requireCertifiedModel(w, lab, round)
			}
		}
		_, err := w.Labs[0].OpenFragment(w.Context, 1, fragmentCount)
		w.RequireErrorIs(err, node.ErrNotFound)
	})
}

func TestRollbackReturnsEveryFragment(t *testing.T) {
	nodetest.Run(t, fragmentedNetwork, func(t *testing.T, w *nodetest.Network) {
		const targetRound, rollbackRound = 3, 10
		w.StartAll()
		runRounds(w, 1, rollbackRound-1)
		target := nodetest.Must(w.Labs[0].GetRound(targetRound)).Model.Statement
		var file bytes.Buffer
		w.Require(w.Labs[0].WriteCheckpoint(w.Context, targetRound, &file))
		w.RequireErrorIs(w.Labs[4].RestorePin(targetRound+1, bytes.NewReader(file.Bytes())), node.ErrInvalidCheckpoint)
		w.Require(w.Labs[4].RestorePin(targetRound, &file))
		for _, lab := range w.Labs[:3] {
			nodetest.Must(lab.Propose(w.Context, encodeRollback(targetRound, target.ModelHash)))
		}
		time.Sleep(time.Minute)
		w.RunRound(rollbackRound)
		if hashes := w.Labs[4].GetStatus().FragmentHashes; hashes != target.GetFragmentHashes() {
			t.Fatalf("the fragments after the rollback are %v, expected %v", hashes.List(), target.GetFragmentHashes().List())
		}
		if pins := nodetest.Must(w.Labs[4].ListPinnedModels()); !slices.Equal(pins, []uint64{targetRound}) {
			t.Errorf("the light node has pins %v, expected [%d]", pins, targetRound)
		}
		runRounds(w, rollbackRound+1, rollbackRound+2)
		restartFromCheckpoints(w, rollbackRound+2)
		for _, lab := range w.Labs {
			requireCertifiedModel(w, lab, rollbackRound+1)
		}
	})
}

func TestFragmentsSurviveTheReplacementOfEveryDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	options := nodetest.Options{Labs: 4, FullNodes: 4, Period: time.Minute, Timeout: time.Hour, FragmentCount: 2}
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		runRounds(w, 1, 41)
		for index, lab := range w.Labs {
			lab.Stop()
			lab.Disk = memoryfs.New()
			lab.Start()
			w.WaitForNotSigningReason(lab, "abstaining")
			time.Sleep(time.Second)
			if actual, expected := nodetest.Must(lab.ListModels()), nodetest.Must(w.Labs[(index+1)%4].ListModels()); !slices.Equal(actual, expected) {
				t.Fatalf("lab %d has the models of rounds %v, expected %v", index, actual, expected)
			}
			w.WaitUntilAllSign()
		}
		for _, round := range []uint64{16, 35} { // An older checkpoint, and a round that needs an aggregate.
			requireCertifiedModel(w, w.Labs[0], round)
		}
	})
}

// blobFilterFactory refuses the blobs for which isServed is false.
type blobFilterFactory struct {
	node.DefaultFactory
	isServed func(genesis.Participant, aggregation.Blob) bool
}

func (f blobFilterFactory) NewBlobServer(models *modelstore.Store) transport.CallHandler {
	return func(ctx context.Context, peer genesis.Participant, request []byte) ([]byte, error) {
		if id, _, _ := blob.DecodeRequest(request); !f.isServed(peer, id) {
			return nil, machine.ErrRefused
		}
		return models.ServeChunk(ctx, peer, request)
	}
}

func TestJoinerResumesItsCheckpointAfterARestartAndANewerCheckpoint(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	options := nodetest.Options{Labs: 5, FullNodes: 4, Period: 10 * time.Second, Timeout: 15 * time.Minute, FragmentCount: fragmentCount}
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		const checkpointRound, lastRound = 4 * fragmentCount, 8*fragmentCount + 2
		var mutex sync.Mutex
		var servedFragments []aggregation.Blob
		servedCount, joiner := 2, w.Labs[4]
		factory := blobFilterFactory{isServed: func(peer genesis.Participant, id aggregation.Blob) bool {
			mutex.Lock()
			defer mutex.Unlock()
			if id.Kind != aggregation.BlobCheckpoint || id.Round == 0 { // With the initial model, the joiner would need no checkpoint.
				return id.Round > 0 || int(peer) != joiner.Index
			}
			if int(id.Index) < servedCount && !slices.Contains(servedFragments, id) {
				servedFragments = append(servedFragments, id)
			}
			return int(id.Index) < servedCount
		}}
		for _, lab := range w.Labs[:4] {
			lab.IsTraining = true
			lab.Start(func(options *node.Options) { options.Factory = factory })
		}
		w.WaitForRound(checkpointRound)
		joiner.Start()
		w.WaitUntil("the joiner reports half of the checkpoint", func() bool {
			progress := joiner.GetStatus().Checkpoint
			return progress.Round == checkpointRound && 2*progress.ReceivedBytes == progress.TotalBytes
		})
		time.Sleep(time.Second)
		joiner.Kill()
		w.WaitForRound(lastRound)

		mutex.Lock()
		servedCount, servedFragments = fragmentCount, nil
		mutex.Unlock()
		joiner.Start()
		w.WaitForRound(lastRound)
		requireCertifiedModel(w, joiner, lastRound)
		mutex.Lock()
		defer mutex.Unlock()
		if len(servedFragments) != 2 || slices.ContainsFunc(servedFragments, func(id aggregation.Blob) bool { return id.Round != checkpointRound || id.Index < 2 }) {
			t.Errorf("the joiner downloads %+v, expected only the last two fragments of round %d", servedFragments, checkpointRound)
		}
	})
}
