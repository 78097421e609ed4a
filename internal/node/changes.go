package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node/proposals"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/signing"
)

// duplicateWindow is the time after Propose in which a proposal with the same text counts as one that was in transit.
const duplicateWindow = time.Minute

// GetProposals returns the pending changes of the current configuration, with their approvals so far.
func (n *Node) GetProposals() []certificate.Change { return n.proposals.List() }

// ListExpiredProposals returns the most recent proposals that another change has ended, oldest first.
func (n *Node) ListExpiredProposals() []proposals.Expired { return n.proposals.ListExpired() }

func (n *Node) setProposalConfig(config *genesis.Config) {
	for _, expired := range n.proposals.SetConfig(config) {
		n.logger.Warn("a proposal has expired", "digest", expired.Digest(config.NetworkID), "reason", fmt.Sprintf("%.300s", expired.Reason))
	}
}

// CheckStoredProposals returns ErrProposalsUnreadable if a read error may hide stored proposals from GetProposals.
func (n *Node) CheckStoredProposals() error {
	if err := store.CheckRetainedFiles(n.options.FS, proposals.FileName); err != nil {
		return fmt.Errorf("%w: %w; if the error persists, delete that file from the data directory", ErrProposalsUnreadable, err)
	}
	return nil
}

// Propose approves amendment, the TOML text of a genesis.Amendment, and spreads
// it to the other nodes. Once a quorum of full nodes has approved it, a round
// agrees on it, and it takes effect in the round after that one.
func (n *Node) Propose(ctx context.Context, amendment string) (certificate.Change, error) {
	if err := n.waitUntilReadyToVote(ctx); err != nil {
		return certificate.Change{}, err
	}
	if pending := n.listProposalsWithText(amendment); len(pending) > 0 {
		return n.approveChange(ctx, slices.MaxFunc(pending, func(a, b certificate.Change) int { return len(a.Approvals.Signatures) - len(b.Approvals.Signatures) }))
	}
	change, err := n.approveChange(ctx, certificate.Change{ConfigDigest: n.GetConfig().Digest, Amendment: amendment})
	if err == nil {
		n.recentProposals.Store(change.Digest(n.options.Genesis.NetworkID), n.now())
	}
	return change, err
}

func (n *Node) listProposalsWithText(amendment string) []certificate.Change {
	return slices.DeleteFunc(n.GetProposals(), func(change certificate.Change) bool { return change.Amendment != amendment })
}

// approveDuplicates approves the proposals that Propose would have approved, had they arrived before it opened one with the same text.
func (n *Node) approveDuplicates() {
	for digest, proposedAt := range n.recentProposals.Range {
		own, isPending := n.proposals.Find(digest.(signing.Hash))
		if !isPending || n.now() > proposedAt.(time.Duration)+duplicateWindow {
			n.recentProposals.Delete(digest)
			continue
		}
		for _, change := range n.listProposalsWithText(own.Amendment) {
			if !n.hasApproved(change) {
				_, err := n.approveChange(n.ctx, change)
				n.logger.Info("approved a duplicate of an own proposal", "digest", change.Digest(n.options.Genesis.NetworkID), "own_digest", digest, "error", err)
			}
		}
	}
}

func (n *Node) hasApproved(change certificate.Change) bool {
	self, isMember := n.GetConfig().FindParticipant(n.options.Key.Public())
	return isMember && slices.ContainsFunc(change.Approvals.Signatures, func(approval certificate.Signature) bool { return approval.Signer == self })
}

// Approve adds the node's approval to the pending proposal with the given digest.
func (n *Node) Approve(ctx context.Context, digest signing.Hash) (certificate.Change, error) {
	if err := n.waitUntilReadyToVote(ctx); err != nil {
		return certificate.Change{}, err
	}
	// The check comes first, because the node deletes a retained file after it has restored its proposals.
	readError := n.CheckStoredProposals()
	change, found := n.proposals.Find(digest)
	if !found && readError != nil {
		return change, fmt.Errorf("no known proposal has digest %s, but %w", digest, readError)
	}
	if !found {
		for _, expired := range n.ListExpiredProposals() {
			if expired.Digest(n.options.Genesis.NetworkID) == digest {
				return change, fmt.Errorf("%w: proposal %s has expired: %s", ErrInvalidChange, digest, expired.Reason)
			}
		}
		return change, fmt.Errorf("%w: no pending proposal has digest %s", ErrInvalidChange, digest)
	}
	return n.approveChange(ctx, change)
}

// waitUntilReadyToVote returns ErrNotCurrent if a full node stays behind. Its approval could be for a configuration that
// the network has left, and would then be discarded.
func (n *Node) waitUntilReadyToVote(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startupTime)
	defer cancel()
	if !n.GetStatus().Full || n.WaitUntilCurrent(ctx, 0) == nil {
		return nil
	}
	return n.CheckCurrent()
}

// checkUnbans refuses what Config.Amend cannot, since a Config does not know the bans.
func (n *Node) checkUnbans(amendment string) error {
	next, err := n.GetConfig().Preview(amendment)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidChange, err)
	}
	for _, participant := range next.Unbanned {
		if n.getBan(participant) == (certificate.Ban{}) {
			return fmt.Errorf("%w: unban names participant %d, which has never been banned", ErrInvalidChange, participant)
		}
	}
	return nil
}

func (n *Node) checkAgreed(change certificate.Change) error {
	if err := n.proposals.CheckAgreed(change); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidChange, err)
	}
	return nil
}

func (n *Node) approveChange(ctx context.Context, change certificate.Change) (certificate.Change, error) {
	if err := n.checkUnbans(change.Amendment); err != nil {
		return change, err
	}
	if err := n.checkAgreed(change); err != nil {
		return change, err
	}
	// Another proposal can get its quorum while the pin waits for a checkpoint.
	if err := cmp.Or(n.pinRollbackTarget(ctx, change.Amendment), n.checkAgreed(change)); err != nil {
		return change, err
	}
	return callOnLoop(ctx, n, func(l *loop) (certificate.Change, error) { return l.signApproval(change, n.GetConfig()) })
}

// signApproval returns the proposal with all its approvals.
func (l *loop) signApproval(change certificate.Change, config *genesis.Config) (certificate.Change, error) {
	n := l.node
	role := catchup.FindRole(config, n.options.Key.Public())
	switch {
	case !role.IsFull:
		return change, fmt.Errorf("%w: only a full node proposes and approves changes", ErrInvalidChange)
	case config.Settings.State == genesis.Ended:
		return change, fmt.Errorf("%w: the run has ended", ErrInvalidChange)
	}
	// Approvals cannot conflict, so a node that abstains from rounds may sign one.
	approval := certificate.Signature{Signer: role.Self, Signature: n.options.Key.Sign(change.Message(config.NetworkID))}
	change.Approvals = certificate.Certificate{Signatures: []certificate.Signature{approval}}
	n.setProposalConfig(config)
	if err := n.proposals.Add(change); err != nil {
		return change, fmt.Errorf("%w: %w", ErrInvalidChange, err)
	}
	merged, _ := n.proposals.Find(change.Digest(config.NetworkID))
	return merged, l.replica.SaveRecords(n.now())
}
