package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

const (
	// FinalityLimit is the time that promise 4 allows after the deadline or the restoration of connectivity.
	FinalityLimit = 60 * time.Second
	// observationSlack allows for the delay between a step and its report, and for the skew of the hosts' clocks.
	observationSlack = 250 * time.Millisecond
)

// checkFinalityTime checks that every correct, connected node holds the decision and the model within FinalityLimit.
// The limit of the model excludes the time that the node's own downlink needs for the aggregate.
func (c *checker) checkFinalityTime(round *roundHistory) {
	m := c.getMilestones(round)
	deadline := getEarlierTime(m.expiry, m.cut)
	if deadline == 0 {
		return
	}
	config := c.GetConfig(round.number)
	var slowNodes, nodesWithoutModel []int
	var maxDelay time.Duration
	for index := range c.nodes {
		node := &c.nodes[index]
		if !node.hasStarted || !config.IsActive(genesis.Participant(index)) || c.scenario.IsByzantine(index, scenario.LastPossibleRound) {
			continue
		}
		measureDelay := func(heldTime Time) time.Duration {
			return time.Duration(heldTime - max(deadline, node.outages.findLastEnd(deadline, heldTime)))
		}
		// The end of the run starts an outage, which excuses nothing.
		modelTime := cmp.Or(node.findProgressTime(round.number, 0), cmp.Or(node.endTime, c.lastTime)-1)
		decisionTime := modelTime
		if steps := round.nodes[index]; steps != nil && steps.decision != 0 {
			decisionTime = steps.decision
		}
		if measureDelay(decisionTime) > FinalityLimit {
			slowNodes = append(slowNodes, index)
		} else if delay := measureDelay(modelTime); delay > FinalityLimit+c.getDownloadTime(index, round.number) && modelTime > c.findCatchUpEnd(index, deadline, FinalityLimit) {
			nodesWithoutModel, maxDelay = append(nodesWithoutModel, index), max(maxDelay, delay)
		}
	}
	if nodesWithoutModel != nil {
		c.addViolation(PromiseLiveness, round.number, "nodes %s were connected and held no model %v after the deadline; the longest delay is %.1fs",
			scenario.FormatIndexes(nodesWithoutModel), FinalityLimit, maxDelay.Seconds())
	}
	if slowNodes != nil {
		c.addViolation(PromiseLiveness, round.number, "nodes %s were connected and held no decision %v after the deadline", scenario.FormatIndexes(slowNodes), FinalityLimit)
	}
}

// findProgressTime returns the first time, not before start, at which the node
// held the model of round or a later one, or 0.
func (n *nodeHistory) findProgressTime(round uint64, start Time) Time {
	for index, entry := range n.progress {
		isSuperseded := index+1 < len(n.progress) && n.progress[index+1].Time <= start
		if entry.Round >= round && !isSuperseded {
			return max(entry.Time, start)
		}
	}
	return 0
}

// checkIsolatedNodes checks that no node decided a round whose whole vote took place while it was cut off from a quorum.
func (c *checker) checkIsolatedNodes(round *roundHistory) {
	firstCut := c.getMilestones(round).cut
	var deciders []int
	for node, steps := range round.nodes {
		if firstCut != 0 && steps.decision != 0 && !c.scenario.IsByzantine(node, round.number) &&
			c.nodes[node].isolations.covers(firstCut.add(-observationSlack), steps.decision.add(observationSlack)) {
			deciders = append(deciders, node)
		}
	}
	if deciders != nil {
		slices.Sort(deciders)
		c.addViolation(PromiseLiveness, round.number, "nodes %s finalized the round while cut off from a quorum", scenario.FormatIndexes(deciders))
	}
}

// checkLateUpdates checks that no update counts that was published
// after the deadlines of all correct full nodes.
func (c *checker) checkLateUpdates(round *roundHistory) {
	config := c.GetConfig(round.number)
	var lastDeadline Time
	for node, steps := range round.nodes {
		if config.IsFull(genesis.Participant(node)) && !c.scenario.IsByzantine(node, round.number) {
			lastDeadline = max(lastDeadline, cmp.Or(steps.deadline, steps.cut, steps.decision))
		}
	}
	for _, decision := range c.listDecisions(round.number) {
		steps := round.nodes[int(decision.Participant)]
		if steps == nil || decision.Outcome != certificate.OutcomeAccept {
			continue
		}
		if steps.refusalCode == api.CodeLate && len(steps.publishes) == 0 && !c.scenario.IsByzantine(int(decision.Participant), round.number) {
			c.addViolation(PromiseLiveness, round.number, "the update of lab %d is accepted, but the lab was told that it was late", decision.Participant)
		}
		if len(steps.publishes) > 0 && lastDeadline != 0 && steps.publishes[0].Time > lastDeadline.add(observationSlack) {
			c.addViolation(PromiseLiveness, round.number, "the update of lab %d is accepted, but was published %.1fs after the last deadline",
				decision.Participant, steps.publishes[0].Time.secondsSince(lastDeadline))
		}
	}
}

