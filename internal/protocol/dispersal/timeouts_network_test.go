package dispersal_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/history"
)

// earlyScenario takes the number of labs and of full nodes, and a light node's upload rate. It has the times of 40M parameters on
// links that are four times as fast.
const earlyScenario = `
labs = %d
full_nodes = %d
genesis = {round_period = "2m", link_mbit = 25}
model = {parameters = 10_000_000, trainer = "synthetic"}
publish = [{median = "1s"}]
[[link]]
upload_mbit = 25
download_mbit = 25
round_trip = "60ms"
[[link]]
nodes = "light"
upload_mbit = %.2f
inbound = false
`

// The requests to the first group's labs use up the pool, so the second group waits for its first request.
func TestSlowLabsThatPublishEarlyLoseNoUpdate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for _, mbit := range []float64{1.25, 2, 3} {
		t.Run(fmt.Sprint(mbit), func(t *testing.T) {
			requireAcceptedWithin(t, simulateScenario(t, 2, fmt.Sprintf(earlyScenario, 30, 4, mbit)).Rounds, 30, 100)
		})
	}
}

// A substitute needs over a minute for a failed holder's pieces. One lab is absent, so that the round waits for its deadline.
// Behind 4 full nodes the uplinks are below the floor of promise 4, and need 103 s for the aggregates of the 26 light nodes
// (journal/bugs/bug-late-model-behind-slow-full-nodes.md). The model may be late by that time, and nothing else may fail.
func TestHoldersThatFailBeforeTheDeadlineOfALongPeriodCostNoUpdate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const maxModelSeconds = 60 + 103
	const format = `
labs = 30
full_nodes = %d
genesis = {round_period = "10m", link_mbit = 3.5}
model = {parameters = 10_000_000, trainer = "synthetic"}
publish = [{advised = true}, {nodes = "29", skip = true}]
link = [{upload_mbit = 3.5, download_mbit = 3.5, round_trip = "60ms"}, {nodes = "light", upload_mbit = 5, download_mbit = 25}]
fault = [{nodes = "f of full", round = 1, %s}]
`
	for name, text := range map[string]string{
		"kill":   fmt.Sprintf(format, 4, `kind = "kill", offset = "500s"`),
		"reboot": fmt.Sprintf(format, 4, `kind = "power_loss", offset = "500s"`),
	} {
		t.Run(name, func(t *testing.T) {
			report := simulateScenario(t, 1, text)
			round := report.Rounds[0]
			isOther := func(violation history.Violation) bool { return !strings.Contains(violation.String(), "held no model") }
			if slices.ContainsFunc(report.Violations, isOther) || round.TimelyHonestAcceptedCount < 28 || round.DeadlineToModelSeconds.Max > maxModelSeconds {
				t.Errorf("%d updates are accepted, and the last model takes %.0f s, expected at most %d s: %v",
					round.TimelyHonestAcceptedCount, round.DeadlineToModelSeconds.Max, maxModelSeconds, report.Violations)
			}
		})
	}
	t.Run("pause", func(t *testing.T) {
		requireAllAccepted(t, simulateScenario(t, 1, fmt.Sprintf(format, 10, `kind = "pause", offset = "595s", duration = "60s"`)))
	})
}

// outageScenario takes the number of labs and of full nodes, and a fault. All labs publish together, so the round closes early.
const outageScenario = `
labs = %d
full_nodes = %d
genesis = {round_period = "2m"}
model = {parameters = 1_000_000, trainer = "synthetic"}
link = [{upload_mbit = 100, download_mbit = 100, round_trip = "200ms"}]
publish = [{median = "10s"}]
fault = [%s]
`

func TestPartitionWithoutAQuorumAfterTheClosingCostsNoUpdate(t *testing.T) {
	for _, offset := range []string{"250ms", "350ms", "450ms"} {
		for _, duration := range []string{"4s", "8s", "12s"} {
			t.Run(offset+" "+duration, func(t *testing.T) {
				fault := fmt.Sprintf(`{kind = "partition", nodes = "0-2", round = 1, trigger = "publish", offset = %q, duration = %q}`, offset, duration)
				requireDecisionsAccept(t, fmt.Sprintf(outageScenario, 7, 7, fault))
			})
		}
	}
}

