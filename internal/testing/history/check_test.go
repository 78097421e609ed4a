package history

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/testing/reference"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	equivocatorScenario = "[[adversary]]\nkind = 'equivocate'\nnodes = '5'\nrounds = '2'\n"
	partitionScenario   = "[[fault]]\nkind = 'partition'\nnodes = '3'\nround = 2\nduration = '1s'\nmax_recovery = '10s'\n"
)

// excludeLab returns the edits that give lab 5 the kinds of decision from round 2 on.
func excludeLab(kinds ...certificate.Kind) testEdits {
	edits := testEdits{values: map[[2]int]certificate.Value{}}
	for index, kind := range kinds {
		edits.values[[2]int{2 + index, 5}] = certificate.Value{Kind: kind}
	}
	return edits
}

func excludeAllLabs() testEdits {
	edits := testEdits{values: map[[2]int]certificate.Value{}}
	for index := range testRoundCount * testLabCount {
		edits.values[[2]int{1 + index/testLabCount, index % testLabCount}] = certificate.Value{Kind: certificate.Missing}
	}
	return edits
}

// delayNode moves the decision and the model of node in round 2 to offsetSeconds.
func (r *testRun) delayNode(node int, offsetSeconds float64) {
	r.findEntry(KindDecision, node, 2).Time = getTestTime(2, offsetSeconds)
	r.findEntry(KindModel, node, 2).Time = getTestTime(2, offsetSeconds)
}

