package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// simulatePeriods returns the period of each round of 30 labs whose full nodes have links of mbit. All updates need 6.5 Mbit/s.
func simulatePeriods(t *testing.T, roundCount int, mbit float64, suffix string) []time.Duration {
	if testing.Short() {
		t.Skip("simulates 30 labs")
	}
	t.Parallel()
	r := parseScenarioRun(t, fmt.Sprintf(`
labs = 30
rounds = %d
genesis = {round_period = "2m", link_mbit = 250}
model = {parameters = 10_000_000, trainer = "synthetic"}
link = [{upload_mbit = %[2]g, download_mbit = %[2]g, round_trip = "100ms"}, {nodes = "light", upload_mbit = 25, download_mbit = 50, inbound = false}]
`, roundCount, mbit)+suffix)
	periods := make([]time.Duration, roundCount)
	r.handleEvent = func(n *node, event replica.Event) {
		r.recordEvent(n, event)
		if event.Kind == replica.EventOpen && event.Round <= uint64(roundCount) {
			periods[event.Round-1] = n.getStatus().Period
		}
	}
	requireSafety(t, r.run(t.Context()))
	if slices.Min(periods) == 0 {
		t.Fatalf("the periods are %v, expected that every round opens", periods)
	}
	return periods
}

// See journal/bugs/bug-period-grows-without-overload.md.
func TestOutagesRefusalsAndFaultyMembersKeepThePeriod(t *testing.T) {
	for name, suffix := range map[string]string{
		"outage of most labs": `full_nodes = 4
fault = [{kind = "partition", nodes = "10-29", round = 2, trigger = "publish", offset = "1s", duration = "400s"}]`,
		"outage of the quorum": `full_nodes = 4
fault = [{kind = "partition", nodes = "0-1", round = 2, trigger = "publish", offset = "20s", duration = "60s"}]`,
		"zero updates": `full_nodes = 4
adversary = [{kind = "zero", nodes = "4-29", rounds = "2-5"}]`,
		"dripping labs and silent holders": `full_nodes = 7
adversary = [{kind = "drip", nodes = "21-27", factor = 2}, {kind = "silent", nodes = "0-1"}]`,
	} {
		t.Run(name, func(t *testing.T) {
			if periods := simulatePeriods(t, 6, 14, "publish = [{advised = true}]\n"+suffix); slices.Max(periods) != 2*time.Minute {
				t.Errorf("the periods are %v, expected 2m each", periods)
			}
		})
	}
}

func TestPeriodReturnsWithinEightRoundsOfTheOverload(t *testing.T) {
	periods := simulatePeriods(t, 13, 5, `full_nodes = 4
publish = [{advised = true}, {nodes = "16-29", rounds = "5-", skip = true}]`)
	if periods[3] <= 2*time.Minute || periods[12] != 2*time.Minute {
		t.Errorf("the periods are %v, expected over 2m in round 4 and 2m in round 13", periods)
	}
}

// The aggregate of round 1 takes several periods on these links.
func TestPeriodGrowsOnLinksFarBelowTheNeed(t *testing.T) {
	if periods := simulatePeriods(t, 3, 1.2, "full_nodes = 4\npublish = [{advised = true}]"); periods[2] != 16*time.Minute {
		t.Errorf("the periods are %v, expected 16m in round 3", periods)
	}
}

// All that a node lacks fits into its request windows, so it sees no backlog.
func TestOverloadOfASmallNetworkLengthensThePeriod(t *testing.T) {
	for _, seed := range []int{1, 2, 3} {
		report := parseScenarioRun(t, fmt.Sprintf(`
seed = %d
labs = 8
full_nodes = 4
rounds = 5
genesis = {round_period = "10s", link_mbit = 1000}
model = {parameters = 1_000_000, trainer = "synthetic"}
publish = [{advised = true}]
link = [{upload_mbit = 1, download_mbit = 1, round_trip = "20ms"}, {nodes = "light", upload_mbit = 100, download_mbit = 100, inbound = false}]
`, seed)).run(t.Context())
		requireSafety(t, report)
		var acceptedCounts []int
		for _, round := range report.Rounds {
			acceptedCounts = append(acceptedCounts, round.TimelyHonestAcceptedCount)
		}
		if t.Log(acceptedCounts); len(acceptedCounts) != 5 || acceptedCounts[0] == 8 || slices.Min(acceptedCounts[3:]) < 8 {
			t.Errorf("seed %d: the rounds accept %v updates, expected a loss in round 1 and all 8 from round 4 on", seed, acceptedCounts)
		}
	}
}

// requireNoLastingLoss gives two of four full nodes links of slowMbit.
func requireNoLastingLoss(t *testing.T, slowMbit float64) {
	for _, seed := range []int{1, 2, 3} {
		report := parseScenarioRun(t, fmt.Sprintf(`
seed = %d
labs = 8
full_nodes = 4
rounds = 12
genesis = {round_period = "10s", link_mbit = 1000}
model = {parameters = 1_000_000, trainer = "synthetic"}
publish = [{advised = true}]
link = [{upload_mbit = 1000, download_mbit = 1000, round_trip = "20ms"}, {nodes = "0-1", upload_mbit = %[2]v, download_mbit = %[2]v}]
`, seed, slowMbit)).run(t.Context())
		requireSafety(t, report)
		var lossyRounds []int
		for index, round := range report.Rounds {
			if round.TimelyHonestAcceptedCount < 8 {
				lossyRounds = append(lossyRounds, index+1)
			}
		}
		if len(lossyRounds) > 0 && slices.Max(lossyRounds) >= lossyRounds[0]+2 {
			t.Errorf("seed %d: rounds %v lose updates, expected no loss from two rounds after the first on", seed, lossyRounds)
		}
	}
}

func TestSlowHalfOfTheFullNodesCostsNoLastingLoss(t *testing.T) { requireNoLastingLoss(t, 1) }

// See journal/bugs/bug-slow-half-keeps-the-period.md.
func TestOverloadOfHalfOfTheFullNodesLengthensThePeriod(t *testing.T) {
	knownbug.ExpectFailure(t, "expected no loss from two rounds after the first on", func(t *testing.T) { requireNoLastingLoss(t, 0.7) })
}