// checkCompletion checks that every round finished, at every correct node that was connected at the end.
func (c *checker) checkCompletion() {
	if c.finalizedRound < c.scenario.Rounds {
		c.addViolation(PromiseLiveness, c.finalizedRound+1, "the round did not finish")
	}
	for number := uint64(1); number <= c.getLastRound(); number++ {
		if c.listDecisions(number) == nil && !(c.isInterrupted && number == c.finalizedRound) {
			c.addViolation(PromiseFinality, number, "no node served the round document")
		}
	}
	var unrecordedNodes, laggingNodes []int
	config := c.GetConfig(c.finalizedRound + 1)
	for index := range c.nodes {
		node := &c.nodes[index]
		if !node.hasRecord {
			unrecordedNodes = append(unrecordedNodes, index)
		} else if node.endTime != 0 && !node.outages.overlaps(node.endTime-1, node.endTime-1) && config.IsActive(genesis.Participant(index)) &&
			!c.scenario.IsByzantine(index, scenario.LastPossibleRound) && node.findProgressTime(c.getLastRound(), node.endTime) == 0 {
			laggingNodes = append(laggingNodes, index)
		}
	}
	if len(unrecordedNodes) > 0 && c.countFullNodes(unrecordedNodes) > config.FaultBound() {
		c.addViolation(PromiseNone, 0, "no record covers nodes %s", scenario.FormatIndexes(unrecordedNodes))
	}
	if laggingNodes != nil && !c.isInterrupted {
		c.addViolation(PromiseLiveness, c.getLastRound(), "nodes %s were connected and did not obtain the model", scenario.FormatIndexes(laggingNodes))
	}
}

func (c *checker) countFullNodes(nodes []int) int {
	count := 0
	for _, node := range nodes {
		if c.scenario.IsEverFull(node) {
			count++
		}
	}
	return count
}

// checkAcceptance checks that the network does not keep its promises by excluding honest labs.
func (c *checker) checkAcceptance() {
	for number := uint64(1); number <= c.getLastRound(); number++ {
		account := c.accountForLabs(c.getRound(number))
		if lost := account.labs[LabLost]; lost != nil {
			c.addViolation(PromiseNone, number, "%d of %d timely honest updates were accepted, expected all; lost were those of labs %s, the first as %s",
				len(account.labs[LabAccepted]), account.countTimelyLabs(), scenario.FormatIndexes(lost), c.findOutcome(number, lost[0]))
		}
	}
}

func isAccepted(entry certificate.DecisionEntry) bool {
	return entry.Outcome == certificate.OutcomeAccept
}

// HasAcceptedUpdate reports whether any round accepted an update.
func (r *Report) HasAcceptedUpdate() bool {
	return slices.ContainsFunc(r.Rounds, func(round RoundReport) bool {
		return slices.ContainsFunc(round.Decisions, func(entry DecisionReport) bool { return isAccepted(entry.DecisionEntry) })
	})
}

// checkAnyAcceptance fails a run that trained nothing. checkAcceptance passes it if every update was late.
func (c *checker) checkAnyAcceptance() {
	updateCount := 0
	for number := uint64(1); number <= c.getLastRound(); number++ {
		decisions := c.listDecisions(number)
		if slices.ContainsFunc(decisions, isAccepted) {
			return
		}
		if c.GetConfig(number).AcceptsUpdates() {
			updateCount += len(decisions)
		}
	}
	// A user may interrupt a network before any trainer has joined it.
	isIdle := c.isInterrupted && c.scenario.Model.Trainer == scenario.TrainerExternal
	if updateCount > 0 && !isIdle {
		c.addViolation(PromiseNone, 0, "0 of %d updates were accepted; if the labs were late, raise round_period", updateCount)
	}
}

// measureRecovery returns the seconds from the end of fault until all its
// correct nodes hold the model that the network held at that time, or nil if
// they never do. If the fault took the quorum, it measures until all correct
// nodes hold the next model.
func (h *History) measureRecovery(fault *faultOccurrence) *float64 {
	if fault.end == 0 {
		return nil
	}
	nodes, round := fault.nodes, fault.finalizedRound
	if fault.hasTakenQuorum {
		nodes = new(scenario.Set).ListBelow(len(h.nodes))
		round++
		if h.scenario.Rounds != 0 {
			round = min(round, h.scenario.Rounds)
		}
	}
	recoveryTime := fault.end
	for _, index := range nodes {
		node := &h.nodes[index]
		if !node.hasStarted || h.scenario.IsByzantine(index, scenario.LastPossibleRound) {
			continue
		}
		heldTime := node.findProgressTime(round, cmp.Or(node.findRestartTime(fault), fault.end))
		if heldTime == 0 {
			return nil
		}
		recoveryTime = max(recoveryTime, heldTime)
	}
	return new(recoveryTime.secondsSince(fault.end))
}

// findRestartTime returns when the node first served its API again after fault ended its process, or 0.
func (n *nodeHistory) findRestartTime(fault *faultOccurrence) Time {
	for _, entry := range n.progress {
		if entry.Kind == KindStart && entry.Time > fault.start && fault.kind != scenario.FaultPause && fault.kind != scenario.FaultPartition {
			return max(entry.Time, fault.end)
		}
	}
	return 0
}
