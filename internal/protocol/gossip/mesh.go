package gossip

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/signing"
)

// stalledExtraCount is the number of rotating neighbours of a stalled node; other nodes have one.
const stalledExtraCount = 4

// Mesh chooses a full node's gossip neighbours: its base neighbours in the Topology, and extra ones that rotate
// through all other full nodes. Rotation never stops, because faulty neighbours can simulate progress; it is faster
// while the node is stalled.
type Mesh struct {
	topology *Topology
	timing   timing.Schedule

	base     []genesis.Participant
	rotation *fetch.Rotation       // Through the other full nodes.
	extra    []genesis.Participant // Oldest first.

	started      bool
	lastRotation time.Duration
}

// NewMesh returns the Mesh of self, which must be a full node of config. Many nodes may share topology.
func NewMesh(config *genesis.Config, self genesis.Participant, topology *Topology, tuning *timing.Parameters) *Mesh {
	m := &Mesh{topology: topology.copyGraph(), timing: tuning.GetSchedule(config, certificate.PeriodState{})}
	creator, _ := config.CreatorIndex(self)
	neighbors := topology.GetNeighbors(creator)
	var candidates []genesis.Participant
	for _, other := range shuffleCreators(config, signing.NewMessage("rotation", config.NetworkID).Uint32(uint32(self))) {
		if slices.Contains(neighbors, other) {
			m.base = append(m.base, config.FullNodes[other])
		} else if other != creator {
			candidates = append(candidates, config.FullNodes[other])
		}
	}
	m.rotation = fetch.NewRotation(candidates, nil)
	return m
}

// GetTopology returns the base graph, for Options.Topology.
func (m *Mesh) GetTopology() *Topology { return m.topology }

// ListBaseNeighbors returns the neighbours that Select always has. The caller must not modify them.
func (m *Mesh) ListBaseNeighbors() []genesis.Participant { return m.base }

// Select returns the neighbours to request, and whether they differ from the previous result. Call it at least once
// a second, with the result of Round.IsStalled (journal/dissemination.md).
func (m *Mesh) Select(now time.Duration, stalled bool) (peers []genesis.Participant, changed bool) {
	interval, extraCount := m.timing.GossipRotation(), 1
	if stalled {
		interval, extraCount = m.timing.PollInterval, stalledExtraCount
	}
	if !m.started || now-m.lastRotation >= interval {
		previous := m.extra
		if next, ok := m.rotation.Next(nil); ok && !slices.Contains(m.extra, next) {
			m.extra = append(slices.Clone(m.extra), next)
		}
		m.extra = m.extra[max(0, len(m.extra)-extraCount):]
		changed = !m.started || !slices.Equal(previous, m.extra)
		m.started, m.lastRotation = true, now
	}
	return slices.Concat(m.base, m.extra), changed
}