// The paused full node delays the key check of the restarted lab.
func TestLabThatIsDownForASecondAfterItsPublishLosesNoUpdate(t *testing.T) {
	const faults = `{kind = "kill", nodes = "4", round = 1, trigger = "publish", offset = "300ms", duration = "1s"},
		{kind = "pause", nodes = "0", round = 1, offset = "5s", duration = "30s"}`
	requireDecisionsAccept(t, fmt.Sprintf(outageScenario, 5, 4, faults)+"host = [{nodes = '0', weight = 0}]\n", 0)
}

// requireDecisionsAccept reads the table, because the report excuses a lab that was down or without a quorum.
func requireDecisionsAccept(t *testing.T, text string, absentLabs ...genesis.Participant) {
	for _, decision := range simulateScenario(t, 1, text).Rounds[0].Decisions {
		if decision.Outcome != certificate.OutcomeAccept && !slices.Contains(absentLabs, decision.Participant) {
			t.Errorf("the decision is %+v, expected accept", decision)
		}
	}
}

// In round 3 the advice leaves time for one upload, and the lab's neighbours begin to acknowledge its chunks without forwarding them.
func TestSlowLabLosesNoUpdateWhenItsNeighborsBeginToWithhold(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const text = `
labs = 24
full_nodes = 22
genesis = {round_period = "2m", link_mbit = 1000}
model = {parameters = 40_000_000, trainer = "synthetic"}
publish = [{advised = true}, {nodes = "full", skip = true}]
link = [{upload_mbit = 1000, download_mbit = 1000, round_trip = "100ms"}, {nodes = "light", upload_mbit = 20, download_mbit = 50, inbound = false}]
adversary = [{kind = "silent", surround = 22, rounds = "3-"}]
`
	requireAcceptedWithin(t, simulateScenario(t, 3, text).Rounds, 2, 75)
}

// The slow lab's header is the last one, and closes the round long before its deadline. Round 1 measures its uplink.
func TestLabBelowTheSupportedUplinkThatFollowsTheAdviceCountsInAnEarlyRound(t *testing.T) {
	const format = `
labs = 5
full_nodes = 4
genesis = {round_period = "60s"}
model = {parameters = %d, trainer = "synthetic"}
publish = [{median = "1s"}, {nodes = "4", advised = true, median = "0s"}]
link = [{upload_mbit = 1000, download_mbit = 1000, round_trip = "60ms"}, {nodes = "4", upload_mbit = %d}]
`
	for name, text := range map[string]string{"1": fmt.Sprintf(format, 4_000_000, 1), "3": fmt.Sprintf(format, 16_000_000, 3)} {
		t.Run(name, func(t *testing.T) { requireAcceptedWithin(t, simulateScenario(t, 3, text).Rounds[1:], 5, 60) })
	}
}

// Three holders acknowledge first copies and freeze, while saturated links have raised the request timeout beyond the grace period.
// See journal/bugs/bug-frozen-holder-outlasts-short-grace.md.
func TestHoldersThatFreezeOnSaturatedLinksCostNoUpdate(t *testing.T) {
	const format = `
seed = %d
labs = 16
full_nodes = 10
genesis = {round_period = "12s", link_mbit = 4}
model = {parameters = 66_666, trainer = "synthetic"}
link = [{upload_mbit = 4, download_mbit = 4, round_trip = "100ms"}, {nodes = "light", inbound = false}]
publish = [{rounds = "2", before_deadline = "2s"}]
fault = [{kind = "pause", nodes = "1-3", round = 2, trigger = "publish", offset = "400ms", duration = "15s"}]
`
	for _, seed := range []int{8, 11, 14, 18, 19} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { requireAllAccepted(t, simulateScenario(t, 2, fmt.Sprintf(format, seed))) })
	}
}
