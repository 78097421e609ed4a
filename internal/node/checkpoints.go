package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/chain"
	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/payload"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// checkpointInterval is the distance between the rounds whose checkpoint every full node serves.
	checkpointInterval = 4
	// lightCheckpointInterval is that of a light node, which needs checkpoints only to restart.
	lightCheckpointInterval = 8
	// servedRounds is the number of recent rounds that every full node can rebuild.
	// A checkpoint is as large as that many aggregates, so a node that is further
	// behind gains nothing from older ones.
	servedRounds = 8
	// A checkpoint download restarts for a newer checkpoint until it has
	// 1/retargetDivisor of its bytes. That covers certificates that are still
	// arriving, and a checkpoint that no peer has.
	retargetDivisor = 8
)

func roundDownToCheckpoint(round uint64) uint64 { return round - round%checkpointInterval }

// getOldestServedCheckpoint returns the round from which full nodes at head keep checkpoints and aggregates.
func getOldestServedCheckpoint(head *chain.Head) uint64 {
	return roundDownToCheckpoint(head.CertifiedRound - min(head.CertifiedRound, servedRounds))
}

func isAggregateServed(round uint64, head *chain.Head) bool {
	return round > getOldestServedCheckpoint(head)
}

func (n *Node) getCheckpointInterval() uint64 {
	if n.Status().Full {
		return checkpointInterval
	}
	return lightCheckpointInterval
}

// getModelHash returns the certified hash of the model after round.
func (n *Node) getModelHash(round uint64) (signing.Hash, error) {
	if round == 0 {
		return n.options.Genesis.Model.InitialHash, nil
	}
	certified, err := n.chain.Archive().GetModel(round)
	if err != nil {
		return signing.Hash{}, fmt.Errorf("read the model certificate of round %d: %w", round, err)
	}
	return certified.Statement.ModelHash, nil
}

// fetchCheckpoint replaces the model by the newest checkpoint that full nodes serve.
func (w *modelWorker) fetchCheckpoint() error {
	round := roundDownToCheckpoint(w.chain.Head().CertifiedRound)
	retargetBytes := model.CheckpointBlob(w.options.Genesis).Size / retargetDivisor
	var byteCount atomic.Int64
	ctx, cancel := w.watchChain(func(head *chain.Head) bool {
		return round < getOldestServedCheckpoint(head) || roundDownToCheckpoint(head.CertifiedRound) > round && byteCount.Load() <= retargetBytes
	})
	defer cancel()
	w.model.Put(0, nil)
	w.isHeld = false
	releaseLargeModel(w.options.Genesis)
	state := w.readCheckpoint(round)
	if state == nil {
		w.logger.Info("fetching a checkpoint", "round", round)
		var err error
		if state, err = w.downloadCheckpoint(ctx, round, &byteCount); ctx.Err() != nil && state == nil {
			return errOvertaken
		} else if err != nil {
			return err
		}
	}
	w.finalizeModel(round, state)
	w.storeCheckpoint(round, state)
	return nil
}

// countingBuffer adds the bytes that are written to it to byteCount.
type countingBuffer struct {
	payload.Buffer
	byteCount *atomic.Int64
}

func (b countingBuffer) WriteAt(data []byte, offset int64) (int, error) {
	b.byteCount.Add(int64(len(data)))
	return b.Buffer.WriteAt(data, offset)
}

// downloadCheckpoint fetches the model after round from several peers, verifying
// each chunk against its certified hash. It reports its progress in byteCount.
func (n *Node) downloadCheckpoint(ctx context.Context, round uint64, byteCount *atomic.Int64) (*model.State, error) {
	hash, err := n.getModelHash(round)
	if err != nil {
		return nil, err
	}
	layout := model.CheckpointBlob(n.chain.Head().GetConfig(round))
	data := make(payload.Buffer, layout.Size)
	_, err = retryOnConfigChange(ctx, n, func(ctx context.Context, service *payload.Service) (*merkle.Tree, error) {
		return service.FetchBlob(ctx, payload.BlobID{Kind: payload.BlobCheckpoint, Round: round, Root: hash}, layout, countingBuffer{data, byteCount})
	})
	if err != nil {
		return nil, fmt.Errorf("fetch the checkpoint of round %d: %w", round, err)
	}
	return model.LoadCheckpoint(data, n.options.Genesis.Model.Tensors)
}

