package consensus

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

// traceBuilder signs the events of every creator of one round, in the order in which a node would receive them.
type traceBuilder struct {
	testnetwork.Network
	round  *Round
	random *rand.Rand
	// lagging is what a new event sees: the DAG of some events ago.
	lagging     dag.Frontier
	laggedCount int
}

func (t *traceBuilder) addEvent(creator genesis.Creator, lag int, draft dag.Draft) {
	graph := t.round.graph
	for events := graph.GetEvents(); t.laggedCount < len(events)-lag; t.laggedCount++ {
		t.lagging[events[t.laggedCount].Creator] = events[t.laggedCount]
	}
	draft.Creator, draft.SelfParent = creator, graph.GetTip(creator)
	if draft.DecisionSignature == nil && len(draft.Headers) == 0 {
		draft.Parents = graph.SelectParents(creator, draft.SelfParent, t.lagging)
	}
	if len(draft.Endorsements) > 0 || draft.Deadline {
		draft.Parents = graph.ReduceParents(draft.SelfParent, draft.Parents)
	}
	if _, err := graph.AddTrusted(graph.Sign(draft, t.Keys[creator])); err != nil {
		panic(err)
	}
}

// addLayer adds one event per creator. Each sees the previous layers, and all but the newest third of this one.
func (t *traceBuilder) addLayer(newDraft func(creator genesis.Creator) dag.Draft) {
	for index, creator := range t.random.Perm(len(t.lagging)) {
		t.addEvent(genesis.Creator(creator), min(index, len(t.lagging)/3), newDraft(genesis.Creator(creator)))
	}
}

// buildTrace returns the envelopes of an uncontested round, with forcedCount empty events per creator.
func buildTrace(nodeCount, stripeCount, forcedCount int) (Options, [][]byte) {
	t := &traceBuilder{random: rand.New(rand.NewPCG(1, 1)), lagging: make(dag.Frontier, nodeCount)}
	t.Network = testnetwork.New(nodeCount, nodeCount, func(file *genesis.File) { file.Settings.Stripes = stripeCount })
	options := newOptions(t.Network, 0)
	t.round = New(options)
	graph := t.round.graph
	publishStep := make([]int, nodeCount)
	for creator := range publishStep {
		publishStep[creator] = t.random.IntN(forcedCount/2 + 1)
	}
	for step := range forcedCount + 1 {
		for _, creator := range t.random.Perm(nodeCount) {
			var draft dag.Draft
			if step == publishStep[creator] {
				header := certificate.Header{Participant: genesis.Participant(creator), Round: 1, PayloadHash: signing.Sum(fmt.Append(nil, creator))}
				draft.Headers = []certificate.Header{header.Sign(t.Config.NetworkID, t.Keys[creator])}
			}
			t.addEvent(genesis.Creator(creator), t.random.IntN(nodeCount/3), draft)
		}
	}
	t.addLayer(func(genesis.Creator) dag.Draft { return dag.Draft{Deadline: true} })
	t.addLayer(func(creator genesis.Creator) dag.Draft {
		stripes := options.Layout.GetActiveStripes(creator, options.Layout.GetMinDepth())
		return dag.Draft{Body: dag.Body{Endorsements: []dag.Endorsement{{Stripes: stripes, Participants: graph.GetEligible()}}, Approvals: graph.GetEligible()}}
	})
	for range 2 {
		t.addLayer(func(genesis.Creator) dag.Draft { return dag.Draft{Witness: true} })
	}
	t.round.Ready()
	t.addLayer(func(creator genesis.Creator) dag.Draft {
		return dag.Draft{Body: dag.Body{DecisionSignature: new(t.Keys[creator].Sign(t.round.certification.decided.Statement.Message()))}}
	})
	var envelopes [][]byte
	for _, event := range graph.GetEvents() {
		envelopes = append(envelopes, graph.GetEnvelope(event))
	}
	return options, envelopes
}

func measureHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkRound is one node's work in the core for one round, with every signature verified.
func BenchmarkRound(b *testing.B) {
	for _, c := range []struct{ nodeCount, stripeCount, forcedCount, batchSize int }{
		{100, 1, 0, 16}, {600, 1, 0, 1}, {600, 1, 0, 16}, {600, 1, 0, 64}, {600, 32, 0, 64}, {1000, 1, 0, 64}, {600, 1, 355, 64},
	} {
		b.Run(fmt.Sprintf("nodes=%d/stripes=%d/forced=%d/batch=%d", c.nodeCount, c.stripeCount, c.forcedCount, c.batchSize), func(b *testing.B) {
			options, envelopes := buildTrace(c.nodeCount, c.stripeCount, c.forcedCount)
			heapBefore := measureHeap()
			var round *Round
			for b.Loop() {
				round = New(options)
				now := time.Duration(0)
				for batch := range slices.Chunk(envelopes, c.batchSize) {
					now += time.Minute * time.Duration(len(batch)) / time.Duration(len(envelopes))
					round.AddEvents(now, 1, batch)
					round.Ready()
				}
				if decision := round.GetDecision(); decision == nil || len(decision.Table.Accepted()) != c.nodeCount {
					b.Fatalf("the round ends with status %+v", round.GetStatus())
				}
			}
			b.ReportMetric((measureHeap()-heapBefore)/1e6, "heap-MB")
			b.ReportMetric(float64(len(slices.Concat(envelopes...)))/1e6, "wire-MB")
			b.ReportMetric(float64(len(round.graph.GetEvents())), "events")
		})
	}
}
