package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
)

// See journal/bugs/bug-lying-receivers-start-a-backoff.md.
func TestLyingReceiverSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runSeeds(t, 60, func(seed uint64, trace io.Writer) (string, error) { return checkLiarSeed(t, seed, trace, 7, 10, 13) })
}

// The correct neighbours are too few to distinguish the liars.
func TestLyingReceiversStartNoBackoffAmong19FullNodes(t *testing.T) {
	if _, err := checkLiarSeed(t, 1055, nil, 19); err != nil {
		t.Error(err)
	}
}

// The upload takes 22% of a period of 60 s.
func TestLyingReceiversStartNoBackoffAmong13FullNodes(t *testing.T) {
	if _, err := checkLiarSeed(t, 7227, nil, 7, 10, 13); err != nil {
		t.Error(err)
	}
}

// checkLiarSeed draws a network in which f of a slow lab's neighbours withhold its chunks, request them again, and report the correct
// holders as failed. Its upload takes 20 to 30% of the period. A backoff is a violation.
func checkLiarSeed(t *testing.T, seed uint64, trace io.Writer, fullCounts ...int) (string, error) {
	random := rand.New(rand.NewPCG(seed, 8))
	fullCount, periodSeconds, mbit := choose(random, fullCounts...), choose(random, 60, 120, 180), choose(random, 1, 3)
	uploadSeconds := float64(periodSeconds) * (0.2 + 0.1*random.Float64())
	text := fmt.Sprintf(`
seed = %d
labs = %d
full_nodes = %d
rounds = 3
genesis = {round_period = "%ds", stripes = %d}
model = {parameters = %.0f, trainer = "synthetic"}
publish = [{median = "1s"}, {nodes = "light", advised = true, median = "0s"}]
host = [{false_refusal_rate = 0.0}, {nodes = "light", neighbors = "1-%[7]d"}]
link = [{upload_mbit = 1000, download_mbit = 1000, round_trip = %[8]q}, {nodes = "light", upload_mbit = %[9]d, inbound = false}]
adversary = [{kind = "fetch_only", nodes = "1-%[7]d", rounds = "%[10]d-", factor = 2}]
`, seed, fullCount+1, fullCount, periodSeconds, choose(random, 2, 4, 0), uploadSeconds*float64(mbit)*1e6/3.13, (fullCount-1)/3,
		choose(random, "30ms", "300ms"), mbit, 1+random.IntN(2))
	report, err := simulateText(t.Context(), text, trace)
	if err != nil {
		return "", err
	}
	summary := fmt.Sprintf("%d full nodes, period %d s, upload %.0f s", fullCount, periodSeconds, uploadSeconds)
	for _, round := range report.Rounds {
		summary += fmt.Sprintf(", %.2f copies by %.1f s", round.LightBytesSent.Max/float64(round.UpdateBytes), round.SyncSeconds.Max)
	}
	if len(report.Violations) > 0 {
		err = fmt.Errorf("%s: %v", summary, report.Violations)
	}
	return summary, err
}
