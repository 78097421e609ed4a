package simulation

import (
	"encoding/json"
	"flag"
	"os"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

var (
	scenarioPath = flag.String("scenario", "../../../scenarios/short/ordinary-day.toml", "scenario file of BenchmarkScenario")
	reportPath   = flag.String("report", os.DevNull, "file to which BenchmarkScenario writes its report")
)

// BenchmarkScenario measures, and with -cpuprofile profiles, the simulator itself. An optimization must leave the report identical.
func BenchmarkScenario(b *testing.B) {
	for b.Loop() {
		s, err := scenario.Load(*scenarioPath, scenario.Overrides{})
		if err != nil {
			b.Fatal(err)
		}
		report, err := RunScenario(b.Context(), s, nil)
		if err != nil {
			b.Fatal(err)
		}
		encoding, err := json.MarshalIndent(report, "", "  ")
		if err != nil {
			b.Fatal(err)
		}
		if err := os.WriteFile(*reportPath, encoding, 0o600); err != nil {
			b.Fatal(err)
		}
	}
}
