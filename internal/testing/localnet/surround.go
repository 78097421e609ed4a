package localnet

import (
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// resolveSurroundedLabs gives each adversary with the key surround all the
// neighbours of that lab, which depend on the genesis file.
func resolveSurroundedLabs(s *scenario.Scenario, config *genesis.Config) error {
	for index := range s.Adversaries {
		adversary := &s.Adversaries[index]
		if adversary.Surround == nil {
			continue
		}
		lab := *adversary.Surround
		var nodes []int
		for _, neighbor := range dispersal.ListBaseNeighbors(config, availability.NewLayout(config), genesis.Participant(lab)) {
			nodes = append(nodes, int(neighbor))
		}
		if lab < s.FullNodes {
			// In the genesis file, creator indexes equal node indexes.
			nodes = append(nodes, gossip.NewTopology(config).Neighbors(lab)...)
		}
		slices.Sort(nodes)
		if nodes = slices.Compact(nodes); len(nodes) > config.FaultBound() {
			return fmt.Errorf("[[adversary]] entry %d: lab %d has %d neighbours, but the fault bound is %d", index+1, lab, len(nodes), config.FaultBound())
		}
		if err := adversary.Nodes.UnmarshalText([]byte(scenario.FormatIndexes(nodes))); err != nil {
			return err
		}
		s.Hosts = append(s.Hosts, scenario.Host{Nodes: scenario.NewSet(lab, lab), Neighbors: new(adversary.Nodes)})
	}
	return nil
}