func TestCheckerJudgesHistories(t *testing.T) {
	punished := excludeLab(certificate.Equivocation, certificate.Banned, certificate.Banned)
	for name, test := range map[string]struct {
		scenario string
		edits    testEdits
		damage   func(*testRun)
		// An empty detail expects no violation.
		promise int
		detail  string
	}{
		"correct run": {},
		"punished equivocator": {scenario: equivocatorScenario, edits: punished, damage: func(r *testRun) {
			r.addSecondPublish(5, 2)
			r.addEvidence(5, 2)
		}},
		"minority that waits for the partition to heal": {scenario: partitionScenario, damage: func(r *testRun) {
			r.addFault(getTestTime(2, 5), getTestTime(2, 100), 3)
			r.delayNode(3, 101)
		}},
		"update excluded because it was late": {edits: excludeLab(certificate.Missing), damage: func(r *testRun) {
			r.findEntry(KindPublish, 5, 2).Time = getTestTime(2, 11)
		}},
		"Byzantine node with another model": {scenario: "[[adversary]]\nkind = 'wrong_model'\nnodes = '1'\n", damage: func(r *testRun) {
			r.add(Entry{Time: 3, Kind: KindAttack})
			r.findEntry(KindModel, 1, 2).ModelHash = signing.Hash{1}
		}},

		"conflicting decisions": {promise: 1, detail: "nodes 1 report another decision", damage: func(r *testRun) {
			r.findEntry(KindDecision, 1, 2).DecisionDigest = signing.Hash{1}
		}},
		"reversed decision": {promise: 1, detail: "node 1 changed its decision", damage: func(r *testRun) {
			r.add(Entry{Time: getTestTime(4, 50), Kind: KindAnswer, Node: 1, Round: 2, DecisionDigest: signing.Hash{1}})
		}},
		"forgotten decision": {promise: 1, detail: "no longer has it", damage: func(r *testRun) {
			r.add(Entry{Time: getTestTime(4, 50), Kind: KindForgotten, Node: 1, Round: 2})
		}},
		"invalid answer": {promise: 1, detail: "served an invalid round document", damage: func(r *testRun) {
			r.add(Entry{Time: getTestTime(4, 50), Kind: KindAnswer, Node: 1, Round: 2, Error: "bad signature"})
		}},
		"certificate below the quorum": {promise: 1, detail: "the round document is invalid", damage: func(r *testRun) {
			document := r.findEntry(KindDocument, 0, 2).Document
			document.Certificate.Signatures = document.Certificate.Signatures[:r.Config.Quorum()-1]
		}},
		"model certificate below the quorum": {promise: 1, detail: "has only 2 signatures", damage: func(r *testRun) {
			signed := r.findEntry(KindDocument, 0, 2).Document.ModelCertificate
			signed.Signatures = signed.Signatures[:2]
		}},
		"broken chain": {promise: 1, detail: "the decision follows", edits: testEdits{isUnchained: true}},
		"no document": {promise: 1, detail: "no node served", damage: func(r *testRun) {
			r.deleteEntries(func(entry Entry) bool { return entry.Kind == KindDocument && entry.Round == 2 })
		}},

		"unsigned payload accepted": {promise: 2, detail: "is not one that lab 5 published",
			edits: testEdits{values: map[[2]int]certificate.Value{{2, 5}: {Kind: certificate.Accept, PayloadHash: signing.Hash{1}}}}},
		"honest lab signs twice":   {promise: 2, detail: "honest lab 4 signed 2 payloads", damage: func(r *testRun) { r.addSecondPublish(4, 2) }},
		"honest lab in evidence":   {promise: 2, detail: "honest lab 4 appears in evidence", damage: func(r *testRun) { r.addEvidence(4, 2) }},
		"equivocator not punished": {promise: 2, detail: "was not punished", scenario: equivocatorScenario, damage: func(r *testRun) { r.addSecondPublish(5, 2) }},
		"punishment without proof": {promise: 2, detail: "no node serves evidence", scenario: equivocatorScenario, edits: punished},
		"ban without a punishment": {promise: 2, detail: "its ban lasts through round 0", edits: excludeLab(certificate.Banned)},
		"ban ends early":           {promise: 2, detail: `is "accept", but its ban`, scenario: equivocatorScenario, edits: excludeLab(certificate.Equivocation)},
		"forged evidence": {promise: 2, detail: "invalid evidence", scenario: equivocatorScenario, edits: punished, damage: func(r *testRun) {
			r.addEvidence(5, 2).Headers[0].Signature[0]++
		}},

		"different models": {promise: 3, detail: "nodes 4 report another model", damage: func(r *testRun) {
			r.findEntry(KindModel, 4, 2).ModelHash = signing.Hash{1}
		}},
		"model omits an accepted update": {promise: 3, detail: "the accepted updates give",
			edits: testEdits{editInput: func(input *reference.Round) { input.Updates = input.Updates[1:] }}},
		"payload differs from its hash": {promise: 3, detail: "is not the accepted payload", damage: func(r *testRun) {
			r.findEntry(KindPublish, 4, 2).Pieces[0][9]++
		}},

		"slow finality": {promise: 4, detail: "nodes 3 were connected and held no decision", damage: func(r *testRun) { r.delayNode(3, 71) }},
		"slow model": {promise: 4, detail: "nodes 3 were connected and held no model", damage: func(r *testRun) {
			r.findEntry(KindModel, 3, 2).Time = getTestTime(2, 71)
		}},
		"model within a minute": {damage: func(r *testRun) { r.findEntry(KindModel, 3, 2).Time = getTestTime(2, 69) }},
		"slow model after a partition": {promise: 4, detail: "nodes 3 were connected and held no model", scenario: partitionScenario, damage: func(r *testRun) {
			r.addFault(getTestTime(2, 14.5), getTestTime(2, 100), 3)
			r.findEntry(KindModel, 3, 2).Time = getTestTime(2, 161)
		}},
		"finality within a minute of the timer": {damage: func(r *testRun) {
			r.closeEarly(7, 9)
			r.delayNode(3, 68)
		}},
		"slow finality after an early closing": {promise: 4, detail: "held no decision", damage: func(r *testRun) {
			r.closeEarly(7, 9)
			r.delayNode(3, 69.5)
		}},
		"slow finality after a partition": {promise: 4, detail: "held no decision", scenario: partitionScenario, damage: func(r *testRun) {
			r.addFault(getTestTime(2, 5), getTestTime(2, 100), 3)
			r.delayNode(3, 161)
		}},
		"minority finalizes": {promise: 4, detail: "nodes 3 finalized the round while cut off", scenario: partitionScenario, damage: func(r *testRun) {
			r.addFault(getTestTime(2, 5), getTestTime(2, 100), 3)
		}},
		"late update accepted": {promise: 4, detail: "published 1.0s after the last deadline", damage: func(r *testRun) {
			r.findEntry(KindPublish, 5, 2).Time = getTestTime(2, 11)
		}},
		"barely late update accepted": {promise: 4, detail: "published 0.3s after the last deadline", damage: func(r *testRun) {
			r.findEntry(KindPublish, 5, 2).Time = getTestTime(2, 10.3)
		}},
		"unfinished round": {promise: 4, detail: "the round did not finish", damage: func(r *testRun) {
			r.deleteEntries(func(entry Entry) bool { return entry.Round == 4 })
		}},
		"node without the last model": {promise: 4, detail: "nodes 2 were connected and did not obtain", damage: func(r *testRun) {
			r.deleteEntries(func(entry Entry) bool { return entry.Kind == KindModel && entry.Node == 2 && entry.Round == 4 })
		}},

		"honest update excluded": {detail: "5 of 6 timely honest updates", edits: excludeLab(certificate.Rejected)},
		"update excluded just before an early closing": {detail: "5 of 6 timely", edits: excludeLab(certificate.Rejected), damage: func(r *testRun) {
			r.closeEarly(6.1, 9)
		}},
		"update rejected after a publish at the deadline": {detail: "labs 5, the first as rejected", edits: excludeLab(certificate.Rejected), damage: func(r *testRun) {
			r.findEntry(KindPublish, 5, 2).Time = getTestTime(2, 9.9)
		}},
		"idle adversary":       {detail: "adversary 1 (equivocate on nodes 5) never acted", scenario: equivocatorScenario},
		"idle fault":           {detail: "fault 1 (partition on nodes 3) never acted", scenario: partitionScenario},
		"idle change":          {detail: "0 of 1 changes", scenario: "[[change]]\nround = 2\nremove = '5'"},
		"unmet expectation":    {detail: `lab 5 is "accept", expected "exclude"`, scenario: "[[expect]]\nnodes = '5'\noutcome = 'exclude'"},
		"late lab is not told": {detail: `lab 5 is "missing", expected "late"`, scenario: "[[expect]]\nnodes = '5'\nrounds = '2'\noutcome = 'late'", edits: excludeLab(certificate.Missing)},
		"refused update accepted": {promise: 4, detail: "was told that it was late", damage: func(r *testRun) {
			*r.findEntry(KindPublish, 5, 2) = Entry{Time: getTestTime(2, 11), Kind: KindRefusal, Node: 5, Round: 2, Error: "late"}
		}},
		"slow recovery from a split": {detail: "took 17.0s", scenario: partitionScenario, damage: func(r *testRun) {
			r.addFault(getTestTime(1, 50), getTestTime(2, 0), 2, 3)
		}},
		"crash": {detail: "node 2 failed: panic", damage: func(r *testRun) {
			r.add(Entry{Time: getTestTime(4, 50), Kind: KindExit, Node: 2, Error: "panic"})
		}},
		"slow recovery": {detail: "took 11.0s", scenario: partitionScenario, damage: func(r *testRun) {
			r.addFault(getTestTime(2, 5), getTestTime(2, 100), 3)
			r.delayNode(3, 111)
		}},
		"unknown message type": {detail: "of no known type", damage: func(r *testRun) {
			r.add(Entry{Time: 3, Kind: KindTrace, Trace: []TraceRow{{Type: "gossip." + TraceUnrecognized, IsNeighbor: true}}})
		}},
		"payload to a non-neighbour": {detail: "not neighbours", damage: func(r *testRun) {
			r.add(Entry{Time: 3, Kind: KindTrace, Trace: []TraceRow{{Type: "payload.chunks"}}})
		}},
		"every update late": {detail: "0 of 24 updates were accepted", edits: excludeAllLabs(), damage: func(r *testRun) {
			r.deleteEntries(func(entry Entry) bool { return entry.Kind == KindPublish })
		}},
		"missing records": {detail: "no record covers nodes 0-1", damage: func(r *testRun) { r.entries[0].Run.Nodes = []int{2, 3, 4, 5} }},
	} {
		t.Run(name, func(t *testing.T) {
			run := newTestRun(t, test.scenario, test.edits)
			if test.damage != nil {
				test.damage(run)
			}
			report := run.buildReport()
			if test.detail == "" && (len(report.Violations) > 0 || report.RecomputedRounds != testRoundCount) {
				t.Fatalf("got %v with %d recomputed rounds, expected no violation", report.Violations, report.RecomputedRounds)
			}
			isExpected := func(v Violation) bool { return v.Promise == test.promise && strings.Contains(v.Detail, test.detail) }
			if test.detail != "" && !slices.ContainsFunc(report.Violations, isExpected) {
				t.Errorf("got %v, expected a violation of promise %d with %q", report.Violations, test.promise, test.detail)
			}
		})
	}
}

