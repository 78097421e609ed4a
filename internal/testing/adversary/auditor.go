package adversary

import (
	"math/rand/v2"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/chunkstore"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// auditor is a chunkstore.Auditor that gives the verdicts of censor and endorse_all, and false refusals.
type auditor struct {
	chunkstore.Auditor
	factory *Factory
}

func (a auditor) AddHeader(header certificate.Header) []audit.Verdict {
	return a.alterVerdicts(append(a.Auditor.AddHeader(header), audit.Verdict{Header: header}))
}

func (a auditor) AddPiece(header certificate.Header, stripe int, piece []byte) []audit.Verdict {
	return a.alterVerdicts(a.Auditor.AddPiece(header, stripe, piece))
}

func (a auditor) alterVerdicts(verdicts []audit.Verdict) (altered []audit.Verdict) {
	for _, verdict := range verdicts {
		altered = append(altered, a.factory.AlterVerdict(verdict))
	}
	return altered
}

// EndorseAll returns the verdict of a node that passes an update unseen.
func EndorseAll(header certificate.Header) audit.Verdict {
	return audit.Verdict{Header: header, Stripes: availability.GetAllStripes(availability.MaxStripeCount), IsApproved: true}
}

// AlterVerdict returns the verdict that the node gives instead of the audit's. Either may be empty.
func (f *Factory) AlterVerdict(verdict audit.Verdict) audit.Verdict {
	header := verdict.Header
	if f.StartAttack(header.Round, scenario.AdversaryEndorseAll) != nil {
		return EndorseAll(header)
	}
	if !f.censors(header.Round, header.Participant) {
		if verdict.IsApproved && f.drawFalseRefusal(header) {
			verdict.IsApproved, verdict.Refusal = false, &audit.Refusal{Reason: audit.ReasonExactReplay}
		}
		return verdict
	}
	// A refusal counts towards rejection, while silence looks like a slow holder.
	if verdict = (audit.Verdict{Header: header}); f.Node%2 == 0 {
		verdict.Refusal = &audit.Refusal{Reason: audit.ReasonUnavailable}
	}
	return verdict
}

// drawFalseRefusal reports whether the node's audit errs on the update of header. A restart does not change that.
func (f *Factory) drawFalseRefusal(header certificate.Header) bool {
	f.settingsOnce.Do(func() { f.falseRefusalRate = f.Scenario.GetNodeSettings(f.Node).FalseRefusalRate })
	stream := header.Round<<32 | uint64(f.Node)<<16 | uint64(header.Participant)
	return f.falseRefusalRate > 0 && rand.New(rand.NewPCG(^f.Scenario.Seed, stream)).Float64() < f.falseRefusalRate
}
