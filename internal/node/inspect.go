package node

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/transport"
)

// Bounds of a RoundView, which keep it drawable and cheap at any roster size.
const (
	maxSampledCreators = 12
	maxSampledSequence = 12 // the newest events of each creator
	maxRoundViews      = 16
)

// Neighbor is a connected peer and its cumulative bytes on the wire.
type Neighbor struct {
	Participant genesis.Participant `json:"participant"`
	// Purposes holds "gossip", "payload" or "light".
	Purposes      []string `json:"purposes"`
	BytesSent     uint64   `json:"bytes_sent"`
	BytesReceived uint64   `json:"bytes_received"`
}

// ListNeighbors returns the connected peers in roster order.
func (n *Node) ListNeighbors() []Neighbor {
	neighbors := map[genesis.Participant]Neighbor{}
	names := [...]string{transport.PurposeGossip: "gossip", transport.PurposePayload: "payload", transport.PurposeLight: "light"}
	for purpose, name := range names {
		for _, id := range n.host.GetNeighbors(transport.Purpose(purpose)) {
			traffic := n.host.GetPeerTraffic(id)
			neighbors[id] = Neighbor{id, append(neighbors[id].Purposes, name), traffic.WireBytesSent, traffic.WireBytesReceived}
		}
	}
	return slices.SortedFunc(maps.Values(neighbors), func(a, b Neighbor) int { return cmp.Compare(a.Participant, b.Participant) })
}

// RoundView summarizes a full node's DAG of one round.
type RoundView struct {
	Round        uint64 `json:"round"`
	CreatorCount int    `json:"creator_count"`
	EventCount   int    `json:"event_count"`
	// WitnessCounts holds the number of witnesses of each layer.
	WitnessCounts []int `json:"witness_counts"`
	// Publishers are the participants with a known header.
	Publishers []genesis.Participant `json:"publishers"`
	// Creators is an evenly spaced sample of the full nodes that includes this
	// one, and Events holds their newest events in a topological order.
	Creators []genesis.Participant `json:"creators"`
	Events   []EventView           `json:"events"`
}

// EventView is one event of a RoundView.
type EventView struct {
	Creator  genesis.Participant `json:"creator"`
	Sequence uint32              `json:"sequence"`
	// Kind is "cut", "confirm" or "estimate" for a witness, and otherwise
	// "signature", "deadline" or "ordinary".
	Kind string `json:"kind"`
	// ParentCount counts all other-parents. Parents holds the indexes in
	// RoundView.Events of those in the sample.
	ParentCount int   `json:"parent_count"`
	Parents     []int `json:"parents,omitempty"`
}

// GetRoundView returns the view of the open round or of one of the last
// maxRoundViews rounds. It returns nil for any other round, and on a light node.
func (n *Node) GetRoundView(ctx context.Context, number uint64) (*RoundView, error) {
	return callOnLoop(ctx, n, func(l *loop) (*RoundView, error) {
		if core := l.replica.FindConsensus(number); core != nil {
			return buildRoundView(core), nil
		}
		if index := slices.IndexFunc(l.roundViews, func(view *RoundView) bool { return view.Round == number }); index >= 0 {
			return l.roundViews[index], nil
		}
		return nil, nil
	})
}

func buildRoundView(core *consensus.Round) *RoundView {
	graph := core.GetGraph()
	config, creatorCount := graph.Config, len(graph.Config.FullNodes)
	view := &RoundView{
		Round: graph.Round, CreatorCount: creatorCount, EventCount: len(graph.GetEvents()), WitnessCounts: core.GetStatus().WitnessCounts,
	}
	for participant := range genesis.Participant(len(config.Members)) {
		if len(graph.GetHeaders(participant)) > 0 {
			view.Publishers = append(view.Publishers, participant)
		}
	}
	isSampled, sampleSize := make([]bool, creatorCount), min(creatorCount, maxSampledCreators)
	for index := range sampleSize {
		creator := (int(core.GetSelf()) + index*creatorCount/sampleSize) % creatorCount
		isSampled[creator], view.Creators = true, append(view.Creators, config.FullNodes[creator])
	}
	slices.Sort(view.Creators)
	indexes := map[*dag.Event]int{}
	for _, event := range graph.GetEvents() {
		if !isSampled[event.Creator] || !event.FirstBranch || event.Sequence+maxSampledSequence <= graph.GetHeights()[event.Creator] {
			continue
		}
		parents := graph.GetParents(event)
		entry := EventView{
			Creator: config.FullNodes[event.Creator], Sequence: event.Sequence, Kind: classifyEvent(event), ParentCount: len(parents),
		}
		for _, parent := range parents {
			if index, found := indexes[parent]; found {
				entry.Parents = append(entry.Parents, index)
			}
		}
		indexes[event], view.Events = len(view.Events), append(view.Events, entry)
	}
	return view
}

func classifyEvent(event *dag.Event) string {
	switch {
	case event.IsWitness() && event.GetLayerCount() == 1:
		return "cut"
	case event.IsWitness() && event.GetLayerCount()%2 == 0:
		return "confirm"
	case event.IsWitness():
		return "estimate"
	case event.HasSignedDecision() && !event.SelfParent.HasSignedDecision():
		return "signature"
	case event.GetDeadlineEvent() == event:
		return "deadline"
	}
	return "ordinary"
}
