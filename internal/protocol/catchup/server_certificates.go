package catchup

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// batchBytes ends a batch of certificates. A round that would take it beyond maxBatchBytes starts the next one.
	// One round has under 1 MB, at genesis.MaxMembers, so a batch fits transport.MaxMessageBytes.
	batchBytes     = 224 << 10
	maxBatchBytes  = 1000 << 10
	maxBatchRounds = 512
	// maxDecisionBytesPerMember covers a table entry and a signature.
	maxDecisionBytesPerMember = 101 + certificate.ReportSize
)

// Conflict is a validly certified decision that the node's history contradicts. It proves that more than a third of
// the full nodes have signed twice.
type Conflict struct {
	Peer     genesis.Participant
	Decision certificate.Decision
}

func (c *Conflict) String() string {
	return fmt.Sprintf("conflicting history: participant %d holds a valid certificate of round %d that contradicts this node's, "+
		"so more than a third of the full nodes have signed twice", c.Peer, c.Decision.Statement.Round)
}

// listCertificates returns one batch of the certificates that follow progress. It ends before a damaged round.
func (s Server) listCertificates(input *Input, progress *nodepb.Progress, maxRounds int) (batch []*nodepb.RoundCertificates) {
	head, byteCount := s.Store.GetHead(), 0
	for round := min(progress.GetCertifiedRound(), head.GetDecidedRound()) + 1; len(batch) < maxRounds && byteCount < batchBytes; round++ {
		entry := new(nodepb.RoundCertificates)
		if round > progress.GetDecidedRound() && round <= head.GetDecidedRound() {
			decision, err := s.Store.GetDecision(round)
			if err != nil {
				break
			}
			entry.Decision = decision.Append(nil)
		}
		if round <= head.CertifiedRound {
			model, err := s.Store.GetModel(round)
			if err != nil {
				break
			}
			entry.Model = model.Append(nil)
		}
		size := len(entry.Decision) + len(entry.Model)
		if size == 0 || len(batch) > 0 && byteCount+size > maxBatchBytes {
			break
		}
		batch, byteCount = append(batch, entry), byteCount+size
	}
	input.Cost += byteCount
	return batch
}

// readCertificates extends or repairs the Store's history, up to a decision that conflicts with it.
func (s Server) readCertificates(input *Input, batch []*nodepb.RoundCertificates) error {
	if len(batch) > maxBatchRounds {
		return fmt.Errorf("the certificates of %d rounds exceed the limit of %d", len(batch), maxBatchRounds)
	}
	// The loop ignores the rounds that this has stored, and finds the error in the one at which it has stopped.
	if store, isBatchStore := s.Store.(BatchStore); isBatchStore && len(batch) > maxPushedRounds {
		store.AddRounds(decodeCompleteRounds(batch, s.Store.GetHead().Decision))
	}
	for index, entry := range batch {
		if len(entry.Decision)+len(entry.Model) == 0 {
			return errors.New("a round has no certificate")
		}
		if len(entry.Decision) > 0 {
			if err := s.readDecision(input, entry.Decision, index == 0); err != nil || input.conflict != nil {
				return err
			}
		}
		if len(entry.Model) > 0 {
			if err := s.readModel(entry.Model); err != nil {
				return err
			}
		}
	}
	return nil
}

// decodeCompleteRounds returns the rounds of batch up to the first that is malformed or has no model. Its sender omits
// heldDecision, which may be nil.
func decodeCompleteRounds(batch []*nodepb.RoundCertificates, heldDecision *certificate.Decision) (decisions []certificate.Decision, models []certificate.Model) {
	for index, entry := range batch {
		decision, decisionError := certificate.Decode(entry.Decision, certificate.ReadDecision)
		model, modelError := certificate.Decode(entry.Model, certificate.ReadModel)
		if index == 0 && len(entry.Decision) == 0 {
			if heldDecision == nil { // The round has been certified since the request.
				continue
			}
			decision, decisionError = *heldDecision, nil
		}
		if decisionError != nil || modelError != nil {
			break
		}
		decisions, models = append(decisions, decision), append(models, model)
	}
	return decisions, models
}

// readDecision compares only the first decision of a batch with the archive, which bounds the disk reads.
func (s Server) readDecision(input *Input, data []byte, isFirst bool) error {
	decision, err := certificate.Decode(data, certificate.ReadDecision)
	if err != nil {
		return fmt.Errorf("decision: %w", err)
	}
	statement, head := decision.Statement, s.Store.GetHead()
	isConflicting := false
	if statement.Round == head.GetDecidedRound()+1 {
		isConflicting = statement.PreviousDigest != head.getDecisionDigest()
	} else if isFirst {
		digest, found := s.findDigest(input, statement.Round)
		isConflicting = found && digest != statement.Digest()
	}
	if !isConflicting {
		return s.Store.AddDecision(decision)
	}
	input.Cost += len(decision.Certificate.Signatures) * SignatureCost
	if err := decision.Verify(s.Store.GetConfig(statement.Round)); err != nil {
		return err
	}
	input.conflict = &Conflict{Peer: input.Peer, Decision: decision}
	return nil
}

func (s Server) readModel(data []byte) error {
	model, err := certificate.Decode(data, certificate.ReadModel)
	if err != nil {
		return fmt.Errorf("model certificate: %w", err)
	}
	head := s.Store.GetHead()
	if model.Statement.Round == head.GetDecidedRound() && model.Statement.DecisionDigest != head.getDecisionDigest() {
		return nil // If the sender has another history, its decisions prove that.
	}
	return s.Store.AddModel(model)
}

func (s Server) readProgress(input *Input, progress *nodepb.Progress) {
	digest, found := s.findDigest(input, progress.GetDecidedRound())
	input.progress = progress
	input.isForeign = found && !bytes.Equal(digest[:], progress.GetDecisionDigest())
}

// findDigest returns the digest of the stored decision of round.
func (s Server) findDigest(input *Input, round uint64) (signing.Hash, bool) {
	switch head := s.Store.GetHead(); {
	case round == 0 || round > head.GetDecidedRound():
		return signing.Hash{}, false
	case round == head.GetDecidedRound():
		return head.getDecisionDigest(), true
	case round == head.CertifiedRound:
		return head.PreviousDigest, true
	}
	decision, err := s.Store.GetDecision(round)
	input.Cost += len(decision.Table) * maxDecisionBytesPerMember
	return decision.Statement.Digest(), err == nil
}
