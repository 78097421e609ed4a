package dispersal_test

import (
	"fmt"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
)

// restartCase kills the first light lab, which has the slowest supported uplink, killOffset after its publish in round 2.
// The other light lab does not publish, so the round closes at its deadline.
type restartCase struct {
	publishLead, killOffset, downtime string
	// mayBeLate says that the outage and the reconnection leave about 3 s or more without progress after the closing.
	mayBeLate bool
}

// requireAccepted runs the case with a straggler_timeout above the outage. At the default, the update may be rejected if mayBeLate.
func (c restartCase) requireAccepted(t *testing.T, fullNodeCount int, roundTrip string) {
	const format = `
seed = 3
full_nodes = %[1]d
labs = %[3]d
genesis = {round_period = "2m", straggler_timeout = %[8]q}
model = {parameters = 40_000_000, trainer = "synthetic"}
publish = [{median = "1s"}, {nodes = "%[1]d", rounds = "2", before_deadline = %[5]q, median = "0s"}, {nodes = "%[2]d", rounds = "2", skip = true}]
link = [{upload_mbit = 1000, download_mbit = 1000, round_trip = %[4]q}, {nodes = "%[1]d", upload_mbit = 20}]
fault = [{kind = "kill", nodes = "%[1]d", round = 2, trigger = "publish", offset = %[6]q, duration = %[7]q}]
`
	for _, timeout := range []string{"3s", "10s"} {
		t.Run(timeout, func(t *testing.T) {
			report := simulateScenario(t, 2, fmt.Sprintf(format, fullNodeCount, fullNodeCount+1, fullNodeCount+2, roundTrip, c.publishLead, c.killOffset, c.downtime, timeout))
			decision := report.Rounds[1].Decisions[fullNodeCount]
			if decision.Outcome != certificate.OutcomeAccept && (timeout != "3s" || !c.mayBeLate || decision.Reason != "rejected") || len(report.Violations) > 0 {
				t.Errorf("the decision is %+v with violations %v, expected accept, or rejected at the default timeout", decision, report.Violations)
			}
		})
	}
}

// See journal/bugs/bug-restart-with-timely-key-refused.md.
func TestRestartedLabWithATimelyKeyLosesNoUpdate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for name, test := range map[string]restartCase{
		"reconnects at the closing":       {"8400ms", "100ms", "8200ms", false},
		"down for 2.5 s after its key":    {"1500ms", "2400ms", "2500ms", true},
		"down for 4.1 s after its key":    {"1500ms", "2400ms", "4100ms", true},
		"few chunks before the failure":   {"500ms", "1400ms", "4100ms", true},
		"down for 6 s across the closing": {"3s", "1s", "6s", true},
	} {
		for _, fullNodeCount := range []int{4, 13, 31} {
			t.Run(fmt.Sprintf("%s with %d full nodes", name, fullNodeCount), func(t *testing.T) { test.requireAccepted(t, fullNodeCount, "60ms") })
		}
	}
}

// The lab starts within 3 s of the closing. See journal/bugs/bug-restart-key-late-on-long-paths.md.
func TestRestartedLabOnLongPathsLosesNoUpdate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	restartCase{"8400ms", "100ms", "11200ms", true}.requireAccepted(t, 31, "250ms")
}

// The lab has sent about half of its update at 1.5 Mbit/s when the outage begins. A kill also discards the segments in flight, as
// a redial does. See journal/bugs/bug-redial-discards-upload.md.
func TestSlowUploadThatResumesAtTheDeadlineIsAccepted(t *testing.T) {
	const format = `
labs = 9
full_nodes = 7
genesis = {round_period = "2m"}
model = {parameters = 10_000_000, trainer = "synthetic"}
publish = [{median = "1s"}, {nodes = "7", before_deadline = "21s", median = "0s"}, {nodes = "8", skip = true}]
link = [{upload_mbit = 1000, download_mbit = 1000, round_trip = "60ms"}, {nodes = "7", upload_mbit = 1.5}]
fault = [{kind = %q, nodes = "7", trigger = "publish", offset = "10s", duration = "12s"}]
`
	for _, kind := range []string{"partition", "kill"} {
		t.Run(kind, func(t *testing.T) { requireDecisionsAccept(t, fmt.Sprintf(format, kind), 8) })
	}
}
