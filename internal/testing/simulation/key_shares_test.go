package simulation

import (
	"flag"
	"fmt"
	"testing"
)

var outageNodeCount = flag.Int("outage-nodes", 45, "number of full nodes in TestOutageAtTheClosingCostsNoUploadedUpdate")

// The third failure of the brief, at its worst moment. See journal/bugs/bug-stored-update-needs-its-lab.md.
func TestOutageAtTheClosingCostsNoUploadedUpdate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for _, kind := range []string{"partition", "pause", "power_loss"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			labCount := *outageNodeCount + 15
			report := parseScenarioRun(t, fmt.Sprintf(`
labs = %d
full_nodes = %d
rounds = 2
genesis = {round_period = "2m", holder_warmup_rounds = 0}
model = {parameters = 4_000_000, trainer = "synthetic"}
publish = [{median = "1s"}, {nodes = "%d", skip = true}]
link = [{upload_mbit = 200, download_mbit = 200, round_trip = "150ms"}, {nodes = "light", inbound = false}]
fault = [
  {kind = %[4]q, nodes = "30%% of full", round = 2, offset = "105s", duration = "60s"},
  {kind = %[4]q, nodes = "30%% of light", round = 2, offset = "105s", duration = "60s"},
]
`, labCount, *outageNodeCount, labCount-1, kind)).run(t.Context())
			if len(report.Violations) > 0 || len(report.Rounds) != 2 {
				t.Fatalf("%d rounds have the violations %v", len(report.Rounds), report.Violations)
			}
			for _, decision := range report.Rounds[1].Decisions[:labCount-1] {
				if decision.Reason != "" {
					t.Errorf("the update of lab %d is %s", decision.Participant, decision.Reason)
				}
			}
		})
	}
}
