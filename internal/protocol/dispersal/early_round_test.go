package dispersal_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/testing/simulation"
)

// earlyRoundScenario takes the number of parameters and the link rate. All labs publish when the round opens, so it closes long before its deadline.
const earlyRoundScenario = `
labs = 20
full_nodes = 13
genesis = {round_period = "2m"}
model = {parameters = %d, trainer = "synthetic"}
[[link]]
upload_mbit = %[2]d
download_mbit = %[2]d
round_trip = "100ms"
`

const lateUpload = "[[publish]]\nbefore_deadline = '500ms'\n"

// A segment that arrives at the deadline holds the round for the straggler timeout of 3 s.
// Without adversaries and slow labs, the decisions take 3.2 and 1.8 s. A drip takes 45 s, and a slower one 450 s.
func TestDripHoldsOnlyTheTwoRoundsThatStartItsBackoff(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const slowerUpload = "factor = 10\n"
	slowLinks, trueSize := fmt.Sprintf(earlyRoundScenario, 10_000_000, 100), fmt.Sprintf(earlyRoundScenario, 40_000_000, 1000)
	slowUpload, slowLabs := formatAdversary("drip", "0-3"), "[[link]]\nnodes = '16-19'\nupload_mbit = 20\n"
	for _, test := range []struct {
		name, text                 string
		firstSeconds, laterSeconds float64
	}{
		{"drip at the deadline on slow links", slowLinks + slowUpload + lateUpload, 3.2 + 45, 3.2 + 2},
		{"drip at the deadline at true size", trueSize + slowUpload + lateUpload, 1.8 + 45, 1.8 + 2},
		{"drip at the deadline with seed 2", "seed = 2" + trueSize + slowUpload + lateUpload, 1.8 + 45, 1.8 + 2},
		{"drip on slow links", slowLinks + slowUpload, 3.2 + 45, 3.2 + 45},
		{"drip at true size", trueSize + slowUpload, 1.8 + 46, 1.8 + 46},
		{"slower drip on slow links", slowLinks + slowUpload + slowerUpload, 3.2 + 123, 3.2 + 120},
		{"slower drip at true size", trueSize + slowUpload + slowerUpload, 1.8 + 120, 1.8 + 120},
		{"slow labs resend", trueSize + slowLabs + formatAdversary("censor", "0-3"), 25, 25},
	} {
		t.Run(test.name, func(t *testing.T) {
			report := simulateScenario(t, 4, test.text)
			if len(report.Violations) > 0 {
				t.Error(report.Violations)
			}
			for index, round := range report.Rounds {
				seconds, maxSeconds := round.PublishToDecisionSeconds.Max, []float64{test.firstSeconds, test.laterSeconds}[index/2]
				if t.Logf("round %d: %.1f s", round.Round, seconds); seconds > maxSeconds || round.TimelyHonestAcceptedCount != 16 {
					t.Errorf("round %d takes %.1f s and accepts %d honest updates, expected at most %v s and 16",
						round.Round, seconds, round.TimelyHonestAcceptedCount, maxSeconds)
				}
			}
		})
	}
}

// simulateLoggedRound returns round 1 of a scenario, and the lines of all nodes' logs that precede logEnd.
func simulateLoggedRound(t *testing.T, text string, logEnd time.Duration) (history.RoundReport, []string) {
	s, err := scenario.Parse([]byte(text), scenario.Overrides{Rounds: new(uint64(1))})
	if err != nil {
		t.Fatal(err)
	}
	var log strings.Builder
	report, err := simulation.RunScenario(t.Context(), s, &log)
	if err != nil {
		t.Fatal(err)
	}
	return report.Rounds[0], slices.DeleteFunc(slices.Collect(strings.Lines(log.String())), func(line string) bool {
		loggedAt, err := time.ParseDuration(strings.TrimPrefix(strings.Fields(line)[0], "time="))
		return err != nil || loggedAt >= logEnd
	})
}

// Labs 16 to 19 are honest, and their uplinks are slower than a drip. The second run differs only in that they fail after 40 s.
// A rule that refuses their updates before then loses them in the first run too (journal/bugs/bug-early-closing-rejects-slow-upload.md).
func TestSlowHonestLabsAndFailingLabsAreIndistinguishable(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	t.Parallel()
	const failureTime = 40 * time.Second
	text := fmt.Sprintf(earlyRoundScenario, 40_000_000, 1000) + "[[link]]\nnodes = '16-19'\nupload_mbit = 2.5\n"
	honest, honestLog := simulateLoggedRound(t, text, failureTime)
	failing, failingLog := simulateLoggedRound(t, text+fmt.Sprintf("[[fault]]\nkind = 'kill'\nnodes = '16-19'\nround = 1\noffset = '%v'\n", failureTime), failureTime)
	if len(honestLog) == 0 || !slices.Equal(honestLog, failingLog) {
		t.Errorf("the logs before %v have %d and %d lines, expected equal ones", failureTime, len(honestLog), len(failingLog))
	}
	if seconds := honest.PublishToDecisionSeconds.Max; honest.TimelyHonestAcceptedCount != 20 || seconds < 45 {
		t.Errorf("the honest run accepts %d updates after %.1f s, expected 20 after the 45 s of a drip or more", honest.TimelyHonestAcceptedCount, seconds)
	}
	for lab, decision := range failing.Decisions {
		if isAccepted := decision.Outcome == certificate.OutcomeAccept; isAccepted != (lab < 16) {
			t.Errorf("the run with failures decides %+v, expected an exclusion exactly for labs 16 to 19", decision)
		}
	}
}

// Round 1 measures the uplink, and an upload takes 12.5 s. Without lab 5 the round waits for its deadline.
func TestSlowLabThatRestartsDuringItsUploadLosesNoUpdate(t *testing.T) {
	const format = `
labs = 6
full_nodes = 4
genesis = {round_period = "2m"}
model = {parameters = %d, trainer = "synthetic"}
publish = [{median = "1s"}, {nodes = "4", advised = true, median = "0s"}, {nodes = "5", skip = %t}]
link = [{upload_mbit = 1000, download_mbit = 1000, round_trip = "60ms"}, {nodes = "4", upload_mbit = %d}]
fault = [{kind = "kill", nodes = "4", round = 2, trigger = "publish", offset = %q, duration = "8s"}]
`
	for name, text := range map[string]string{
		"neighbors open one by one": fmt.Sprintf(format, 4_000_000, true, 1, "250ms"),
		"down at an early closing":  fmt.Sprintf(format, 4_000_000, false, 1, "100ms"),
		"down in the last quarter":  fmt.Sprintf(format, 20_000_000, false, 5, "10620ms"),
	} {
		t.Run(name, func(t *testing.T) {
			if decision := simulateScenario(t, 2, text).Rounds[1].Decisions[4]; decision.Outcome != certificate.OutcomeAccept {
				t.Errorf("the decision is %+v, expected accept", decision)
			}
		})
	}
}
