package node

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/chunkstore"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/internal/update"
)

// These are the steps of Publish that sign nothing. A caller with its own copy of the key can combine them.

// EncodeUpdate returns the pieces of the safetensors pseudo-gradient in body.
func (n *Node) EncodeUpdate(round uint64, body io.Reader) ([][]byte, error) {
	config := n.chain.GetHead().GetConfig(round)
	if self, _ := config.FindParticipant(n.options.Key.Public()); config.Weight(self) == 0 {
		return nil, fmt.Errorf("%w: this member has weight 0 in round %d, so it only votes; a vote can give it a weight", ErrInvalidUpdate, round)
	}
	pieces, err := safetensors.EncodeUpdate(body, config.Fragment(round).Tensors, availability.GetCodecLayout(config, round))
	if errors.Is(err, safetensors.ErrOtherTensors) {
		err = fmt.Errorf("%w%s", err, ExplainFragment(config, round))
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidUpdate, err)
	}
	return pieces, nil
}

// ExplainFragment returns what to append to the error for an update of round that has other tensors, which is "" without fragments.
func ExplainFragment(config *genesis.Config, round uint64) string {
	if config.Settings.GetFragmentCount() == 1 {
		return ""
	}
	index := config.FragmentIndex(round)
	return fmt.Sprintf("; round %d carries only fragment %d of %d, so send the rows that fragments[%d] of GET /v1/network lists, "+
		"and keep the trained weights of the other fragments for their rounds", round, index, config.Settings.GetFragmentCount(), index)
}

// SealUpdate returns the payload of pieces.
func (n *Node) SealUpdate(round uint64, pieces [][]byte) (*update.Payload, error) {
	config := n.chain.GetHead().GetConfig(round)
	self, _ := config.FindParticipant(n.options.Key.Public())
	format := update.Format{Geometry: update.NewGeometry(availability.GetCodecLayout(config, round)), NetworkID: config.NetworkID, Round: round}
	return format.Seal(self, update.DeriveSealKey(n.options.Key, config.NetworkID, round), pieces)
}

// StorePayload makes an own payload of the open round durable.
func (n *Node) StorePayload(ctx context.Context, round uint64, payload *update.Payload) error {
	chunks, err := callOnLoop(ctx, n, func(l *loop) (*chunkstore.Round, error) {
		if l.replica.HasOpenPayloads(round) {
			return l.storage.chunks, nil
		}
		if round <= n.chain.GetHead().CertifiedRound {
			return nil, replica.NewLateError(round)
		}
		return nil, fmt.Errorf("%w in round %d", ErrNotSigning, round)
	})
	if err != nil {
		return err
	}
	return n.storePayloadIn(chunks, round, payload)
}

func (n *Node) storePayloadIn(chunks *chunkstore.Round, round uint64, payload *update.Payload) error {
	// A disk failure and a shutdown also close chunks, and the round may then open again.
	if err := chunks.StorePayload(payload); errors.Is(err, chunkstore.ErrClosed) && round <= n.chain.GetHead().GetDecidedRound() {
		return replica.NewLateError(round)
	} else if err != nil {
		return fmt.Errorf("%w: %w", ErrNotSigning, err)
	}
	return nil
}

// ReleasePayload distributes a stored payload, and its key once the round is closed.
func (n *Node) ReleasePayload(round uint64, key dispersal.Key) {
	n.postTask(resource.SenderAPI, 0, func(l *loop) { l.replica.ReleasePayload(n.now(), round, key) })
}
