package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/node/nodepb"
	"github.com/jinhollow/jinhollow/internal/payload"
)

const (
	// publishWaitTimeout bounds the wait of Publish for a round that is about to open, or for its sync.
	publishWaitTimeout = 10 * time.Second
	// deadlineQueryTimeout bounds a light node's check of its deadline with random full nodes.
	deadlineQueryTimeout  = 2 * time.Second
	maxDeadlineQueryPeers = 4
)

// publishTarget is the event loop's answer to a request to publish.
type publishTarget struct {
	config *genesis.Config
	// existing is the header that the node has signed for the round, if it has. One that
	// comes from a certified table has no base model hash and no signature.
	existing *certificate.Header
	// The other fields are set if existing is nil.
	round    *round
	payloads *payload.Round
	isLate   bool
}

// Publish encodes the safetensors pseudo-gradient in body, makes it durable and
// signs its header. The node then delivers it in the background. An identical
// retry returns the same payload hash, also in later rounds if the update was accepted.
func (n *Node) Publish(ctx context.Context, number uint64, body io.Reader) (certificate.Header, error) {
	if err := n.waitForPublishableRound(ctx, number); err != nil {
		return certificate.Header{}, err
	}
	// The first check refuses a request before its body is read.
	target, err := n.findPublishTarget(ctx, number)
	if err != nil {
		return certificate.Header{}, err
	}
	pieces, err := model.EncodeUpdate(body, target.config.Model.Tensors, payload.GetCodecLayout(target.config))
	if err != nil {
		return certificate.Header{}, fmt.Errorf("%w: %w", ErrInvalidUpdate, err)
	}

	n.publishMutex.Lock()
	defer n.publishMutex.Unlock()
	if target, err = n.findPublishTarget(ctx, number); err != nil {
		return certificate.Header{}, err
	}
	if target.existing != nil {
		return n.compareRetry(target, pieces)
	}
	publications := []Publication{{Pieces: pieces}}
	if hook := n.options.Hooks.Publish; hook != nil {
		publications = hook(number, pieces)
	}
	var header certificate.Header
	for index, publication := range publications {
		if header, err = n.storeAndSign(ctx, target, publication, index > 0); err != nil {
			return certificate.Header{}, err
		}
	}
	return header, nil
}

