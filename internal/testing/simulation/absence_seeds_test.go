package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
)

// drawAbsenceScenario adds to formatEarlyJoinerScenario an outage or an attack between the joiner's absence and its withdrawal.
// The outage ends at least 40 s before the deadline of round 2, so that round must still accept the joiner's update.
func drawAbsenceScenario(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 11))
	fullNodeCount := choose(random, 4, 7)
	nodes := choose(random, "%[2]d", "f of full")
	fault := fmt.Sprintf(`{kind = %q, nodes = "%s", round = 2, offset = "%dms", duration = "%dms"},`,
		choose(random, "kill", "stop", "pause", "partition"), nodes, random.IntN(65_000), 100+random.IntN(10_000))
	text := fmt.Sprintf("seed = %d\n", seed) + formatEarlyJoinerScenario(fullNodeCount, fault)
	if nodes != "f of full" {
		kind := choose(random, "silent", "early_cut", "repeat_messages", "mutate_messages", "false_deadline", "fork")
		text += fmt.Sprintf("\nadversary = [{kind = %q, nodes = 'f of full', rounds = '2'}]", kind)
	}
	return text
}

func TestAbsenceSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runSeeds(t, 20, func(seed uint64, trace io.Writer) (string, error) {
		text := drawAbsenceScenario(seed)
		report, err := simulateText(t.Context(), text, trace)
		if err == nil && len(report.Violations) > 0 {
			err = fmt.Errorf("got the violations %v in the scenario\n%s", report.Violations, text)
		}
		return "", err
	})
}
