package scenario

import (
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

// ResolveHolderRanks replaces the ranks of a scenario with HolderOrder by node indexes. order lists the
// full nodes in the holder order of stripe 0.
func (s *Scenario) ResolveHolderRanks(order []genesis.Creator) {
	for index := range s.Adversaries {
		adversary := &s.Adversaries[index]
		if !s.HolderOrder || !adversary.IsFullNodeKind() {
			continue
		}
		var nodes []int
		for _, rank := range adversary.Nodes.ListBelow(len(order)) {
			nodes = append(nodes, int(order[rank]))
		}
		slices.Sort(nodes)
		adversary.Nodes = NewSetOf(nodes...)
	}
	s.HolderOrder = false
}
