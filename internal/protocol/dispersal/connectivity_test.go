package dispersal

import (
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

// A chunk reaches a holder only from a neighbour that stores it, so the holders of each stripe must form a connected graph.
func TestHoldersOfEachStripeAreConnected(t *testing.T) {
	for _, nodeCount := range []int{4, 7, 30, 47, 150, 600} {
		for _, parameterCount := range []int{400_000, 40_000_000} {
			for _, capacities := range [][]float64{{1000}, {100, 500, 1000, 1000, 10_000}} {
				config := testnetwork.New(nodeCount, nodeCount, func(file *genesis.File) {
					file.Model.Tensors[0].Shape = []int{parameterCount}
					for index := range file.Members {
						file.Members[index].CapacityMbit = capacities[index%len(capacities)]
					}
				}).Config
				drawn := availability.NewRoundLayout(certificate.RoundContext{Config: config, Round: 100})
				for _, layout := range []*availability.Layout{availability.NewLayout(config), drawn} {
					links := listLinks(config, layout)
					for stripe := range layout.GetStripeCount() {
						holders := layout.GetOrder(stripe)[:layout.GetReplicationFactor()]
						if count := countReachable(links, holders); count != len(holders) {
							t.Errorf("%d full nodes with capacities %v, %d parameters, drawn ring %v: %d of the %d holders of stripe %d are connected",
								nodeCount, capacities, parameterCount, layout.IsDrawn(), count, len(holders), stripe)
						}
					}
				}
			}
		}
	}
}

// listLinks returns the neighbours of each full node, whichever end has requested the link.
func listLinks(config *genesis.Config, layout *availability.Layout) [][]genesis.Creator {
	links := make([][]genesis.Creator, len(config.FullNodes))
	for id := range links {
		for _, neighbor := range ListBaseNeighbors(config, layout, genesis.Participant(id)) {
			links[id], links[neighbor] = append(links[id], genesis.Creator(neighbor)), append(links[neighbor], genesis.Creator(id))
		}
	}
	return links
}

// countReachable returns the number of nodes that the first of them reaches through the others.
func countReachable(links [][]genesis.Creator, nodes []genesis.Creator) int {
	isUnvisited, reached := make([]bool, len(links)), []genesis.Creator{nodes[0]}
	for _, node := range nodes[1:] {
		isUnvisited[node] = true
	}
	for index := 0; index < len(reached); index++ {
		for _, neighbor := range links[reached[index]] {
			if machine.Take(&isUnvisited[neighbor]) {
				reached = append(reached, neighbor)
			}
		}
	}
	return len(reached)
}
