package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// The keys of RoundReport.HonestLabs. Every honest lab of a round is under exactly one. The first two are timely.
const (
	LabAccepted = "accepted"
	// LabLost: the lab did all that it had to, and its update was not accepted.
	LabLost = "lost"
	// LabLate: the lab's own schedule or training missed the deadline.
	LabLate = "late"
	// LabAbsent: the lab had no update for the round.
	LabAbsent = "absent"
	// LabDisconnected: its node was down or without a quorum between the publish and the first cut, or returned too late to upload.
	LabDisconnected = "disconnected"
	// LabRecovering: its node signed nothing, shortly after it joined or restarted without a clean stop.
	LabRecovering = "recovering"
)

// reconnectionMargin is how long before the deadline an outage must end for the lab to be back in time.
const reconnectionMargin = 15 * time.Second

// roundAccount holds the result of every honest lab of a round.
type roundAccount struct {
	round uint64
	// labs maps a key of RoundReport.HonestLabs to ascending nodes.
	labs map[string][]int
	// lastPublish is that of the timely labs.
	lastPublish Time
}

func (a *roundAccount) countTimelyLabs() int { return len(a.labs[LabAccepted]) + len(a.labs[LabLost]) }

// getSpreadTime returns how long before the first deadline a header must be signed to reach a quorum.
func (h *History) getSpreadTime() time.Duration {
	return observationSlack + 3*h.scenario.GetMaxRoundTrip()
}

// getUploadTime returns the least time in which the uplink of node carries an update of round.
func (h *History) getUploadTime(node int, round uint64) time.Duration {
	config, mbit := h.GetConfig(round), h.scenario.GetNodeSettings(node).UploadMbit
	if mbit == 0 {
		return 0
	}
	return time.Duration(float64(config.Model.ParameterCount()) * float64(config.Settings.UpdateBits) / mbit * float64(time.Microsecond))
}

func (h *History) accountForLabs(round *roundHistory) roundAccount {
	account := roundAccount{round: round.number, labs: map[string][]int{}}
	m := h.getMilestones(round)
	// A cut that comes before any timer could expire had every lab's header.
	limit := max(m.expiry, m.open.add(h.GetConfig(round.number).Settings.Period()/2)).add(-h.getSpreadTime())
	for _, decision := range h.listDecisions(round.number) {
		node := int(decision.Participant)
		if node >= len(h.nodes) || !h.scenario.IsHonest(node, round.number) {
			continue
		}
		result, steps := LabAccepted, cmp.Or(round.nodes[node], new(nodeRound))
		if decision.Outcome != certificate.OutcomeAccept {
			result = h.classifyExclusion(round.number, node, steps, m.open, limit, m.cut)
		}
		account.labs[result] = append(account.labs[result], node)
		if len(steps.publishes) > 0 && (result == LabAccepted || result == LabLost && steps.publishes[0].Time <= limit) {
			account.lastPublish = max(account.lastPublish, steps.publishes[0].Time)
		}
	}
	return account
}

// classifyExclusion returns why an honest lab has no accepted update. limit is the last timely moment for a publish.
func (h *History) classifyExclusion(round uint64, index int, steps *nodeRound, firstOpening, limit, firstCut Time) string {
	node, isPublished := &h.nodes[index], len(steps.publishes) > 0
	schedule := h.scenario.GetPublishTime(index, round)
	isScheduledFromOpening := !schedule.IsAdvised && schedule.BeforeDeadline == 0
	if isPublished && steps.publishes[0].Time <= limit {
		// A lab is back in time if its uplink can still carry the update before the deadline.
		publishTime, lastUploadStart := steps.publishes[0].Time, limit.add(-h.getUploadTime(index, round))
		// An outage that delays the opening also delays a publish that is scheduled from it.
		wasDelayed := isScheduledFromOpening && publishTime > lastUploadStart && node.outages.overlaps(firstOpening, steps.open)
		if wasDelayed || node.outages.overlaps(min(publishTime, lastUploadStart), max(publishTime, firstCut)) {
			return LabDisconnected
		}
		return LabLost
	}
	isExternal := h.scenario.Model.Trainer == scenario.TrainerExternal
	followsNode := schedule.IsAdvised && schedule.Delay == 0 || schedule.BeforeDeadline-schedule.Delay >= h.getSpreadTime()
	weight := h.scenario.GetNodeSettings(index).Weight
	isVoter := weight != nil && *weight == 0
	switch {
	case !isPublished && steps.refusalCode == "" && (schedule.Skip || isExternal || !h.GetConfig(round).AcceptsUpdates() || isVoter):
		return LabAbsent
	case node.outages.overlaps(limit.add(-reconnectionMargin), max(limit, firstCut)):
		return LabDisconnected
	case !isPublished && slices.ContainsFunc(node.recoveryRounds, func(first uint64) bool { return first <= round && round <= first+abstentionRounds }):
		return LabRecovering
	case isExternal || steps.open != 0 && steps.open <= limit && steps.trained > limit:
		return LabLate
	case followsNode, isScheduledFromOpening && !isPublished && steps.open != 0 && steps.trained != 0 && steps.open.add(schedule.Delay) <= limit:
		return LabLost
	}
	return LabLate
}
