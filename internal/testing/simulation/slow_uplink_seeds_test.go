package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"
)

// drawSlowUplinkScenario draws a network without adversaries in which f full nodes download at the declared rate and upload at
// a fraction of it. It has more labs per full node than drawScenario, so that forwarding a slow node's share of the first copies
// would outlast the grace period. Its updates and rates are the true ones divided by scale, which keeps all times.
func drawSlowUplinkScenario(seed uint64) *drawnScenario {
	const scale = 4
	random := rand.New(rand.NewPCG(seed, 7))
	d := &drawnScenario{random: random, fullNodeCount: choose(random, 4, 4, 7), roundCount: 3, isLoaded: true, period: 2 * time.Minute}
	d.labCount = 100 + random.IntN(100)
	d.spareNodes = random.Perm(d.fullNodeCount)[:(d.fullNodeCount-1)/3]
	fmt.Fprintf(&d.network, "seed = %d\nlabs = %d\nfull_nodes = %d\nrounds = %d\n", seed, d.labCount, d.fullNodeCount, d.roundCount)
	fmt.Fprintf(&d.network, "genesis = {round_period = '%v', link_mbit = %d}\n", d.period, 1000/scale)
	fmt.Fprintf(&d.network, "model = {parameters = %d, trainer = 'synthetic'}\n", 40_000_000/scale)
	d.addLink("full", 1000/scale, 1000/scale, "")
	d.addLink("light", choose(random, 50.0, 100)/scale, 100/scale, "inbound = false\n")
	d.addLink(formatNodes(d.spareNodes), choose(random, 20.0, 50, 100)/scale, 1000/scale, "")
	fmt.Fprintf(&d.network, "[[link]]\nround_trip = '%s'\n", choose(random, "30ms", "100ms"))
	d.network.WriteString("[[host]]\nfalse_refusal_rate = 0\n[[publish]]\nadvised = true\n")
	return d
}

// See journal/bugs/bug-slow-uplink-mutant-survives.md.
func TestSlowUplinkSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runSeeds(t, 2, func(seed uint64, trace io.Writer) (string, error) {
		drawn := drawSlowUplinkScenario(seed)
		if trace != nil {
			fmt.Fprint(trace, drawn.getText())
		}
		figures, err := drawn.check(t.Context(), trace)
		return fmt.Sprintf("%d full nodes, %d labs, %+v", drawn.fullNodeCount, drawn.labCount, figures), err
	})
}
