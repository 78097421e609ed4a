package simulation

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// The limits that docs/guarantees.md gives for a network within the fault bound.
const (
	maxDeadlineShift = 2 * time.Second
	// minSpareTime remains of timing.FinalityBound under one kind of adversary.
	minSpareTime = 10 * time.Second
	// These are added to the time from the deadline to the model, on links that are not loaded: by one of evidentKinds,
	// by wrong_model, by any other single node or lab, by a third of the labs, and by those if each delays in two ways.
	maxTimeAddedByEvidentFault   = time.Second
	maxTimeAddedByWrongModel     = 1500 * time.Millisecond
	maxTimeAddedByOne            = 8 * time.Second
	maxTimeAddedByLabs           = 12 * time.Second
	maxTimeAddedByCombinedDelays = 15 * time.Second
)

// evidentKinds are the adversaries that honest nodes need no timeout to recognize or to ignore.
var evidentKinds = []string{
	scenario.AdversaryMalformed, scenario.AdversaryStaleBase, scenario.AdversaryLate, scenario.AdversaryEquivocateAfterAccept, "sign_flip",
	scenario.AdversaryEndorseAll, scenario.AdversaryFalseDeadline, scenario.AdversaryLieToJoiner,
}

var scenarioPattern = flag.String("containing", "", "skip the seeds of TestScenarioSeeds whose scenario does not match this regular expression")

func TestScenarioSeeds(t *testing.T) {
	pattern := regexp.MustCompile(*scenarioPattern)
	var mutex sync.Mutex
	var total seedFigures
	runSeeds(t, 30, func(seed uint64, trace io.Writer) (string, error) {
		drawn := drawScenario(seed, *fullNodeCount)
		if drawn.setFragments(drawFragmentSettings(seed)); !pattern.MatchString(drawn.getText()) {
			return "", errSkipped
		}
		if trace != nil {
			fmt.Fprint(trace, drawn.getText())
		}
		figures, err := drawn.check(t.Context(), trace)
		mutex.Lock()
		defer mutex.Unlock()
		total.add(figures)
		return fmt.Sprintf("%d full nodes, %d labs, loaded %t, %v, %+v", drawn.fullNodeCount, drawn.labCount, drawn.isLoaded, drawn.attackKinds, figures), err
	})
	t.Logf("%+v", total)
}

// seedFigures holds the counts and the worst times of one or more runs.
type seedFigures struct {
	timelyCount, lostCount             int
	finality, deadlineShift, addedTime time.Duration
}

func (f *seedFigures) add(other seedFigures) {
	f.timelyCount, f.lostCount = f.timelyCount+other.timelyCount, f.lostCount+other.lostCount
	f.finality, f.deadlineShift = max(f.finality, other.finality), max(f.deadlineShift, other.deadlineShift)
	f.addedTime = max(f.addedTime, other.addedTime)
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond)
}

func simulateText(ctx context.Context, text string, trace io.Writer) (*history.Report, error) {
	s, err := scenario.Parse([]byte(text), scenario.Overrides{})
	if err != nil {
		return nil, err
	}
	return RunScenario(ctx, s, trace)
}

// check runs the scenario, and returns an error for each broken promise.
func (d *drawnScenario) check(ctx context.Context, trace io.Writer) (figures seedFigures, err error) {
	report, err := simulateText(ctx, d.getText(), trace)
	if err != nil {
		return figures, err
	}
	problems := d.checkReport(report, &figures)
	if d.replaceUnreachedTrigger(report.Rounds, problems) || d.postponeEquivocation(problems) {
		if trace != nil {
			fmt.Fprint(trace, d.getText())
		}
		return d.check(ctx, trace)
	}
	if d.maxAddedTime != 0 && !d.isLoaded && problems == nil {
		baseline, err := simulateText(ctx, d.network.String(), nil)
		if err != nil {
			return figures, err
		}
		var addedTimes []time.Duration
		for index, round := range baseline.Rounds {
			addedTimes = append(addedTimes, convertSeconds(report.Rounds[index].DeadlineToModelSeconds.Max-round.DeadlineToModelSeconds.Max))
		}
		// An update that keeps arriving may hold two rounds for the grace period. Its backoff outlasts the run.
		if slices.Sort(addedTimes); slices.Contains(d.attackKinds, scenario.AdversarySlowUpload) {
			addedTimes = addedTimes[:len(addedTimes)-2]
		}
		figures.addedTime = max(slices.Max(addedTimes), 0)
		if figures.addedTime > d.maxAddedTime {
			problems = append(problems, fmt.Errorf("delay: %v add %v to a round, the limit is %v", d.attackKinds, figures.addedTime, d.maxAddedTime))
		}
	}
	return figures, errors.Join(problems...)
}

