package simulation

import (
	"fmt"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// The other full nodes have no lag, so they postpone no deadline. See journal/bugs/bug-headers-late-on-saturated-hosts.md.
func TestLabWhoseHostAloneIsSaturatedLosesNoTimelyUpdate(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `lost were those of labs 1, the first as missing`, func(t *testing.T) {
		requireNoViolation(t, `
			labs = 19
			rounds = 1
			genesis = {round_period = "1m"}
			model = {parameters = 20_000, trainer = "synthetic"}
			link = [{round_trip = "200ms"}]
			host = [{nodes = "1", cpu_speed = 0.002, fsync_delay = "300ms"}]
			publish = [{before_deadline = "1200ms"}, {nodes = "1", before_deadline = "900ms"}, {nodes = "0", skip = true}]`)
	})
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
