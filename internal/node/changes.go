package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node/proposals"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/signing"
)

// maxChangeBytesPerInterval bounds the proposals that one neighbour is sent per
// maintenance interval. A backlog that exceeded the send queue would close the link.
const maxChangeBytesPerInterval = 512 << 10

// GetProposals returns the pending changes of the current configuration, with their approvals so far.
func (n *Node) GetProposals() []certificate.Change { return n.proposals.List() }

// Propose approves amendment, the TOML text of a genesis.Amendment, and spreads
// it to the other nodes. Once a quorum of full nodes has approved it, a round
// agrees on it, and it takes effect in the round after that one.
func (n *Node) Propose(ctx context.Context, amendment string) (certificate.Change, error) {
	return n.approveChange(ctx, certificate.Change{ConfigDigest: n.Config().Digest, Amendment: amendment})
}

// Approve adds the node's approval to the pending proposal with the given digest.
func (n *Node) Approve(ctx context.Context, digest signing.Hash) (certificate.Change, error) {
	change, found := n.proposals.Find(digest)
	if !found {
		return change, fmt.Errorf("%w: no pending proposal has digest %s", ErrInvalidChange, digest)
	}
	return n.approveChange(ctx, change)
}

func (n *Node) approveChange(ctx context.Context, change certificate.Change) (certificate.Change, error) {
	if err := n.pinRollbackTarget(ctx, change.Amendment); err != nil {
		return change, err
	}
	return callOnLoop(ctx, n, func() (certificate.Change, error) {
		config := n.head.Config
		switch {
		case !n.identity.isMember || !config.IsFull(n.identity.participant):
			return change, fmt.Errorf("%w: only a full node proposes and approves changes", ErrInvalidChange)
		case config.Settings.State == genesis.Ended:
			return change, fmt.Errorf("%w: the run has ended", ErrInvalidChange)
		case change.ConfigDigest != config.Digest:
			return change, fmt.Errorf("%w: another change took effect in round %d", ErrInvalidChange, config.FirstRound)
		}
		// Approvals cannot conflict, so a node that abstains from rounds may sign one.
		approval := certificate.Signature{Signer: n.identity.participant, Signature: n.options.Key.Sign(change.Message(config.NetworkID))}
		change.Approvals = certificate.Certificate{Signatures: []certificate.Signature{approval}}
		if err := n.proposals.Add(change); err != nil {
			return change, fmt.Errorf("%w: %w", ErrInvalidChange, err)
		}
		merged, _ := n.proposals.Find(change.Digest(config.NetworkID))
		return merged, n.storeProposals()
	})
}

// receiveChanges returns an error if the sender misbehaved.
func (n *Node) receiveChanges(list [][]byte) error {
	for _, data := range list {
		change, err := certificate.Decode(data, certificate.ReadChange)
		if err == nil {
			err = n.proposals.Add(change)
		}
		if err != nil && !errors.Is(err, proposals.ErrLimit) {
			return fmt.Errorf("proposal: %w", err)
		}
	}
	return nil
}

// storeProposals makes new approvals durable, queues them for the neighbours, and gives an approved change to the open round.
func (n *Node) storeProposals() error {
	changes := n.proposals.TakeNewApprovals()
	if len(changes) == 0 {
		return nil
	}
	if err := n.proposals.Save(n.options.FS); err != nil {
		err = fmt.Errorf("store the proposals: %w", err)
		n.handleDiskFailure(err)
		return err
	}
	for _, change := range changes {
		n.logger.Info("proposal", "digest", change.Digest(n.options.Genesis.NetworkID).Short(),
			"approvals", len(change.Approvals.Signatures), "quorum", n.head.Config.Quorum())
	}
	for _, p := range n.peers {
		n.queueChanges(p, changes)
	}
	n.submitApprovedChange(n.round)
	n.nextMaintenance = min(n.nextMaintenance, n.now()+maintenanceInterval/10)
	return nil
}

func (n *Node) queueChanges(p *peer, changes []certificate.Change) {
	if !n.identity.isFull {
		return
	}
	for _, change := range changes {
		if p.unsentChanges == nil {
			p.unsentChanges = map[signing.Hash]bool{}
		}
		p.unsentChanges[change.Digest(n.options.Genesis.NetworkID)] = true
	}
}

func (n *Node) sendChanges() {
	for id, p := range n.peers {
		var list [][]byte
		byteCount := 0
		for digest := range p.unsentChanges {
			if byteCount >= maxChangeBytesPerInterval {
				break
			}
			delete(p.unsentChanges, digest)
			if change, found := n.proposals.Find(digest); found {
				list = append(list, change.Append(nil))
				byteCount += len(list[len(list)-1])
			}
		}
		if len(list) > 0 {
			n.sendMessage(id, &nodepb.Message{Changes: list})
		}
	}
}

func (n *Node) submitApprovedChange(r *round) {
	if r == nil || r.protocol == nil || r.decision != nil || r.hasSubmittedChange {
		return
	}
	if change, found := n.proposals.FindApproved(); found && change.ConfigDigest == r.config.Digest {
		r.hasSubmittedChange = true
		change.Approvals.Signatures = change.Approvals.Signatures[:r.config.Quorum()]
		if err := r.protocol.Consensus().AddChange(n.now(), change); err != nil {
			n.logger.Warn("change ignored", "round", r.number, "error", err)
		}
	}
}
