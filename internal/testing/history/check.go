package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
)

// The values of Violation.Promise. docs/guarantees.md states the promises.
const (
	// PromiseNone marks a failure of the run that is not one of the four
	// promises: a crash, an unmet expectation, or a fault that never acted.
	PromiseNone         = 0
	PromiseFinality     = 1
	PromiseEquivocation = 2
	PromiseEqualModels  = 3
	PromiseLiveness     = 4
)

// Violation is one failed check. Round is 0 if it concerns the whole run.
type Violation struct {
	Promise int    `json:"promise"`
	Round   uint64 `json:"round"`
	Detail  string `json:"detail"`
}

func (v Violation) String() string {
	text := "failure"
	if v.Promise != PromiseNone {
		text = fmt.Sprintf("violation of promise %d", v.Promise)
	}
	if v.Round != 0 {
		text += fmt.Sprintf(" in round %d", v.Round)
	}
	return text + ": " + v.Detail
}

// checker collects the violations of a history.
type checker struct {
	*History
	violations []Violation
}

func (c *checker) addViolation(promise int, round uint64, format string, arguments ...any) {
	c.violations = append(c.violations, Violation{promise, round, fmt.Sprintf(format, arguments...)})
}

// Check returns every violation in the history, in the order of rounds.
func (h *History) Check() []Violation {
	c := &checker{History: h, violations: []Violation{}}
	c.checkFailures()
	for _, number := range slices.Sorted(maps.Keys(h.rounds)) {
		round := h.rounds[number]
		c.checkAgreement(round)
		c.checkDocument(round)
		c.checkPayloads(round)
		c.checkIsolatedNodes(round)
		if h.scenario.IncludesRound(number) {
			c.checkFinalityTime(round)
			c.checkLateUpdates(round)
		}
	}
	c.checkEquivocators()
	c.checkActivity()
	c.checkCompletion()
	c.checkAcceptance()
	c.checkAnyAcceptance()
	c.checkScenario()
	c.checkTrace()
	slices.SortStableFunc(c.violations, func(a, b Violation) int { return cmp.Compare(a.Round, b.Round) })
	return c.violations
}

func (c *checker) checkFailures() {
	for _, entry := range c.failures {
		switch {
		case entry.Kind == KindExit:
			c.addViolation(PromiseNone, entry.Round, "node %d failed: %s", entry.Node, entry.Error)
		case c.scenario.IsByzantine(entry.Node, entry.Round):
		case entry.Kind == KindForgotten:
			c.addViolation(PromiseFinality, entry.Round, "node %d reported the decision and no longer has it", entry.Node)
		default:
			c.addViolation(PromiseFinality, entry.Round, "node %d served an invalid round document: %s", entry.Node, entry.Error)
		}
	}
}

// checkScenario checks that the run did what its scenario describes.
func (c *checker) checkScenario() {
	// An interrupted run is checked only for what was due in its finished rounds.
	isDue := func(round uint64) bool { return !c.isInterrupted || round+1 < c.finalizedRound }
	for index, adversary := range c.scenario.Adversaries {
		if c.attackCounts[index] == 0 && isDue(uint64(adversary.Rounds.GetMinimum())) && !c.scenario.IsLeftToTrainer(&adversary) {
			c.addViolation(PromiseNone, 0, "adversary %d (%s on nodes %s) never acted", index+1, adversary.Kind, adversary.Nodes)
		}
	}
	for index, fault := range c.scenario.Faults {
		if isDue(fault.Round) && !slices.ContainsFunc(c.faults, func(f *faultOccurrence) bool { return f.index == index }) {
			c.addViolation(PromiseNone, fault.Round, "fault %d (%s on nodes %s) never acted", index+1, fault.Kind, fault.Nodes)
		}
	}
	for _, fault := range c.faults {
		if fault.index == externalFaultIndex || c.scenario.Faults[fault.index].MaxRecovery == 0 {
			continue
		}
		limit := c.scenario.Faults[fault.index].MaxRecovery
		if seconds := c.measureRecovery(fault); seconds == nil && !c.isInterrupted {
			c.addViolation(PromiseNone, fault.round, "the nodes of fault %d (%s) did not recover", fault.index+1, fault.kind)
		} else if seconds != nil && *seconds > float64(limit)/1e9 {
			c.addViolation(PromiseNone, fault.round, "recovery from fault %d (%s) took %.1fs, expected at most %v", fault.index+1, fault.kind, *seconds, limit)
		}
	}
	if expected := len(c.scenario.Changes); c.CountChanges() < expected && !c.isInterrupted {
		c.addViolation(PromiseNone, 0, "%d of %d changes took effect", c.CountChanges(), expected)
	}
	for number := uint64(1); number <= c.getLastRound(); number++ {
		for _, expectation := range c.scenario.Expectations {
			if !expectation.Rounds.ContainsRound(number) || c.listDecisions(number) == nil {
				continue
			}
			for _, node := range expectation.Nodes.ListBelow(c.scenario.Labs) {
				outcome := c.findOutcome(number, node)
				if steps := c.rounds[number].nodes[node]; expectation.Outcome == api.CodeLate && outcome == "missing" && steps != nil {
					outcome = cmp.Or(steps.refusalCode, outcome)
				}
				if expectation.Outcome == "unpaid" && (outcome != "accept" || !c.rounds[number].document.Standings.Get(genesis.Participant(node)).IsPaid()) {
					continue
				}
				if outcome != expectation.Outcome && (expectation.Outcome != "exclude" || outcome == "accept") {
					c.addViolation(PromiseNone, number, "the outcome of lab %d is %q, expected %q", node, outcome, expectation.Outcome)
				}
			}
		}
	}
}

// checkTrace checks that every frame is of a known type, and that events and payloads travel only between neighbours.
func (c *checker) checkTrace() {
	for _, row := range c.sumTraces() {
		channel, part, _ := strings.Cut(row.Type, ".")
		if part == TraceUnrecognized {
			c.addViolation(PromiseNone, 0, "%d frames on channel %s are of no known type", row.FrameCount, channel)
		} else if !row.IsNeighbor && (channel == "gossip" || channel == "payload") {
			c.addViolation(PromiseNone, 0, "%d frames of type %s went to nodes that are not neighbours", row.FrameCount, row.Type)
		}
	}
}
