package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/chunkstore"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

// retainedPayload is the own payload, which stays in memory until its round is decided: no peer may have its chunks yet.
type retainedPayload struct {
	*update.Payload
	round uint64
	// verifiedChunks is the chunk store for which the last repair has started.
	verifiedChunks *chunkstore.Round
}

// acceptRetry returns an error unless pieces are the payload of existing. It repairs that payload if the round is open.
// With isScoredByNode, pieces get the scores that the node has added to that payload. If it has lost those, the same values suffice.
func (n *Node) acceptRetry(ctx context.Context, existing certificate.Header, pieces [][]byte, isScoredByNode bool) error {
	areScoresLost := isScoredByNode && !n.restoreAddedScores(existing, pieces)
	payload, err := n.SealUpdate(existing.Round, pieces)
	if err != nil {
		return err
	}
	if payload.PayloadHash != existing.PayloadHash {
		// A header from the certified table has no value digest.
		hasSameDigest := existing.ValueDigest == payload.ValueDigest || existing.Signature == signing.Signature{}
		if areScoresLost && hasSameDigest && fingerprint.FromPayloadHash(payload.PayloadHash) == fingerprint.FromPayloadHash(existing.PayloadHash) {
			return nil
		}
		return fmt.Errorf("%w: the update of round %d has payload hash %s", ErrAlreadyPublished, existing.Round, existing.PayloadHash)
	}
	retained := &retainedPayload{Payload: payload, round: existing.Round}
	chunks, err := callOnLoop(ctx, n, func(l *loop) (*chunkstore.Round, error) {
		if existing.Round <= n.chain.GetHead().GetDecidedRound() {
			return nil, nil
		}
		// If the payloads open later, checkOwnPayload repairs them.
		if l.ownPayload = retained; l.replica.HasOpenPayloads(existing.Round) {
			retained.verifiedChunks = l.storage.chunks
		}
		return retained.verifiedChunks, nil
	})
	if chunks == nil {
		return err
	}
	if err := n.repairPayload(chunks, payload); err != nil && !errors.Is(err, chunkstore.ErrClosed) {
		return fmt.Errorf("%w: %w", ErrNotSigning, err)
	}
	return nil
}

// checkOwnPayload starts a repair if damaged has an own chunk, or if chunks has been opened since the last repair.
func (l *loop) checkOwnPayload(chunks *chunkstore.Round, damaged []update.ChunkID) {
	n, own := l.node, l.ownPayload
	if own == nil || own.round <= n.chain.GetHead().GetDecidedRound() {
		l.ownPayload = nil
		return
	}
	isDamaged := slices.ContainsFunc(damaged, func(chunk update.ChunkID) bool { return chunk.ID == own.ID })
	if own.round == chunks.Round && (isDamaged || own.verifiedChunks != chunks) {
		own.verifiedChunks = chunks
		// The chunk store reports a failed write as a disk failure, after which the round opens again.
		n.goroutines.Go(func() { _ = n.repairPayload(chunks, own.Payload) })
	}
}

// repairPayload stores the absent and damaged chunks of payload, and distributes them.
func (n *Node) repairPayload(chunks *chunkstore.Round, payload *update.Payload) error {
	err := chunks.StorePayload(payload)
	if err == nil {
		n.ReleasePayload(chunks.Round, dispersal.Key{ID: payload.ID, Reveal: payload.Reveal})
	}
	return err
}
