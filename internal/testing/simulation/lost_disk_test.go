package simulation

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// See journal/bugs/bug-late-model-after-lost-disk.md.
func TestModelIsTimelyAfterALostDiskOnALossyPath(t *testing.T) {
	t.Parallel()
	if _, err := drawScenario(1884, 0).check(t.Context(), nil); err != nil {
		t.Error(err)
	}
}

// See journal/bugs/bug-partition-postpones-abstention.md.
func TestOldDiskBehindALongPartitionCostsNoRoundAfterTheHealing(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `lost were those of labs 12, the first as missing`, func(t *testing.T) {
		report, err := simulateText(t.Context(), `
			labs = 14
			full_nodes = 10
			rounds = 9
			genesis = {round_period = "1m", stripes = 4}
			model = {parameters = 20_000, trainer = "synthetic"}
			publish = [{advised = true}]
			fault = [
			  {kind = "kill", nodes = "12", round = 2, offset = "2s", duration = "1s", disk = "old"},
			  {kind = "partition", nodes = "12", round = 2, offset = "2500ms", duration = "200s"},
			]`, nil)
		if err != nil {
			t.Fatal(err)
		}
		if len(report.Violations) > 0 {
			t.Errorf("got the violations %v, expected none", report.Violations)
		}
	})
}
