package adversary

import (
	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/chunkstore"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// Auditor is a chunkstore.Auditor that gives the verdicts of the scenario's censor and endorse_all on one node.
type Auditor struct {
	chunkstore.Auditor
	Scenario     *scenario.Scenario
	Node         int
	ReportAttack func(index int, round uint64)
}

// AddHeader implements chunkstore.Auditor.
func (a Auditor) AddHeader(header certificate.Header) []audit.Verdict {
	if startAttack(a.Scenario, a.Node, header.Round, "endorse_all", a.ReportAttack) != nil {
		return []audit.Verdict{{Header: header, Stripes: availability.GetAllStripes(availability.MaxStripeCount), IsApproved: true}}
	}
	return a.alterVerdicts(a.Auditor.AddHeader(header))
}

// AddPiece implements chunkstore.Auditor.
func (a Auditor) AddPiece(header certificate.Header, stripe int, piece []byte) []audit.Verdict {
	return a.alterVerdicts(a.Auditor.AddPiece(header, stripe, piece))
}

// Flush implements chunkstore.Auditor.
func (a Auditor) Flush() []audit.Verdict { return a.alterVerdicts(a.Auditor.Flush()) }

func (a Auditor) alterVerdicts(verdicts []audit.Verdict) (altered []audit.Verdict) {
	for _, verdict := range verdicts {
		header := verdict.Header
		censor := startAttack(a.Scenario, a.Node, header.Round, "censor", a.ReportAttack)
		switch {
		case censor != nil && a.Scenario.IsVictim(censor, int(header.Participant)):
			// A refusal counts towards rejection, while silence looks like a slow holder.
			if a.Node%2 == 0 {
				altered = append(altered, audit.Verdict{Header: header, Refusal: &audit.Refusal{Reason: audit.ReasonUnavailable}})
			}
		case verdict.Refusal == nil || !a.Scenario.HasAdversary(a.Node, header.Round, "endorse_all"):
			altered = append(altered, verdict)
		}
	}
	return altered
}
