package payload

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestTopologyConnectsAndCoversEveryStripe(t *testing.T) {
	for _, test := range []struct {
		fullNodeCount, stripeCount int
		sampling                   bool
	}{{4, 1, false}, {4, 30, false}, {7, 3, false}, {30, 30, false}, {47, 30, false}, {200, 1, false}, {200, 30, false}, {200, 30, true}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			config := testnetwork.New(test.fullNodeCount+10, test.fullNodeCount, func(file *genesis.File) {
				file.Settings.Stripes, file.Settings.HolderSampling = test.stripeCount, test.sampling
			}).Config
			var topologies []*topology
			for id := range config.Members {
				topologies = append(topologies, newTopology(config, genesis.Participant(id)))
			}
			for id, local := range topologies {
				if len(local.neighbors) > maxBaseNeighbors {
					t.Fatalf("node %d has %d neighbours", id, len(local.neighbors))
				}
				for _, neighbor := range local.neighbors {
					if local.isFull() && !slices.Contains(topologies[neighbor].neighbors, genesis.Participant(id)) {
						t.Fatalf("the link from %d to %d is not symmetric", id, neighbor)
					}
				}
			}
			layout, depth := topologies[0].layout, topologies[0].baseDepth
			for stripeIndex := range layout.Count() {
				holders := layout.Order(stripeIndex)[:depth]
				isHolder := func(id genesis.Participant) bool { return slices.Contains(holders, int(id)) }
				for id, local := range topologies {
					if !slices.ContainsFunc(local.neighbors, isHolder) {
						t.Fatalf("no neighbour of node %d holds stripe %d", id, stripeIndex)
					}
				}
				reached := []genesis.Participant{genesis.Participant(holders[0])}
				for index := 0; index < len(reached); index++ {
					for _, neighbor := range topologies[reached[index]].neighbors {
						if isHolder(neighbor) && !slices.Contains(reached, neighbor) {
							reached = append(reached, neighbor)
						}
					}
				}
				if len(reached) != depth {
					t.Fatalf("stripe %d: %d of %d holders are connected", stripeIndex, len(reached), depth)
				}
			}
		})
	}
}
