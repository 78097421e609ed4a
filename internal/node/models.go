package node

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/modelstore"
)

// WriteModel writes the weights after round to w as float32 safetensors. It returns ErrNotFound, ErrPruned or
// ErrModelUnavailable before it writes anything, unless a file proves damaged later.
func (n *Node) WriteModel(ctx context.Context, round uint64, w io.Writer) error {
	checkpoint, err := n.openModel(ctx, round)
	if err != nil {
		return err
	}
	defer checkpoint.Close()
	return model.ExportWeights(w, n.options.Genesis.Model.Tensors, checkpoint)
}

// WriteCheckpoint is WriteModel for a checkpoint file, which has the optimizer state and can found a new run.
func (n *Node) WriteCheckpoint(ctx context.Context, round uint64, w io.Writer) error {
	checkpoint, err := n.openModel(ctx, round)
	if err != nil {
		return err
	}
	defer checkpoint.Close()
	return model.WriteCheckpointFile(w, n.options.Genesis.Model.Tensors, checkpoint.GetHash(), checkpoint)
}

func (n *Node) openModel(ctx context.Context, round uint64) (*modelstore.Reader, error) {
	if err := n.checkFinalized(round); err != nil {
		return nil, err
	}
	return n.models.OpenModel(ctx, round)
}

// PinModel durably stores the checkpoint of round and exempts it from retention. It fetches a checkpoint that only peers
// hold. Its errors are those of WriteModel.
func (n *Node) PinModel(ctx context.Context, round uint64) error {
	if err := n.checkFinalized(round); err != nil {
		return err
	}
	return n.models.Pin(ctx, round)
}

// RestorePin is PinModel for a file that WriteCheckpoint wrote. It returns ErrInvalidCheckpoint for any other.
func (n *Node) RestorePin(round uint64, file io.Reader) error {
	if err := n.checkFinalized(round); err != nil {
		return err
	}
	if err := model.SkipCheckpointDescription(file); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidCheckpoint, err)
	}
	return n.models.RestorePin(round, file)
}

// UnpinModel deletes the pinned checkpoint of round, if there is one, unless a pending rollback relies on it.
func (n *Node) UnpinModel(round uint64) error {
	if slices.Contains(n.listApprovedRollbacks(), round) {
		return fmt.Errorf("%w: this node has approved a pending rollback to round %d, which needs the pin", ErrInvalidChange, round)
	}
	if err := n.models.Unpin(round); err != nil {
		return fmt.Errorf("remove the pinned checkpoint of round %d: %w", round, err)
	}
	return nil
}

// ListPinnedModels returns the pinned rounds in ascending order.
func (n *Node) ListPinnedModels() ([]uint64, error) { return n.models.ListRounds(modelstore.Pinned) }

// ListModels returns the rounds whose model the node stores or can rebuild from its files, in ascending order.
func (n *Node) ListModels() ([]uint64, error) {
	rounds, err := n.models.ListModels()
	return slices.DeleteFunc(rounds, func(round uint64) bool { return n.checkFinalized(round) != nil }), err
}

// checkFinalized does not wait, because a node that is cut off may never get the model.
func (n *Node) checkFinalized(round uint64) error {
	if round > n.chain.GetHead().CertifiedRound {
		return fmt.Errorf("the model of round %d is %w", round, ErrNotFound)
	}
	if current := n.snapshot.Load(); !current.HasModel || current.GetStatus(n.now()).FinalizedRound < round {
		return fmt.Errorf("the model of round %d is %w: the node is still fetching it", round, ErrNotFound)
	}
	return nil
}
