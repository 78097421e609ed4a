package node

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/node/nodepb"
	"github.com/jinhollow/jinhollow/internal/payload"
	"github.com/jinhollow/jinhollow/internal/store"
)

func TestLabJoinsBeforeTheFirstCheckpoint(t *testing.T) {
	w := newTestNetwork(t, 5, 4, shortPeriod)
	for _, lab := range w.labs[:4] {
		lab.start()
	}
	w.waitForRound(2)
	w.labs[4].start()
	w.waitForAccept(w.labs[4])
}

func TestLabJoinsFromACheckpointAlthoughANeighborLies(t *testing.T) {
	w := newTestNetwork(t, 5, 4, shortPeriod)
	var isLying atomic.Bool
	corrupt := func(data []byte) []byte {
		if isLying.Load() && len(data) > 0 {
			data = slices.Clone(data)
			data[len(data)-1] ^= 1
		}
		return data
	}
	for _, lab := range w.labs {
		lab.start(func(options *Options) {
			if lab.index != 1 {
				return
			}
			options.Hooks.Payload.AlterBlobChunk = func(_ payload.BlobID, chunk []byte) []byte { return corrupt(chunk) }
			options.Hooks.AlterCertificates = func(batch []*nodepb.RoundCertificates) {
				for _, entry := range batch {
					entry.Decision, entry.Model = corrupt(entry.Decision), corrupt(entry.Model)
				}
			}
		})
	}
	w.waitUntilAllSign()
	w.waitForRound(21)
	lab := w.labs[4]
	lab.stop()
	isLying.Store(true)
	lab.disk = store.NewMemoryFS()
	lab.start()
	w.waitForAccept(lab)
	_, err := lab.GetRound(1)
	w.require(err)
	_, err = lab.readModel(3)
	requireErrorIs(t, err, ErrPruned)
	if initial, err := lab.readModel(0); err != nil || !bytes.Equal(initial, must(w.labs[0].readModel(0))) {
		t.Errorf("the joiner does not serve the initial model (error: %v)", err)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestCorruptModelFilesAreFetchedAgain(t *testing.T) {
	w := newTestNetwork(t, 4, 4, longPeriod)
	w.startAll()
	for round := range uint64(6) {
		w.runRound(round + 1)
	}
	lab := w.labs[2]
	expected := must(lab.readModel(6))
	lab.stop()
	for _, name := range must(lab.disk.ReadDir("models")) {
		data := must(store.ReadFile(lab.disk, "models/"+name))
		if len(data) > 0 {
			data[len(data)/2] ^= 1
		}
		w.require(store.WriteFileAtomic(lab.disk, "models/"+name, data))
	}
	lab.start()
	if !bytes.Equal(must(lab.readModel(6)), expected) {
		t.Error("the node serves other weights after its files were corrupted")
	}
	w.runRound(7)
}

func TestCheckpointLostInACrashOnAllNodesIsRebuiltForJoiners(t *testing.T) {
	w := newTestNetwork(t, 5, 4, longPeriod)
	w.startAll()
	for round := range uint64(checkpointInterval + 1) {
		w.runRound(round + 1)
	}
	for _, lab := range w.labs {
		lab.stop()
		w.require(lab.disk.RemoveAll(modelstore.FormatName(modelstore.Checkpoint, checkpointInterval)))
	}
	w.labs[4].disk = store.NewMemoryFS()
	for _, lab := range w.labs {
		lab.start()
	}
	w.waitForRound(checkpointInterval + 1)
}

func TestRetentionKeepsRecentAndPinnedModels(t *testing.T) {
	w := newTestNetwork(t, 4, 4, longPeriod)
	w.startAll()
	lab := w.labs[1]
	weights := map[uint64][]byte{}
	const lastRound = 21
	for round := uint64(1); round <= lastRound; round++ {
		w.runRound(round)
		weights[round] = must(lab.readModel(round))
		if round == 5 {
			w.require(lab.PinModel(w.ctx, 3))
		}
	}
	for round := uint64(1); round <= lastRound; round++ {
		actual, err := lab.readModel(round)
		if round != 3 && round < 12 {
			requireErrorIs(t, err, ErrPruned)
		} else if err != nil || !bytes.Equal(actual, weights[round]) {
			t.Errorf("the model of round %d differs from what the node served then (error: %v)", round, err)
		}
	}
	if checkpoints := must(lab.modelFiles.List(modelstore.Checkpoint)); !slices.Equal(checkpoints, []uint64{0, 12, 16, 20}) {
		t.Errorf("the checkpoints are those of rounds %v", checkpoints)
	}
	if walCount, payloadCount := len(must(lab.disk.ReadDir(walDirectory))), len(must(lab.disk.ReadDir(payloadDirectory))); walCount > 2 || payloadCount > 1 {
		t.Errorf("the node keeps %d WALs and %d payload logs", walCount, payloadCount)
	}

	var file bytes.Buffer
	w.require(lab.WriteCheckpoint(w.ctx, 3, &file))
	_, state, err := model.ReadInitialState(&file, nil)
	w.require(err)
	if certified := must(lab.GetRound(3)).Model.Statement.ModelHash; state.Hash() != certified {
		t.Errorf("the exported checkpoint has hash %s, expected %s", state.Hash(), certified)
	}
	w.require(lab.UnpinModel(3))
	_, err = lab.readModel(3)
	requireErrorIs(t, err, ErrPruned)
}
