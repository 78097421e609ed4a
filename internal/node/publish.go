package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

// publishWaitTimeout bounds the wait of Publish for a round that is about to open, or for the signer's registration.
const publishWaitTimeout = 10 * time.Second

// UpdateState is what a node knows of an update that it has signed.
type UpdateState string

// The states of an update. Only the last two are certified.
const (
	UpdateQueued   UpdateState = "queued"
	UpdateAccepted UpdateState = "accepted"
	UpdateExcluded UpdateState = "excluded"
)

// GetUpdateState returns the state of a result of Publish, or ErrLate if the certified table lacks it.
func (n *Node) GetUpdateState(header certificate.Header) (UpdateState, error) {
	head := n.chain.GetHead()
	if header.Round > head.GetDecidedRound() {
		return UpdateQueued, nil
	}
	decision, err := n.getDecision(head, header.Round)
	if err != nil {
		return "", fmt.Errorf("read the decision of round %d: %w", header.Round, err)
	}
	switch decision.Table[header.Participant].Kind {
	case certificate.Accept:
		return UpdateAccepted, nil
	case certificate.Missing:
		return "", replica.NewLateError(header.Round)
	}
	return UpdateExcluded, nil
}

// Publish encodes the safetensors pseudo-gradient in body, makes it durable and
// signs its header. The node then delivers it in the background. An identical
// retry returns the same payload hash, also in later rounds, and in the open round repairs the stored payload.
// Only the round's certified table says whether the update counts.
func (n *Node) Publish(ctx context.Context, number uint64, body io.Reader) (certificate.Header, error) {
	if err := n.waitForPublishableRound(ctx, number); err != nil {
		return certificate.Header{}, err
	}
	// The first check refuses a request before its body is read.
	if _, err := n.checkPublication(ctx, number); err != nil {
		return certificate.Header{}, err
	}
	report, body, err := safetensors.PeekReport(body, n.options.Genesis.Model.Tensors)
	if err != nil {
		return certificate.Header{}, fmt.Errorf("%w: %w", ErrInvalidUpdate, err)
	}
	pieces, err := n.EncodeUpdate(number, body)
	if err != nil {
		return certificate.Header{}, err
	}
	isScoredByNode := n.addMissingScores(number, pieces)
	if err := n.publishSlot.Acquire(ctx, 1); err != nil {
		return certificate.Header{}, err
	}
	defer n.publishSlot.Release(1)
	header, err := n.checkPublication(ctx, number)
	if header != nil {
		if err = n.acceptRetry(ctx, *header, pieces, isScoredByNode); err == nil {
			err = n.checkQueued(ctx, *header)
		}
	} else if err == nil {
		if header, err = n.storeAndSign(ctx, number, pieces, report); err == nil && isScoredByNode {
			n.storeAddedScores(*header, pieces)
		}
	}
	if err != nil {
		return certificate.Header{}, err
	}
	n.storeReceipt(*header)
	return *header, nil
}

