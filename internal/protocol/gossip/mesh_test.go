package gossip

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestTopologyIsSymmetricBoundedAndShallow(t *testing.T) {
	for count, maxDistance := range map[int]uint32{4: 1, 13: 1, 14: 3, 100: 4, 1000: 4} {
		topology := NewTopology(testnetwork.New(count, count).Config)
		for creator := range genesis.Creator(count) {
			neighbors := topology.GetNeighbors(creator)
			eccentricity := slices.Max(topology.computeDelays(neighbors[0], creator, 1)) - 1
			if len(neighbors) > map[bool]int{false: baseDegree, true: maxBaseDegree}[count == 1000] || slices.Contains(neighbors, creator) || eccentricity > maxDistance {
				t.Fatalf("%d nodes: creator %d has neighbors %v and eccentricity %d", count, creator, neighbors, eccentricity)
			}
			for _, other := range neighbors {
				if !slices.Contains(topology.GetNeighbors(other), creator) {
					t.Fatalf("%d nodes: edge %d-%d is one-way", count, creator, other)
				}
			}
		}
	}
}

func TestMeshRotatesThroughTheWholeRoster(t *testing.T) {
	const fullNodeCount, self = 60, 7
	config := testnetwork.New(80, fullNodeCount).Config
	for stalled, interval := range map[bool]time.Duration{true: timing.Defaults.PollInterval, false: timing.New(config).GossipRotation()} {
		mesh, selected := NewMesh(config, self, NewTopology(config), nil), map[genesis.Participant]bool{}
		var previous []genesis.Participant
		for now := time.Duration(0); now < fullNodeCount*interval; now += 500 * time.Millisecond {
			peers, changed := mesh.Select(now, stalled)
			if len(peers) > baseDegree+stalledExtraCount || changed == slices.Equal(peers, previous) || changed != (now%interval == 0) {
				t.Fatalf("at %v: peers %v, changed %v", now, peers, changed)
			}
			for _, peer := range peers {
				selected[peer] = true
				if peer == self || !config.IsFull(peer) {
					t.Fatalf("selected participant %d", peer)
				}
			}
			previous = peers
		}
		if len(selected) != fullNodeCount-1 {
			t.Errorf("stalled %v: selected %d of %d full nodes", stalled, len(selected), fullNodeCount-1)
		}
	}
}
