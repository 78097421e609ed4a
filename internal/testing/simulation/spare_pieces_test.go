package simulation

import "testing"

// The cautious first advice leaves the links idle for 17 s of round 1, in which nodes would fetch any spare pieces.
// See journal/bugs/bug-uneven-links-fetch-spare-pieces.md.
func TestUnevenLinksFetchNoSparePiecesWithoutAFault(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 110 full nodes")
	}
	t.Parallel()
	report := parseScenarioRun(t, `
		rounds = 2
		labs = 110
		genesis = {round_period = "1m", holder_warmup_rounds = 0}
		model = {parameters = 250_000, trainer = "synthetic"}
		link = [{upload_mbit = 4, download_mbit = 4, sigma = 0.3, round_trip = "100ms"}]
		publish = [{advised = true}, {nodes = "0", skip = true}]`).run(t.Context())
	if len(report.Violations) > 0 || len(report.Rounds) != 2 {
		t.Fatalf("the report has %d rounds, expected 2, and the violations %v", len(report.Rounds), report.Violations)
	}
	for _, round := range report.Rounds {
		if share := round.PayloadBytesReceived.P50 / float64(round.TimelyHonestCount*round.UpdateBytes); share >= 0.5 {
			t.Errorf("in round %d the median node receives %.2f of all updates' bytes, with a lead of %.1f s, expected under 0.5", round.Round, share, round.DeadlineWaitSeconds)
		}
	}
}
