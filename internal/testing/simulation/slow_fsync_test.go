package simulation

import (
	"fmt"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// See journal/bugs/bug-slow-fsync-delays-decision.md.
func TestDecisionIsTimelyWithSlowFsyncsOnAllFullNodes(t *testing.T) {
	checkScenario := func(t *testing.T, fsyncDelay string) {
		r := parseScenarioRun(t, fmt.Sprintf(`
labs = 9
full_nodes = 7
rounds = 2
genesis = {round_period = "2m"}
model = {parameters = 100_000, trainer = "synthetic"}
link = [{round_trip = "100ms"}]
publish = [{median = "20s"}]
host = [{nodes = "full", fsync_delay = %q}]
`, fsyncDelay))
		for _, violation := range r.run(t.Context()).Violations {
			t.Error(violation)
		}
	}
	t.Run("1s", func(t *testing.T) { checkScenario(t, "1s") })
	t.Run("5s", func(t *testing.T) {
		knownbug.ExpectFailure(t, "violation of promise 4.*held no decision", func(t *testing.T) { checkScenario(t, "5s") })
	})
}