// The added lab has been up since the start of the run, and publishes nothing in round 2.
func TestFirstCatchUpExcusesAnAddedLabOnlyInItsFirstRound(t *testing.T) {
	run := newTestRun(t, "[[publish]]\nadvised = true", testEdits{})
	limit := getTestTime(2, 10)
	for _, test := range []struct {
		opening, firstOpening Time
		expected              string
	}{
		{getTestTime(2, 6), getTestTime(2, 6), LabDisconnected},
		{getTestTime(2, 4), getTestTime(2, 4), LabLost},
		{getTestTime(2, 6), getTestTime(1, 6), LabLost},
		{0, getTestTime(4, 0), LabLost},
	} {
		h := New(run.scenario, run.Config)
		h.nodes = append(h.nodes, nodeHistory{firstOpening: test.firstOpening})
		decision := certificate.DecisionEntry{Participant: testLabCount}
		if result := h.classifyExclusion(2, decision, &nodeRound{open: test.opening}, getTestTime(2, 0), limit, limit); result != test.expected {
			t.Errorf("%+v: the result is %q", test, result)
		}
	}
}

func TestFragmentedModelsAreRecomputed(t *testing.T) {
	const settings = "genesis = {fragment_count = 3, result_bits = 2}"
	if report := newTestRun(t, settings, testEdits{}).buildReport(); len(report.Violations) > 0 || report.RecomputedRounds != testRoundCount {
		t.Errorf("got %v with %d recomputed rounds, expected no violation", report.Violations, report.RecomputedRounds)
	}
	roundCount := 0
	report := newTestRun(t, settings, testEdits{editInput: func(input *reference.Round) {
		if roundCount++; roundCount == 3 {
			input.Updates = input.Updates[1:]
		}
	}}).buildReport()
	if len(report.Violations) != 1 || report.Violations[0].Promise != PromiseEqualModels || report.RecomputedRounds != 2 {
		t.Errorf("got %v with %d recomputed rounds, expected a wrong model in round 3", report.Violations, report.RecomputedRounds)
	}
}

