package simulation

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/testing/byzantine"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

var minPublishCount = flag.Int("publishes", 1000, "least number of publishes of TestAdvisedUpdatesAreAccepted")

const (
	publishRoundCount = 4
	publishPeriod     = 30 * time.Second
	// Each lab publishes at a uniform time from publishWindow before its node's deadline to a fifth of that after it.
	publishWindow = 4 * time.Second
)

// drawPublishScenario splits f between one kind of Byzantine node and nodes that fail in every round, with light labs.
func drawPublishScenario(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 3))
	fullCount := choose(random, 4, 7, 10, 13, 19, 31)
	labCount, faultBound := fullCount+25, (fullCount-1)/3
	byzantineCount := random.IntN(faultBound + 1)
	var text strings.Builder
	fmt.Fprintf(&text, "seed = %d\nlabs = %d\nfull_nodes = %d\nrounds = %d\n", seed, labCount, fullCount, publishRoundCount)
	fmt.Fprintf(&text, "[genesis]\nround_period = %q\n[model]\nparameters = 100000\ntrainer = \"synthetic\"\n", publishPeriod)
	text.WriteString("[[publish]]\nskip = true\n[[link]]\nround_trip = \"30ms\"\n[[link]]\nnodes = \"light\"\ninbound = false\n")
	fmt.Fprintf(&text, "[[link]]\nnodes = \"%d%% of all\"\nround_trip = \"%dms\"\n", 10+random.IntN(91), 100+random.IntN(201))
	if byzantineCount > 0 {
		kind := choose(random, scenario.AdversaryFalseDeadline, scenario.AdversaryFalseDeadline, scenario.AdversaryCensor, scenario.AdversarySilent)
		fmt.Fprintf(&text, "[[adversary]]\nkind = %q\nnodes = \"0-%d\"\n", kind, byzantineCount-1)
	}
	for round := 1; round < publishRoundCount; round++ {
		kind := choose(random, scenario.FaultStop, scenario.FaultKill, scenario.FaultPause, scenario.FaultPartition)
		offset, duration := drawDuration(random, publishPeriod), time.Second+drawDuration(random, publishPeriod)
		failing := []string{fmt.Sprintf("5#%d of light", round)}
		if byzantineCount < faultBound {
			failing = append(failing, fmt.Sprintf("%d-%d", byzantineCount, faultBound-1))
		}
		for _, nodes := range failing {
			fmt.Fprintf(&text, "[[fault]]\nkind = %q\nnodes = %q\nround = %d\noffset = %q\nduration = %q\n", kind, nodes, round, offset, duration)
		}
	}
	return text.String()
}

// publishCounts counts all publishes, the accepted ones that followed the advice, and those that the node refused.
type publishCounts struct{ total, advised, late atomic.Int64 }

func checkPublishes(ctx context.Context, scenarioText string, counts *publishCounts, trace io.Writer) error {
	s, err := scenario.Parse([]byte(scenarioText), scenario.Overrides{})
	if err != nil {
		return err
	}
	r, err := newScenarioRun(s, trace)
	if err != nil {
		return err
	}
	type publication struct {
		lab   int
		round uint64
		at    time.Duration
		// isAdvised is false if the lab only left timing.LastHeaderWindow, which saturated CPUs may exceed.
		isAdvised bool
	}
	var advised []publication
	firstOpenings, firstDecisions := map[uint64]time.Duration{}, map[uint64]time.Duration{}
	r.handleEvent = func(n *node, event replica.Event) {
		if r.recordEvent(n, event); event.Kind == replica.EventDecision {
			firstDecisions[event.Round] = cmp.Or(firstDecisions[event.Round], n.Now())
		}
		if event.Kind != replica.EventOpen || n.isByzantine || !s.IncludesRound(event.Round) {
			return
		}
		firstOpenings[event.Round] = cmp.Or(firstOpenings[event.Round], n.Now()+1)
		delay := drawDuration(r.random, publishWindow*6/5)
		publish := func() {
			counts.total.Add(1)
			// A longer advice must not shrink the set of updates under test.
			status := n.getStatus()
			lead := min(status.PublishLead, timing.Defaults.GetSchedule(n.storage.GetConfig(event.Round), certificate.PeriodState{}).LastHeaderWindow())
			if status.IsCurrent && status.Round == event.Round && status.NotSigningReason == "" && status.TimeToDeadline >= lead {
				advised = append(advised, publication{int(n.id), event.Round, n.Now(), status.TimeToDeadline >= status.PublishLead})
			}
			n.publish(event.Round, qualityGood, func(err error) {
				if err != nil {
					counts.late.Add(1)
				}
			})
		}
		n.runBeforeDeadline(func() time.Duration { return publishWindow }, func() { n.host.After(delay, publish) })
	}
	report := r.run(ctx)
	reportError := fmt.Errorf("%d of %d rounds have finished: %v", len(report.Rounds), publishRoundCount, report.Violations)
	if len(report.Rounds) != publishRoundCount {
		return reportError
	}
	// An advised update that is missing takes precedence, so that a violation that the caller expects does not hide it.
	for _, update := range advised {
		disconnectsLab := func(fault scenario.Fault) bool {
			start := firstOpenings[fault.Round] + time.Duration(fault.Offset)
			return fault.Nodes.Contains(update.lab) && start < firstDecisions[update.round] && start+time.Duration(*fault.Duration) > update.at
		}
		switch decision := report.Rounds[update.round-1].Decisions[update.lab]; {
		case decision.Outcome == certificate.OutcomeAccept:
			counts.advised.Add(1)
		case slices.ContainsFunc(s.Faults, disconnectsLab):
		case decision.Reason == "missing" && update.isAdvised || len(report.Violations) == 0:
			return fmt.Errorf("lab %d published as advised in round %d and stayed connected, but is %s", update.lab, update.round, decision.Reason)
		}
	}
	if len(report.Violations) > 0 {
		return reportError
	}
	return nil
}

