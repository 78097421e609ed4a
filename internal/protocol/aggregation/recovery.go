package aggregation

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// Recompute is an operator's command after more than f full nodes have signed wrong models. The node discards its results
// and its model of the round, computes them again from verified data, and signs the outcome. It no longer waits for
// the outcome of its own request to skip.
func (m *Machine) Recompute(now time.Duration, number uint64) error {
	isResumeProposed, err := m.proposeResume(now, number)
	if err != nil {
		return err
	}
	r, err := m.prepareRecovery(now, number, (*round).checkMayRecompute)
	if err != nil && isResumeProposed {
		return fmt.Errorf("the node has proposed to release the requests to skip, but does not recompute: %w", err)
	} else if err != nil {
		return err
	}
	if r.isSkipAgreed || r.isSkipped || slices.ContainsFunc(r.ownStatements, hasNoAggregate) {
		return fmt.Errorf("this node has skipped round %d or signed its rollback, which is final", number)
	}
	if r.config.NeedsUpgrade() { // The node may have promised under its earlier release to sign only the skip.
		return fmt.Errorf("round %d has protocol version %d, so this node can only skip it", number, r.config.Settings.ProtocolVersion)
	}
	if len(r.ownStatements) >= gossip.MaxModelNoteCount-1 {
		return fmt.Errorf("this node has signed %d models of round %d, and can only skip it", len(r.ownStatements), number)
	}
	r.results = results{acceptedDigest: r.acceptedDigest, complete: r.complete}
	r.refreshAttested(r.indexes)
	r.maySignAgain = true
	m.model = modelProgress{}
	return nil
}

// Skip is an operator's command after an accepted piece, or the checkpoint of a rollback, is lost everywhere. The node
// requests that the round leave the model unchanged. A node that has signed no model stays free to sign one if the data returns.
func (m *Machine) Skip(now time.Duration, number uint64) error {
	r, err := m.prepareRecovery(now, number, (*round).checkMaySkip)
	if err != nil || r.isSkipped || r.hasSignedSkip() {
		return err
	}
	m.requestSkip()
	return nil
}

func (m *Machine) requestSkip() {
	m.sendSkipMessage(kindRequest, 0, byte(len(m.round.ownStatements)))
	m.round.maySignAgain = false
}

// advanceSkip makes the base model the node's model of the round, after the agreement on the skip.
func (m *Machine) advanceSkip() {
	r := m.round
	m.advanceAgreement()
	if !r.isSkipAgreed || r.isSkipped || !m.isModelSigner() || m.model.state == stateWorking {
		return
	}
	r.isSkipped, r.maySignAgain = true, !r.hasSignedSkip()
	if m.model.state == stateComputed {
		m.model = modelProgress{}
	}
}

// maySign reports whether the node may sign the statement of its computed model.
func (r *round) maySign() bool {
	if r.isFrozen() && !r.isSkipped {
		return false
	}
	return r.maySignAgain || len(r.ownStatements) == 0
}

// prepareRecovery returns the round, unless check refuses one of the node's statements.
func (m *Machine) prepareRecovery(now time.Duration, number uint64, check func(*round, certificate.ModelStatement) error) (*round, error) {
	r := m.findRound(now, number)
	switch {
	case number <= m.certifiedRound:
		return nil, fmt.Errorf("the model of round %d is already certified", number)
	case r == nil || !m.isModelSigner():
		return nil, fmt.Errorf("round %d is not a decided round in which this node signs as a full node", number)
	case r.isSkipped || r.hasSignedSkip():
		return r, nil
	case m.model.state == stateWorking:
		return nil, fmt.Errorf("the node is computing the model of round %d; try again", m.model.Round)
	}
	for _, own := range r.ownStatements {
		if err := check(r, own); err != nil {
			return nil, err
		}
	}
	return r, nil
}

func (r *round) checkMayRecompute(own certificate.ModelStatement) error {
	return r.checkOtherSigners(own, r.getBlockingCount())
}

// checkMaySkip counts f more signers than checkMayRecompute: own may be right, so faulty nodes must not be able to complete its certificate.
func (r *round) checkMaySkip(own certificate.ModelStatement) error {
	otherVoters := r.listOtherSigners(own)
	otherVoters.AddAll(r.listRequesters().Without(r.listSignersOf(own)))
	if otherVoters.Count() >= r.config.Quorum() {
		return nil
	}
	return r.checkOtherSigners(own, r.getBlockingCount()+r.config.FaultBound())
}

func (r *round) checkOtherSigners(own certificate.ModelStatement, requiredCount int) error {
	if count := r.listOtherSigners(own).Count(); count < requiredCount {
		return fmt.Errorf("this node has signed model %s, which may still be certified: %d full nodes have signed only "+
			"other models, and %d are required", own.ModelHash.Short(), count, requiredCount)
	}
	return nil
}

// hasSignedSkip is also true after a restart, unlike isSkipped.
func (r *round) hasSignedSkip() bool {
	return r.rollback == nil && slices.ContainsFunc(r.ownStatements, hasNoAggregate)
}

func hasNoAggregate(statement certificate.ModelStatement) bool {
	return statement.AggregateRoot.IsZero()
}

// countStatements returns, by participant, the number of model statements that it is known to have signed.
func (r *round) countStatements() []int {
	statementCounts := make([]int, len(r.config.Members))
	for _, model := range r.models {
		for _, signature := range model.Certificate.Signatures {
			statementCounts[signature.Signer]++
		}
	}
	return statementCounts
}

// getBlockingCount returns the least number of full nodes without which there is no quorum.
func (r *round) getBlockingCount() int { return len(r.config.FullNodes) - r.config.Quorum() + 1 }

// listOtherSigners returns the participants that have signed only other statements than own.
func (r *round) listOtherSigners(own certificate.ModelStatement) lattice.Set[int] {
	signers := r.listSigners(func(statement certificate.ModelStatement) bool { return statement != own })
	return signers.Without(r.listSignersOf(own))
}

func (r *round) listSignersOf(selected certificate.ModelStatement) lattice.Set[int] {
	return r.listSigners(func(statement certificate.ModelStatement) bool { return statement == selected })
}