// waitForPublishableRound waits briefly while the node starts or opens round number.
func (n *Node) waitForPublishableRound(ctx context.Context, number uint64) error {
	waitContext, cancel := context.WithTimeout(ctx, publishWaitTimeout)
	defer cancel()
	_, err := n.waitForSnapshot(waitContext, func(s *snapshot) bool {
		return !s.isAboutToSign || number != n.chain.Head().CertifiedRound+1
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return ctx.Err()
	}
	return err
}

func (n *Node) findPublishTarget(ctx context.Context, number uint64) (publishTarget, error) {
	target, err := callOnLoop(ctx, n, func() (publishTarget, error) { return n.getPublishTarget(number) })
	if err != nil || !target.isLate {
		return target, err
	}
	// A light node's deadline rests on a few neighbours, so it asks others before it refuses.
	if !target.config.IsFull(n.Status().Participant) && n.isRoundOpenAtPeers(ctx, target.round) {
		target.isLate = false
	} else if n.options.Hooks.Publish == nil {
		return target, newLateError(number)
	}
	return target, nil
}

func newLateError(round uint64) error {
	return fmt.Errorf("%w: the deadline of round %d has passed", ErrLate, round)
}

func (n *Node) getPublishTarget(number uint64) (publishTarget, error) {
	r, target := n.round, publishTarget{config: n.head.GetConfig(number)}
	if r != nil && r.number == number && len(r.ownHeaders) > 0 {
		target.existing = &r.ownHeaders[0]
		return target, nil
	}
	if last := n.headers.lastOwn; number > 0 && last.Round == number {
		target.existing = &last
		return target, nil
	}
	// A client that lost the first response must not hear that an accepted update was late.
	if self, isMember := target.config.FindParticipant(n.options.Key.Public()); isMember && number > 0 && number <= n.head.DecidedRound() {
		decision, err := n.getDecision(n.head, number)
		if err != nil {
			return target, fmt.Errorf("read the decision of round %d: %w", number, err)
		}
		if value := decision.Table[self]; value.Kind == certificate.Accept {
			target.existing = &certificate.Header{Participant: self, Round: number, PayloadHash: value.PayloadHash}
			return target, nil
		}
	}
	isOpen := r != nil && r.number == number
	switch abstention := n.getAbstention(number); {
	case number <= n.head.CertifiedRound || number <= n.head.DecidedRound() && (!isOpen || n.options.Hooks.Publish == nil):
		return target, newLateError(number)
	case number > n.head.CertifiedRound+1:
		return target, fmt.Errorf("%w: round %d is in progress, not round %d", ErrRoundNotOpen, n.head.CertifiedRound+1, number)
	case target.config.Settings.State != genesis.Running:
		return target, fmt.Errorf("%w: training is %s in round %d", ErrRoundNotOpen, target.config.Settings.State, number)
	case abstention != "":
		return target, fmt.Errorf("%w: %s", ErrNotSigning, abstention)
	case !isOpen:
		return target, fmt.Errorf("%w: the node does not hold the base model of round %d yet", ErrRoundNotOpen, number)
	case !r.isSigning:
		return target, fmt.Errorf("%w: %s", ErrNotSigning, syncingReason)
	}
	target.round, target.payloads, target.isLate = r, r.payloads, r.timer.HasPassed()
	return target, nil
}

func (n *Node) isRoundOpenAtPeers(ctx context.Context, r *round) bool {
	ctx, cancel := context.WithTimeout(ctx, deadlineQueryTimeout)
	defer cancel()
	isOpen := false
	required := min(r.config.FaultBound()+1, maxDeadlineQueryPeers)
	replyCount := n.queryFullNodes(ctx, r.config, required, nil, func(_ genesis.Participant, reply *nodepb.SyncReply) bool {
		progress := reply.GetProgress()
		if progress.GetOpenRound() == r.number && (progress.DeadlineMilliseconds == nil || *progress.DeadlineMilliseconds > 0) {
			isOpen = true
			cancel()
		}
		return true
	})
	// Without any reply the network may be stalled, and then still takes the update.
	return isOpen || replyCount == 0 && n.chain.Head().DecidedRound() < r.number
}

func (n *Node) compareRetry(target publishTarget, pieces [][]byte) (certificate.Header, error) {
	existing := *target.existing
	hash, err := payload.HashPayload(target.config, existing.Round, existing.Participant, pieces)
	if err != nil {
		return certificate.Header{}, err
	}
	if hash != existing.PayloadHash {
		return certificate.Header{}, fmt.Errorf("%w: the update of round %d has payload hash %s", ErrAlreadyPublished, existing.Round, existing.PayloadHash)
	}
	return existing, nil
}

// storeAndSign makes the payload durable, then the header, and only then sends either.
func (n *Node) storeAndSign(ctx context.Context, target publishTarget, publication Publication, isAdditional bool) (certificate.Header, error) {
	r := target.round
	hash, err := target.payloads.StoreOwn(publication.Pieces)
	if errors.Is(err, payload.ErrClosed) {
		return certificate.Header{}, newLateError(r.number)
	} else if err != nil {
		return certificate.Header{}, fmt.Errorf("%w: %w", ErrNotSigning, err)
	}
	return callOnLoop(ctx, n, func() (certificate.Header, error) {
		isLate := target.isLate || r.decision != nil || r.protocol != nil && r.timer.HasPassed()
		switch {
		case len(r.ownHeaders) > 0 && !isAdditional:
			return certificate.Header{}, fmt.Errorf("%w: round %d", ErrAlreadyPublished, r.number)
		case n.round != r || !r.isSigning || isLate && !publication.IgnoreDeadline:
			return certificate.Header{}, newLateError(r.number)
		}
		header := certificate.Header{Participant: n.identity.participant, Round: r.number, BaseModelHash: r.baseModelHash, PayloadHash: hash}
		if publication.BaseModelHash != nil {
			header.BaseModelHash = *publication.BaseModelHash
		}
		header = header.Sign(r.config.NetworkID, n.options.Key)
		if err := r.wal.appendOwnHeader(header); err != nil {
			n.handleDiskFailure(fmt.Errorf("write the WAL of round %d: %w", r.number, err))
			return certificate.Header{}, fmt.Errorf("%w: %w", ErrNotSigning, err)
		}
		r.ownHeaders, n.headers.lastOwn = append(r.ownHeaders, header), header
		n.logger.Info("update published", "round", r.number, "payload_hash", hash.Short())
		n.emit(Event{Kind: EventPublish, Round: r.number, Header: &header, Pieces: publication.Pieces})
		n.releaseHeader(r, header, publication)
		n.publishSnapshot()
		return header, nil
	})
}
