package adversary

import (
	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
)

// EndorseAll returns the verdict of a node that passes an update unseen.
func EndorseAll(header certificate.Header, allStripes availability.StripeSet) replica.Verdict {
	return replica.Verdict{Header: header, Stripes: allStripes, IsApproved: true}
}

// AlterVerdict returns the verdict that the node gives instead of the audit's.
func (f *Factory) AlterVerdict(verdict replica.Verdict, allStripes availability.StripeSet) replica.Verdict {
	header := verdict.Header
	if f.StartAttack(header.Round, "endorse_all") != nil {
		return EndorseAll(header, allStripes)
	}
	if censor := f.StartAttack(header.Round, "censor"); censor == nil || !f.Scenario.IsVictim(censor, int(header.Participant)) {
		return verdict
	}
	// A refusal counts towards a rejection, and silence leaves the update unresolved.
	if verdict = (replica.Verdict{Header: header}); f.Node%2 == 0 {
		verdict.Refusal = audit.Refusal{Reason: audit.ReasonUnavailable}.Encode()
	}
	return verdict
}
