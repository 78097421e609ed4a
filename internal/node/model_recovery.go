package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
)

// RecomputeModel makes a full node compute and sign the model of a stalled round again. See docs/recovery.md.
func (n *Node) RecomputeModel(ctx context.Context, round uint64) error {
	return n.recoverModel(ctx, round, "recompute", replica.ModelResults.Recompute)
}

// SkipModel makes a full node sign that a stalled round leaves the model unchanged. See docs/recovery.md.
func (n *Node) SkipModel(ctx context.Context, round uint64) error {
	return n.recoverModel(ctx, round, "skip", replica.ModelResults.Skip)
}

type modelCommand func(models replica.ModelResults, now time.Duration, round uint64) error

func (n *Node) recoverModel(ctx context.Context, round uint64, name string, command modelCommand) error {
	_, err := callOnLoop(ctx, n, func(l *loop) (struct{}, error) {
		if err := command(l.replica.GetModels(), n.now(), round); err != nil {
			return struct{}{}, fmt.Errorf("%w: %w", ErrRecoveryRefused, err)
		}
		n.logger.Warn("the operator recovers a stalled round", "round", round, "command", name)
		return struct{}{}, nil
	})
	return err
}

// findRollback returns the rollback of a valid amendment, or nil.
func findRollback(config *genesis.Config, amendment string) *genesis.Rollback {
	next, err := config.Preview(amendment)
	if err != nil {
		return nil
	}
	return next.Rollback
}

// isFullInConfig reads the configuration that an approval is bound to. Status.Full follows it with a delay.
func (n *Node) isFullInConfig() bool {
	return catchup.FindRole(n.GetConfig(), n.options.Key.Public()).IsFull
}

// pinRollbackTarget must succeed before the node approves amendment. A quorum of approvals then proves that more than f
// honest nodes store the checkpoint, so a rollback cannot stall its round.
func (n *Node) pinRollbackTarget(ctx context.Context, amendment string) error {
	rollback := findRollback(n.GetConfig(), amendment)
	if rollback == nil || !n.isFullInConfig() {
		return nil
	}
	if rollback.Round > n.chain.GetHead().CertifiedRound {
		return fmt.Errorf("%w: the rollback is to round %d, which has no certified model", ErrInvalidChange, rollback.Round)
	}
	certified, err := modelstore.History{Chain: n.chain}.GetModel(rollback.Round)
	if err != nil {
		return err
	}
	if certified.ModelHash != rollback.ModelHash {
		return fmt.Errorf("%w: the rollback has model_hash %s, but round %d has %s",
			ErrInvalidChange, rollback.ModelHash, rollback.Round, certified.ModelHash)
	}
	// A skip of that round would migrate the model too, so no certificate would tell it from the rollback.
	if head := n.chain.GetHead(); rollback.Round < head.CertifiedRound && head.GetConfig(head.CertifiedRound).Settings.FormatVersion() != head.Config.Settings.FormatVersion() {
		return fmt.Errorf("%w: round %d converts the model to the new checkpoint format; repeat the rollback after that round", ErrInvalidChange, head.CertifiedRound+1)
	}
	if err = n.models.Pin(ctx, rollback.Round); errors.Is(err, ErrPruned) { // A peer may still pin it, so the approval can be repeated.
		err = fmt.Errorf("%w: %v", ErrModelUnavailable, err)
	}
	if err != nil {
		return fmt.Errorf("a node approves a rollback only if it stores the checkpoint: %w", err)
	}
	return nil
}

// listApprovedRollbacks returns the target rounds of the pending rollbacks that have this node's approval.
func (n *Node) listApprovedRollbacks() (rounds []uint64) {
	for _, change := range n.proposals.List() {
		if !n.hasApproved(change) {
			continue
		}
		if rollback := findRollback(n.GetConfig(), change.Amendment); rollback != nil {
			rounds = append(rounds, rollback.Round)
		}
	}
	return rounds
}