// noFalseRefusals turns off the simulated errors of the audit.
const noFalseRefusals = "[[host]]\nfalse_refusal_rate = 0\n"

// falseRefusalSeeds lose an update to a false refusal at 4 full nodes. docs/guarantees.md states that limit.
var falseRefusalSeeds = []uint64{4, 52}

// The update of every connected lab that publishes as advised is accepted.
func TestAdvisedUpdatesAreAccepted(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	// A seed has at least 100 publishes.
	var counts publishCounts
	runSeeds(t, uint64(max(*minPublishCount/100, 1)), func(seed uint64, trace io.Writer) (string, error) {
		text := drawPublishScenario(seed)
		if slices.Contains(falseRefusalSeeds, seed) {
			text += noFalseRefusals
		}
		if trace != nil {
			fmt.Fprint(trace, text)
		}
		return "", checkPublishes(t.Context(), text, &counts, trace)
	})
	total, advisedCount, lateCount := counts.total.Load(), counts.advised.Load(), counts.late.Load()
	t.Logf("%d publishes: %d as advised and accepted, %d refused", total, advisedCount, lateCount)
	if total < int64(*minPublishCount) || advisedCount < total/4 || lateCount < total/10 {
		t.Errorf("expected %d publishes, a quarter as advised and a tenth refused", *minPublishCount)
	}
}

// Seed 52 has a censor and seed 4 a silent node. With a false refusal they exceed the bound of TestOneFalseRefusalCostsAnUpdateOnlyAtFourFullNodes.
func TestOneFaultOfFourFullNodesCostsNoUpdate(t *testing.T) {
	for _, seed := range falseRefusalSeeds {
		if err := checkPublishes(t.Context(), drawPublishScenario(seed)+noFalseRefusals, new(publishCounts), nil); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// The audit of node 0 refuses every update. See journal/bugs/bug-false-refusal-at-four-full-nodes.md.
func TestOneFalseRefusalCostsAnUpdateOnlyAtFourFullNodes(t *testing.T) {
	for _, fullNodeCount := range []int{4, 5, 6, 7} {
		for _, kind := range []string{"", byzantine.Silent, scenario.AdversaryCensor} {
			text := fmt.Sprintf("labs = 8\nfull_nodes = %d\nrounds = 1\n%s[[host]]\nnodes = '0'\nfalse_refusal_rate = 1\n", fullNodeCount, noFalseRefusals)
			if kind != "" {
				text += fmt.Sprintf("[[adversary]]\nkind = '%s'\nnodes = '2-%d'\nvictims = '7'\n", kind, 1+(fullNodeCount-1)/3)
			}
			report, err := simulateText(t.Context(), text, nil)
			if err != nil {
				t.Fatal(err)
			}
			if decision := report.Rounds[0].Decisions[7]; (decision.Reason == "rejected") != (fullNodeCount == 4 && kind != "") || decision.Reason == "missing" {
				t.Errorf("with %d full nodes and the fault %q the decision is %+v", fullNodeCount, kind, decision)
			}
		}
	}
}

// At this cpu_speed the event loops are saturated while the labs publish.
func TestAdvisedUpdatesAreAcceptedOnSaturatedCPUs(t *testing.T) {
	text := fmt.Sprintf("seed = 1\nlabs = 44\nfull_nodes = 19\nrounds = %d\n[genesis]\nround_period = %q\n", publishRoundCount, publishPeriod) +
		"[model]\nparameters = 100000\ntrainer = 'synthetic'\n[[publish]]\nskip = true\n[[link]]\nround_trip = '100ms'\n[[host]]\ncpu_speed = 0.002\n"
	var counts publishCounts
	if err := checkPublishes(t.Context(), text, &counts, nil); err != nil {
		t.Fatal(err)
	}
	if counts.advised.Load() == 0 {
		t.Error("no lab has published as advised")
	}
}
