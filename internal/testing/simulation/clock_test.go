package simulation

import (
	"flag"
	"math"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

var clockSeedCount = flag.Uint64("clock-seeds", 3, "number of seeds of each scenario of TestClockScenarios")

// maxDecisionDelay bounds the time from the deadline to the decision in frozen-*.toml, in which the keys of the frozen labs time out.
const maxDecisionDelay = 12 * time.Second

// Restarts and outages within the fault bound cost no connected lab its update, and move no deadline.
func TestClockScenarios(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	paths, _ := filepath.Glob("../../../scenarios/clock/*.toml")
	if len(paths) == 0 {
		t.Fatal("no scenario file is found")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			var maxShift, maxDelay float64
			for seed := uint64(1); seed <= *clockSeedCount; seed++ {
				for _, round := range simulateClockScenario(t, path, seed).Rounds {
					if lost, isListed := round.HonestLabs[history.LabLost]; isListed {
						t.Errorf("seed %d: labs %v lose round %d", seed, lost, round.Round)
					}
					// The timer of round 1 waits for a quorum's online notes.
					if maxDelay = max(maxDelay, round.DeadlineToDecisionSeconds.Max); round.Round > 1 {
						maxShift = max(maxShift, math.Abs(round.DeadlineShiftSeconds))
					}
				}
			}
			t.Logf("deadlines move by at most %.2f s; the slowest decision takes %.1f s", maxShift, maxDelay)
			if maxShift >= maxDeadlineShift.Seconds() {
				t.Errorf("a deadline moves by %.2f s, the limit is %v", maxShift, maxDeadlineShift)
			}
			if strings.HasPrefix(filepath.Base(path), "frozen-") && maxDelay > maxDecisionDelay.Seconds() {
				t.Errorf("a decision takes %.1f s, the limit is %v", maxDelay, maxDecisionDelay)
			}
		})
	}
}

func simulateClockScenario(t *testing.T, path string, seed uint64) *history.Report {
	s, err := scenario.Load(path, scenario.Overrides{Seed: &seed})
	if err != nil {
		t.Fatal(err)
	}
	report, err := RunScenario(t.Context(), s, nil)
	if err != nil {
		t.Fatal(err)
	}
	if len(report.Violations) > 0 || uint64(len(report.Rounds)) != s.Rounds {
		t.Errorf("seed %d: %d of %d rounds, with violations %v", seed, len(report.Rounds), s.Rounds, report.Violations)
	}
	return report
}

// Round 2 exceeds the certificate timeout, and every quorum needs the slow node 3. See journal/bugs/bug-long-round-holds-back-trainers.md.
func TestLongRoundCostsNoUpdateOfTheNext(t *testing.T) {
	report := parseScenarioRun(t, `
labs = 4
rounds = 3
genesis = {round_period = "20s"}
host = [{false_refusal_rate = 0.0}]
link = [{round_trip = "175ms"}, {nodes = "3", round_trip = "1600ms"}]
publish = [{advised = true}]
fault = [{kind = "kill", nodes = "0", round = 2, offset = "2s"}, {kind = "pause", nodes = "1", round = 2, offset = "2s", duration = "38s"}]
`).run(t.Context())
	if labs := report.Rounds[2].HonestLabs; labs[history.LabAccepted].String() != "1-3" {
		t.Errorf("round 3 has %v, expected labs 1-3 accepted", labs)
	}
}
