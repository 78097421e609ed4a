package dispersal_test

import (
	"fmt"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/history"
)

// An upload takes 12.5 s, and the lead is 20 s. See journal/bugs/bug-retries-delay-slow-upload.md.
func TestLightLabWithOneMbitThatPublishesAsAdvisedLosesNoUpdate(t *testing.T) {
	const text = `
labs = 17
full_nodes = 16
genesis = {round_period = "40s", stripes = 1}
model = {parameters = 4_000_000, trainer = "synthetic"}
publish = [{median = "1s"}, {nodes = "16", rounds = "2-", advised = true, median = "0s"}]
link = [{upload_mbit = 1000, download_mbit = 1000, round_trip = "20ms"}, {nodes = "16", upload_mbit = 1}]
`
	requireAllAccepted(t, simulateScenario(t, 2, text))
}

// The lead of 5 s is that for 12 Mbit/s, and the uplink has fallen to a sixth. See journal/bugs/bug-shared-uplink-loses-updates.md.
func TestFirstSlowUploadLosesNoUpdate(t *testing.T) {
	const text = `
labs = 5
full_nodes = 4
genesis = {round_period = "2m"}
model = {parameters = 10_000_000, trainer = "synthetic"}
publish = [{median = "1s"}, {nodes = "4", before_deadline = "5s", median = "0s"}]
link = [{upload_mbit = 1000, download_mbit = 1000, round_trip = "20ms"}, {nodes = "4", upload_mbit = 2}]
`
	requireAllAccepted(t, simulateScenario(t, 1, text))
}

// See journal/bugs/bug-large-updates-rejected.md.
func TestLongTransferLosesNoUpdateAndIsSentAboutOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates long transfers")
	}
	const format = `
labs = %d
full_nodes = 4
genesis = {round_period = "30m", link_mbit = %[3]v}
model = {parameters = %[2]d, trainer = "synthetic"}
publish = [{advised = true}]
link = [{upload_mbit = %[4]d, download_mbit = %[3]v, round_trip = "100ms"}, {nodes = "light", upload_mbit = 10, download_mbit = %[4]d, inbound = false}]
`
	simulateRound := func(t *testing.T, labCount, parameterCount int, holderMbit float64, otherMbit int) history.RoundReport {
		report := simulateScenario(t, 1, fmt.Sprintf(format, labCount, parameterCount, holderMbit, otherMbit))
		if len(report.Violations) > 0 || report.Rounds[0].TimelyHonestAcceptedCount != labCount {
			t.Fatalf("expected %d accepted updates; the violations are %v", labCount, report.Violations)
		}
		return report.Rounds[0]
	}
	t.Run("a chunk takes longer than every timeout", func(t *testing.T) {
		round := simulateRound(t, 10, 1_000_000_000, 200, 200)
		if copies := round.LightBytesSent.Max / float64(round.UpdateBytes); copies > 1.25 {
			t.Errorf("a lab sends %.2f copies, expected at most 1.25", copies)
		}
	})
	t.Run("the batches of verdicts outnumber the endorsing events", func(t *testing.T) { simulateRound(t, 120, 600_000, 0.4, 10) })
}

// Three quarters of an upload are done when the lab's connections close for 12 s. An outage that lasts beyond the deadline and the
// straggler timeout is late by definition. See journal/bugs/bug-redial-discards-upload.md.
func TestOutageCostsAnUpdateOnlyBeyondTheStragglerTimeout(t *testing.T) {
	const format = `
labs = 6
full_nodes = 4
genesis = {round_period = "2m", straggler_timeout = %q}
model = {parameters = 4_000_000, trainer = "synthetic"}
publish = [{median = "1s"}, {nodes = "4", before_deadline = %q, median = "0s"}, {nodes = "5", skip = true}]
link = [{upload_mbit = 1000, download_mbit = 1000, round_trip = "60ms"}, {nodes = "4", upload_mbit = 1.5}]
fault = [{kind = "kill", nodes = "4", round = 1, trigger = "publish", offset = "6500ms", duration = "12s"}]
`
	for _, test := range []struct{ timeout, lead, expectedReason string }{{"3s", "22s", ""}, {"3s", "8s", "rejected"}, {"20s", "18500ms", ""}, {"20s", "8s", ""}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			report := simulateScenario(t, 1, fmt.Sprintf(format, test.timeout, test.lead))
			if reason := string(report.Rounds[0].Decisions[4].Reason); reason != test.expectedReason || len(report.Violations) > 0 {
				t.Errorf("the reason is %q, expected %q; violations: %v", reason, test.expectedReason, report.Violations)
			}
		})
	}
}

// Until round 9 the labs publish in turn, so each measures the whole uplink. Then they all publish as advised, and so together.
// See journal/bugs/bug-shared-uplink-loses-updates.md.
func TestAdvisedLabsOnASharedUplinkLoseNoUpdate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const format = `
seed = %d
labs = %d
full_nodes = 4
genesis = {round_period = "2m"}
model = {parameters = %d, trainer = "synthetic"}
link = [{upload_mbit = 1000, download_mbit = 1000, round_trip = "100ms"}, {nodes = "light", upload_mbit = %v, shared_uplink = true, inbound = false}]
publish = [{median = "1s"}, {nodes = "3", skip = true}, %s{nodes = "light", rounds = "10-", advised = true, median = "0s"}]
`
	for seed, test := range []struct {
		labCount, parameterCount int
		mbit                     float64
	}{{3, 10_000_000, 12}, {3, 20_000_000, 12}, {2, 4_000_000, 2}, {4, 2_000_000, 2}, {6, 5_000_000, 6}, {6, 40_000_000, 100}, {5, 20_000_000, 20}, {8, 40_000_000, 50}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			turns := ""
			for index := range test.labCount {
				turns += fmt.Sprintf("{nodes = '%d', median = '%ds'}, ", 4+index, 1+7*index)
			}
			report := simulateScenario(t, 11, fmt.Sprintf(format, seed, 4+test.labCount, test.parameterCount, test.mbit, turns))
			requireAllAccepted(t, report)
			aloneSeconds := float64(report.Rounds[0].UpdateBytes) * 8 / test.mbit / 1e6
			if seconds := report.Rounds[9].PublishToDecisionSeconds.Max; seconds < float64(test.labCount)*aloneSeconds*0.9 {
				t.Errorf("round 10 takes %.1f s, expected the time of %d uploads of %.1f s", seconds, test.labCount, aloneSeconds)
			}
		})
	}
}
