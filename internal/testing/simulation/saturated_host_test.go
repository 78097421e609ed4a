package simulation

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// slowHostScenario takes the number of rounds, and the host and the publish settings of lab 1. The other full nodes have no lag, so they
// postpone no deadline. See journal/bugs/bug-headers-late-on-saturated-hosts.md.
const slowHostScenario = `
	labs = 19
	rounds = %d
	genesis = {round_period = "1m"}
	model = {parameters = 20_000, trainer = "synthetic"}
	link = [{round_trip = "200ms"}]
	host = [{nodes = "1", %s}]
	publish = [{before_deadline = "1200ms"}, {nodes = "1", %s}, {nodes = "0", skip = true}]`

const saturatedHost = `cpu_speed = 0.002, fsync_delay = "300ms"`

func TestAdvisedLabWhoseHostAloneIsSlowLosesNoUpdate(t *testing.T) {
	t.Parallel()
	for _, host := range []string{saturatedHost, `fsync_delay = "1s"`} {
		report := requireNoViolation(t, fmt.Sprintf(slowHostScenario, 2, host, `advised = true, before_deadline = "0s"`))
		for _, round := range report.Rounds {
			if decision := round.Decisions[1]; decision.Outcome != certificate.OutcomeAccept {
				t.Errorf("with %s, round %d decides %+v, expected an accept", host, round.Round, decision)
			}
		}
	}
}

// See journal/bugs/bug-slow-host-reveals-its-key-late.md.
func TestSlowHostRevealsItsKeyWithinTheStragglerTimeout(t *testing.T) {
	text := fmt.Sprintf(slowHostScenario, 4, `cpu_speed = 0.002, fsync_delay = "1s"`, `advised = true, before_deadline = "0s"`)
	t.Run("10s", func(t *testing.T) {
		requireNoViolation(t, strings.Replace(text, "genesis = {", `genesis = {straggler_timeout = "10s", `, 1))
	})
	t.Run("default", func(t *testing.T) { requireNoViolation(t, text) })
}

// A header that is signed after the deadline leaves its host an fsync of 300 ms later, and promise 4 forbids to count it.
func TestSaturatedHostLosesOnlyAnUpdateThatItSignsAfterTheDeadline(t *testing.T) {
	t.Parallel()
	report, err := simulateText(t.Context(), fmt.Sprintf(slowHostScenario, 1, saturatedHost, `before_deadline = "900ms"`), nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, violation := range report.Violations {
		if !strings.HasSuffix(violation.Detail, "lost were those of labs 1, the first as missing") {
			t.Errorf("got the violation %v, expected at most the missing update of lab 1", violation)
		}
	}
	round := report.Rounds[0]
	publish, deadline := round.Timeline[0], round.Timeline[1]
	if publish.Step != "publish" || deadline.Step != "deadline" || publish.LastNodes[0] != 1 {
		t.Fatalf("the timeline starts with %+v and %+v, expected the publishes, of which that of lab 1 is last, and the deadlines", publish, deadline)
	}
	for _, decision := range round.Decisions[1:] {
		if isLate := decision.Participant == 1 && publish.Max > deadline.P90; decision.Outcome != certificate.OutcomeAccept && !isLate {
			t.Errorf("the round decides %+v, although the last header is signed at %.2f s and the other nodes' deadlines end at %.2f s", decision, publish.Max, deadline.P90)
		}
	}
}

// Saturated CPUs multiply this time. See journal/bugs/bug-floods-on-saturated-cores.md.
func TestLaterRoundWithForgersTakesAtMostAFifthLonger(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	t.Parallel()
	knownbug.ExpectFailure(t, `round 2 takes [\d.]+ s with forgers`, func(t *testing.T) {
		measureSyncTime := func(adversaries string) float64 {
			return requireNoViolation(t, fmt.Sprintf(`
				labs = 40
				rounds = 2
				genesis = {round_period = "2m", holder_warmup_rounds = 0, link_mbit = 16}
				model = {parameters = 625_000, trainer = "synthetic"}
				link = [{upload_mbit = 16, download_mbit = 16, round_trip = "200ms"}]
				publish = [{before_deadline = "4500ms", median = "1500ms", sigma = 0.4, max = "3s"}]
				adversary = [%s]`, adversaries)).Rounds[1].SyncSeconds.P99
		}
		if actual, limit := measureSyncTime(`{kind = "frame", nodes = "f of full"}`), 1.2*measureSyncTime(""); actual > limit {
			t.Errorf("round 2 takes %.1f s with forgers, expected at most %.1f s", actual, limit)
		}
	})
}
