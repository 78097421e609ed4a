package payload

import (
	"encoding/binary"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// maxProbes bounds a round's temporary neighbours.
	maxProbes = 4
	// maxBaseNeighbors leaves room for the probes.
	maxBaseNeighbors = transport.MaxPayloadNeighbors - maxProbes
	// maxCoverCount bounds the nodes that are needed to reach a holder of every stripe.
	maxCoverCount = 28
	// Mesh neighbours on each side of the ring. Large payloads need many TCP streams to fill a long
	// link; for small ones the cost is the number of messages.
	largeMeshRadius = 8
	smallMeshRadius = 5
	// minUploadTargets is the least number of neighbours of a light node.
	minUploadTargets = 4
)

// topology is a node's position in the data plane under one configuration. It is immutable.
type topology struct {
	config   *genesis.Config
	layout   *availability.Layout
	geometry *geometry
	// creator is this node's creator index, or -1 on a light node.
	creator int
	// baseDepth is the number of holders of each stripe when nothing fails.
	baseDepth int
	neighbors []genesis.Participant
}

func newTopology(config *genesis.Config, self genesis.Participant) *topology {
	layout := availability.NewLayout(config)
	t := &topology{
		config:   config,
		layout:   layout,
		geometry: newGeometry(GetCodecLayout(config)),
		// Every node holds a stripe, so that its verdicts show that it is alive.
		baseDepth: max(layout.MinDepth(), divideCeiling(layout.NodeCount(), min(layout.Count(), maxCoverCount))),
	}
	t.creator, _ = config.CreatorIndex(self)
	var origin int
	var offsets []int
	if t.isFull() {
		origin, offsets = layout.Position(t.creator), t.listMeshOffsets()
	} else {
		// Consecutive participants start at consecutive positions, which balances the full nodes' load.
		seed := signing.NewMessage("upload-targets", config.NetworkID).Digest()
		origin = int(binary.BigEndian.Uint16(seed[:])) + int(self)
		// Two holders per stripe, so that one failure needs no new connection.
		count := max(minUploadTargets, divideCeiling(2*layout.NodeCount(), t.baseDepth))
		offsets = listEvenOffsets(layout.NodeCount(), min(count, maxCoverCount))
	}
	for _, offset := range offsets {
		neighbor := config.FullNodes[layout.CreatorAt(origin+offset)]
		if neighbor != self && !slices.Contains(t.neighbors, neighbor) {
			t.neighbors = append(t.neighbors, neighbor)
		}
	}
	return t
}

func (t *topology) isFull() bool { return t.creator >= 0 }

// listMeshOffsets returns the ring distances of a full node's neighbours. The set is symmetric, so
// both ends request each link. The holders of a stripe are an arc of baseDepth nodes: offsets shorter
// than the arc form its mesh, and evenly spaced ones reach a holder of every other stripe.
func (t *topology) listMeshOffsets() []int {
	nodeCount := t.layout.NodeCount()
	coverCount := divideCeiling(nodeCount, t.baseDepth)
	distances := listEvenOffsets(nodeCount, coverCount)[1 : coverCount/2+1]
	radius := largeMeshRadius
	if t.geometry.isSmall() && t.layout.Count() == 1 {
		radius = smallMeshRadius
	}
	radius = min(radius, maxBaseNeighbors/2-len(distances))
	// Quadratic spacing gives a small diameter with few common factors.
	span, distance := min(t.baseDepth*7/10, nodeCount/2), 0
	for index := range radius {
		distance = max(distance+1, 1+span*index*index/(radius*radius))
		if distance < max(t.baseDepth, 2) {
			distances = append(distances, distance)
		}
	}
	var offsets []int
	for _, distance := range distances {
		offsets = append(offsets, distance, -distance)
	}
	return offsets
}

// listEvenOffsets returns count evenly spaced positions on a ring of nodeCount, starting with 0.
func listEvenOffsets(nodeCount, count int) []int {
	offsets := make([]int, count)
	for index := range offsets {
		offsets[index] = (index*nodeCount + count/2) / count
	}
	return offsets
}

func divideCeiling(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
