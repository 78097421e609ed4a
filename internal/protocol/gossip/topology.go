package gossip

import (
	"bytes"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

// A node has at most baseDegree base neighbours, or maxBaseDegree in a network whose nodes two hops of baseDegree cannot
// reach. If a third of the nodes fail at random, a node loses all of 12 with probability 2e-6.
const (
	baseDegree    = 12
	maxBaseDegree = 16
)

// Topology is the base graph of the full nodes, which every node derives from the Config: a complete graph up to
// baseDegree+1 nodes, otherwise a union of pseudo-random Hamiltonian cycles. A cycle's order depends on
// participant numbers only, so a roster change moves few edges.
// A Topology also keeps, from round to round, what one node knows about the delays of the links.
type Topology struct {
	adjacency [][]genesis.Creator // By creator index.
	// claims holds the body of each creator's newest link note, or nil.
	claims [][]byte
	// linkDelays holds the greater of the two ends' claims, in the order of adjacency.
	linkDelays [][maxBaseDegree]byte
	// downCounts holds, by creator, the number of its base neighbours that claim linkDown for it.
	downCounts []uint8
	// roundTrips holds this node's measurements, by creator index.
	roundTrips map[genesis.Creator]time.Duration
}

// NewTopology returns the base graph of config.
func NewTopology(config *genesis.Config) *Topology {
	count := len(config.FullNodes)
	t := &Topology{adjacency: make([][]genesis.Creator, count)}
	if t.isComplete() {
		for first := range count {
			for second := range first {
				t.addEdge(genesis.Creator(first), genesis.Creator(second))
			}
		}
	} else {
		degree := baseDegree
		if t.isLarge() {
			degree = maxBaseDegree
		}
		for cycle := range degree / 2 {
			order := shuffleCreators(config, signing.NewMessage("topology", config.NetworkID).Uint32(uint32(cycle)))
			for index, creator := range order {
				t.addEdge(creator, order[(index+1)%count])
			}
		}
	}
	return t.copyGraph()
}

// shuffleCreators returns the creator indexes, ordered by the digest of seed and the participant number.
func shuffleCreators(config *genesis.Config, seed signing.Message) []genesis.Creator {
	order := make([]genesis.Creator, len(config.FullNodes))
	digests := make([]signing.Hash, len(order))
	for creator, participant := range config.FullNodes {
		order[creator], digests[creator] = genesis.Creator(creator), seed.Uint32(uint32(participant)).Digest()
	}
	slices.SortFunc(order, func(first, second genesis.Creator) int { return bytes.Compare(digests[first][:], digests[second][:]) })
	return order
}

func (t *Topology) addEdge(first, second genesis.Creator) {
	if !slices.Contains(t.adjacency[first], second) {
		t.adjacency[first] = append(t.adjacency[first], second)
		t.adjacency[second] = append(t.adjacency[second], first)
	}
}

// GetNeighbors returns the creator indexes of a creator's base neighbours. The caller must not modify them.
func (t *Topology) GetNeighbors(creator genesis.Creator) []genesis.Creator {
	return t.adjacency[creator]
}

func (t *Topology) isComplete() bool { return len(t.adjacency) <= baseDegree+1 }

// isLarge reports whether two hops of baseDegree cannot reach all nodes.
func (t *Topology) isLarge() bool { return len(t.adjacency) > baseDegree*baseDegree+1 }

// copyGraph returns a Topology that shares t's graph and knows no delays.
func (t *Topology) copyGraph() *Topology {
	count := len(t.adjacency)
	return &Topology{
		adjacency: t.adjacency, claims: make([][]byte, count), linkDelays: make([][maxBaseDegree]byte, count),
		downCounts: make([]uint8, count), roundTrips: map[genesis.Creator]time.Duration{},
	}
}