// waitForPublishableRound waits briefly while the node starts or opens round number.
func (n *Node) waitForPublishableRound(ctx context.Context, number uint64) error {
	waitContext, cancel := context.WithTimeout(ctx, publishWaitTimeout)
	defer cancel()
	err := n.waitForSnapshot(waitContext, func(s *snapshot, status Status) bool {
		isRetry := status.Published && status.Round == number
		return !s.IsAboutToSign || isRetry || number != n.chain.GetHead().CertifiedRound+1
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return ctx.Err()
	}
	return err
}

// checkPublication returns the header that the key has signed in round number, or why it cannot sign one, or neither.
func (n *Node) checkPublication(ctx context.Context, number uint64) (*certificate.Header, error) {
	header, err := callOnLoop(ctx, n, func(l *loop) (*certificate.Header, error) {
		if header := l.replica.GetOwnHeader(); header != nil && header.Round == number {
			return header, nil
		}
		if n.isDraining.Load() {
			return nil, fmt.Errorf("%w: the node is stopping", ErrNotSigning)
		}
		return nil, l.replica.CheckPublication(n.now(), number)
	})
	if err == nil {
		return header, nil
	}
	if header, readError := n.findEarlierHeader(number); header != nil || readError != nil {
		return header, readError
	}
	return nil, err
}

// findEarlierHeader returns the own header of a round that is not open, or nil. One that comes from the certified table
// has no base model hash and no signature.
func (n *Node) findEarlierHeader(number uint64) (*certificate.Header, error) {
	head := n.chain.GetHead()
	if number > head.CertifiedRound+1 {
		return nil, nil // The config of round number is unknown, so an update cannot be compared with a receipt.
	}
	config := head.GetConfig(number)
	for _, header := range readHeaderFile(n.options.FS, receiptDirectory, number) {
		if header.Verify(config) == nil {
			return &header, nil
		}
	}
	self, isMember := config.FindParticipant(n.options.Key.Public())
	if !isMember || number == 0 || number > head.GetDecidedRound() {
		return nil, nil
	}
	decision, err := n.getDecision(head, number)
	if err != nil {
		return nil, fmt.Errorf("read the decision of round %d: %w", number, err)
	}
	if value := decision.Table[self]; value.Kind == certificate.Accept {
		return &certificate.Header{Participant: self, Round: number, PayloadHash: value.PayloadHash}, nil
	}
	return nil, nil
}

// checkQueued returns an error if the node knows header of an undecided round only from its peers, and cannot store the payload.
func (n *Node) checkQueued(ctx context.Context, header certificate.Header) error {
	if slices.ContainsFunc(readHeaderFile(n.options.FS, receiptDirectory, header.Round), header.SameContent) {
		return nil
	}
	isQueued, err := callOnLoop(ctx, n, func(l *loop) (bool, error) {
		return header.Round <= n.GetDecidedRound() || l.replica.HasOpenPayloads(header.Round), nil
	})
	if err == nil && !isQueued {
		return fmt.Errorf("%w: an earlier process signed this update of round %d, and this one cannot store or deliver it now", ErrNotSigning, header.Round)
	}
	return err
}

// storeReceipt keeps header beyond its WAL. A failure costs only the answer to a late retry.
func (n *Node) storeReceipt(header certificate.Header) {
	if header.Signature == (signing.Signature{}) {
		return
	}
	if err := writeHeaderFile(n.options.FS, receiptDirectory, []certificate.Header{header}); err != nil {
		n.logger.Warn("store the own header", "round", header.Round, "error", err)
	}
}

// storeAndSign makes the payload durable, then the header, and only then sends either.
func (n *Node) storeAndSign(ctx context.Context, number uint64, pieces [][]byte, report certificate.Report) (*certificate.Header, error) {
	payload, err := n.SealUpdate(number, pieces)
	if err != nil {
		return nil, err
	}
	if err := n.StorePayload(ctx, number, payload); err != nil {
		return nil, err
	}
	claims := certificate.Claims{ValueDigest: payload.ValueDigest, IsRepeat: n.isRepeat(number, payload), Report: report}
	// Once the task is queued it may sign, and the caller must then store the receipt.
	return callOnLoop(context.WithoutCancel(ctx), n, func(l *loop) (*certificate.Header, error) {
		header, err := l.replica.Publish(n.now(), number, dispersal.Key{ID: payload.ID, Reveal: payload.Reveal}, claims)
		if err != nil {
			return nil, err
		}
		l.ownPayload = &retainedPayload{Payload: payload, round: number, verifiedChunks: l.storage.chunks}
		// The caller's next status must show the publication.
		l.publishedPieces = pieces
		n.recentUpdates.addUpdate(n.options.Genesis.FragmentIndex(number), number, pieces)
		l.advance()
		l.replica.DepositKey(n.now(), number)
		return &header, nil
	})
}

// isRepeat reports whether payload has values that were accepted from this lab on the base model of round number.
func (n *Node) isRepeat(number uint64, payload *update.Payload) bool {
	return n.chain.IsUnapplied(number, payload.Participant, fingerprint.FromPayloadHash(payload.PayloadHash))
}
