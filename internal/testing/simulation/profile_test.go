package simulation

import (
	"flag"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

var (
	scenarioPath = flag.String("scenario", "../../../scenarios/short/ordinary-day.toml", "scenario file of BenchmarkScenario")
)

// BenchmarkScenario measures, and with -cpuprofile profiles, the simulator itself.
func BenchmarkScenario(b *testing.B) {
	for b.Loop() {
		s, err := scenario.Load(*scenarioPath, scenario.Overrides{Rounds: new(uint64(1))})
		if err != nil {
			b.Fatal(err)
		}
		if _, err := RunScenario(b.Context(), s, nil); err != nil {
			b.Fatal(err)
		}
	}
}
