package consensus

import (
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/signing"
)

type signatureState struct {
	signature           signing.Signature
	isReceived, isValid bool
}

// certification collects signatures of the locally decided statement.
type certification struct {
	*roundState
	schedule *schedule

	// decided has no certificate, and decision has one.
	decided, decision *certificate.Decision
	decidedAt         time.Duration
	signatureStates   []signatureState // by creator
	unverified        []genesis.Creator
	validCount        int
}

func newCertification(state *roundState, schedule *schedule) *certification {
	return &certification{roundState: state, schedule: schedule, signatureStates: make([]signatureState, len(state.config.FullNodes))}
}

func (c *certification) addSignature(creator genesis.Creator, signature signing.Signature) {
	if state := &c.signatureStates[creator]; !state.isReceived {
		state.signature, state.isReceived = signature, true
		c.unverified = append(c.unverified, creator)
	}
}

func (c *certification) updateCertification() {
	if c.decided == nil {
		decided, isDecided := c.evaluator.BuildDecision()
		if !isDecided {
			return
		}
		c.schedule.markCut()
		c.decided, c.decidedAt = new(decided), c.now
		c.ready.Table, c.ready.Decided = &c.decided.Table, c.decided
	}
	// Signatures are verified in one batch once they can form a quorum, and no more than that.
	quorum := c.config.Quorum()
	for c.validCount < quorum && c.validCount+len(c.unverified) >= quorum {
		creators, message := c.unverified[:quorum-c.validCount], c.decided.Statement.Message()
		c.unverified = c.unverified[len(creators):]
		checks := make([]dag.Check, len(creators))
		for index, creator := range creators {
			signature := c.signatureStates[creator].signature
			checks[index] = dag.Check{Signer: c.config.FullNodes[creator], Message: message, Signature: signature}
		}
		for index, isValid := range c.graph.VerifyAll(checks) {
			if c.signatureStates[creators[index]].isValid = isValid; isValid {
				c.validCount++
			}
		}
	}
	if c.validCount < quorum {
		return
	}
	decision := *c.decided
	for creator, state := range c.signatureStates {
		if state.isValid {
			signature := certificate.Signature{Signer: c.config.FullNodes[creator], Signature: state.signature}
			decision.Certificate.Signatures = append(decision.Certificate.Signatures, signature)
		}
	}
	c.setDecision(decision)
}

// AdoptDecision verifies a peer's certified Decision of this round and ends the round with it.
func (r *Round) AdoptDecision(decision certificate.Decision) error {
	if r.certification.decision != nil {
		return nil
	}
	if err := decision.Verify(r.config); err != nil {
		return err
	}
	return r.AdoptTrustedDecision(decision)
}

// AdoptTrustedDecision is AdoptDecision for a Decision that the caller has verified.
func (r *Round) AdoptTrustedDecision(decision certificate.Decision) error {
	if r.certification.decision != nil {
		return nil
	}
	if statement := decision.Statement; statement.Round != r.options.Round || statement.PreviousDigest != r.options.PreviousDigest {
		return fmt.Errorf("the decision is of round %d after %s, expected round %d after %s",
			statement.Round, statement.PreviousDigest.Short(), r.options.Round, r.options.PreviousDigest.Short())
	}
	r.certification.setDecision(decision)
	return nil
}

func (c *certification) setDecision(decision certificate.Decision) {
	c.schedule.markCut()
	// The record needs no fsync: the archive has the decision before anything depends on it.
	c.decision, c.ready.Decision = &decision, &decision
	c.appendRecord(decision.Append([]byte{recordDecision}))
}
