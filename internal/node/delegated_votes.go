package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node/delegation"
	"github.com/jinhollow/jinhollow/internal/node/proposals"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/signing"
)

// delegationPollInterval is the longest time for which a node holds its delegate's approval before it adds its own.
const delegationPollInterval = time.Second

// A revocation waits for at most revocationTimeout until the peers have recorded it, and tests that every revocationPollInterval.
const revocationTimeout, revocationPollInterval = 15 * time.Second, 20 * time.Millisecond

// GetDelegation returns the delegation in force, or nil.
func (n *Node) GetDelegation() *delegation.Delegation {
	if current, head := n.delegation.Load(), n.chain.GetHead(); current.IsInForce(head.Config, head.GetConfig) {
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

// replaceDelegation ends the previous delegation of the running process even if the disk fails. It then registers a new session, so that
// no snapshot of the data directory can bring that delegation back.
func (n *Node) replaceDelegation(ctx context.Context, next *delegation.Delegation) error {
	isRevocation, err := callOnLoop(ctx, n, func(l *loop) (bool, error) {
		if next != nil {
			next.EarlierLosses = l.replica.ListLosses()
		}
		isRevocation := n.delegation.Swap(nil) != nil || next == nil
		if err := delegation.Save(n.options.FS, next); err != nil {
			return false, fmt.Errorf("store the delegation; the previous one may return at a restart: %w", err)
		}
		if n.delegation.Store(next); isRevocation {
			l.replica.RenewSession(n.now())
		}
		return isRevocation, nil
	})
	if isRevocation && !n.waitUntilSessionRegistered(ctx) {
		n.logger.Warn("the delegation has ended, but no quorum has recorded that yet; until then, restore a snapshot only with --restored")
	}
	return err
}

func (n *Node) waitUntilSessionRegistered(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	for {
		isRegistered, err := callOnLoop(ctx, n, func(l *loop) (bool, error) { return l.replica.IsSessionRegistered(), nil })
		if isRegistered || err != nil {
			return isRegistered
		}
		time.Sleep(revocationPollInterval)
	}
}

// runAutomaticVotes signs the approvals that the operator has ordered in advance, until the node stops.
func (n *Node) runAutomaticVotes(follower *delegateFollower) {
	for ticks := time.Tick(delegationPollInterval); ; {
		select {
		case <-n.newApprovals:
			n.approveDuplicates()
		case <-ticks:
			if n.approveDuplicates(); follower.confirmInherited() {
				follower.followDelegate()
			}
		case <-n.ctx.Done():
			return
		}
	}
}

func (n *Node) wakeAutomaticVotes() {
	select {
	case n.newApprovals <- struct{}{}:
	default:
	}
}

// delegateFollower is the state of runAutomaticVotes.
type delegateFollower struct {
	node *Node
	// inherited is the delegation from the data directory, until the signer has confirmed that no later process can have revoked it.
	inherited *delegation.Delegation
	// uncovered holds the proposals that previous does not approve under previousConfig.
	uncovered      map[signing.Hash]bool
	previous       *delegation.Delegation
	previousConfig *genesis.Config
}

// confirmInherited ends the delegation of a restored or copied directory. It returns false while that may be necessary.
func (f *delegateFollower) confirmInherited() bool {
	if f.inherited == nil {
		return true
	}
	n := f.node
	isResolved, err := callOnLoop(n.ctx, n, func(l *loop) (bool, error) {
		if current := n.delegation.Load(); current != nil && current != f.inherited {
			return true, nil
		}
		if state := l.replica.GetDirectoryState(f.inherited.EarlierLosses); state != signer.DirectoryOutdated {
			return state == signer.DirectoryConfirmed, nil
		}
		if n.delegation.Swap(nil) != nil {
			n.logger.Warn("the delegation has ended, because the data directory is old and may lack its revocation", "delegate", f.inherited.Delegate)
		}
		return true, delegation.Save(n.options.FS, nil)
	})
	if isResolved && err == nil {
		f.inherited = nil
	}
	return f.inherited == nil
}

func (f *delegateFollower) followDelegate() {
	n := f.node
	config, current := n.GetConfig(), n.GetDelegation()
	self, isMember := config.FindParticipant(n.options.Key.Public())
	if current == nil || !isMember || !config.IsFull(self) || config.Settings.State == genesis.Ended || n.CheckCurrent() != nil {
		return
	}
	// A round agrees on one change, so a delegate that always had one with a quorum could postpone any other.
	// It could also have every conflicting approval refused, so the first round after a change is left to the operators.
	if len(n.proposals.ListAgreed()) > 0 || config.FirstRound > max(n.chain.GetHead().CertifiedRound, 1) {
		return
	}
	if current != f.previous || config != f.previousConfig {
		f.uncovered, f.previous, f.previousConfig = map[signing.Hash]bool{}, current, config
	}
	// A call signs one approval, so that the next call sees its quorum. With this order, all delegators complete the same proposal.
	unanswered := n.proposals.ListUnanswered(current.Delegate, self)
	slices.SortStableFunc(unanswered, func(a, b certificate.Change) int { return len(b.Approvals.Signatures) - len(a.Approvals.Signatures) })
	for _, change := range unanswered {
		digest := change.Digest(config.NetworkID)
		if f.uncovered[digest] = f.uncovered[digest] || !n.isRoutine(current, config, change); !f.uncovered[digest] {
			n.approveForDelegate(change, current, config)
			return
		}
	}
}

// isRoutine reports whether current covers change, and every pending proposal that change would end. The same holds for one whose approvals
// the nodes would refuse once change has its quorum, but only if the node has approved it, or one faulty node could block the delegate.
func (n *Node) isRoutine(current *delegation.Delegation, config *genesis.Config, change certificate.Change) bool {
	next, err := config.Preview(change.Amendment)
	return err == nil && current.Covers(config, change.Amendment) && n.checkUnbans(change.Amendment) == nil && !slices.ContainsFunc(n.GetProposals(), func(other certificate.Change) bool {
		isAffected := proposals.FindConflict(next, other) != nil || n.hasApproved(other) && proposals.CheckIndependent(config, other, change) != nil
		return isAffected && !current.Covers(config, other.Amendment)
	})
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