func TestReportFigures(t *testing.T) {
	run := newTestRun(t, partitionScenario+"[[publish]]\nnodes = '5'\nrounds = '3'\nskip = true",
		testEdits{values: map[[2]int]certificate.Value{{3, 5}: {Kind: certificate.Missing}}})
	run.deleteEntries(func(entry Entry) bool { return entry.Kind == KindPublish && entry.Node == 5 && entry.Round == 3 })
	run.addFault(getTestTime(2, 5), getTestTime(2, 100), 3)
	run.delayNode(3, 102)
	report := run.buildReport()
	for name, test := range map[string]struct{ actual, expected any }{
		"sync from the last publish":       {report.Rounds[0].SyncSeconds, Distribution{8, 11, 11, 11}},
		"sync with an absent lab":          {report.Rounds[2].SyncSeconds, Distribution{9, 12, 12, 12}},
		"model from the deadline":          {report.Rounds[2].DeadlineToModelSeconds, Distribution{4, 7, 7, 7}},
		"sync without the cut-off node":    {report.Rounds[1].FullSyncSeconds, Distribution{7, 8, 8, 8}},
		"finality":                         {report.Rounds[0].FinalitySeconds, Distribution{3, 6, 6, 6}},
		"payload bytes of the full nodes":  {report.Rounds[0].PayloadBytesReceived, Distribution{200, 400, 400, 400}},
		"all bytes of the light nodes":     {report.Rounds[0].LightBytesReceived, Distribution{501, 601, 601, 601}},
		"peak RSS":                         {report.PeakRSSBytes, Distribution{3, 6, 6, 6}},
		"recovery":                         {*report.Faults[0].RecoverySeconds, 2.0},
		"timely updates without a skipper": {report.Rounds[2].TimelyHonestCount, 5},
		"violation count":                  {len(report.Violations), 0},
	} {
		if test.actual != test.expected {
			t.Errorf("%s is %v, expected %v", name, test.actual, test.expected)
		}
	}
}

