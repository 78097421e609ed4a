package node

import (
	"context"
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node/delegation"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/signing"
)

// delegationPollInterval is the longest time for which a node holds its delegate's approval before it adds its own.
const delegationPollInterval = time.Second

// GetDelegation returns the delegation in force, or nil.
func (n *Node) GetDelegation() *delegation.Delegation {
	if current := n.delegation.Load(); current.IsInForce(n.GetConfig()) {
		return current
	}
	return nil
}

// Delegate makes the node approve each pending or later proposal within scopes that delegate approves. It replaces an earlier delegation.
func (n *Node) Delegate(ctx context.Context, delegate genesis.Participant, scopes []delegation.Scope) (*delegation.Delegation, error) {
	if err := n.waitUntilReadyToVote(ctx); err != nil {
		return nil, err
	}
	config := n.GetConfig()
	self, isMember := config.FindParticipant(n.options.Key.Public())
	if !isMember {
		return nil, fmt.Errorf("%w: only a full node delegates its votes", ErrInvalidChange)
	}
	next, err := delegation.New(config, self, delegate, scopes)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidChange, err)
	}
	return next, n.replaceDelegation(ctx, next)
}

// RevokeDelegation returns once the node signs no further approval for its delegate. Earlier approvals stand.
func (n *Node) RevokeDelegation(ctx context.Context) error { return n.replaceDelegation(ctx, nil) }

// replaceDelegation ends the previous delegation of the running process even if the disk fails.
func (n *Node) replaceDelegation(ctx context.Context, next *delegation.Delegation) error {
	_, err := callOnLoop(ctx, n, func(*loop) (none struct{}, _ error) {
		n.delegation.Store(nil)
		if err := delegation.Save(n.options.FS, next); err != nil {
			return none, fmt.Errorf("store the delegation; the previous one may return at a restart: %w", err)
		}
		n.delegation.Store(next)
		return none, nil
	})
	return err
}

// followDelegate runs until the node stops.
func (n *Node) followDelegate() {
	var uncovered map[signing.Hash]bool
	var previous *delegation.Delegation
	var previousConfig *genesis.Config
	for parallel.Sleep(n.ctx, delegationPollInterval) {
		current, config := n.GetDelegation(), n.GetConfig()
		self, isMember := config.FindParticipant(n.options.Key.Public())
		if current == nil || !isMember || !config.IsFull(self) || config.Settings.State == genesis.Ended || n.CheckCurrent() != nil {
			continue
		}
		if current != previous || config != previousConfig {
			uncovered, previous, previousConfig = map[signing.Hash]bool{}, current, config
		}
		for _, change := range n.proposals.ListUnanswered(current.Delegate, self) {
			digest := change.Digest(config.NetworkID)
			if uncovered[digest] = uncovered[digest] || !current.Covers(config, change.Amendment) || n.checkUnbans(change.Amendment) != nil; !uncovered[digest] {
				n.approveForDelegate(change, current, config)
			}
		}
	}
}

// approveForDelegate signs on the event loop, which orders it with a revocation.
func (n *Node) approveForDelegate(change certificate.Change, covering *delegation.Delegation, config *genesis.Config) {
	isSigned, err := callOnLoop(n.ctx, n, func(l *loop) (bool, error) {
		if n.delegation.Load() != covering || n.GetConfig() != config {
			return false, nil
		}
		_, err := l.signApproval(change, config)
		return true, err
	})
	if isSigned {
		n.logger.Info("approved a proposal for the delegate", "digest", change.Digest(config.NetworkID), "delegate", covering.Delegate, "error", err)
	}
}
