package simulation

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// With links of 3.2 Mbit/s a round's transfer takes longer than the period (journal/bugs/bug-transfer-exceeds-period.md).
// All 30 updates need 6.5 Mbit/s, and the model needs 15 of them. With 5 Mbit/s every round moves the model.
func TestOverloadLengthensThePeriodUntilTheModelMoves(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 30 labs for 7 rounds")
	}
	for _, mbit := range []float64{5, 3.2, 2} {
		t.Run(fmt.Sprint(mbit), func(t *testing.T) {
			t.Parallel()
			r := parseScenarioRun(t, fmt.Sprintf(`
labs = 30
full_nodes = 4
rounds = 7
genesis = {round_period = "2m", link_mbit = 250}
model = {parameters = 10_000_000, trainer = "synthetic"}
publish = [{advised = true}]
link = [{upload_mbit = %[1]g, download_mbit = %[1]g, round_trip = "100ms"}, {nodes = "light", upload_mbit = 25, download_mbit = 50, inbound = false}]
`, mbit))
			r.handleEvent = func(n *node, event replica.Event) {
				r.recordEvent(n, event)
				if event.Kind == replica.EventOpen && event.Round == 6 && n.getStatus().Period <= 2*time.Minute {
					t.Errorf("node %d reports the period %v in round 6", n.id, n.getStatus().Period)
				}
			}
			report := r.run(t.Context())
			var acceptedCounts []int
			for _, round := range report.Rounds {
				acceptedCounts = append(acceptedCounts, round.TimelyHonestAcceptedCount)
			}
			// Round 1 has no earlier aggregate on its links, and may fit.
			firstLoss := slices.IndexFunc(acceptedCounts, func(count int) bool { return count < 30 })
			if t.Log(acceptedCounts); len(acceptedCounts) != 7 || firstLoss < 0 || firstLoss > 1 || slices.Min(acceptedCounts[firstLoss+2:]) < 30 {
				t.Errorf("the rounds accept %v updates, expected a first loss in round 1 or 2, and all 30 from two rounds after it", acceptedCounts)
			}
			requireSafety(t, report)
		})
	}
}

// A full node's uplink is shared by 29 peers, so each of them gets one chunk of the aggregate per 35 s at 1.2 Mbit/s, and per 53 s at 0.8.
func TestAggregateArrivesThroughQueuesThatOutlastACall(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates two rounds of 30 labs")
	}
	for _, mbit := range []float64{1.2, 0.8} {
		report := parseScenarioRun(t, fmt.Sprintf(`
labs = 30
full_nodes = 4
rounds = 1
genesis = {round_period = "2m", link_mbit = 250}
model = {parameters = 10_000_000, trainer = "synthetic"}
publish = [{advised = true}]
link = [{upload_mbit = %[1]g, download_mbit = %[1]g, round_trip = "100ms"}, {nodes = "light", upload_mbit = 25, download_mbit = 50, inbound = false}]
`, mbit)).run(t.Context())
		requireSafety(t, report)
		for _, violation := range report.Violations {
			if strings.Contains(violation.String(), "did not finish") {
				t.Errorf("%g Mbit/s: %v", mbit, violation)
			}
		}
	}
}

func requireSafety(t *testing.T, report *history.Report) {
	for _, violation := range report.Violations {
		if violation.Promise != history.PromiseLiveness && violation.Promise != history.PromiseNone {
			t.Error(violation)
		}
	}
}

// Fsyncs of 1 s are the floor of promise 4. Slower ones cost only time. See journal/bugs/bug-slow-fsync-delays-decision.md.
func TestDecisionIsTimelyWithSlowFsyncsOnAllFullNodes(t *testing.T) {
	for _, fsyncDelay := range []time.Duration{time.Second, 5 * time.Second} {
		report := parseScenarioRun(t, fmt.Sprintf(`
labs = 9
full_nodes = 7
rounds = 2
genesis = {round_period = "2m"}
model = {parameters = 100_000, trainer = "synthetic"}
link = [{round_trip = "100ms"}]
publish = [{median = "20s"}]
host = [{nodes = "full", fsync_delay = %q}]
`, fsyncDelay)).run(t.Context())
		for _, violation := range report.Violations {
			if fsyncDelay <= time.Second || !strings.Contains(violation.String(), "were connected and held no") {
				t.Errorf("fsync_delay %v: %v", fsyncDelay, violation)
			}
		}
		if len(report.Rounds) != 2 || report.Rounds[1].TimelyHonestAcceptedCount != 9 {
			t.Errorf("fsync_delay %v: the rounds are %+v, expected 2 with all 9 updates", fsyncDelay, report.Rounds)
		}
	}
}

