package gossip

import (
	"bytes"
	"math"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

// baseDegree is the maximum number of base neighbours. If a third of the nodes fail at random, a node loses all of
// them with probability 2e-6.
const baseDegree = 12

// Topology is the base graph of the full nodes, which every node derives from the Config: a complete graph up to
// baseDegree+1 nodes, otherwise the union of baseDegree/2 pseudo-random Hamiltonian cycles. A cycle's order depends on
// participant numbers only, so a roster change moves few edges. Topology is safe for concurrent use.
type Topology struct {
	adjacency [][]int          // By creator index.
	distances []func() []uint8 // Hop counts from each creator, computed on first use.
}

// NewTopology returns the base graph of config.
func NewTopology(config *genesis.Config) *Topology {
	count := len(config.FullNodes)
	t := &Topology{adjacency: make([][]int, count), distances: make([]func() []uint8, count)}
	if count <= baseDegree+1 {
		for first := range count {
			for second := range first {
				t.addEdge(first, second)
			}
		}
	} else {
		for cycle := range baseDegree / 2 {
			order := shuffleCreators(config, signing.NewMessage("topology", config.NetworkID).Uint32(uint32(cycle)))
			for index, creator := range order {
				t.addEdge(creator, order[(index+1)%count])
			}
		}
	}
	for creator := range count {
		t.distances[creator] = sync.OnceValue(func() []uint8 { return t.computeDistances(creator) })
	}
	return t
}

// shuffleCreators returns the creator indexes, ordered by the digest of seed and the participant number.
func shuffleCreators(config *genesis.Config, seed signing.Message) []int {
	order := make([]int, len(config.FullNodes))
	digests := make([]signing.Hash, len(order))
	for creator, participant := range config.FullNodes {
		order[creator], digests[creator] = creator, seed.Uint32(uint32(participant)).Digest()
	}
	slices.SortFunc(order, func(first, second int) int { return bytes.Compare(digests[first][:], digests[second][:]) })
	return order
}

func (t *Topology) addEdge(first, second int) {
	if !slices.Contains(t.adjacency[first], second) {
		t.adjacency[first] = append(t.adjacency[first], second)
		t.adjacency[second] = append(t.adjacency[second], first)
	}
}

// Neighbors returns the creator indexes of a creator's base neighbours. The caller must not modify them.
func (t *Topology) Neighbors(creator int) []int { return t.adjacency[creator] }

func (t *Topology) computeDistances(origin int) []uint8 {
	const unreached = math.MaxUint8
	distances := bytes.Repeat([]byte{unreached}, len(t.adjacency))
	distances[origin] = 0
	for queue := []int{origin}; len(queue) > 0; queue = queue[1:] {
		for _, next := range t.adjacency[queue[0]] {
			if distances[next] == unreached {
				distances[next] = distances[queue[0]] + 1
				queue = append(queue, next)
			}
		}
	}
	return distances
}
