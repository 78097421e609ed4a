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
	first := report.Rounds[0]
	if share := first.PayloadBytesReceived.P50 / float64(first.TimelyHonestCount*first.UpdateBytes); share >= 0.5 {
		t.Errorf("the median node receives %.2f of all updates' bytes, expected under 0.5", share)
	}
	if seconds := report.Rounds[1].DeadlineWaitSeconds; seconds > 6 {
		t.Errorf("the last lab publishes %.1f s before the deadline of round 2, expected at most 6 s", seconds)
	}
}
