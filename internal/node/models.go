package node

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/modelstore"
)

const (
	// maxRebuiltModels bounds the earlier models that are in memory at one time.
	maxRebuiltModels    = 2
	initialModelTimeout = 10 * time.Minute
)

// WriteModel writes the weights after round to w as float32 safetensors. It
// returns ErrNotFound or ErrPruned before it writes anything.
func (n *Node) WriteModel(ctx context.Context, round uint64, w io.Writer) error {
	return n.withModel(ctx, round, func(state *model.State) error {
		return model.ExportWeights(w, n.options.Genesis.Model.Tensors, state)
	})
}

// withModel calls use with the certified model after round, which use must not modify.
func (n *Node) withModel(ctx context.Context, round uint64, use func(*model.State) error) error {
	if round > n.chain.Head().CertifiedRound {
		return fmt.Errorf("the model of round %d is %w", round, ErrNotFound)
	}
	if _, err := n.waitForSnapshot(ctx, func(s *snapshot) bool { return s.hasModel && s.status.FinalizedRound >= round }); err != nil {
		return err
	}
	if state, release := n.model.Acquire(round); state != nil {
		defer release()
		return use(state)
	}
	select {
	case n.rebuildSlots <- struct{}{}:
		defer func() { <-n.rebuildSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	state, err := n.loadEarlierModel(ctx, round)
	if err != nil {
		return err
	}
	return use(state)
}

// restoreInitialModel fetches the model of round 0 in the background on a full node
// that lacks it, so that it outlives the disks of the founders.
func (w *modelWorker) restoreInitialModel() {
	if !w.Status().Full || w.modelFiles.Exists(modelstore.Checkpoint, 0) || w.isRestoringInitialModel.Swap(true) {
		return
	}
	w.goroutines.Go(func() {
		defer w.isRestoringInitialModel.Store(false)
		ctx, cancel := context.WithTimeout(w.ctx, initialModelTimeout)
		defer cancel()
		if err := w.withModel(ctx, 0, func(*model.State) error { return nil }); err != nil && w.ctx.Err() == nil {
			w.logger.Warn("fetch the initial model", "error", err)
		}
	})
}

func (n *Node) loadEarlierModel(ctx context.Context, round uint64) (*model.State, error) {
	isStored := func(kind modelstore.Kind) bool { return n.modelFiles.Exists(kind, round) }
	if isStored(modelstore.Aggregate) || isStored(modelstore.Checkpoint) || isStored(modelstore.Pinned) {
		if state, reached, err := n.rebuildModel(round); err != nil || state != nil && reached == round {
			return state, err
		}
	}
	if round > 0 {
		return nil, fmt.Errorf("the model of round %d is %w; this node keeps the last rounds, round 0 and pinned rounds", round, ErrPruned)
	}
	// A node that began from a later checkpoint fetches the initial model on demand.
	state, err := n.downloadCheckpoint(ctx, 0, new(atomic.Int64))
	if err != nil {
		return nil, err
	}
	n.blobs.addTree(modelstore.Checkpoint, 0, state.Tree())
	return state, n.modelFiles.Write(modelstore.Checkpoint, 0, state.Checkpoint())
}
