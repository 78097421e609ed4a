package dispersal_test

import (
	"fmt"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
)

// Lab 4 is cut off at the deadlines of rounds 2 and 3, which starts its backoff. Lab 5 keeps the rounds open until their deadlines.
// See journal/bugs/bug-backoff-loses-timely-updates.md.
func TestDistantLabLosesNoUpdateInABackoff(t *testing.T) {
	const format = `
labs = 6
full_nodes = 4
genesis = {round_period = "40s"}
model = {parameters = 400_000, trainer = "synthetic"}
publish = [{median = "1s"}, {nodes = "4", advised = true, median = "0s"}, {nodes = "4", rounds = "2-3", advised = false, before_deadline = "5s"}, {nodes = "5", skip = true}]
host = [{false_refusal_rate = 0.0}, {nodes = "4", fsync_delay = %q}]
link = [{upload_mbit = 100, download_mbit = 100, round_trip = "10ms"}, {nodes = "4", round_trip = "300ms"}]
fault = [
	{kind = "partition", nodes = "4", round = 2, trigger = "publish", offset = "1500ms", duration = "14s"},
	{kind = "partition", nodes = "4", round = 3, trigger = "publish", offset = "1500ms", duration = "14s"},
]
`
	for _, fsyncDelay := range []string{"0s", "1s"} {
		t.Run(fsyncDelay, func(t *testing.T) {
			for _, round := range simulateScenario(t, 6, fmt.Sprintf(format, fsyncDelay)).Rounds[3:] {
				if decision := round.Decisions[4]; decision.Outcome != certificate.OutcomeAccept {
					t.Errorf("round %d decides %+v, expected an accept", round.Round, decision)
				}
			}
		})
	}
}
