package simulation

import (
	"fmt"
	"testing"
)

// An update of 70 MB takes 5.1 s, and the aggregate of 133 MB 4.3 s. The early table of rounds 2 and 3 is wrong, and in
// round 4 a full node announces wrong results.
func TestLabsDownloadTheAggregateWhileTheyUpload(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates four rounds of 500M parameters")
	}
	const uploadSeconds, downloadSeconds = 5.1, 4.3
	report, err := simulateText(t.Context(), `
		labs = 12
		full_nodes = 4
		rounds = 4
		genesis = {round_period = "60s", link_mbit = 10000, fragment_count = 2, update_bits = 1, result_bits = 2}
		model = {parameters = 1_000_000_000, trainer = "synthetic"}
		host = [{nodes = "full", weight = 0}]
		link = [
		  {round_trip = "60ms", upload_mbit = 10000, download_mbit = 10000},
		  {nodes = "light", upload_mbit = 110, download_mbit = 250, inbound = false},
		]
		publish = [{advised = true}, {nodes = "full", skip = true}]
		adversary = [
		  {kind = "malformed", nodes = "10", rounds = "2"},
		  {kind = "withhold_piece", nodes = "11", rounds = "3"},
		  {kind = "wrong_model", nodes = "1", rounds = "4"},
		]`, nil)
	if err != nil || len(report.Violations) > 0 {
		t.Fatalf("got the error %v and the report %+v, expected no violation", err, report)
	}
	for index, limit := range []float64{uploadSeconds + downloadSeconds - 1, uploadSeconds + downloadSeconds + 2} {
		if seconds := report.Rounds[index].SyncSeconds.Max; seconds > limit {
			t.Errorf("round %d takes %.1f s, expected at most %.1f s", index+1, seconds, limit)
		}
	}
}

// The lab is two rounds behind, so each of its steps starts while it still writes the previous fragment.
func TestLabReplaysLargeAggregatesAfterAPause(t *testing.T) {
	report, err := simulateText(t.Context(), `
		labs = 5
		full_nodes = 4
		rounds = 4
		genesis = {round_period = "10s", stripes = 4, fragment_count = 2, update_bits = 1, result_bits = 2}
		model = {parameters = 100_000_000, trainer = "synthetic"}
		fault = [{kind = "pause", nodes = "4", round = 1, offset = "1s", duration = "25s"}]
		link = [{round_trip = "20ms"}]
		publish = [{advised = true}]`, nil)
	if err != nil || len(report.Violations) > 0 {
		t.Errorf("got the error %v and the report %+v, expected no violation", err, report)
	}
}

// The checkpoint of 4 GB takes the lab's link 160 s. The power loss comes before its first fragment is complete.
func TestJoinerResumesItsDownloadAndIsNotAwaited(t *testing.T) {
	report, err := simulateText(t.Context(), `
		labs = 7
		full_nodes = 4
		rounds = 10
		genesis = {round_period = "30s", fragment_count = 2, update_bits = 1, result_bits = 2}
		model = {parameters = 500_000_000, trainer = "synthetic"}
		host = [{nodes = "full", weight = 0}]
		link = [{round_trip = "20ms", upload_mbit = 1000, download_mbit = 1000}, {nodes = "light", upload_mbit = 110, download_mbit = 200}]
		publish = [{advised = true}, {nodes = "full", skip = true}]
		fault = [
		  {kind = "kill", nodes = "6", round = 1, offset = "1s", disk = "empty"},
		  {kind = "power_loss", nodes = "6", round = 3, offset = "10s"},
		]
		expect = [{nodes = "6", rounds = "9-", outcome = "accept"}]`, nil)
	if err != nil || len(report.Violations) > 0 {
		t.Fatalf("got the error %v and the report %+v, expected no violation", err, report)
	}
	for _, round := range report.Rounds[1:] {
		if round.DeadlineWaitSeconds > 0.5 {
			t.Errorf("round %d waits %.1f s for its deadline, expected that it closes with the last header", round.Round, round.DeadlineWaitSeconds)
		}
	}
	// The power loss ends the recovery from the first fault.
	if seconds := *report.Faults[0].RecoverySeconds + *report.Faults[1].RecoverySeconds; seconds > 185 {
		t.Errorf("the lab has its model after %.0f s, expected at most 185 s", seconds)
	}
}

// formatEarlyJoinerScenario has a partition that makes the download of lab %[2]d seem to need over a period. It ends a minute before the
// deadline of round 2. See journal/bugs/bug-absence-closes-a-round-on-its-lab.md.
func formatEarlyJoinerScenario(fullNodeCount int, furtherFault string) string {
	return fmt.Sprintf(`
		labs = %[1]d
		full_nodes = %[2]d
		rounds = 2
		genesis = {round_period = "2m", fragment_count = 2, update_bits = 1, result_bits = 2}
		model = {parameters = 500_000_000, trainer = "synthetic"}
		host = [{nodes = "full", weight = 0}]
		link = [{round_trip = "20ms", upload_mbit = 1000, download_mbit = 1000}]
		publish = [{median = "90s"}, {nodes = "%[2]d", before_deadline = "10s", median = "0s"}, {nodes = "full", skip = true}]
		fault = [
		  {kind = "kill", nodes = "%[2]d", round = 1, offset = "104s", duration = "1s", disk = "empty"},
		  {kind = "partition", nodes = "%[2]d", round = 1, offset = "111s", duration = "40s"},
		  `+furtherFault+`
		]
		expect = [{nodes = "%[2]d", rounds = "2", outcome = "accept"}]`, fullNodeCount+3, fullNodeCount)
}

func TestJoinerThatFinishesEarlyWithdrawsItsAbsence(t *testing.T) {
	for _, fullNodeCount := range []int{4, 22} {
		requireNoViolation(t, formatEarlyJoinerScenario(fullNodeCount, ""))
	}
}

// The process that opens round 2 is not the one that has announced the absence, and registers another session.
func TestJoinerThatRestartsAfterItsAbsenceIsAwaited(t *testing.T) {
	for _, fullNodeCount := range []int{4, 22} {
		for _, kind := range []string{"stop", "kill"} {
			requireNoViolation(t, formatEarlyJoinerScenario(fullNodeCount, `{kind = "`+kind+`", nodes = "%[2]d", round = 2, offset = "40s", duration = "1s"},`))
		}
	}
}
