package history

import (
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

func TestReportAccountsForEveryHonestLab(t *testing.T) {
	const advised = "[[publish]]\nadvised = true\n"
	refuse := func(r *testRun) {
		*r.findEntry(KindPublish, 5, 2) = Entry{Time: getTestTime(2, 30), Kind: KindRefusal, Node: 5, Round: 2, Error: "late"}
	}
	omitPublish := func(r *testRun) { r.findEntry(KindPublish, 5, 2).Kind = KindTrained }
	cutOff := func(startSeconds, endSeconds float64, nodes ...int) func(*testRun) {
		return func(r *testRun) { r.addFault(getTestTime(2, startSeconds), getTestTime(2, endSeconds), nodes...) }
	}
	restart := func(round uint64, offsetSeconds float64, isRolledBack bool) func(*testRun) {
		return func(r *testRun) {
			r.add(Entry{Time: getTestTime(round, offsetSeconds-0.1), Kind: KindExit, Node: 5, IsExternal: true},
				Entry{Time: getTestTime(round, offsetSeconds), Kind: KindStart, Node: 5, IsRolledBack: isRolledBack})
		}
	}
	waitForNode := func(currentSeconds, trainedSeconds float64) func(*testRun) {
		return func(r *testRun) {
			r.add(Entry{Time: getTestTime(2, -5), Kind: KindWaiting, Node: 5}, Entry{Time: getTestTime(2, currentSeconds), Kind: KindTraining, Node: 5},
				Entry{Time: getTestTime(2, trainedSeconds), Kind: KindTrained, Node: 5, Round: 2})
		}
	}
	publishEarly := func(r *testRun) { r.findEntry(KindPublish, 5, 2).Time = getTestTime(2, 1) }
	publishLate := func(r *testRun) { r.findEntry(KindPublish, 5, 2).Time = getTestTime(2, 8) }
	for name, test := range map[string]struct {
		scenario string
		damage   []func(*testRun)
		expected string
	}{
		"advised lab is refused":          {advised, []func(*testRun){refuse}, LabLost},
		"advised lab is never let sign":   {advised, []func(*testRun){omitPublish}, LabLost},
		"lab follows its node's deadline": {"[[publish]]\nbefore_deadline = '2s'\n", []func(*testRun){refuse}, LabLost},
		"prompt lab is never let sign":    {"", []func(*testRun){omitPublish}, LabLost},
		"lab waits beyond the advice":     {advised + "median = '20s'\n", []func(*testRun){refuse}, LabLate},
		"lab skips the round":             {"[[publish]]\nnodes = '5'\nrounds = '2'\nskip = true\n", []func(*testRun){omitPublish}, LabAbsent},
		"advised lab trains too long": {advised, []func(*testRun){refuse, func(r *testRun) {
			r.add(Entry{Time: getTestTime(2, 29), Kind: KindTrained, Node: 5, Round: 2})
		}}, LabLate},
		"advised lab waits for its node":                {advised, []func(*testRun){refuse, waitForNode(29, 29.5)}, LabLost},
		"advised lab waits briefly and trains too long": {advised, []func(*testRun){refuse, waitForNode(2, 29)}, LabLate},
		"prompt lab waits for its node throughout": {"", []func(*testRun){func(r *testRun) {
			*r.findEntry(KindPublish, 5, 2) = Entry{Time: getTestTime(2, 0), Kind: KindWaiting, Node: 5}
		}}, LabLost},
		"advised lab is back in time": {advised + partitionScenario, []func(*testRun){refuse, func(r *testRun) {
			r.addFault(getTestTime(1, 50), getTestTime(1, 190), 5)
		}}, LabLost},
		"advised lab is cut off": {advised + partitionScenario, []func(*testRun){refuse, func(r *testRun) {
			r.addFault(getTestTime(1, 50), getTestTime(2, 5), 5)
		}}, LabDisconnected},
		"advised lab returns 10 s before the deadline":        {advised + partitionScenario, []func(*testRun){refuse, cutOff(-50, 0, 5)}, LabLost},
		"quorum is lost after the publish":                    {partitionScenario, []func(*testRun){cutOff(8, 10.5, 2, 3)}, LabLost},
		"lab returns between its publish and the deadline":    {partitionScenario, []func(*testRun){publishEarly, cutOff(2, 3, 5)}, LabLost},
		"lab returns just before its publish":                 {partitionScenario, []func(*testRun){publishLate, cutOff(2, 7, 5)}, LabLost},
		"lab is cut off at the closing":                       {partitionScenario, []func(*testRun){publishEarly, cutOff(9, 11, 5)}, LabDisconnected},
		"lab crashes after its publish":                       {"", []func(*testRun){publishEarly, restart(2, 3, false)}, LabLost},
		"lab loses its disk after its publish":                {"", []func(*testRun){publishEarly, restart(2, 3, true)}, LabRecovering},
		"advised lab has crashed in the previous round":       {advised, []func(*testRun){omitPublish, restart(1, 2, false)}, LabLost},
		"advised lab has lost its disk in the previous round": {advised, []func(*testRun){omitPublish, restart(1, 2, true)}, LabLost},
		"advised lab has lost its disk at the previous cut":   {advised, []func(*testRun){omitPublish, restart(1, 10, true)}, LabRecovering},
		"advised lab has crashed": {advised, []func(*testRun){omitPublish, func(r *testRun) {
			r.add(Entry{Time: getTestTime(1, 50), Kind: KindExit, Node: 5, IsExternal: true}, Entry{Time: getTestTime(1, 51), Kind: KindStart, Node: 5, Round: 1})
		}}, LabRecovering},
	} {
		t.Run(name, func(t *testing.T) {
			run := newTestRun(t, test.scenario, excludeLab(certificate.Missing))
			for _, damage := range test.damage {
				damage(run)
			}
			round := run.buildReport().Rounds[1]
			if labs := round.HonestLabs; len(labs) != 2 || labs[LabAccepted].String() != "0-4" || labs[test.expected].String() != "5" {
				t.Errorf("honest_labs is %v, expected lab 5 under %q", labs, test.expected)
			}
			if round.HonestCount != testLabCount || (round.TimelyHonestCount == testLabCount) != (test.expected == LabLost) {
				t.Errorf("%d of %d honest labs are timely, with lab 5 %s", round.TimelyHonestCount, round.HonestCount, test.expected)
			}
		})
	}
}

func TestAddedLabIsExcusedOnlyWithoutAdvice(t *testing.T) {
	const addedLab = testLabCount - 1
	run := newTestRun(t, "[[publish]]\nadvised = true\n", testEdits{})
	config := *run.Config
	config.Members = config.Members[:addedLab]
	limit := getTestTime(2, 10)
	for _, test := range []struct {
		lead     time.Duration
		kinds    []Kind
		expected string
	}{
		{4 * time.Second, []Kind{KindOpen}, LabDisconnected},
		{4 * time.Second, []Kind{KindOpen, KindAdvice}, LabLost},
		{6 * time.Second, []Kind{KindOpen}, LabLost},
	} {
		history := New(run.scenario, &config)
		for _, kind := range test.kinds {
			history.addStep(Entry{Time: limit.add(-test.lead), Kind: kind, Node: addedLab, Round: 2})
		}
		decision := certificate.DecisionEntry{Participant: addedLab, Reason: "missing"}
		if result := history.classifyExclusion(2, decision, history.getRound(2).nodes[addedLab], getTestTime(2, 0), limit, limit); result != test.expected {
			t.Errorf("with the entries %v at %v before the limit the lab is %s, expected %s", test.kinds, test.lead, result, test.expected)
		}
	}
}

// Lab 5 loses its disk in round 1, and is cut off until round 3 opens.
func TestRecoveryExcusesNoRoundAfterThatOfTheRegistration(t *testing.T) {
	run := newTestRun(t, "", testEdits{})
	history := New(run.scenario, run.Config)
	history.nodes[5].outages = intervals{{getTestTime(1, 1), getTestTime(3, 0)}}
	history.lastTime = getTestTime(6, 0)
	start := uncleanStart{Entry: Entry{Time: getTestTime(1, 2), Node: 5, IsRolledBack: true}, openRound: 1}
	for round := uint64(1); round <= 5; round++ {
		history.addStep(Entry{Kind: KindCut, Round: round, Time: getTestTime(round, 10)})
		if actual, expected := history.mustAbstain(start, round, getTestTime(round, 10)), round <= 3; actual != expected {
			t.Errorf("mustAbstain is %t in round %d, expected %t", actual, round, expected)
		}
	}
}

// The timer of round 2 expires at 90 s, 80 s after the cut. The outage ends 82 s before the expiry.
func TestEarlyOutageExcusesNoLabWithoutATimelyPublish(t *testing.T) {
	for _, kind := range []certificate.Kind{certificate.Missing, certificate.Rejected} {
		run := newTestRun(t, "[[publish]]\nadvised = true\n[[link]]\nupload_mbit = 0.000001\n"+partitionScenario, excludeLab(kind))
		run.closeEarly(9, 90)
		run.addFault(getTestTime(2, 2), getTestTime(2, 8), 5)
		run.findEntry(KindPublish, 5, 2).Time = getTestTime(2, 90)
		if labs := run.buildReport().Rounds[1].HonestLabs; labs[LabLost].String() != "5" {
			t.Errorf("kind %v: honest_labs is %v, expected lab 5 under %q", kind, labs, LabLost)
		}
	}
}

// The other 999 updates of the record are accepted.
func TestOneLostUpdateFailsALargeRun(t *testing.T) {
	const labCount = 1000
	run := newTestRun(t, "[[publish]]\nadvised = true\n", testEdits{})
	run.scenario.Labs = labCount
	history := New(run.scenario, run.Config)
	document := new(certificate.RoundDocument)
	for lab := range genesis.Participant(labCount) {
		document.Decisions = append(document.Decisions, certificate.DecisionEntry{Participant: lab, Outcome: certificate.OutcomeAccept})
	}
	document.Decisions[5].Outcome, document.Decisions[5].Reason = certificate.OutcomeExclude, "missing"
	history.getRound(1).document, history.finalizedRound = document, 1
	c := &checker{History: history}
	if c.checkAcceptance(); len(c.violations) != 1 || !strings.HasPrefix(c.violations[0].Detail, "999 of 1000 timely") {
		t.Errorf("got the violations %v, expected one for the update of lab 5", c.violations)
	}
}
