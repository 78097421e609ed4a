package consensus

import (
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/signing"
)

type signatureState struct {
	signature           signing.Signature
	isReceived, isValid bool
}

// certification collects signatures of the locally decided statement.
type certification struct {
	// decided has no certificate, and decision has one.
	decided, decision *certificate.Decision
	decidedAt         time.Duration
	signatureStates   []signatureState // by creator
	unverified        []int
	validCount        int
}

func (r *Round) addSignature(creator int, signature signing.Signature) {
	if state := &r.signatureStates[creator]; !state.isReceived {
		state.signature, state.isReceived = signature, true
		r.unverified = append(r.unverified, creator)
	}
}

func (r *Round) updateCertification() {
	if r.decided == nil {
		decided, isDecided := r.evaluator.BuildDecision()
		if !isDecided {
			return
		}
		r.markCut()
		r.decided, r.decidedAt = new(decided), r.now
		r.ready.Table, r.ready.Decided = &r.decided.Table, r.decided
	}
	// Signatures are verified in one batch once they can form a quorum, and no more than that.
	quorum := r.config.Quorum()
	for r.validCount < quorum && r.validCount+len(r.unverified) >= quorum {
		creators, message := r.unverified[:quorum-r.validCount], r.decided.Statement.Message()
		r.unverified = r.unverified[len(creators):]
		checks := make([]dag.Check, len(creators))
		for index, creator := range creators {
			signature := r.signatureStates[creator].signature
			checks[index] = dag.Check{Signer: r.config.FullNodes[creator], Message: message, Signature: signature}
		}
		for index, isValid := range r.graph.VerifyAll(checks) {
			if r.signatureStates[creators[index]].isValid = isValid; isValid {
				r.validCount++
			}
		}
	}
	if r.validCount < quorum {
		return
	}
	decision := *r.decided
	for creator, state := range r.signatureStates {
		if state.isValid {
			signature := certificate.Signature{Signer: r.config.FullNodes[creator], Signature: state.signature}
			decision.Certificate.Signatures = append(decision.Certificate.Signatures, signature)
		}
	}
	r.setDecision(decision)
}

// AdoptDecision verifies a peer's certified Decision of this round and ends the round with it.
func (r *Round) AdoptDecision(decision certificate.Decision) error {
	if r.decision != nil {
		return nil
	}
	if err := decision.Verify(r.config); err != nil {
		return err
	}
	return r.AdoptTrustedDecision(decision)
}

// AdoptTrustedDecision is AdoptDecision for a Decision that the caller has verified.
func (r *Round) AdoptTrustedDecision(decision certificate.Decision) error {
	if r.decision != nil {
		return nil
	}
	if statement := decision.Statement; statement.Round != r.options.Round || statement.PreviousDigest != r.options.PreviousDigest {
		return fmt.Errorf("the decision is of round %d after %s, expected round %d after %s",
			statement.Round, statement.PreviousDigest.Short(), r.options.Round, r.options.PreviousDigest.Short())
	}
	r.setDecision(decision)
	return nil
}

func (r *Round) setDecision(decision certificate.Decision) {
	r.markCut()
	r.decision, r.ready.Decision, r.ready.MustSync = &decision, &decision, true
	r.appendRecord(decision.Append([]byte{recordDecision}))
}
