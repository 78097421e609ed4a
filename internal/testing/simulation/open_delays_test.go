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

// See journal/bugs/bug-uneven-links-fetch-spare-pieces.md.
func TestUnevenLinksFetchNoSparePiecesWithoutAFault(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 110 full nodes")
	}
	t.Parallel()
	knownbug.ExpectFailure(t, `the median node receives [\d.]+ of all`, func(t *testing.T) {
		round := simulateLastRound(t, 2, `
			labs = 110
			genesis = {round_period = "1m", holder_warmup_rounds = 0}
			model = {parameters = 250_000, trainer = "synthetic"}
			link = [{upload_mbit = 4, download_mbit = 4, sigma = 0.3, round_trip = "100ms"}]
			publish = [{advised = true}, {nodes = "0", skip = true}]`)
		if share := round.PayloadBytesReceived.P50 / float64(round.TimelyHonestCount*round.UpdateBytes); share >= 0.5 {
			t.Errorf("the median node receives %.2f of all updates' bytes, with a lead of %.1f s, expected under 0.5", share, round.DeadlineWaitSeconds)
		}
	})
}
