package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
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
	// LabDisconnected: its own node was down or in a cut-off minority when the round closed, or returned too late to upload.
	LabDisconnected = "disconnected"
	// LabRecovering: its node lost the update or the model with its disk, or could not know whether an earlier process had signed in the round.
	LabRecovering = "recovering"
)

// reconnectionTime is what a node needs after an outage to dial its peers, check its key and register.
const reconnectionTime = 5 * time.Second

// maxOutageLead is how long before the deadline an outage may end and still excuse a lab without a timely publish.
const maxOutageLead = 15 * time.Second

// HasAdvice reports whether status promises that an update of round is timely if it is published as advised.
func HasAdvice(status replica.Status, round uint64) bool {
	return status.Round == round && status.IsCurrent && status.NotSigningReason == "" && status.TimeToDeadline > status.PublishLead
}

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

// getTransferTime returns the least time in which a link of mbit Mbit/s carries bitCount bits. An mbit of 0 means no limit.
func getTransferTime(bitCount, mbit float64) time.Duration {
	if mbit == 0 {
		return 0
	}
	return time.Duration(bitCount / mbit * float64(time.Microsecond))
}

// getUploadTime returns the least time in which the uplink of node carries an update of round.
func (h *History) getUploadTime(node int, round uint64) time.Duration {
	config := h.GetConfig(round)
	return getTransferTime(float64(config.Fragment(round).ParameterCount())*float64(config.Settings.UpdateBits), h.scenario.GetNodeSettings(node).UploadMbit)
}

// getDownloadTime returns the least time in which the downlink of node carries the aggregate of round.
func (h *History) getDownloadTime(node int, round uint64) time.Duration {
	return getTransferTime(8*float64(modelstore.GetAggregateSize(h.GetConfig(round), round)), h.scenario.GetNodeSettings(node).DownloadMbit)
}

// findCatchUpEnd returns until when a node that is downloading a checkpoint at the time at is excused, or 0. That applies only if its
// downlink cannot carry the checkpoint within minTransferTime. The node then has twice that transfer time, for the aggregates since.
func (h *History) findCatchUpEnd(node int, at Time, minTransferTime time.Duration) (end Time) {
	for _, start := range h.nodes[node].uncleanStarts {
		if !start.IsRolledBack && node < len(h.GetConfig(1).Members) {
			continue
		}
		// A lab that starts before it is added can download nothing until then.
		for ; !h.GetConfig(start.openRound).IsActive(genesis.Participant(node)) && h.rounds[start.openRound+1] != nil; start.openRound++ {
			start.Time = max(start.Time, h.getMilestones(h.rounds[start.openRound+1]).open)
		}
		byteCount := model.GetCheckpointSize(h.GetConfig(start.openRound), start.openRound)
		transferTime := getTransferTime(8*float64(byteCount), h.scenario.GetNodeSettings(node).DownloadMbit)
		if transferTime > minTransferTime && start.Time <= at && at < start.Time.add(2*transferTime) {
			end = start.Time.add(2 * transferTime)
		}
	}
	return end
}

func (h *History) accountForLabs(round *roundHistory) roundAccount {
	account := roundAccount{round: round.number, labs: map[string][]int{}}
	m := h.getMilestones(round)
	// A cut that comes before any timer could expire had every lab's header.
	limit := max(m.expiry, m.open.add(h.GetPeriod(round.number)/2)).add(-h.getSpreadTime())
	for _, decision := range h.listDecisions(round.number) {
		node := int(decision.Participant)
		if node >= len(h.nodes) || !h.scenario.IsHonest(node, round.number) {
			continue
		}
		result, steps := LabAccepted, cmp.Or(round.nodes[node], new(nodeRound))
		if decision.Outcome != certificate.OutcomeAccept {
			result = h.classifyExclusion(round.number, decision, steps, m.open, limit, m.cut)
		}
		account.labs[result] = append(account.labs[result], node)
		if len(steps.publishes) > 0 && (result == LabAccepted || result == LabLost && steps.publishes[0].Time <= limit) {
			account.lastPublish = max(account.lastPublish, steps.publishes[0].Time)
		}
	}
	return account
}

