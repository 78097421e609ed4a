package history

import (
	"cmp"
	"maps"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/signing"
)

// evidenceDelayRounds is how many rounds after an equivocation its punishment is due.
const evidenceDelayRounds = 2

// checkAgreement checks that all correct nodes reported one decision and one model, and never changed them.
func (c *checker) checkAgreement(round *roundHistory) {
	var documentDigest, documentModelHash signing.Hash
	if round.document != nil {
		documentDigest = round.document.Digest()
		if round.document.ModelHash != nil {
			documentModelHash = *round.document.ModelHash
		}
	}
	c.checkSingleValue(round, PromiseFinality, "decision", documentDigest, func(steps *nodeRound) []signing.Hash { return steps.decisionDigests })
	c.checkSingleValue(round, PromiseEqualModels, "model", documentModelHash, func(steps *nodeRound) []signing.Hash { return steps.modelHashes })
}

func (c *checker) checkSingleValue(round *roundHistory, promise int, subject string, expected signing.Hash, getValues func(*nodeRound) []signing.Hash) {
	var differingNodes []int
	for _, node := range slices.Sorted(maps.Keys(round.nodes)) {
		values := getValues(round.nodes[node])
		if len(values) == 0 || c.scenario.IsByzantine(node, round.number) {
			continue
		}
		if expected == (signing.Hash{}) {
			expected = values[0]
		}
		if len(values) > 1 {
			c.addViolation(promise, round.number, "node %d changed its %s from %s to %s", node, subject, values[0], values[1])
		} else if values[0] != expected {
			differingNodes = append(differingNodes, node)
		}
	}
	if differingNodes != nil {
		c.addViolation(promise, round.number, "nodes %s report another %s than %s", scenario.FormatIndexes(differingNodes), subject, expected)
	}
}

// checkDocument verifies the round's certificates and its link to the previous round.
func (c *checker) checkDocument(round *roundHistory) {
	if round.document == nil {
		return
	}
	if err := round.document.Verify(c.genesis); err != nil {
		c.addViolation(PromiseFinality, round.number, "the round document is invalid: %v", err)
	}
	for _, signed := range []*certificate.Certificate{&round.document.Certificate, round.document.ModelCertificate} {
		if signed != nil && !isQuorum(c.GetConfig(round.number), len(signed.Signatures)) {
			c.addViolation(PromiseFinality, round.number, "a certificate has only %d signatures", len(signed.Signatures))
		}
	}
	if round.document.Round != round.number {
		c.addViolation(PromiseFinality, round.number, "the round document is of round %d", round.document.Round)
	}
	expected := c.genesis.NetworkID
	if previous := c.rounds[round.number-1]; previous != nil && previous.document != nil {
		expected = previous.document.Digest()
	} else if round.number > 1 {
		return
	}
	if round.document.PreviousDigest != expected {
		c.addViolation(PromiseFinality, round.number, "the decision follows %s, expected %s", round.document.PreviousDigest, expected)
	}
}

// checkPayloads checks that an honest lab signed one payload, and that an accepted payload is one that the lab signed.
func (c *checker) checkPayloads(round *roundHistory) {
	for _, decision := range c.listDecisions(round.number) {
		node := int(decision.Participant)
		steps := round.nodes[node]
		if steps == nil || c.scenario.IsByzantine(node, round.number) {
			continue
		}
		if len(steps.publishes) > 1 && !c.mayEquivocate(node, round.number) {
			c.addViolation(PromiseEquivocation, round.number, "honest lab %d signed %d payloads", node, len(steps.publishes))
		}
		isSigned := slices.ContainsFunc(steps.publishes, func(entry Entry) bool { return entry.PayloadHash == decision.PayloadHash })
		// A process can die between its publication and the report of it.
		mayBeUnreported := len(steps.publishes) == 0 && c.nodes[node].outages.overlaps(steps.open, max(steps.open, steps.decision, c.lastTime))
		if decision.Outcome == certificate.OutcomeAccept && !isSigned && !mayBeUnreported {
			c.addViolation(PromiseEquivocation, round.number, "accepted payload %s is not one that lab %d published", decision.PayloadHash, node)
		}
	}
}

