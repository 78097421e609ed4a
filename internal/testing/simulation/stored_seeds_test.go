package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
)

// drawStoredScenario stops two light labs, and sometimes a full one, as soon as their updates of round 2 are stored. They never return.
// The rest of the fault bound is spent on an attack or an outage. The last lab never publishes, so the round lasts until its deadline.
func drawStoredScenario(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 17))
	fullNodeCount := choose(random, 4, 5, 7, 10, 13, 19, 31)
	faultyCount, firstStopped := (fullNodeCount-1)/3, fullNodeCount
	if faultyCount > 1 && random.IntN(2) == 0 {
		faultyCount, firstStopped = faultyCount-1, fullNodeCount-1
	}
	faulty := fmt.Sprintf("%d of 0-%d", faultyCount, fullNodeCount-2)
	text := fmt.Sprintf(`
seed = %d
labs = %d
full_nodes = %d
rounds = 2
genesis = {round_period = %q}
model = {parameters = %d, trainer = "synthetic"}
publish = [{median = "1s", sigma = 0.0}, {nodes = "%d", skip = true}]
link = [{upload_mbit = 100, download_mbit = 100, round_trip = "%dms"}, {nodes = "light", upload_mbit = 20, inbound = false}]
host = [{drains = true, false_refusal_rate = 0.0}]
[[expect]]
nodes = "%[8]d-%[9]d"
rounds = "2"
outcome = "accept"
[[fault]]
kind = "stop"
nodes = "%[8]d-%[9]d"
round = 2
trigger = "publish"
offset = "500ms"
`, seed, fullNodeCount+5, fullNodeCount, choose(random, "1m", "2m"), choose(random, 20_000, 400_000, 4_000_000),
		fullNodeCount+4, choose(random, 10, 100, 300), firstStopped, fullNodeCount+1)
	if random.IntN(2) == 0 {
		kind := choose(random, "silent", "fetch_only", "censor", "early_cut", "fork", "endorse_all", "mutate_messages")
		return text + fmt.Sprintf("[[adversary]]\nkind = %q\nnodes = %q\nrounds = '2'\n", kind, faulty)
	}
	return text + fmt.Sprintf("[[fault]]\nkind = %q\nnodes = %q\nround = 2\noffset = '%dms'\nduration = '%ds'\n",
		choose(random, "kill", "pause", "partition", "power_loss"), faulty, random.IntN(50_000), 1+random.IntN(150))
}

func TestStoredUpdateSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runSeeds(t, 24, func(seed uint64, trace io.Writer) (string, error) {
		text := drawStoredScenario(seed)
		report, err := simulateText(t.Context(), text, trace)
		if err == nil && len(report.Violations) > 0 {
			err = fmt.Errorf("got the violations %v in the scenario\n%s", report.Violations, text)
		}
		return "", err
	})
}