// An equivocator that is frozen can send its second header only after it wakes.
func TestPunishmentIsDueTwoRoundsAfterAnEquivocatorReturns(t *testing.T) {
	const scenarioText = "[[adversary]]\nkind = 'equivocate'\nnodes = '5'\nrounds = '1'\n[[fault]]\nkind = 'pause'\nnodes = '5'\nround = 2\nduration = '1s'\n"
	for _, test := range []struct {
		start, end Time
		isDue      bool
	}{
		{getTestTime(1, 7), getTestTime(3, 1), false},
		{getTestTime(1, 7), getTestTime(2, 1), true},
		{getTestTime(1, 9), getTestTime(3, 1), true}, // The second header was sent before.
	} {
		run := newTestRun(t, scenarioText, testEdits{})
		run.addSecondPublish(5, 1)
		run.addFault(test.start, test.end, 5)
		if violations := run.buildReport().Violations; strings.Contains(fmt.Sprint(violations), "was not punished") != test.isDue {
			t.Errorf("%+v: the violations are %v", test, violations)
		}
	}
}

func TestReadRecordMarksNodesOfDeadLauncherAsKilled(t *testing.T) {
	var record bytes.Buffer
	encoder, run := json.NewEncoder(&record), &Run{Nodes: []int{7}}
	_ = encoder.Encode(Entry{Time: 1, Kind: KindRun, Run: run})
	_ = encoder.Encode(Entry{Time: 2, Kind: KindOpen})
	record.WriteString("{\"time\": 3, \"ki\x00\x00\n")
	_ = encoder.Encode(Entry{Time: 9, Kind: KindRun, Run: run})
	_ = encoder.Encode(Entry{Time: 10, Kind: KindEnd})
	entries, err := ReadRecord(&record)
	if err != nil || len(entries) != 5 || entries[2].Kind != KindExit || entries[2].Node != 7 || entries[2].Time != 2 {
		t.Errorf("ReadRecord returned %+v and %v, expected an exit of node 7 at time 2 as the third of five entries", entries, err)
	}
}

func FuzzCheckRecord(f *testing.F) {
	f.Add(`{"time":5,"kind":"fault_start","node":1,"round":2}` + "\n" + `{"time":6,"kind":"model","node":3,"round":9}`)
	f.Add(`{"time":5,"kind":"document","round":5,"document":{"decisions":[{"participant":99,"outcome":"accept"}]}}`)
	f.Fuzz(func(t *testing.T, text string) {
		run := newTestRun(t, partitionScenario, testEdits{})
		extraEntries, err := ReadRecord(strings.NewReader(text))
		if err != nil {
			t.Fatal(err)
		}
		history := New(run.scenario, run.Config)
		for _, entry := range append(extraEntries, run.entries...) {
			_ = history.Add(entry)
		}
		if report := history.BuildReport(run.weights); len(report.Rounds) > testRoundCount {
			t.Errorf("the report has %d rounds, expected at most %d", len(report.Rounds), testRoundCount)
		}
	})
}
