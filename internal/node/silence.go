package node

import (
	"maps"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
)

// minSilentRounds exceeds the one round that a restart costs a full node.
const minSilentRounds = 2

// silentRoundCounts holds, by full node, the number of this node's last DAGs that have no event of it. It is never modified in place.
type silentRoundCounts map[genesis.Participant]int

// recordSilence takes the DAG of a finished round. One without a quorum's events says more about this node than about the others.
func (n *Node) recordSilence(graph *dag.Graph) {
	previous, next := n.loadSilentRoundCounts(), silentRoundCounts{}
	for creator, height := range graph.GetHeights() {
		if participant := graph.Config.FullNodes[creator]; height == 0 {
			next[participant] = previous[participant] + 1
		}
	}
	if len(graph.Config.FullNodes)-len(next) >= graph.Config.Quorum() {
		n.silentRoundCounts.Store(&next)
	}
}

func (n *Node) loadSilentRoundCounts() silentRoundCounts {
	if counts := n.silentRoundCounts.Load(); counts != nil {
		return *counts
	}
	return nil
}

// ListSilentNodes returns the full nodes of config that have signed no event in the last minSilentRounds rounds. Only a full node knows any.
func (n *Node) ListSilentNodes(config *genesis.Config) []genesis.Participant {
	counts := n.loadSilentRoundCounts()
	if self, isMember := config.FindParticipant(n.options.Key.Public()); !isMember || !config.IsFull(self) {
		return nil
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(counts)), func(participant genesis.Participant) bool {
		return counts[participant] < minSilentRounds || !config.IsFull(participant)
	})
}
