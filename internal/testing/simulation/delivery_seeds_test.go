package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// drawDeliveryScenario draws a network without adversaries in which the delivery timeouts and the substitutes decide the outcome.
// Its updates and rates are a quarter of the true ones, which keeps all times.
func drawDeliveryScenario(seed uint64) *drawnScenario {
	const scale = 4
	random := rand.New(rand.NewPCG(seed, 6))
	d := &drawnScenario{
		random: random, fullNodeCount: choose(random, 4, 4, 7, 10, 13), roundCount: 2, isLoaded: true,
		period: choose(random, 2*time.Minute, 2*time.Minute, 4*time.Minute, 10*time.Minute),
	}
	d.labCount = d.fullNodeCount + 10 + random.IntN(25)
	d.spareNodes, d.honestLabs = random.Perm(d.fullNodeCount)[:(d.fullNodeCount-1)/3], random.Perm(d.labCount)
	// Without a third of the full nodes, a holder receives up to 3/4 of all updates. That takes a quarter to 3/8 of the period.
	linkMbit := float64(d.labCount) * 125 * 3 / 4 / (d.period.Seconds() * choose(random, 0.25, 0.375)) / scale
	fmt.Fprintf(&d.network, "seed = %d\nlabs = %d\nfull_nodes = %d\nrounds = %d\n", seed, d.labCount, d.fullNodeCount, d.roundCount)
	fmt.Fprintf(&d.network, "genesis = {round_period = '%v', link_mbit = %.4g, holder_security_bits = %d, holder_warmup_rounds = 0}\n",
		d.period, linkMbit, random.IntN(2))
	fmt.Fprintf(&d.network, "model = {parameters = %d, trainer = 'synthetic'}\n", 40_000_000/scale)
	d.addLink("full", linkMbit, linkMbit, "")
	d.addLink("light", 20.0/scale, 100/scale, "inbound = false\n")
	d.addLink(choose(random, "light", "30% of light"), (5+7*random.Float64())/scale, 100/scale, "")
	fmt.Fprintf(&d.network, "[[link]]\nround_trip = '%s'\n[[publish]]\n%s", choose(random, "30ms", "200ms"), choose(random, "median = '1s'\n", "advised = true\n"))
	trigger, offset := scenario.TriggerPublish, drawDuration(random, 30*time.Second)
	if random.IntN(2) == 0 {
		fmt.Fprintf(&d.network, "[[publish]]\nnodes = '%d'\nskip = true\n", d.labCount-1)
		trigger, offset = scenario.TriggerOpen, d.period-drawDuration(random, choose(random, 10*time.Second, d.period/4))
	}
	kind := choose(random, scenario.FaultPause, scenario.FaultPartition, scenario.FaultKill, scenario.FaultPowerLoss)
	d.addFault(kind, d.spareNodes, 1+random.IntN(2), trigger, offset, time.Second+drawDuration(random, choose(random, 9*time.Second, time.Minute)), "")
	return d
}

// Long periods, slow labs that publish early, and short outages of f full nodes, also beside drawn holders.
func TestDeliverySeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runSeeds(t, 8, func(seed uint64, trace io.Writer) (string, error) {
		drawn := drawDeliveryScenario(seed)
		if trace != nil {
			fmt.Fprint(trace, drawn.getText())
		}
		figures, err := drawn.check(t.Context(), trace)
		return fmt.Sprintf("%d full nodes, %d labs, period %v, %+v", drawn.fullNodeCount, drawn.labCount, drawn.period, figures), err
	})
}

// See journal/bugs/bug-late-model-behind-slow-full-nodes.md.
func TestModelIsTimelyInDeliverySeed45(t *testing.T) {
	t.Parallel()
	if _, err := drawDeliveryScenario(45).check(t.Context(), nil); err != nil {
		t.Error(err)
	}
}

// requireDeliverySeeds runs seeds of journal/bugs/bug-late-holder-failure-exceeds-grace.md.
func requireDeliverySeeds(t *testing.T, seeds ...uint64) {
	if testing.Short() {
		t.Skip("slow test")
	}
	t.Parallel()
	for _, seed := range seeds {
		if _, err := drawDeliveryScenario(seed).check(t.Context(), nil); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestPowerLossAtTheDeadlineCostsNoUpdateOnSlowLinks(t *testing.T) {
	requireDeliverySeeds(t, 48000022, 48000077)
}

// The full nodes' uplinks carry one aggregate per light node in 38 s.
func TestModelIsTimelyAboveTheUplinkFloor(t *testing.T) { requireDeliverySeeds(t, 48000069) }

// The uplinks carry one aggregate per light node in 31 to 57 s. See journal/bugs/bug-model-is-late-near-the-uplink-floor.md.
func TestModelIsTimelyJustAboveTheUplinkFloor(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	t.Parallel()
	knownbug.ExpectFailure(t, `held no model 1m0s after the deadline`, func(t *testing.T) {
		for _, seed := range []uint64{48000063, 48000310, 48000278} {
			if _, err := drawDeliveryScenario(seed).check(t.Context(), nil); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
	})
}
