package audit

import (
	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/model"
)

// Attackers have at most a third of the weight. So a statistical check that refuses more than that refuses an honest lab: its
// assumptions do not hold for this model or this round. A refusal leaves the base model as it is, so it would also repeat.

// getAttackerBound returns the largest weight that is under a third of the roster's.
func (r *Round) getAttackerBound() int { return model.GetMaxFaultyWeight(r.config.TotalWeight()) }

// exceedsAttackerBound reports whether entries include one of an honest lab. It counts each lab once.
func (r *Round) exceedsAttackerBound(entries []*entry) bool {
	return sumWeights(listDistinctLabs(entries)) > r.getAttackerBound()
}

// getCheck returns one reason for all that the same check gives.
func (r Reason) getCheck() Reason {
	switch r {
	case ReasonAggregateReplay, ReasonMixture:
		return ReasonReplay
	case ReasonStillOutlier:
		return ReasonOutlier
	}
	return r
}

// applyWaivers returns refusal, or nil if its check is waived.
func (r *Round) applyWaivers(refusal *Refusal) *Refusal {
	if refusal != nil && r.waivedChecks[refusal.Reason.getCheck()] {
		return nil
	}
	return refusal
}

// waiveSharedChecks waives each check that refuses over a third of the weight. If there is none, but the checks together
// refuse that much and leave too few updates for a step, it waives all that refuse. It reports whether it has waived a further check.
func (r *Round) waiveSharedChecks() bool {
	var refused []*entry
	byCheck, previousCount := map[Reason][]*entry{}, len(r.waivedChecks)
	for _, e := range r.measured {
		if !e.isRefusalWaivable {
			continue
		}
		check := e.refusal.Reason.getCheck()
		refused, byCheck[check] = append(refused, e), append(byCheck[check], e)
		if check == ReasonCopy {
			// The approved update is as similar to the refused one.
			byCheck[check] = append(byCheck[check], ranking{labs: r.approved}.selectLabs(func(other *entry) bool {
				return other.header.Participant == e.refusal.Other
			}).labs...)
		}
	}
	for check, entries := range byCheck {
		if r.exceedsAttackerBound(entries) {
			r.waivedChecks[check] = true
		}
	}
	if len(r.waivedChecks) == previousCount && !r.defersRefusals && r.exceedsAttackerBound(refused) && !r.approvesStep() {
		for check := range byCheck {
			r.waivedChecks[check] = true
		}
	}
	return len(r.waivedChecks) > previousCount
}

// approvesStep reports whether the approved updates suffice to move the model.
func (r *Round) approvesStep() bool {
	table := make(certificate.Table, len(r.config.Members))
	for _, e := range r.approved {
		table[e.header.Participant].Kind = certificate.Accept
	}
	return model.MovesModel(r.config, table)
}
