package history

import (
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
)

func TestReportAccountsForEveryHonestLab(t *testing.T) {
	const advised = "[[publish]]\nadvised = true\n"
	refuse := func(r *testRun) {
		*r.findEntry(KindPublish, 5, 2) = Entry{Time: getTestTime(2, 30), Kind: KindRefusal, Node: 5, Round: 2, Error: "late"}
	}
	omitPublish := func(r *testRun) { r.findEntry(KindPublish, 5, 2).Kind = KindTrained }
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
		"advised lab is back in time": {advised + partitionScenario, []func(*testRun){refuse, func(r *testRun) {
			r.addFault(getTestTime(1, 50), getTestTime(1, 190), 5)
		}}, LabLost},
		"advised lab is cut off": {advised + partitionScenario, []func(*testRun){refuse, func(r *testRun) {
			r.addFault(getTestTime(1, 50), getTestTime(2, 5), 5)
		}}, LabDisconnected},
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
