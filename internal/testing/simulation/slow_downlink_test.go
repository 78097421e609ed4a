package simulation

import (
	"fmt"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// requireTimelyModelWithout kills one of four full nodes, of which node 3 needs over a minute for the aggregate.
func requireTimelyModelWithout(t *testing.T, killedIndex int) {
	round := simulateLastRound(t, 1, fmt.Sprintf(`
		labs = 4
		genesis = {round_period = "4m", update_bits = 1}
		model = {parameters = 4_000_000, trainer = "synthetic"}
		link = [{upload_mbit = 100, download_mbit = 100, round_trip = "20ms"}, {nodes = "3", download_mbit = 0.2}]
		publish = [{advised = true}]
		fault = [{kind = "kill", nodes = "%d", round = 1, offset = "1s"}]`, killedIndex))
	if seconds := round.DeadlineToModelSeconds.P50; seconds > 60 || !round.ModelMoved {
		t.Errorf("the median node has the model %.1f s after the deadline, and model_moved is %t, expected at most 60 s and true", seconds, round.ModelMoved)
	}
}

func TestModelIsTimelyWithoutTheSlowestFullNode(t *testing.T) { requireTimelyModelWithout(t, 3) }

// See journal/bugs/bug-model-waits-for-slowest-full-node.md.
func TestModelIsTimelyWithoutAFastFullNode(t *testing.T) {
	knownbug.ExpectFailure(t, `has the model [\d.]+ s after the deadline, and model_moved is true`, func(t *testing.T) { requireTimelyModelWithout(t, 0) })
}
