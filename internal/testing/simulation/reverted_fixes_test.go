package simulation

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/mutant"
)

// revertedFixes bring back faults that a release has had. Each is an edit of files under internal/protocol, for
// which TestScenarioSeeds must report a violation within 2,000 seeds.
var revertedFixes = []struct {
	name, violation string
	// fullNodeCount is "0" if the fault exists at the sizes that a seed draws.
	fullNodeCount string
	// containing saves the time of the seeds that lack the fault's cause.
	containing string
	edits      [][3]string
}{
	{"f+1 refusals end the wait for an update", "fairness", "0", "early_cut", [][3]string{
		{"consensus/resolution.go", "t.auditRefusalCounts[index].AtLeast((creatorCount+1)/2)", "t.refusalCounts[index].AtLeast(t.config.FaultBound()+1)"},
	}},
	{"a late key delays the refusal of other updates", "delay", "16", "stagger_keys", [][3]string{
		{"straggler/straggler.go", "w.state = Resumed", "w.state = Arriving"},
	}},
	{"a malformed piece waits for a timeout", "delay", "0", "malformed", [][3]string{{"consensus/resolution.go", " | t.findMalformed(index)", ""}}},
	{"a restart begins a new timer", "deadline|fairness", "0", "'stop'", [][3]string{
		{"roundclock/clock.go", "; len(c.sorted) > faultBound {\n\t\tc.deadline", "; len(c.sorted) > faultBound && c.basis != Estimated {\n\t\tc.deadline"},
		{"replica/timer.go", "\tr.resumeTimer()\n", ""},
	}},
	{"a node that sees a closing late keeps a late deadline", "fairness", "0", "'(pause|partition)'", [][3]string{
		{"roundclock/clock.go", "; len(c.sorted) > faultBound {\n\t\tc.deadline", "; len(c.sorted) > faultBound && (c.basis == Estimated || !c.deadline.IsSet()) {\n\t\tc.deadline"},
		{"roundclock/clock.go", "c.continuity != continuous && c.round.Number > 1", "basis == Estimated && c.round.Config.AcceptsUpdates()"},
		{"roundclock/closing.go", "MinTrainingTime()), c.basis", "MinTrainingTime()), Observed"},
	}},
}

// revertedLoadFixes are like revertedFixes, but need more load than TestScenarioSeeds draws. The test testName, which
// runs the scenarios of drawSeed, must report a violation of fairness within 64 seeds.
var revertedLoadFixes = []struct {
	name, testName string
	drawSeed       func(seed uint64) *drawnScenario
	edits          [][3]string
}{
	{"a burst of events is admitted before a later header", "TestEventFloodSeeds", drawEventFloodScenario, [][3]string{
		{"dag/admission_limit.go", "return p.sequence > account.chargedHeight", "return false"},
		{"dag/backlog.go", "max(b.nextTurns[creator]-b.firstTurn, 0)", "len(b.turns)"},
		{"dag/postponed.go", "if !b.buffer.isPremature(creator, sequence) {", "if true {"},
		{"dag/queued_headers.go", "g.registerStandaloneHeader(headers[index])", ""},
		// The push of a header and its fast repair near the deadline also keep it timely.
		{"gossip/round.go", "event); isPushed {", "event); isPushed && false {"},
		{"gossip/route.go", "if !r.isNearDeadline() {", "if true {"},
		{"gossip/route.go", "r.requestFromAllClaimants(pending) || ", ""},
	}},
	{"holders wait for the first copies behind a slow uplink", "TestSlowUplinkSeeds", drawSlowUplinkScenario, [][3]string{
		{"dispersal/source.go", "\td.markBottlenecks()\n\td.hedgeRequests(now)\n", ""},
		{"dispersal/publication.go", "\t\tpub.markSlowReceivers()\n", ""},
	}},
}

func TestMutantsOfFixesAreCaught(t *testing.T) {
	for _, fix := range revertedFixes {
		match := buildMutant(fix.name, fix.edits).Check(t, buildViolationPattern(fix.violation), "-timeout", "0", "-run", "TestScenarioSeeds$", ".",
			"-seeds", "2000", "-full-nodes", fix.fullNodeCount, "-containing", fix.containing, "-max-failures", "1")
		if match != "" {
			requireSeedPasses(t, match[strings.LastIndex(match, "replay with"):], drawScenario)
		}
	}
	for _, fix := range revertedLoadFixes {
		match := buildMutant(fix.name, fix.edits).Check(t, buildViolationPattern("fairness"), "-timeout", "0", "-run", fix.testName+"$", ".",
			"-seeds", "64", "-max-failures", "1")
		if match != "" {
			requireSeedPasses(t, match[strings.LastIndex(match, "replay with"):], func(seed uint64, _ int) *drawnScenario { return fix.drawSeed(seed) })
		}
	}
}

// buildMutant takes each of protocolEdits as a file under internal/protocol, its original text and the replacement.
func buildMutant(name string, protocolEdits [][3]string) mutant.Mutant {
	var edits []mutant.Edit
	for _, edit := range protocolEdits {
		edits = append(edits, mutant.Edit{File: "../../protocol/" + edit[0], Original: edit[1], Replacement: edit[2]})
	}
	return mutant.Mutant{Name: name, File: edits[0].File, Original: edits[0].Original, Replacement: edits[0].Replacement, FurtherEdits: edits[1:]}
}

// buildViolationPattern returns a regular expression for the output of runSeeds from a violation to its replay line.
func buildViolationPattern(violation string) string {
	return "violation: (.*\n)*?.*(" + violation + "): (.*\n)+? *replay with .*"
}

// requireSeedPasses shows that a seed has failed because of the mutant.
func requireSeedPasses(t *testing.T, replayLine string, drawSeed func(seed uint64, fullNodeCount int) *drawnScenario) {
	var seed uint64
	var nodeCount int
	if _, err := fmt.Sscanf(replayLine, "replay with -first-seed %d -seeds 1 -full-nodes %d", &seed, &nodeCount); err != nil {
		t.Fatalf("parse %q: %v", replayLine, err)
	}
	if _, err := drawSeed(seed, nodeCount).check(t.Context(), nil); err != nil {
		t.Errorf("seed %d also fails without the mutant: %v", seed, err)
	}
}

// Each mutant loses the update of a connected lab that publishes as advised, and only the history checker can notice it.
func TestMutantsThatLoseAnAdvisedUpdateFailTheChecker(t *testing.T) {
	for reason, edit := range map[string][3]string{
		"missing":  {"replica/describe.go", "status.PublishLead = r.getPublishLead()", "status.PublishLead = 1"},
		"rejected": {"dispersal/send_window.go", "return w.getLoad(p) <=", "return w.Self != 8 && w.getLoad(p) <="},
	} {
		buildMutant("an advised update is "+reason, [][3]string{edit}).Check(t, "lost were those of labs [-,0-9]+, the first as "+reason,
			"-run", "TestAdvisedLabsSatisfyTheChecker$", ".")
	}
}

func TestAdvisedLabsSatisfyTheChecker(t *testing.T) {
	report := parseScenarioRun(t, `
labs = 9
full_nodes = 7
rounds = 1
link = [{round_trip = "100ms"}]
publish = [{median = "1s"}, {nodes = "7", skip = true}, {nodes = "8", advised = true, median = "0s"}]
`).run(t.Context())
	if len(report.Violations) > 0 {
		t.Error(report.Violations)
	}
}
