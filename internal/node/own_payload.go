package node

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/payload"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/signing"
)

// These are the steps of Publish that sign nothing. A caller with its own copy of the key can combine them.

// EncodeUpdate returns the pieces of the safetensors pseudo-gradient in body.
func (n *Node) EncodeUpdate(round uint64, body io.Reader) ([][]byte, error) {
	config := n.chain.Head().GetConfig(round)
	pieces, err := model.EncodeUpdate(body, config.Model.Tensors, payload.GetCodecLayout(config))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidUpdate, err)
	}
	return pieces, nil
}

// compareRetry returns an error unless pieces are the payload of existing.
func (n *Node) compareRetry(existing certificate.Header, pieces [][]byte) error {
	hash, err := payload.HashPayload(n.chain.Head().GetConfig(existing.Round), existing.Round, existing.Participant, pieces)
	if err == nil && hash != existing.PayloadHash {
		err = fmt.Errorf("%w: the update of round %d has payload hash %s", ErrAlreadyPublished, existing.Round, existing.PayloadHash)
	}
	return err
}

// StorePayload makes an own payload of the open round durable, and returns its hash.
func (n *Node) StorePayload(ctx context.Context, round uint64, pieces [][]byte) (signing.Hash, error) {
	payloads, err := callOnLoop(ctx, n, func() (*payload.Round, error) {
		if r := n.round; r != nil && r.number == round && r.payloads != nil {
			return r.payloads, nil
		}
		if round <= n.head.CertifiedRound {
			return nil, newLateError(round)
		}
		return nil, fmt.Errorf("%w in round %d", ErrNotSigning, round)
	})
	if err != nil {
		return signing.Hash{}, err
	}
	hash, err := payloads.StoreOwn(pieces)
	if errors.Is(err, payload.ErrClosed) {
		return hash, newLateError(round)
	} else if err != nil {
		return hash, fmt.Errorf("%w: %w", ErrNotSigning, err)
	}
	return hash, nil
}

// ReleasePayload distributes the stored payload of header. isSelected, if not nil, restricts its direct receivers.
func (n *Node) ReleasePayload(header certificate.Header, isSelected func(genesis.Participant) bool) {
	n.postTask(func() {
		if r := n.round; r != nil && r.number == header.Round && r.payloads != nil {
			r.payloads.Release(header, isSelected)
		}
	})
}

// SendHeader submits any signed header, also of an earlier round, to the given full nodes, or else to the neighbours.
func (n *Node) SendHeader(header certificate.Header, fullNodes ...genesis.Participant) {
	n.postTask(func() {
		if len(fullNodes) > 0 {
			n.catchUp.SendHeader(n.now(), header, fullNodes)
			return
		}
		for id := range n.peers {
			n.sendMessage(id, &nodepb.Message{Header: header.Append(nil)})
		}
	})
}