// mayEquivocate reports whether node has been, up to round, an adversary that may sign conflicting messages.
func (c *checker) mayEquivocate(node int, round uint64) bool {
	return slices.ContainsFunc(c.scenario.Adversaries, func(a scenario.Adversary) bool {
		return a.Nodes.Contains(node) && uint64(a.Rounds.GetMinimum()) <= round && a.SignsConflicts()
	})
}

// checkEquivocators checks that exactly the equivocators are punished, with valid evidence and for the whole ban.
func (c *checker) checkEquivocators() {
	firstEvidenceRounds := map[int]uint64{}
	for _, entry := range c.evidence {
		node, round := int(entry.Evidence.Participant), entry.Evidence.Round
		if err := entry.Evidence.Verify(c.genesis); err != nil {
			c.addViolation(PromiseEquivocation, round, "node %d serves invalid evidence against lab %d: %v", entry.Node, node, err)
			continue
		}
		first, isKnown := firstEvidenceRounds[node]
		if !isKnown && !c.mayEquivocate(node, round) {
			c.addViolation(PromiseEquivocation, round, "honest lab %d appears in evidence", node)
		}
		if !isKnown || round < first {
			firstEvidenceRounds[node] = round
		}
	}

	lastBannedRounds, banLengths := map[int]uint64{}, map[int]uint64{}
	for number := uint64(1); number <= c.getLastRound() && c.listDecisions(number) != nil; number++ {
		config := c.GetConfig(number)
		for _, decision := range c.listDecisions(number) {
			node, outcome := int(decision.Participant), getOutcome(decision)
			isUnbanned := number == config.FirstRound && slices.Contains(config.Unbanned, decision.Participant)
			if isUnbanned || number > lastBannedRounds[node]+config.Settings.BanRounds {
				lastBannedRounds[node], banLengths[node] = 0, 0
			}
			if isBanned := number <= lastBannedRounds[node]; isBanned != (outcome == "banned") {
				c.addViolation(PromiseEquivocation, number, "the outcome of lab %d is %q, but its ban lasts through round %d", node, outcome, lastBannedRounds[node])
			}
			if outcome == "equivocation" {
				banLengths[node] = min(max(4*uint64(config.Settings.GetFragmentCount()), 8*banLengths[node]), config.Settings.BanRounds)
				lastBannedRounds[node] = number + banLengths[node]
				if first, isKnown := firstEvidenceRounds[node]; !isKnown || first > number {
					c.addViolation(PromiseEquivocation, number, "lab %d is excluded for equivocation, but no node serves evidence", node)
				}
			}
			if steps := c.rounds[number].nodes[node]; steps != nil && len(steps.publishes) > 1 && !c.isPunishedSoon(node, number) {
				c.addViolation(PromiseEquivocation, number, "lab %d signed %d payloads and was not punished within %d rounds", node, len(steps.publishes), evidenceDelayRounds)
			}
		}
	}
}

// isPunishedSoon also returns true if the run ended before the punishment was due.
func (c *checker) isPunishedSoon(node int, round uint64) bool {
	for number, lastRound := round, c.findExposureRound(node, round)+evidenceDelayRounds; number <= lastRound; number++ {
		if outcome := c.findOutcome(number, node); outcome == "" || outcome == "equivocation" || outcome == "banned" {
			return true
		}
	}
	return false
}

// findExposureRound returns the first round in which other nodes could hold both headers that node signed for round.
// That is a later one only if the node was disconnected before it had sent the second.
func (c *checker) findExposureRound(node int, round uint64) uint64 {
	steps := c.rounds[round].nodes[node]
	signingTime := steps.publishes[1].Time
	returnTime := c.nodes[node].disconnections.findLastEnd(cmp.Or(steps.open, signingTime), signingTime.add(observationSlack))
	for next := c.rounds[round+1]; next != nil; next = c.rounds[round+1] {
		if opening := c.getMilestones(next).open; opening == 0 || opening > returnTime {
			break
		}
		round++
	}
	return round
}
