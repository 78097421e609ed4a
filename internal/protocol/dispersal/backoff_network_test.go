package dispersal_test

import (
	"fmt"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// See journal/bugs/bug-withholding-receivers-multiply-an-upload.md.
func TestWithholdingReceiversCostASlowLabNoUpdateAndNoBackoff(t *testing.T) {
	const format = `
seed = %d
labs = 8
full_nodes = 7
genesis = {round_period = %q, stripes = %d}
model = {parameters = %d, trainer = "synthetic"}
publish = [{median = "1s"}, {nodes = "light", advised = true, median = "0s"}]
host = [{false_refusal_rate = 0.0}, {nodes = "light", neighbors = "1-2"}]
link = [{upload_mbit = 1000, download_mbit = 1000, round_trip = "300ms"}, {nodes = "light", upload_mbit = 1, inbound = false}]
adversary = [{kind = %q, nodes = "1-2"}]
`
	for _, test := range []struct{ name, text, failurePattern string }{
		{"update", fmt.Sprintf(format, 307, "3m", 4, 17_252_396, "fetch_only"), "lost were those of labs 7, the first as rejected"},
		{"backoff", fmt.Sprintf(format, 310, "1m", 2, 3_833_865, "silent"), "does not await honest lab 7"},
	} {
		t.Run(test.name, func(t *testing.T) {
			knownbug.ExpectFailure(t, test.failurePattern, func(t *testing.T) {
				if report := simulateScenario(t, 2, test.text); len(report.Violations) > 0 {
					t.Errorf("the violations are %v, expected none", report.Violations)
				}
			})
		})
	}
}

// See journal/bugs/bug-false-progress-holds-rounds-without-a-backoff.md.
func TestFalseProgressHoldsAtMostOneRoundOfFive(t *testing.T) {
	const text = `
seed = 7
labs = 11
full_nodes = 7
genesis = {round_period = "2m"}
model = {parameters = 400_000, trainer = "synthetic"}
publish = [{advised = true}]
link = [{upload_mbit = 100, download_mbit = 100, round_trip = "60ms"}]
adversary = [{kind = "censor", nodes = "1,3", factor = 1, victims = "10"}, {kind = "borderline", nodes = "10"}]
`
	knownbug.ExpectFailure(t, "[2-5] rounds are held", func(t *testing.T) {
		heldCount := 0
		for _, round := range simulateScenario(t, 5, text).Rounds {
			if round.DeadlineToDecisionSeconds.Max > 40 {
				heldCount++
			}
		}
		if heldCount > 1 {
			t.Errorf("%d rounds are held for over 40 s, expected at most 1", heldCount)
		}
	})
}
