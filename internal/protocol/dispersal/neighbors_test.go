package dispersal

import (
	"slices"
	"testing"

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
