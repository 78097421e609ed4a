package node

import (
	"context"
	"fmt"
	"io"

	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/modelstore"
)

// PinModel durably stores the checkpoint of round and exempts it from retention.
// It returns ErrNotFound or ErrPruned as WriteModel does.
func (n *Node) PinModel(ctx context.Context, round uint64) error {
	return n.withModel(ctx, round, func(state *model.State) error {
		return n.modelFiles.Write(modelstore.Pinned, round, state.Checkpoint())
	})
}

// UnpinModel deletes the pinned checkpoint of round, if there is one.
func (n *Node) UnpinModel(round uint64) error {
	if err := n.modelFiles.Remove(modelstore.Pinned, round); err != nil {
		return fmt.Errorf("remove the pinned checkpoint of round %d: %w", round, err)
	}
	return nil
}

// ListPinnedModels returns the pinned rounds in ascending order.
func (n *Node) ListPinnedModels() ([]uint64, error) { return n.modelFiles.List(modelstore.Pinned) }

// WriteCheckpoint writes the weights and the optimizer state after round as a
// checkpoint file, from which a new run can be founded. It returns ErrNotFound
// or ErrPruned before it writes anything.
func (n *Node) WriteCheckpoint(ctx context.Context, round uint64, w io.Writer) error {
	return n.withModel(ctx, round, func(state *model.State) error {
		return model.WriteCheckpointFile(w, n.options.Genesis.Model.Tensors, state)
	})
}
