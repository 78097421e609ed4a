package scenario

import (
	"fmt"
	"slices"
)

// ResolveHolderRanks replaces the ranks of a scenario with HolderOrder by node indexes. order lists the
// full nodes in the holder order of stripe 0.
func (s *Scenario) ResolveHolderRanks(order []int) {
	for index := range s.Adversaries {
		adversary := &s.Adversaries[index]
		if !s.HolderOrder || !adversary.IsFullNodeKind() {
			continue
		}
		var nodes []int
		for _, rank := range adversary.Nodes.ListBelow(len(order)) {
			nodes = append(nodes, order[rank])
		}
		slices.Sort(nodes)
		if err := adversary.Nodes.UnmarshalText([]byte(FormatIndexes(nodes))); err != nil && len(nodes) > 0 {
			panic(fmt.Sprintf("scenario: parse the formatted nodes %v: %v", nodes, err))
		}
	}
	s.HolderOrder = false
}
