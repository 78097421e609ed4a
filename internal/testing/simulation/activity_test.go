package simulation

import (
	"fmt"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
)

// The faulty full nodes are all neighbours of light node 10. The rounds exceed certificate.InactivityRounds only without -short.
func TestFaultyFullNodesMakeNoHonestLabMissing(t *testing.T) {
	roundCount := map[bool]int{true: 3, false: certificate.InactivityRounds + 2}[testing.Short()]
	for _, kind := range []string{"silent", "censor", "early_cut", "false_deadline", "frame"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			r := parseScenarioRun(t, fmt.Sprintf(`
labs = 12
full_nodes = 10
rounds = %d
genesis = {round_period = "20s", min_active_weight = 0.1}
model = {parameters = 10_000, trainer = "synthetic"}
publish = [{advised = true}]
link = [{round_trip = "100ms"}]
host = [{nodes = "10", neighbors = "7-9"}]
adversary = [{kind = %q, nodes = "7-9"}]
`, roundCount, kind))
			r.handleEvent = func(n *node, event replica.Event) {
				if r.recordEvent(n, event); event.Kind != replica.EventDecision || n.id != 0 {
					return
				}
				for _, lab := range event.Decision.Statement.Activity.List() {
					if lab.Participant < 7 || lab.Participant > 9 {
						t.Errorf("round %d gives an honest lab the activity %+v", event.Round, lab)
					}
				}
			}
			report := r.run(t.Context())
			if requireSafety(t, report); len(report.Rounds) != roundCount {
				t.Errorf("%d rounds have finished, expected %d", len(report.Rounds), roundCount)
			}
		})
	}
}