// Each attacker floods, or sends invalid gossip, in every round.
func TestOffendersAreSuspendedInLaterRounds(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates a flood for 7 rounds")
	}
	for _, kind := range []string{"repeat_messages", "frame", "event_flood"} {
		s, err := scenario.Parse([]byte(fmt.Sprintf(`
labs = 9
full_nodes = 7
rounds = 7
genesis = {round_period = "20s"}
model = {parameters = 100_000, trainer = "synthetic"}
link = [{round_trip = "100ms"}]
publish = [{advised = true}]
adversary = [{kind = %q, nodes = "5-6"}]
`, kind)), scenario.Overrides{})
		if err != nil {
			t.Fatal(err)
		}
		var trace strings.Builder
		report, err := RunScenario(t.Context(), s, &trace)
		if err != nil || len(report.Violations) > 0 {
			t.Fatalf("%s: the error is %v, and the violations are %v", kind, err, report.Violations)
		}
		// A framer need not send this node anything invalid in a given round, so its suspensions may start later.
		for _, peer := range []string{"5", "6"} {
			var rounds []byte
			isSuspended := false
			for _, match := range regexp.MustCompile(`peers suspended.* node=0 round=(\d) peers=(.*)`).FindAllStringSubmatch(trace.String(), -1) {
				if strings.Contains(match[2], peer) != isSuspended {
					rounds, isSuspended = append(rounds, match[1][0]), !isSuspended
				}
			}
			if len(rounds) < 2 || rounds[1] < '6' || rounds[1]-rounds[0] > 5 {
				t.Errorf("%s: node 0 suspends and releases peer %s in the rounds %q, expected 4 whole rounds between", kind, peer, rounds)
			}
		}
	}
}

// Node 3 floods only in round 1. Without it, the network has no quorum in round 3.
func TestSuspendedPeerIsReleasedWhenTheRoundLacksAQuorum(t *testing.T) {
	r := parseScenarioRun(t, `
labs = 4
full_nodes = 4
rounds = 4
genesis = {round_period = "2m"}
model = {parameters = 100_000, trainer = "synthetic"}
link = [{round_trip = "100ms"}]
publish = [{median = "20s"}]
adversary = [{kind = "repeat_messages", nodes = "3", rounds = "1"}]
fault = [{kind = "kill", nodes = "0", round = 3, offset = "5s", duration = "10m"}]
`)
	var deadline time.Duration
	r.handleEvent = func(n *node, event replica.Event) {
		if r.recordEvent(n, event); event.Round != 3 || n.id != 1 {
			return
		}
		if event.Kind == replica.EventDeadline {
			deadline = n.Now()
		} else if event.Kind == replica.EventDecision && n.Now() > deadline+20*time.Second {
			t.Errorf("round 3 is decided %v after its deadline, expected at most 20s", n.Now()-deadline)
		}
	}
	if report := r.run(t.Context()); len(report.Rounds) != 4 || len(report.Violations) > 0 {
		t.Errorf("%d of 4 rounds have finished, with the violations %v", len(report.Rounds), report.Violations)
	}
}

// The pause of node 0 stalls round 2, as saturated CPUs would, and the others release the flooders.
func TestFlooderIsSuspendedAgainAfterItsRelease(t *testing.T) {
	s, err := scenario.Parse([]byte(`
labs = 9
full_nodes = 7
rounds = 2
genesis = {round_period = "2m"}
model = {parameters = 100_000, trainer = "synthetic"}
link = [{round_trip = "100ms"}]
publish = [{median = "20s"}, {nodes = "8", skip = true}]
adversary = [{kind = "repeat_messages", nodes = "5-6"}]
fault = [{kind = "pause", nodes = "0-1", round = 2, offset = "110s", duration = "40s"}]
`), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	var trace strings.Builder
	report, err := RunScenario(t.Context(), s, &trace)
	if err != nil || len(report.Violations) > 0 {
		t.Fatalf("the error is %v, and the violations are %v", err, report.Violations)
	}
	var lists []string
	for _, match := range regexp.MustCompile(`peers suspended.* node=2 round=2 peers=(.*)`).FindAllStringSubmatch(trace.String(), -1) {
		lists = append(lists, strings.Trim(match[1], `"[]`))
	}
	if !slices.Contains(lists, "") || lists[len(lists)-1] != "5 6" {
		t.Errorf("node 2 suspends %q in round 2, expected a release and then both flooders", lists)
	}
}

// The uplinks need 96 s for the light nodes' aggregates. Seed 1 took 199 s, and seed 4 started a backoff before the period had doubled.
// See journal/bugs/bug-overload-halves-the-sources-of-the-aggregate.md.
func TestOverloadedNetworkServesTheAggregateThroughAllUplinks(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 30 labs for 4 rounds")
	}
	for _, seed := range []int{1, 4} {
		report := parseScenarioRun(t, fmt.Sprintf(`
seed = %d
labs = 30
full_nodes = 4
rounds = 4
genesis = {round_period = "2m", link_mbit = 250}
model = {parameters = 10_000_000, trainer = "synthetic"}
publish = [{advised = true}]
link = [{upload_mbit = 3.2, download_mbit = 3.2, round_trip = "100ms"}, {nodes = "light", upload_mbit = 25, download_mbit = 50, inbound = false}]
`, seed)).run(t.Context())
		if len(report.Rounds) != 4 {
			t.Errorf("seed %d: %d of 4 rounds have finished: %v", seed, len(report.Rounds), report.Violations)
		}
		for _, round := range report.Rounds {
			if seconds := round.DeadlineToModelSeconds.Max - round.DeadlineToDecisionSeconds.Max; seconds > 135 {
				t.Errorf("seed %d: the last model of round %d follows the decision by %.0f s, expected at most 135 s", seed, round.Round, seconds)
			}
		}
	}
}
