package node

import (
	"context"
	"fmt"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/chain"
)

// WaitForDecision blocks until GetRound(round) succeeds.
func (n *Node) WaitForDecision(ctx context.Context, round uint64) error {
	for head := n.chain.GetHead(); head.GetDecidedRound() < round; head = n.chain.GetHead() {
		select {
		case <-head.Superseded():
		case <-ctx.Done():
			return ctx.Err()
		case <-n.ctx.Done():
			return ErrClosed
		}
	}
	return nil
}

// WaitForModel blocks until Status().FinalizedRound is at least round and the node
// has caught up, so that a trainer does not load each model that catch-up passes.
func (n *Node) WaitForModel(ctx context.Context, round uint64) error {
	return n.waitForSnapshot(ctx, func(s *snapshot, status Status) bool {
		return s.HasModel && status.FinalizedRound >= round && status.FinalizedRound+1 >= status.DecidedRound
	})
}

// RoundRecord is the certified outcome of a round.
type RoundRecord struct {
	// Config was in force in the round.
	Config *genesis.Config
	// Transitions lead from the genesis file to Config.
	Transitions []certificate.Transition
	Decision    certificate.Decision
	// Model is nil until the model is certified.
	Model *certificate.Model
}

// GetRound returns the durable record of round, or ErrNotFound.
func (n *Node) GetRound(round uint64) (RoundRecord, error) {
	head, archive := n.chain.GetHead(), n.chain.GetArchive()
	if round == 0 || round > head.GetDecidedRound() {
		return RoundRecord{}, fmt.Errorf("the decisions of round %d are %w", round, ErrNotFound)
	}
	decision, err := n.getDecision(head, round)
	record := RoundRecord{Config: head.GetConfig(round), Transitions: archive.ListTransitions(round), Decision: decision}
	if err == nil && round <= head.CertifiedRound {
		record.Model = new(certificate.Model)
		*record.Model, err = archive.GetModel(round)
	}
	if err != nil {
		return RoundRecord{}, fmt.Errorf("read round %d from the archive: %w", round, err)
	}
	return record, nil
}

func (n *Node) getDecision(head *chain.Head, round uint64) (certificate.Decision, error) {
	if head.Decision != nil && round == head.GetDecidedRound() {
		return *head.Decision, nil
	}
	return n.chain.GetArchive().GetDecision(round)
}
