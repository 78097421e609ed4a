package matrix

import (
	"cmp"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
)

// roundAudit is the honest nodes' audit of one round.
type roundAudit struct {
	*network
	holders     *availability.Layout
	rounds      []*audit.Round // By node.
	submissions []*submission  // By participant.
}

// decideRound audits the submissions and returns the decision table.
func (n *network) decideRound(submissions []*submission) certificate.Table {
	a := &roundAudit{
		network: n, holders: n.buildHolderLayout(),
		rounds: make([]*audit.Round, len(n.auditors)), submissions: make([]*submission, n.options.LabCount),
	}
	for _, update := range submissions {
		a.submissions[update.header.Participant] = update
	}
	parallel.ForEach(len(a.rounds), func(node int) { a.auditForApprovals(node, submissions) })

	table := make(certificate.Table, n.options.LabCount)
	var accepted []certificate.Header
	for _, update := range submissions {
		table[update.header.Participant].Kind = certificate.Rejected
		if a.isAccepted(update) {
			accepted = append(accepted, update.header)
		}
	}
	certificate.RoundContext{Config: n.config, Round: n.round, Seed: n.getBaseHash(n.round)}.SetAccepts(table, accepted)
	return table
}

// auditForApprovals gives a node the pieces of its audit stripes.
func (a *roundAudit) auditForApprovals(node int, submissions []*submission) {
	auditStripes := a.holders.GetAuditStripes(genesis.Creator(node))
	a.rounds[node] = a.auditors[node].OpenRound(audit.RoundOptions{Config: a.config, Round: a.round, BaseHash: a.getBaseHash(a.round), AuditStripes: auditStripes})
	for _, update := range submissions {
		for stripe := range auditStripes.All() {
			a.auditPiece(node, update, stripe)
		}
	}
}

func (a *roundAudit) recordVerdicts(node int, verdicts []audit.Verdict) {
	for _, verdict := range verdicts {
		union := &a.submissions[verdict.Header.Participant].verdicts[node]
		union.Stripes |= verdict.Stripes
		union.IsApproved = union.IsApproved || verdict.IsApproved
		union.Refusal = cmp.Or(union.Refusal, verdict.Refusal)
	}
}

// auditPiece reports whether an honest node endorses a piece.
func (a *roundAudit) auditPiece(node int, update *submission, stripe int) bool {
	if update.verdicts[node].Refusal == nil && !update.verdicts[node].Stripes.Contains(stripe) {
		a.recordVerdicts(node, a.rounds[node].AddPiece(update.header, stripe, update.pieces[stripe]))
	}
	return update.verdicts[node].Stripes.Contains(stripe)
}

// isAccepted applies the accept rule. A holder audits a piece when the availability rule asks for its
// endorsement, at any depth: no time limit works against an attacker.
func (a *roundAudit) isAccepted(update *submission) bool {
	if a.options.Defense == DefenseOff {
		_, err := a.getFragment(a.round).layout.Decode(update.pieces)
		return err == nil
	}
	attackersAgree, approvalCount := update.isForged || !a.options.Censor, 0
	if attackersAgree {
		approvalCount = a.holders.GetNodeCount() - len(a.rounds)
	}
	for _, verdict := range update.verdicts {
		if verdict.IsApproved {
			approvalCount++
		}
	}
	isEnough := 2*approvalCount > a.holders.GetNodeCount()
	for stripe := 0; isEnough && stripe < a.holders.GetStripeCount(); stripe++ {
		_, isEnough = a.holders.FindSufficientDepth(stripe, func(node genesis.Creator) bool {
			if int(node) >= len(a.rounds) {
				return attackersAgree
			}
			return a.auditPiece(int(node), update, stripe)
		})
	}
	return isEnough
}
