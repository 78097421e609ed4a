package simulation

import (
	"fmt"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/history"
)

func requireNoViolation(t *testing.T, scenarioText string) *history.Report {
	t.Helper()
	report, err := simulateText(t.Context(), scenarioText, nil)
	if err != nil {
		t.Fatal(err)
	}
	if len(report.Violations) > 0 {
		t.Fatalf("got the violations %v, expected none", report.Violations)
	}
	return report
}

// See journal/bugs/bug-late-model-after-lost-disk.md.
func TestModelIsTimelyAfterALostDiskOnALossyPath(t *testing.T) {
	t.Parallel()
	if _, err := drawScenario(1884, 0).check(t.Context(), nil); err != nil {
		t.Error(err)
	}
}

// f full nodes abstain in round 2. A slow one signs its model last, and fails with the only certificate.
// See journal/bugs/bug-disk-lost-at-the-opening-stalls.md.
func TestLastSignerThatLosesItsDiskStallsNoRound(t *testing.T) {
	t.Parallel()
	for _, faultBound := range []int{1, 2, 5} {
		for _, stripeCount := range []int{1, 4} {
			for _, disk := range []string{"empty", "old"} {
				report := requireNoViolation(t, fmt.Sprintf(`
					labs = %d
					rounds = 4
					genesis = {round_period = "1m", stripes = %d}
					model = {parameters = 100_000, trainer = "synthetic"}
					link = [{round_trip = "100ms"}]
					host = [{nodes = "0", fsync_delay = "500ms"}]
					publish = [{median = "30s"}]
					fault = [
					  {kind = "kill", nodes = "1-%d", round = 2, offset = "5s", duration = "1s", disk = %q},
					  {kind = "kill", nodes = "0", round = 2, trigger = "first_model", duration = "1s", disk = "empty"},
					]`, 3*faultBound+1, stripeCount, faultBound, disk))
				if len(report.Rounds) != 4 {
					t.Errorf("with f = %d, %d stripes and %s disks, %d of 4 rounds have finished", faultBound, stripeCount, disk, len(report.Rounds))
				}
			}
		}
	}
}

// See journal/bugs/bug-partition-postpones-abstention.md. The partition heals in round 5.
func TestOldDiskBehindALongPartitionCostsOnlyTheRoundOfTheHealing(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, `
		labs = 14
		full_nodes = 10
		rounds = 9
		genesis = {round_period = "1m", stripes = 4}
		model = {parameters = 20_000, trainer = "synthetic"}
		publish = [{advised = true}]
		expect = [{nodes = "12", rounds = "6-", outcome = "accept"}]
		fault = [
		  {kind = "kill", nodes = "12", round = 2, offset = "2s", duration = "1s", disk = "old"},
		  {kind = "partition", nodes = "12", round = 2, offset = "2500ms", duration = "200s"},
		]`)
}

// The checkpoint takes 128 s, or four rounds, and the power loss comes near its end.
func TestLabWithAnEmptyDiskResumesItsFragmentsAndDelaysNoRound(t *testing.T) {
	t.Parallel()
	const network = `
		labs = 8
		full_nodes = 4
		rounds = 16
		genesis = {round_period = "30s", fragment_count = 8, update_bits = 1, result_bits = 2}
		model = {parameters = 40_000_000, trainer = "synthetic"}
		link = [{round_trip = "100ms"}, {nodes = "7", download_mbit = 20, inbound = false}]
		publish = [{advised = true}]
		expect = [{nodes = "7", rounds = "12-", outcome = "accept"}]
		fault = [
		  {kind = "kill", nodes = "7", round = 3, offset = "5s", duration = "1s", disk = "empty"},
		  {kind = "power_loss", nodes = "7", round = 7, offset = "1s", duration = "1s"},
		]`
	report, err := simulateText(t.Context(), network, nil)
	if err != nil || len(report.Violations) > 0 {
		t.Fatalf("got the error %v and the report %+v, expected no violation", err, report)
	}
	for _, round := range report.Rounds[1:] {
		if seconds := round.DeadlineToModelSeconds.P50; seconds > report.Rounds[1].DeadlineToModelSeconds.P50+1 {
			t.Errorf("the median node holds the model of round %d %.1f s after the deadline", round.Round, seconds)
		}
	}
}

// The checkpoint takes 32 s, which is within promise 4 but lasts three rounds.
func TestJoinerIsNotLostWhileItsDownlinkCarriesTheCheckpoint(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, `
		labs = 7
		full_nodes = 4
		rounds = 9
		genesis = {round_period = "10s", link_mbit = 1000}
		model = {parameters = 10_000_000, trainer = "synthetic"}
		link = [{round_trip = "20ms", upload_mbit = 1000, download_mbit = 1000}, {nodes = "6", download_mbit = 20}]
		publish = [{advised = true}]
		fault = [{kind = "kill", nodes = "6", round = 2, offset = "1s", disk = "empty"}]
		expect = [{nodes = "6", rounds = "8-", outcome = "accept"}]`)
}
