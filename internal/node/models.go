package node

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/signing"
)

// WeightsFile is the weights of a certified model, or of one of its fragments, as float32 safetensors or as a checkpoint file. It is
// safe for concurrent use through ReadAt, which fails with ErrModelUnavailable if a file proves damaged and cannot be replaced.
type WeightsFile struct {
	*io.SectionReader
	// Hash is that of the model or the fragment.
	Hash       signing.Hash
	checkpoint *modelstore.Reader
}

// Close closes the node's files.
func (f *WeightsFile) Close() { f.checkpoint.Close() }

// OpenWeights returns the weights after round, or ErrNotFound, ErrPruned or ErrModelUnavailable. ctx must outlast the reads.
func (n *Node) OpenWeights(ctx context.Context, round uint64) (*WeightsFile, error) {
	return newWeightsFile(n.openModel(ctx, round))
}

// OpenFragment is OpenWeights for one fragment.
func (n *Node) OpenFragment(ctx context.Context, round uint64, index int) (*WeightsFile, error) {
	if count := n.options.Genesis.Settings.GetFragmentCount(); index < 0 || index >= count {
		return nil, fmt.Errorf("fragment %d is %w, expected 0 to %d", index, ErrNotFound, count-1)
	}
	if err := n.checkFinalized(round); err != nil {
		return nil, err
	}
	return newWeightsFile(n.models.OpenFragment(ctx, round, index))
}

func newWeightsFile(checkpoint *modelstore.Reader, err error) (*WeightsFile, error) {
	if err != nil {
		return nil, err
	}
	weights, err := model.NewWeightsFile(checkpoint.Tensors, checkpoint.SectionReader)
	if err != nil {
		checkpoint.Close()
		return nil, err
	}
	return &WeightsFile{weights, checkpoint.Hashes.ModelHash(), checkpoint}, nil
}

// WriteModel copies the result of OpenWeights to w. It returns the errors of that before it writes anything.
func (n *Node) WriteModel(ctx context.Context, round uint64, w io.Writer) error {
	weights, err := n.OpenWeights(ctx, round)
	if err != nil {
		return err
	}
	return weights.copyAndClose(w)
}

func (f *WeightsFile) copyAndClose(w io.Writer) error {
	defer f.Close()
	_, err := io.CopyBuffer(w, f, make([]byte, model.CheckpointChunkSize))
	return err
}

// OpenCheckpointFile is OpenWeights for a checkpoint file, which has the optimizer state and can found a new run.
func (n *Node) OpenCheckpointFile(ctx context.Context, round uint64) (*WeightsFile, error) {
	checkpoint, err := n.openModel(ctx, round)
	if err != nil {
		return nil, err
	}
	file, err := model.NewCheckpointFile(checkpoint.Tensors, checkpoint.Hashes, checkpoint.SectionReader)
	if err != nil {
		checkpoint.Close()
		return nil, err
	}
	return &WeightsFile{file, checkpoint.Hashes.ModelHash(), checkpoint}, nil
}

// WriteCheckpoint is WriteModel for the result of OpenCheckpointFile.
func (n *Node) WriteCheckpoint(ctx context.Context, round uint64, w io.Writer) error {
	file, err := n.OpenCheckpointFile(ctx, round)
	if err != nil {
		return err
	}
	return file.copyAndClose(w)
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
func (n *Node) ListPinnedModels() ([]uint64, error) { return n.models.ListPins() }

// ListIncompletePins returns the rounds whose pin lacks a fragment, in ascending order.
func (n *Node) ListIncompletePins() ([]uint64, error) { return n.models.ListIncompletePins() }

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
