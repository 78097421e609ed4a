package dispersal_test

import (
	"fmt"
	"testing"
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
adversary = [{kind = %q, nodes = "1-2", factor = %d}]
`
	for name, test := range map[string]struct {
		text      string
		maxCopies float64
	}{
		"update":                     {fmt.Sprintf(format, 307, "3m", 4, 17_252_396, "fetch_only", 0), 1.25},
		"backoff":                    {fmt.Sprintf(format, 310, "1m", 2, 3_833_865, "silent", 0), 1.5},
		"false reports":              {fmt.Sprintf(format, 307, "3m", 4, 17_252_396, "fetch_only", 1), 1.5},
		"false reports and requests": {fmt.Sprintf(format, 310, "1m", 2, 3_833_865, "fetch_only", 2), 2},
	} {
		t.Run(name, func(t *testing.T) {
			report := simulateScenario(t, 2, test.text)
			requireAllAccepted(t, report)
			for _, round := range report.Rounds {
				if copies := round.LightBytesSent.Max / float64(round.UpdateBytes); copies > test.maxCopies {
					t.Errorf("the lab sends %.2f copies in round %d, expected at most %v", copies, round.Round, test.maxCopies)
				}
			}
		})
	}
}

// Five liars are half of the lab's neighbours. See journal/withholding-receivers.md.
func TestFalseReportsStarveNoCorrectHolder(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const text = `
seed = 305
labs = 17
full_nodes = 16
genesis = {round_period = "180s", stripes = 2}
model = {parameters = 45_395_009, trainer = "synthetic"}
publish = [{median = "1s"}, {nodes = "light", advised = true, median = "0s"}]
host = [{false_refusal_rate = 0.0}, {nodes = "light", neighbors = "1-5"}]
link = [{upload_mbit = 1000, download_mbit = 1000, round_trip = "30ms"}, {nodes = "light", upload_mbit = 3, inbound = false}]
adversary = [{kind = "fetch_only", nodes = "1-5", rounds = "2-", factor = 2}]
`
	requireAllAccepted(t, simulateScenario(t, 2, text))
}

// See journal/bugs/bug-false-progress-holds-rounds-without-a-backoff.md.
func TestFalseProgressHoldsOnlyTheTwoRoundsThatStartABackoff(t *testing.T) {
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
	// The audit splits so that the update stays unresolved only in some rounds.
	var heldRounds []uint64
	for _, round := range simulateScenario(t, 20, text).Rounds {
		if round.DeadlineToDecisionSeconds.Max > 15 {
			heldRounds = append(heldRounds, round.Round)
		}
	}
	if len(heldRounds) < 2 || len(heldRounds) > 3 || len(heldRounds) == 3 && heldRounds[2] <= heldRounds[1]+4 {
		t.Errorf("rounds %v are decided over 15 s after their deadline, expected two, and at most one more after a backoff of 4 rounds", heldRounds)
	}
}

// The transfer takes minutes, so substitutes start far over 15 s apart. See journal/bugs/bug-early-round-ends-before-substitutes-start.md.
func TestCensorsCostNoUpdateInAnEarlyRoundWithALongTransfer(t *testing.T) {
	const text = `
seed = 2
labs = 15
full_nodes = 7
holder_order = true
genesis = {round_period = "1h"}
model = {parameters = 4_000_000, trainer = "synthetic"}
publish = [{median = "1s"}]
link = [{upload_mbit = 0.5, download_mbit = 0.5, round_trip = "100ms"}]
adversary = [{kind = "censor", nodes = "0-1", victims = "7-9"}]
`
	if testing.Short() {
		t.Skip("slow test")
	}
	// These links are too slow for promise 4.
	for _, violation := range simulateScenario(t, 1, text).Violations {
		if violation.Promise != 4 {
			t.Errorf("%+v, expected no violation", violation)
		}
	}
}

// Two of 7 nodes refuse every update, so each needs the approval of a slow node. See journal/bugs/bug-faulty-refusals-end-the-wait-for-slow-nodes.md.
func TestFaultyRefusalsBesideSlowNodesCostNoUpdateAndNoBackoff(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const format = `
seed = %d
labs = 40
full_nodes = 7
genesis = {round_period = "2m", link_mbit = 1000}
model = {parameters = 40_000_000, trainer = "synthetic"}
publish = [{before_deadline = "4s"}]
host = [{false_refusal_rate = 0.0}, {nodes = "0-1", false_refusal_rate = 1.0}]
link = [{upload_mbit = 1000, download_mbit = 1000, round_trip = "100ms"}, {nodes = "2-3", download_mbit = 3.8}]
`
	// In seed 2 the slow nodes need longer than the grace period.
	for seed, minCount := range map[int]int{2: 25, 3: 40} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			report := simulateScenario(t, 2, fmt.Sprintf(format, seed))
			if len(report.Rounds) != 2 || report.Rounds[0].TimelyHonestAcceptedCount < minCount {
				t.Errorf("the violations are %v, expected 2 rounds and %d accepts in the first", report.Violations, minCount)
			}
		})
	}
}
