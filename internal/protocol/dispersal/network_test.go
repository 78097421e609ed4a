package dispersal_test

import (
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/testing/simulation"
)

// baseScenario is scenarios/transfer with fewer labs. As there, the primary stripes take 25 s.
const baseScenario = `
labs = 60
full_nodes = 15
holder_order = true
genesis = {round_period = "2m"}
model = {parameters = 40_000_000, trainer = "synthetic"}
[[link]]
upload_mbit = 100
download_mbit = 100
round_trip = "150ms"
[[link]]
nodes = "15-"
inbound = false
[[publish]]
before_deadline = "6s"
`

func simulateRounds(t *testing.T, roundCount uint64, suffix string) *history.Report {
	return simulateScenario(t, roundCount, baseScenario+suffix)
}

func simulateScenario(t *testing.T, roundCount uint64, text string) *history.Report {
	t.Parallel()
	s, err := scenario.Parse([]byte(text), scenario.Overrides{Rounds: &roundCount})
	if err != nil {
		t.Fatal(err)
	}
	report, err := simulation.RunScenario(t.Context(), s, nil)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func formatAdversary(kind, nodes string) string {
	return "[[adversary]]\nkind = '" + kind + "'\nnodes = '" + nodes + "'\n"
}

func TestFaultyHoldersCostNoHonestUpdate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const early, publishedBytes = "[[publish]]\nbefore_deadline = '16s'\n", 60 * 15.6e6
	cheaters := formatAdversary("withhold", "40-44") + formatAdversary("withhold_key", "45-49") + formatAdversary("drip", "50-58")
	for _, test := range []struct {
		name, suffix string
		// maxSeconds counts from the last publish to the decision. maxShare is that of the published bytes at the busiest node.
		maxSeconds, maxShare float64
	}{
		{"no faults", "", 32, 0.43},
		{"spread", "[[publish]]\nbefore_deadline = '0s'\nmedian = '24s'\nsigma = 0.42\nmax = '60s'\n", 7, 0.4},
		{"freeze", "[[fault]]\nkind = 'pause'\nnodes = '0-3'\nround = 1\ntrigger = 'publish'\noffset = '1s'\nduration = '60s'\n", 50, 0.65},
		{"censor", early + formatAdversary("censor", "0-3"), 60, 0.75},
		{"censor half", early + formatAdversary("censor", "0-3") + "victims = '0-27'\n", 60, 0.75},
		{"slow serve", early + formatAdversary("slow_serve", "0-3"), 60, 0.75},
		{"fetch only", early + formatAdversary("fetch_only", "0-3"), 60, 0.75},
		{"wrong results", early + formatAdversary("wrong_model", "0-3"), 32, 0.8},
		{"equivocating labs", formatAdversary("equivocate", "41-59"), 27, 0.35},
		{"cheating labs", cheaters, 33, 0.45},
	} {
		t.Run(test.name, func(t *testing.T) {
			// An update that keeps arriving holds rounds 1 and 2 for the grace period, and the backoff bounds round 3.
			maxSeconds := []float64{test.maxSeconds}
			if strings.Contains(test.suffix, "drip") {
				maxSeconds = []float64{history.FinalityLimit.Seconds(), history.FinalityLimit.Seconds(), test.maxSeconds}
			}
			report := simulateRounds(t, uint64(len(maxSeconds)), test.suffix)
			for index, limit := range maxSeconds {
				round := report.Rounds[index]
				if len(report.Violations) > 0 || round.TimelyHonestCount < 41 || round.TimelyHonestAcceptedCount < round.TimelyHonestCount {
					t.Errorf("%d of %d honest updates are accepted: %v",
						round.TimelyHonestAcceptedCount, round.TimelyHonestCount, report.Violations)
				}
				seconds, share := round.PublishToDecisionSeconds.Max, round.PayloadBytesReceived.Max/publishedBytes
				if t.Logf("%.1f s, %.2f of the bytes", seconds, share); seconds > limit || share > test.maxShare {
					t.Errorf("expected at most %v s and %v of the bytes in round %d", limit, test.maxShare, round.Round)
				}
			}
		})
	}
}

const overloadedLinks = "[[link]]\nnodes = '0-14'\ndownload_mbit = 16.3\n"

func TestOverloadedLinksAcceptSomeUpdatesOfEveryLab(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	requireUpdatesOfEveryLab(t, simulateRounds(t, 8, overloadedLinks))
}

func TestLinksFarBelowTheNominalRateAcceptSomeUpdatesOfEveryLab(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for _, mbit := range []string{"100", "1000"} {
		t.Run(mbit, func(t *testing.T) {
			text := strings.Replace(baseScenario, "genesis = {", "genesis = {link_mbit = "+mbit+", ", 1)
			requireUpdatesOfEveryLab(t, simulateScenario(t, 8, text+overloadedLinks))
		})
	}
}

func requireUpdatesOfEveryLab(t *testing.T, report *history.Report) {
	accepted := map[genesis.Participant]bool{}
	for _, round := range report.Rounds {
		if round.TimelyHonestAcceptedCount < 9 {
			t.Errorf("round %d accepts %d of 60 updates, expected at least 15%%", round.Round, round.TimelyHonestAcceptedCount)
		}
		for _, decision := range round.Decisions {
			if decision.Outcome == certificate.OutcomeAccept {
				accepted[decision.Participant] = true
			}
		}
	}
	if len(accepted) != 60 {
		t.Errorf("%d of 60 labs had an update accepted", len(accepted))
	}
}
