package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/signing"
)

// publishWaitTimeout bounds the wait of Publish for a round that is about to open, or for the signer's registration.
const publishWaitTimeout = 10 * time.Second

// A node asks other full nodes before it refuses an update on an estimate.
var (
	errPastOwnDeadline      = errors.New("a light node's own deadline has passed")
	errPastReportedDeadline = errors.New("the deadline that the neighbours report has passed")
)

func needsDeadlineQuery(err error) bool {
	return err == errPastOwnDeadline || err == errPastReportedDeadline
}

// Publish encodes the safetensors pseudo-gradient in body, makes it durable and
// signs its header. The node then delivers it in the background. An identical
// retry returns the same payload hash, also in later rounds.
func (n *Node) Publish(ctx context.Context, number uint64, body io.Reader) (certificate.Header, error) {
	if err := n.waitForPublishableRound(ctx, number); err != nil {
		return certificate.Header{}, err
	}
	// The first check refuses a request before its body is read.
	if _, err := n.checkPublication(ctx, number); err != nil {
		return certificate.Header{}, err
	}
	pieces, err := n.EncodeUpdate(number, body)
	if err != nil {
		return certificate.Header{}, err
	}
	if err := n.publishSlot.Acquire(ctx, 1); err != nil {
		return certificate.Header{}, err
	}
	defer n.publishSlot.Release(1)
	header, err := n.checkPublication(ctx, number)
	if header != nil {
		err = n.compareRetry(*header, pieces)
	} else if err == nil {
		header, err = n.storeAndSign(ctx, number, pieces)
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
	_, err := n.waitForSnapshot(waitContext, func(s *snapshot) bool {
		isRetry := s.status.Published && s.status.Round == number
		return !s.isAboutToSign || isRetry || number != n.chain.Head().CertifiedRound+1
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return ctx.Err()
	}
	return err
}

func newLateError(round uint64) error {
	return fmt.Errorf("%w: the deadline of round %d has passed", ErrLate, round)
}

// checkPublication returns the header that the key has signed in round number, or why it cannot sign one, or neither.
func (n *Node) checkPublication(ctx context.Context, number uint64) (*certificate.Header, error) {
	answers := make(chan catchup.DeadlineAnswer, 1)
	header, err := callOnLoop(ctx, n, func() (*certificate.Header, error) {
		if header := n.signer.GetOwnHeader(); header != nil && header.Round == number {
			return header, nil
		}
		err := n.checkOpenRound(number)
		if needsDeadlineQuery(err) {
			n.deadlineWaiters = append(n.deadlineWaiters, answers)
			n.catchUp.QueryDeadline(n.now())
		}
		return nil, err
	})
	if err == nil {
		return header, nil
	}
	if needsDeadlineQuery(err) {
		return nil, n.waitForDeadlineAnswer(number, err, answers)
	}
	if header, readError := n.findEarlierHeader(number); header != nil || readError != nil {
		return header, readError
	}
	return nil, err
}

// checkOpenRound returns why the node cannot sign a new header for round number, or nil.
func (n *Node) checkOpenRound(number uint64) error {
	r, head, refusal := n.round, n.head, n.signer.GetRefusal()
	switch {
	case number <= n.chain.Head().DecidedRound():
		return newLateError(number)
	case number > head.CertifiedRound+1 && n.catchUp.GetState() != catchup.StateCurrent:
		return fmt.Errorf("%w: %s", ErrNotSigning, n.catchUp.ExplainState())
	case number > head.CertifiedRound+1:
		return fmt.Errorf("%w: round %d is in progress, not round %d", ErrRoundNotOpen, head.CertifiedRound+1, number)
	case refusal.Kind == signer.RefusedAsBanned:
		return fmt.Errorf("%w: %s", ErrBanned, refusal.Reason)
	case !head.Config.AcceptsUpdates() && n.catchUp.GetState() == catchup.StateCurrent:
		return fmt.Errorf("%w: training is %s in round %d", ErrRoundNotOpen, getIdlePhase(head.Config), number)
	case refusal.Kind != signer.NotRefused:
		return fmt.Errorf("%w: %s", ErrNotSigning, refusal.Reason)
	case n.diskFailure != nil:
		return fmt.Errorf("%w: a disk operation failed: %w", ErrNotSigning, n.diskFailure)
	case r == nil || r.number != number || r.permission < signer.PermitHeader:
		return fmt.Errorf("%w: the node does not hold the base model of round %d yet", ErrRoundNotOpen, number)
	}
	return n.checkDeadline(r)
}

func (n *Node) checkDeadline(r *round) error {
	deadline, isRunning := r.timer.GetDeadline()
	estimate, isEstimated := r.timer.EstimateDeadline()
	isPastOwnDeadline := r.timer.HasPassed() || isRunning && n.now() >= deadline
	switch {
	case isPastOwnDeadline && r.protocol != nil:
		return newLateError(r.number)
	case isPastOwnDeadline:
		return errPastOwnDeadline
	case isEstimated && n.now() >= estimate:
		return errPastReportedDeadline
	}
	return nil
}

// waitForDeadlineAnswer refuses for good only after the node's own deadline, because peers' answers are unsigned.
func (n *Node) waitForDeadlineAnswer(number uint64, cause error, answers <-chan catchup.DeadlineAnswer) error {
	select {
	case <-n.ctx.Done():
		return ErrClosed
	case answer := <-answers:
		if answer == catchup.DeadlineAhead {
			return nil
		}
		if answer == catchup.DeadlinePassed && cause == errPastOwnDeadline {
			return newLateError(number)
		}
		return fmt.Errorf("%w: %v, and no full node confirms that round %d is open", ErrNotSigning, cause, number)
	}
}

// findEarlierHeader returns the own header of a round that is not open, or nil. One that comes from the certified table
// has no base model hash and no signature.
func (n *Node) findEarlierHeader(number uint64) (*certificate.Header, error) {
	head := n.chain.Head()
	config := head.GetConfig(number)
	for _, header := range readHeaderFile(n.options.FS, receiptDirectory, number) {
		if header.Verify(config) == nil {
			return &header, nil
		}
	}
	self, isMember := config.FindParticipant(n.options.Key.Public())
	if !isMember || number == 0 || number > head.DecidedRound() {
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
func (n *Node) storeAndSign(ctx context.Context, number uint64, pieces [][]byte) (*certificate.Header, error) {
	payload, err := n.SealUpdate(number, pieces)
	if err != nil {
		return nil, err
	}
	if err := n.StorePayload(ctx, number, payload); err != nil {
		return nil, err
	}
	hash := payload.PayloadHash
	// Once the task is queued it may sign, and the caller must then store the receipt.
	return callOnLoop(context.WithoutCancel(ctx), n, func() (*certificate.Header, error) {
		if err := n.checkOpenRound(number); err != nil && !needsDeadlineQuery(err) {
			return nil, err
		}
		header, isSigned := n.signer.SignHeader(hash)
		if !isSigned {
			return nil, fmt.Errorf("%w: round %d", ErrAlreadyPublished, number)
		}
		if err := n.round.wal.appendOwnHeader(header); err != nil {
			n.handleDiskFailure(fmt.Errorf("write the WAL of round %d: %w", number, err))
			return nil, fmt.Errorf("%w: %w", ErrNotSigning, err)
		}
		n.logger.Info("update published", "round", number, "payload_hash", hash.Short())
		n.emit(Event{Kind: EventPublish, Round: number, Header: &header, Pieces: pieces})
		n.releaseUpdate(n.round, header)
		n.publishSnapshot()
		return &header, nil
	})
}

// releaseUpdate hands a durable own header to the DAG, and its payload to the data plane.
func (n *Node) releaseUpdate(r *round, header certificate.Header) {
	if r.protocol != nil {
		n.addHeader(r, header)
	}
	if r.protocol == nil || r.permission < signer.PermitEvents {
		n.catchUp.DeliverHeader(n.now(), header, n.Status().TimeToDeadline)
	}
	n.releaseStoredPayload(r, header)
}