func (d *drawnScenario) checkReport(report *history.Report, figures *seedFigures) (problems []error) {
	for _, violation := range report.Violations {
		// checkFairness reports the lost updates.
		if !strings.Contains(violation.Detail, "timely honest updates were accepted") {
			problems = append(problems, errors.New(violation.String()))
		}
	}
	problems = append(problems, d.checkFairness(report)...)
	for _, round := range report.Rounds {
		problems = append(problems, d.checkTimes(round, figures)...)
	}
	return problems
}

// checkFairness allows no lost update, so no victim either.
func (d *drawnScenario) checkFairness(report *history.Report) (problems []error) {
	for _, round := range report.Rounds {
		if lost, isPresent := round.HonestLabs[history.LabLost]; isPresent {
			problems = append(problems, fmt.Errorf("fairness: round %d loses the timely updates of honest labs %s", round.Round, formatNodes(lost.ListBelow(d.labCount))))
		}
	}
	return problems
}

func (d *drawnScenario) checkTimes(round history.RoundReport, figures *seedFigures) (problems []error) {
	lostCount, shift := round.TimelyHonestCount-round.TimelyHonestAcceptedCount, convertSeconds(round.DeadlineShiftSeconds)
	finality := convertSeconds(round.DeadlineToDecisionSeconds.Max)
	if !round.WaitedForDeadline {
		shift = max(shift, 0)
	}
	// The timer of round 1 starts once a quorum is connected.
	if round.Round == 1 {
		shift -= min(max(shift, 0), maxStartTime)
	}
	if shift.Abs() > maxDeadlineShift {
		problems = append(problems, fmt.Errorf("deadline: that of round %d moves by %v, the limit is %v", round.Round, shift, maxDeadlineShift))
	}
	isSingleKind := len(slices.Compact(slices.Clone(d.attackKinds))) == 1 && d.faults.Len() == 0 && !d.isLoaded
	if isSingleKind && finality > timing.FinalityBound-minSpareTime {
		problems = append(problems, fmt.Errorf("liveness: %v delay the decision of round %d by %v", d.attackKinds, round.Round, finality))
	}
	figures.add(seedFigures{timelyCount: round.TimelyHonestCount, lostCount: lostCount, finality: finality, deadlineShift: shift.Abs()})
	return problems
}

func TestScenarioSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(5) {
		var traces [2]strings.Builder
		for index := range traces {
			if _, err := simulateText(t.Context(), drawScenario(seed, 7).getText(), &traces[index]); err != nil {
				t.Fatal(err)
			}
		}
		if traces[0].String() != traces[1].String() {
			t.Errorf("two runs of seed %d have different logs", seed)
		}
	}
}

// With stripes = 0, the model of this seed has several stripes, but each of its 8 fragments has one.
func TestDripActsBesideWithholdPieceInSmallFragments(t *testing.T) {
	const seed = 520609
	drawn := drawScenario(seed, 0)
	drawn.setFragments(drawFragmentSettings(seed))
	if _, err := drawn.check(t.Context(), nil); err != nil {
		t.Error(err)
	}
}

// A third of the labs drip, so that the audit approves no other update before theirs have stalled.
func TestDripThatDelaysAllApprovalsStartsABackoff(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates six rounds")
	}
	if _, err := drawScenario(553, 0).check(t.Context(), nil); err != nil {
		t.Error(err)
	}
}

// See journal/bugs/bug-drawn-faults-never-act.md.
func TestDrawnFaultsAndAdversariesAct(t *testing.T) {
	for _, seed := range []uint64{280, 466, 805, 3049, 4636, 5191, 30495} {
		if _, err := drawScenario(seed, 0).check(t.Context(), nil); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// A light node is paused for 77 s during the download of an aggregate, and then asks a censor for the manifest.
// See journal/bugs/bug-pause-raises-blob-timeout.md.
func TestPauseDuringADownloadDoesNotRaiseTheRequestTimeout(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 45 labs at true size")
	}
	if _, err := drawScenario(700332, 0).check(t.Context(), nil); err != nil {
		t.Error(err)
	}
}

// A node with mutate_messages changes the participant of its own header, and audits that header.
func TestSimulatedAuditAcceptsAHeaderWithoutAPayload(t *testing.T) {
	if _, err := drawScenario(710090, 0).check(t.Context(), nil); err != nil {
		t.Error(err)
	}
}

// See journal/bugs/bug-simulated-trainer-restarts.md.
func TestSimulatedTrainerOutlivesARestartOfItsNode(t *testing.T) {
	for _, seed := range []uint64{5294, 20498} {
		if _, err := drawScenario(seed, 0).check(t.Context(), nil); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
