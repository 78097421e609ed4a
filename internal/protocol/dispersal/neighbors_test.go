package dispersal

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/signing"
)

func TestLinksStayWithinTheLimitWhileFNodesAreExempt(t *testing.T) {
	for _, nodeCount := range []int{300, 600, 1000} {
		config := testnetwork.New(nodeCount, nodeCount, func(file *genesis.File) {
			file.Model.Tensors[0].Shape = []int{40_000_000}
			for index := range (nodeCount - 1) / 3 {
				file.Members[index].CapacityMbit = 100
			}
		}).Config
		for seed := range byte(4) {
			layout := availability.NewRoundLayout(certificate.RoundContext{Config: config, Round: 100, Seed: signing.Hash{seed}})
			links := make([]lattice.Bits, nodeCount)
			for id := range links {
				links[id] = lattice.NewBits(nodeCount)
			}
			for id := range links {
				for _, neighbor := range ListBaseNeighbors(config, layout, genesis.Participant(id)) {
					links[id].Add(lattice.Slot(neighbor))
					links[neighbor].Add(lattice.Slot(id))
				}
			}
			count := slices.MaxFunc(links, func(a, b lattice.Bits) int { return a.Count() - b.Count() }).Count()
			if layout.GetExemptCount() != config.FaultBound() || count+maxTemporaryNeighbors > transport.MaxPayloadNeighbors {
				t.Errorf("%d full nodes, of which %d are exempt: a node has %d links, and the limit is %d",
					nodeCount, layout.GetExemptCount(), count, transport.MaxPayloadNeighbors)
			}
		}
	}
}

func TestNodeLinksToAFurtherHolderIfThoseAmongItsNeighborsAreLost(t *testing.T) {
	f := newFixture(t, true, 1000)
	holders := f.Layout.GetOrder(0)[:f.Layout.GetReplicationFactor()]
	lost, working := holders[1:], f.Config.FullNodes[holders[0]]
	f.machine.base = slices.DeleteFunc(f.machine.base, func(id genesis.Participant) bool { return id == working })
	for _, creator := range lost {
		f.dag.lostCreators, f.dag.pieceCounts[creator] = append(f.dag.lostCreators, creator), 0
	}
	f.neighbors = nil
	if f.advance(3 * time.Second); f.holders.activeChunks.Contains(0) || !slices.Contains(f.neighbors, working) {
		t.Errorf("the neighbours are %v and the active chunks %#x, expected holder %d and not stripe 0", f.neighbors, f.holders.activeChunks, working)
	}
}

func TestNodeAddsNoSourcesForAStripeThatIsNearlyComplete(t *testing.T) {
	for storedCount, hasSources := range map[int]bool{labCount / 2: true, labCount - 4: false} {
		f := newFixture(t, true, 1000)
		holder := f.Config.FullNodes[f.Layout.GetOrder(0)[0]]
		f.machine.base = slices.DeleteFunc(f.machine.base, func(id genesis.Participant) bool { return id == holder })
		f.machine.sources = nil
		f.addHeaders(f.order...)
		f.storeChunks(1, f.order[:storedCount]...)
		if f.holders.linkToHolders(1); slices.Contains(f.machine.sources, holder) != hasSources {
			t.Errorf("with %d pieces of the stripe the added sources are %v", storedCount, f.machine.sources)
		}
	}
}
