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
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

var minPublishCount = flag.Int("publishes", 1000, "least number of publishes of TestConfirmedUpdatesAreTimely")

const (
	confirmationRoundCount = 4
	confirmationPeriod     = 30 * time.Second
	// Each lab publishes at a uniform time from publishWindow before its node's deadline to a fifth of that after it.
	publishWindow       = 4 * time.Second
	outcomePollInterval = 50 * time.Millisecond
)

// drawConfirmationScenario splits f between one kind of Byzantine node and nodes that fail in every round, with light labs.
func drawConfirmationScenario(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 3))
	fullCount := choose(random, 4, 7, 10, 13, 19, 31)
	labCount, faultBound := fullCount+25, (fullCount-1)/3
	byzantineCount := random.IntN(faultBound + 1)
	var text strings.Builder
	fmt.Fprintf(&text, "seed = %d\nlabs = %d\nfull_nodes = %d\nrounds = %d\n", seed, labCount, fullCount, confirmationRoundCount)
	fmt.Fprintf(&text, "[genesis]\nround_period = %q\n[model]\nparameters = 100000\ntrainer = \"synthetic\"\n", confirmationPeriod)
	text.WriteString("[[publish]]\nskip = true\n[[link]]\nround_trip = \"30ms\"\n[[link]]\nnodes = \"light\"\ninbound = false\n")
	fmt.Fprintf(&text, "[[link]]\nnodes = \"%d%% of all\"\nround_trip = \"%dms\"\n", 10+random.IntN(91), 100+random.IntN(201))
	if byzantineCount > 0 {
		kind := choose(random, scenario.AdversaryFalseDeadline, scenario.AdversaryFalseDeadline, scenario.AdversaryCensor, scenario.AdversarySilent)
		fmt.Fprintf(&text, "[[adversary]]\nkind = %q\nnodes = \"0-%d\"\n", kind, byzantineCount-1)
	}
	for round := 1; round < confirmationRoundCount; round++ {
		kind := choose(random, scenario.FaultStop, scenario.FaultKill, scenario.FaultPause, scenario.FaultPartition)
		offset, duration := drawDuration(random, confirmationPeriod), time.Second+drawDuration(random, confirmationPeriod)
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

// answerCounts counts the API's answers to all publishes.
type answerCounts struct {
	total, confirmedEarly, confirmedByTable, late, disconnected atomic.Int64
}

func checkConfirmations(ctx context.Context, scenarioText string, counts *answerCounts, trace io.Writer) error {
	s, err := scenario.Parse([]byte(scenarioText), scenario.Overrides{})
	if err != nil {
		return err
	}
	r, err := newScenarioRun(s, trace)
	if err != nil {
		return err
	}
	type confirmation struct {
		lab   int
		round uint64
		// at is the time from which an outage of the lab explains a loss.
		at            time.Duration
		acceptedCount *atomic.Int64
	}
	var confirmed []confirmation
	firstOpenings, firstDecisions := map[uint64]time.Duration{}, map[uint64]time.Duration{}
	var pollOutcome func(n *node, round uint64, publishTime time.Duration)
	pollOutcome = func(n *node, round uint64, publishTime time.Duration) {
		switch isKnown, err := n.replica.GetPublicationOutcome(round); {
		case !isKnown:
			n.host.After(outcomePollInterval, func() { pollOutcome(n, round, publishTime) })
		case err != nil:
			counts.late.Add(1)
		case n.storage.head.GetDecidedRound() >= round:
			confirmed = append(confirmed, confirmation{int(n.id), round, publishTime, &counts.confirmedByTable})
		default:
			confirmed = append(confirmed, confirmation{int(n.id), round, n.Now(), &counts.confirmedEarly})
		}
	}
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
			n.publish(event.Round, qualityGood, func(err error) {
				if err == nil {
					pollOutcome(n, event.Round, n.Now())
				} else {
					counts.late.Add(1)
				}
			})
		}
		n.runBeforeDeadline(func() time.Duration { return publishWindow }, func() { n.host.After(delay, publish) })
	}
	report := r.run(ctx)
	reportError := fmt.Errorf("%d of %d rounds have finished: %v", len(report.Rounds), confirmationRoundCount, report.Violations)
	if len(report.Rounds) != confirmationRoundCount {
		return reportError
	}
	// An update that is missing after its 202 takes precedence, so that a violation that the caller expects does not hide it.
	for _, update := range confirmed {
		disconnectsLab := func(fault scenario.Fault) bool {
			start := firstOpenings[fault.Round] + time.Duration(fault.Offset)
			return fault.Nodes.Contains(update.lab) && start < firstDecisions[update.round] && start+time.Duration(*fault.Duration) > update.at
		}
		switch decision := report.Rounds[update.round-1].Decisions[update.lab]; {
		case decision.Outcome == certificate.OutcomeAccept:
			update.acceptedCount.Add(1)
		case slices.ContainsFunc(s.Faults, disconnectsLab):
			counts.disconnected.Add(1)
		case decision.Reason == "missing" || len(report.Violations) == 0:
			return fmt.Errorf("lab %d got 202 in round %d and stayed connected, but is %s", update.lab, update.round, decision.Reason)
		}
	}
	if len(report.Violations) > 0 {
		return reportError
	}
	return nil
}

