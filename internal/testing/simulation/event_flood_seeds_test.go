package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/byzantine"
)

// drawEventFloodScenario draws 31 full nodes with slow CPUs, of which f run event_flood while the labs publish 2 to 3 s before
// the deadline. The number of valid events, and so the size of the burst, grows with the period.
func drawEventFloodScenario(seed uint64) *drawnScenario {
	random := rand.New(rand.NewPCG(seed, 8))
	d := &drawnScenario{random: random, fullNodeCount: 31, roundCount: 2, period: 4 * time.Minute}
	d.labCount = d.fullNodeCount + random.IntN(20)
	d.spareNodes = random.Perm(d.fullNodeCount)[:(d.fullNodeCount-1)/3]
	// With an odd scenario seed, event_flood emits its burst in round 2.
	fmt.Fprintf(&d.network, "seed = %d\nlabs = %d\nfull_nodes = %d\nrounds = %d\n", 2*seed+1, d.labCount, d.fullNodeCount, d.roundCount)
	fmt.Fprintf(&d.network, "genesis = {round_period = '%v'}\nmodel = {parameters = 20000, trainer = 'synthetic'}\n", d.period)
	d.drawEvenLinks()
	fmt.Fprintf(&d.network, "[[host]]\ncpu_speed = %v\n[[publish]]\nbefore_deadline = '2s'\n", choose(random, 0.02, 0.03, 0.04))
	// The burst starts once a quarter of the labs have published, so it precedes the other headers.
	d.network.WriteString("[[publish]]\nnodes = '40% of all'\nbefore_deadline = '3s'\n")
	d.addScopedAdversary(byzantine.EventFlood, d.spareNodes, attackScope{rounds: "2-"})
	return d
}

// See journal/bugs/bug-event-burst-mutant-survives.md.
func TestEventFloodSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runSeeds(t, 2, func(seed uint64, trace io.Writer) (string, error) {
		drawn := drawEventFloodScenario(seed)
		if trace != nil {
			fmt.Fprint(trace, drawn.getText())
		}
		figures, err := drawn.check(t.Context(), trace)
		return fmt.Sprintf("%d labs, %+v", drawn.labCount, figures), err
	})
}
