package simulation

import (
	"fmt"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// simulateLastRound runs scenarioText, requires safety, and returns the report of round roundCount.
func simulateLastRound(t *testing.T, roundCount int, scenarioText string) history.RoundReport {
	report := parseScenarioRun(t, fmt.Sprintf("rounds = %d\n%s", roundCount, scenarioText)).run(t.Context())
	requireSafety(t, report)
	if len(report.Rounds) != roundCount {
		t.Fatalf("the report has %d rounds, expected %d", len(report.Rounds), roundCount)
	}
	return report.Rounds[roundCount-1]
}

// See journal/bugs/bug-dripping-lab-holds-a-round.md.
func TestDrippingLabDelaysItsFirstRoundLittle(t *testing.T) {
	knownbug.ExpectFailure(t, `the decision takes [\d.]+ s`, func(t *testing.T) {
		round := simulateLastRound(t, 1, `
			labs = 10
			full_nodes = 4
			genesis = {round_period = "2m"}
			model = {parameters = 4_000_000, trainer = "synthetic"}
			publish = [{before_deadline = "1s"}]
			adversary = [{kind = "drip", nodes = "9"}]`)
		if seconds := round.DeadlineToDecisionSeconds.P50; seconds > 10 {
			t.Errorf("the decision takes %.1f s after the deadline, expected at most 10 s", seconds)
		}
	})
}
