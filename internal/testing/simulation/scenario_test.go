package simulation

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/attack"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

func TestShortScenariosPass(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	paths, _ := filepath.Glob("../../../scenarios/short/*.toml")
	if len(paths) == 0 {
		t.Fatal("no scenario file is found")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			checkScenario(t, path, scenario.Overrides{})
			for seed := range uint64(20) {
				checkScenario(t, path, scenario.Overrides{Seed: &seed})
			}
			// Each of three fragments has the size for which the scenario's links and times were chosen.
			fragmented := loadScenario(t, path, scenario.Overrides{Settings: map[string]any{"fragment_count": 3, "result_bits": 2}})
			fragmented.Model.Parameters *= 3
			checkLoadedScenario(t, fragmented)
		})
	}
}

// The copiers sign their own headers, and publish in round 1 before their nodes have opened the payloads.
func TestCopiersActAndAreRejectedFromTheFirstRound(t *testing.T) {
	checkScenario(t, "../../../scenarios/audit/copiers.toml", scenario.Overrides{})
}

// Lab 10 gives the first of its two headers of round 2 to node 2 alone, which is cut off until the run ends.
func TestEquivocatorIsPunishedAlthoughItsReceiverIsCutOff(t *testing.T) {
	report, err := simulateText(t.Context(), `
		labs = 11
		full_nodes = 10
		rounds = 5
		adversary = [{kind = "equivocate", nodes = "10", rounds = "2", shares = [0.1, 0.9]}]
		fault = [{kind = "partition", nodes = "2", round = 1, trigger = "first_decision"}]
		expect = [{nodes = "10", rounds = "5", outcome = "banned"}]`, nil)
	if err != nil || len(report.Violations) > 0 {
		t.Errorf("got the error %v and the report %+v, expected no violation", err, report)
	}
}

// The round decides in time, and its aggregate then takes longer to the light node than the 210 s after which an idle run ends.
func TestSlowRoundIsNoStall(t *testing.T) {
	report, err := simulateText(t.Context(), `
		labs = 5
		full_nodes = 4
		rounds = 1
		genesis = {round_period = "2m"}
		model = {parameters = 40_000_000}
		link = [{nodes = "light", download_mbit = 0.6}]`, nil)
	if err != nil || len(report.Violations) > 0 || report.Rounds[0].LightSyncSeconds.Max < 210 {
		t.Errorf("got the error %v and the report %+v, expected no violation and a sync time over 210 s", err, report)
	}
}

func TestAdversaryScriptHasEveryKind(t *testing.T) {
	script, err := os.ReadFile("../../../scripts/run-adversaries.py")
	if err != nil {
		t.Fatal(err)
	}
	for _, kind := range slices.Concat(scenario.FullNodeAdversaryKinds, scenario.LabAdversaryKinds) {
		if !slices.Contains(attack.ListKinds(), kind) && !slices.Contains(strings.Fields(string(script)), kind) {
			t.Errorf("the script does not run the adversary %s", kind)
		}
	}
}

func loadScenario(t *testing.T, path string, overrides scenario.Overrides) *scenario.Scenario {
	s, err := scenario.Load(path, overrides)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func checkScenario(t *testing.T, path string, overrides scenario.Overrides) {
	checkLoadedScenario(t, loadScenario(t, path, overrides))
}

func checkLoadedScenario(t *testing.T, s *scenario.Scenario) {
	run, err := newScenarioRun(s, nil)
	if err != nil {
		t.Fatal(err)
	}
	// These scenarios have no link that excuses a late model.
	run.transferTimeout = 0
	if report := run.run(t.Context()); len(report.Violations) > 0 || uint64(len(report.Rounds)) != s.Rounds {
		t.Errorf("seed %d: %d of %d rounds, with violations %v", s.Seed, len(report.Rounds), s.Rounds, report.Violations)
	}
}
