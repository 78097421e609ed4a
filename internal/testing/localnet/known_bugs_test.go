package localnet

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// The nodes saturate the machine while they publish (journal/bug-headers-late-on-saturated-hosts.md).
func TestUpdatesNearTheDeadlineAreTimelyOnSaturatedHosts(t *testing.T) {
	knownbug.SkipUnlessRequested(t)
	knownbug.ExpectFailure(t, `lost the timely updates of labs`, func(t *testing.T) {
		t.Setenv("GOMAXPROCS", "1")
		report := runAndCheck(t.Context(), t, parseOptions(t, fmt.Sprintf(`
			labs = %d
			rounds = 1
			genesis = {round_period = "90s", link_mbit = 16}
			model = {parameters = 625_000, trainer = "synthetic"}
			link = [{upload_mbit = 16, download_mbit = 16, round_trip = "200ms"}]
			publish = [{before_deadline = "3s"}, {nodes = "0", skip = true}]`, min(30*runtime.NumCPU(), 400))))
		for _, round := range report.Rounds {
			if lost, isListed := round.HonestLabs[history.LabLost]; isListed {
				t.Errorf("round %d has lost the timely updates of labs %v", round.Round, lost)
			}
		}
	})
}