// storeCheckpoint makes state durable, and then prunes the files that it supersedes.
func (n *Node) storeCheckpoint(round uint64, state *model.State) {
	n.blobs.addTree(modelstore.Checkpoint, round, state.Tree())
	if !n.writeUntilDurable(modelstore.Checkpoint, round, state.Checkpoint()) {
		return
	}
	keptRounds := cmp.Or(n.options.Retention.ModelRounds, servedRounds)
	if n.Status().Full {
		keptRounds = max(keptRounds, servedRounds)
	}
	if err := n.modelFiles.Prune(round - min(round, keptRounds)); err != nil {
		n.reportDiskFailure(fmt.Errorf("prune models: %w", err))
	}
	n.blobs.evictMissing(n.modelFiles)
}

// rebuildModel returns the newest model up to lastRound that the stored
// checkpoints and aggregates give, or nil. It verifies the certified hash.
func (n *Node) rebuildModel(lastRound uint64) (*model.State, uint64, error) {
	checkpoints, checkpointsError := n.modelFiles.List(modelstore.Checkpoint)
	pinned, pinnedError := n.modelFiles.List(modelstore.Pinned)
	if err := errors.Join(checkpointsError, pinnedError); err != nil {
		return nil, 0, err
	}
	for _, round := range slices.Backward(slices.Compact(slices.Sorted(slices.Values(append(checkpoints, pinned...))))) {
		if round > lastRound {
			continue
		}
		if state := n.readCheckpoint(round); state != nil {
			round, err := n.replayAggregates(state, round, lastRound)
			if err != nil {
				return nil, 0, err
			}
			return state, round, nil
		}
	}
	return nil, 0, nil
}

// replayAggregates advances state, the model after round, while stored aggregates last. It returns the round reached.
func (n *Node) replayAggregates(state *model.State, round, lastRound uint64) (uint64, error) {
	for ; round < lastRound; round++ {
		record, err := n.GetRound(round + 1)
		if err != nil {
			return 0, err
		}
		aggregate := n.readAggregate(record.Config, round+1, record.Model.Statement.AggregateRoot)
		if aggregate == nil {
			break
		}
		if err := state.Apply(aggregate.Results, model.NewStep(record.Config, record.Decision.Table)); err != nil {
			return 0, fmt.Errorf("apply the aggregate of round %d: %w", round+1, err)
		}
	}
	certifiedHash, err := n.getModelHash(round)
	if err == nil && state.Hash() != certifiedHash {
		err = fmt.Errorf("the rebuilt model of round %d has hash %s, but %s is certified", round, state.Hash(), certifiedHash)
	}
	return round, err
}

// readCheckpoint returns the stored model after round, or nil if no stored copy has the certified hash.
func (n *Node) readCheckpoint(round uint64) *model.State {
	hash, err := n.getModelHash(round)
	if err != nil {
		return nil
	}
	for _, kind := range []modelstore.Kind{modelstore.Checkpoint, modelstore.Pinned} {
		data, err := n.modelFiles.Read(kind, round)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		var state *model.State
		if err == nil {
			state, err = model.LoadCheckpoint(data, n.options.Genesis.Model.Tensors)
		}
		if err == nil && state.Hash() == hash {
			return state
		}
		n.logger.Warn("ignoring a corrupt checkpoint", "file", modelstore.FormatName(kind, round), "error", err)
	}
	return nil
}

// readAggregate returns the stored aggregate of round, or nil if no stored copy has the certified root.
func (n *Node) readAggregate(config *genesis.Config, round uint64, root signing.Hash) *payload.Aggregate {
	data, err := n.modelFiles.Read(modelstore.Aggregate, round)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if layout := payload.GetAggregateLayout(config, round); err == nil && int64(len(data)) == layout.Size {
		if tree := layout.BuildTree(data); tree.Root() == root {
			return &payload.Aggregate{Data: data, Results: payload.SplitAggregate(config, data), Tree: tree}
		}
	}
	n.logger.Warn("ignoring a corrupt aggregate", "file", modelstore.FormatName(modelstore.Aggregate, round), "error", err)
	return nil
}