// noFalseRefusals turns off the simulated errors of the audit.
const noFalseRefusals = "[[host]]\nfalse_refusal_rate = 0\n"

// falseRefusalSeeds lose an update to a false refusal at 4 full nodes. TestOneFalseRefusalAtFourFullNodesCostsNoUpdate runs them unchanged.
var falseRefusalSeeds = []uint64{4, 52}

// The update of every connected lab whose node has answered 202 is accepted.
func TestConfirmedUpdatesAreTimely(t *testing.T) {
	// A seed has at least 100 publishes.
	var counts answerCounts
	runSeeds(t, uint64(max(*minPublishCount/100, 1)), func(seed uint64, trace io.Writer) (string, error) {
		text := drawConfirmationScenario(seed)
		if slices.Contains(falseRefusalSeeds, seed) {
			text += noFalseRefusals
		}
		if trace != nil {
			fmt.Fprint(trace, text)
		}
		return "", checkConfirmations(t.Context(), text, &counts, trace)
	})
	t.Logf("%d publishes: 202 before the decision %d, and %d more whose lab then failed; 202 by the table %d; late %d", counts.total.Load(),
		counts.confirmedEarly.Load(), counts.disconnected.Load(), counts.confirmedByTable.Load(), counts.late.Load())
	if total := counts.total.Load(); total < int64(*minPublishCount) || counts.confirmedEarly.Load() < total/4 || counts.late.Load() < total/10 {
		t.Errorf("expected %d publishes, a quarter confirmed before the decision and a tenth late", *minPublishCount)
	}
}

// Seed 52 has a censor and seed 4 a silent node. See journal/bugs/bug-false-refusal-at-four-full-nodes.md.
func TestOneFalseRefusalAtFourFullNodesCostsNoUpdate(t *testing.T) {
	for _, seed := range falseRefusalSeeds {
		checkSeed := func(t *testing.T, suffix string) {
			if err := checkConfirmations(t.Context(), drawConfirmationScenario(seed)+suffix, new(answerCounts), nil); err != nil {
				t.Error(err)
			}
		}
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			const failurePattern = `4 of 4 rounds have finished: \[failure in round \d: \d+ of \d+ timely honest updates were accepted, ` +
				`expected all; lost were those of labs \d+, the first as rejected\]\n`
			knownbug.ExpectFailure(t, failurePattern, func(t *testing.T) { checkSeed(t, "") })
		})
		t.Run(fmt.Sprintf("seed %d without false refusals", seed), func(t *testing.T) { checkSeed(t, noFalseRefusals) })
	}
}

// The lab has more time than ConfirmationMargin, but its three uplinks could be faulty. See journal/bugs/bug-read-back-exceeds-202-margin.md.
func TestLightLabWithoutTimeForTheReadBackIsConfirmedByTheTable(t *testing.T) {
	s, err := scenario.Parse([]byte(`
labs = 11
full_nodes = 10
rounds = 2
genesis = {round_period = "30s"}
model = {parameters = 100000, trainer = "synthetic"}
link = [{round_trip = "30ms"}]
publish = [{skip = true}, {nodes = "10", skip = false, median = "0s", before_deadline = "1.6s"}, {nodes = "10", rounds = "2", before_deadline = "2.6s"}]
`), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	r, err := newScenarioRun(s, nil)
	if err != nil {
		t.Fatal(err)
	}
	var isConfirmed []bool
	r.handleEvent = func(n *node, event replica.Event) {
		if r.recordEvent(n, event); event.Kind == replica.EventPublish {
			n.host.After(time.Second, func() {
				isKnown, _ := n.replica.GetPublicationOutcome(event.Round)
				isConfirmed = append(isConfirmed, isKnown)
			})
		}
	}
	if report := r.run(t.Context()); len(report.Violations) > 0 || !slices.Equal(isConfirmed, []bool{false, true}) {
		t.Errorf("the confirmations after 1 s are %v, expected only the second; violations: %v", isConfirmed, report.Violations)
	}
}

// At this cpu_speed the event loops are saturated while the labs publish.
func TestConfirmedUpdatesAreTimelyOnSaturatedCPUs(t *testing.T) {
	text := fmt.Sprintf("seed = 1\nlabs = 44\nfull_nodes = 19\nrounds = %d\n[genesis]\nround_period = %q\n", confirmationRoundCount, confirmationPeriod) +
		"[model]\nparameters = 100000\ntrainer = 'synthetic'\n[[publish]]\nskip = true\n[[link]]\nround_trip = '100ms'\n[[host]]\ncpu_speed = 0.002\n"
	var counts answerCounts
	if err := checkConfirmations(t.Context(), text, &counts, nil); err != nil {
		t.Fatal(err)
	}
	if earlyCount, heldCount := counts.confirmedEarly.Load(), counts.confirmedByTable.Load(); earlyCount == 0 || heldCount == 0 {
		t.Errorf("%d updates are confirmed before the decision and %d by the table, expected some of each", earlyCount, heldCount)
	}
}
