package aggregation

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// A skip notice says that its creator has signed a number of model statements, and will sign no other but the skip.
// It is the body of a gossip.NoteAttestation, and therefore durable:
//
//	skipNoticeTag (1) | statement count (1)
const skipNoticeTag = 0x80

// Recompute is an operator's command after more than f full nodes have signed wrong models. The node discards its results
// and its model of the round, computes them again from verified data, and signs the outcome.
func (m *Machine) Recompute(now time.Duration, number uint64) error {
	r, err := m.prepareRecovery(now, number, 0)
	if err != nil {
		return err
	}
	if r.isSkipped || r.skipNotices[r.self] > 0 || slices.ContainsFunc(r.ownStatements, hasNoAggregate) {
		return fmt.Errorf("this node has skipped round %d or signed its rollback, which is final", number)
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
// signs that the round leaves the model unchanged, and signs no other model of it afterwards. If it has signed a model
// already, it publishes a skip notice, and signs once countMissingSkips is 0.
func (m *Machine) Skip(now time.Duration, number uint64) error {
	// The node's earlier statement may be right, so faulty nodes must not be able to complete its certificate.
	r, err := m.prepareRecovery(now, number, m.history.GetConfig(m.certifiedRound+1).FaultBound())
	if err != nil || r.isSkipped {
		return err
	}
	r.isSkipped, r.maySignAgain = true, !r.hasSignedSkip()
	if count := len(r.ownStatements); count > 0 && r.maySignAgain && r.skipNotices[r.self] == 0 {
		r.skipNotices[r.self] = count
		m.ready.Notes = append(m.ready.Notes, Note{Kind: gossip.NoteAttestation, Body: []byte{skipNoticeTag, byte(count)}})
	}
	if m.model.state == stateComputed {
		m.model = modelProgress{}
	}
	return nil
}

// prepareRecovery returns the round unless an own statement could still be certified, if doubleSignerCount of the full nodes
// that have signed other statements signed it too.
func (m *Machine) prepareRecovery(now time.Duration, number uint64, doubleSignerCount int) (*round, error) {
	r := m.findRound(now, number)
	switch {
	case number <= m.certifiedRound:
		return nil, fmt.Errorf("the model of round %d is already certified", number)
	case r == nil || r.decision == nil || !r.isSigning:
		return nil, fmt.Errorf("round %d is not a decided round in which this node signs as a full node", number)
	case r.isSkipped || r.hasSignedSkip():
		return r, nil
	case m.model.state == stateWorking:
		return nil, fmt.Errorf("the node is computing the model of round %d; try again", m.model.Round)
	}
	required := r.getBlockingCount() + doubleSignerCount
	for _, own := range r.ownStatements {
		if signers := r.listOtherSigners(own); signers.Count() < required {
			return nil, fmt.Errorf("this node has signed model %s, which may still be certified: %d full nodes have signed only "+
				"other models, and %d are required", own.ModelHash.Short(), signers.Count(), required)
		}
	}
	return r, nil
}

// hasSignedSkip is also true after a restart, unlike isSkipped.
func (r *round) hasSignedSkip() bool {
	return r.rollback == nil && slices.ContainsFunc(r.ownStatements, hasNoAggregate)
}

func hasNoAggregate(statement certificate.ModelStatement) bool {
	return statement.AggregateRoot.IsZero()
}

// addSkipNotice reports whether note is a skip notice.
func (r *round) addSkipNotice(note gossip.Note) bool {
	isNotice := len(note.Body) == 2 && note.Body[0] == skipNoticeTag
	if isNotice {
		r.skipNotices[note.Creator] = int(note.Body[1])
	}
	return isNotice
}

// countMissingSkips returns how many more full nodes must skip before this node may sign the skip. At 0, none of its
// statements can get a quorum, even if all other nodes recompute and f nodes sign everything.
func (r *round) countMissingSkips() (missingCount int) {
	statementCounts := make([]int, len(r.config.Members))
	for _, model := range r.models {
		for _, signature := range model.Certificate.Signatures {
			statementCounts[signature.Signer]++
		}
	}
	final := r.listSigners(hasNoAggregate)
	for signer, count := range r.skipNotices {
		// A notice can overtake the statements that it counts.
		if count > 0 && statementCounts[signer] >= count {
			final.Add(signer)
		}
	}
	for _, own := range r.ownStatements {
		missingCount = max(missingCount, r.getBlockingCount()+r.config.FaultBound()-r.listOtherSigners(own).Intersect(final).Count())
	}
	return missingCount
}

// getBlockingCount returns the least number of full nodes without which there is no quorum.
func (r *round) getBlockingCount() int { return len(r.config.FullNodes) - r.config.Quorum() + 1 }

// listOtherSigners returns the participants that have signed only other statements than own.
func (r *round) listOtherSigners(own certificate.ModelStatement) lattice.Bits {
	signers := r.listSigners(func(statement certificate.ModelStatement) bool { return statement != own })
	return signers.Without(r.listSigners(func(statement certificate.ModelStatement) bool { return statement == own }))
}