// classifyExclusion returns why an honest lab has no accepted update. limit is the last timely moment for a publish.
func (h *History) classifyExclusion(round uint64, decision certificate.DecisionEntry, steps *nodeRound, firstOpening, limit, firstCut Time) string {
	index := int(decision.Participant)
	node, isPublished := &h.nodes[index], len(steps.publishes) > 0
	schedule := h.scenario.GetPublishTime(index, round)
	isScheduledFromOpening := !schedule.IsAdvised && schedule.BeforeDeadline == 0
	hasRecentOutage := node.disconnections.overlaps(limit.add(-maxOutageLead), max(limit, firstCut))
	// The header of a rejected update is in the table, so the update was timely whenever it was published.
	if isPublished && (steps.publishes[0].Time <= limit || decision.Reason == "rejected") {
		// A lab is back in time if its uplink can still carry the update before the deadline.
		publishTime, lastUploadStart := steps.publishes[0].Time, limit.add(-h.getUploadTime(index, round))
		// An outage that delays the opening also delays a publish that is scheduled from it.
		wasDelayed := isScheduledFromOpening && publishTime > lastUploadStart && node.disconnections.overlaps(firstOpening, steps.open)
		losesUpdate := func(start uncleanStart) bool {
			return start.IsRolledBack && publishTime < start.Time && start.Time < firstCut
		}
		// An outage that has ended before the publish explains nothing, unless it has left too little time for the upload.
		end := max(publishTime, firstCut)
		wasDisconnected := node.disconnections.overlaps(min(publishTime, lastUploadStart), end) && node.isDisconnectedDuring(min(lastUploadStart, firstCut), end)
		switch {
		case publishTime > limit && !hasRecentOutage:
			return LabLost
		case wasDelayed || wasDisconnected:
			return LabDisconnected
		case slices.ContainsFunc(node.uncleanStarts, losesUpdate):
			return LabRecovering
		}
		return LabLost
	}
	isExternal := h.scenario.HasExternalTrainer(index)
	followsNode := schedule.IsAdvised && schedule.Delay == 0 || schedule.BeforeDeadline-schedule.Delay >= h.getSpreadTime()
	weight := h.scenario.GetNodeSettings(index).Weight
	// The wait for a current status is no training time.
	isReady := steps.trained != 0 || node.trainerWaits.overlaps(limit, limit)
	isVoter := weight != nil && *weight == 0
	switch {
	case !isPublished && steps.refusalCode == "" && (schedule.Skip || isExternal || !h.GetConfig(round).AcceptsUpdates() || isVoter):
		return LabAbsent
	case hasRecentOutage && node.isDisconnectedDuring(min(limit, firstCut), limit):
		return LabDisconnected
	case index >= len(h.GetConfig(1).Members) && !steps.hasAdvice && steps.open == node.firstOpening && steps.open.add(reconnectionTime) > limit:
		return LabDisconnected // An added lab's first catch-up ends at any time of a round.
	case !isPublished && slices.ContainsFunc(node.uncleanStarts, func(start uncleanStart) bool { return h.mustAbstain(start, round, firstCut) }):
		return LabRecovering
	case !isPublished && (steps.open == 0 || steps.open > limit) && h.findCatchUpEnd(index, limit, min(h.GetPeriod(round)/2, FinalityLimit)) != 0:
		return LabRecovering
	case isExternal || steps.open != 0 && steps.open <= limit && steps.trained-node.trainerWaits.sumOverlap(steps.open, steps.trained) > limit:
		return LabLate
	case followsNode, isScheduledFromOpening && !isPublished && steps.open != 0 && isReady && steps.open.add(schedule.Delay) <= limit:
		return LabLost
	}
	return LabLate
}

// isDisconnectedDuring reports whether the node was disconnected, or still reconnecting, at some time from start to end.
func (n *nodeHistory) isDisconnectedDuring(start, end Time) bool {
	// The first interval precedes the node's first start, and no reconnection follows it.
	return n.disconnections.overlaps(start, end) || len(n.disconnections) > 1 && n.disconnections[1:].overlaps(start.add(-reconnectionTime), end)
}

// mustAbstain reports whether the process of an unclean start may sign no header in round (docs/internals/protocol.md, "Start").
func (h *History) mustAbstain(start uncleanStart, round uint64, firstCut Time) bool {
	if round < start.openRound {
		return false
	}
	// The process registers once it has been connected to a quorum for reconnectionTime.
	registration := start.Time.add(reconnectionTime)
	for _, outage := range h.nodes[start.Node].outages {
		if outage.start <= registration && outage.end > start.Time {
			registration = min(outage.end, h.lastTime).add(reconnectionTime)
		}
	}
	// The previous round's decision names the process if it has registered before the first cut.
	earlier, getStep := h.rounds[round-1], func(steps *nodeRound) Time { return steps.cut }
	return start.Time < firstCut && (earlier == nil || h.getFirstTime(earlier, getStep) <= registration)
}
