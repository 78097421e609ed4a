package simulation

import (
	"path/filepath"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

func TestShortScenariosPass(t *testing.T) {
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
		})
	}
}

func checkScenario(t *testing.T, path string, overrides scenario.Overrides) {
	s, err := scenario.Load(path, overrides)
	if err != nil {
		t.Fatal(err)
	}
	report, err := RunScenario(t.Context(), s, nil)
	if err != nil {
		t.Fatal(err)
	}
	if len(report.Violations) > 0 || uint64(len(report.Rounds)) != s.Rounds {
		t.Errorf("seed %d: %d of %d rounds, with violations %v", s.Seed, len(report.Rounds), s.Rounds, report.Violations)
	}
}
