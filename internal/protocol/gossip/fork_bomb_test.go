package gossip

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/signing"
)

// addFollowedBombs adds to graph a fork bomb of bombSize events for each of f/2 carriers, and an event of every honest
// creator but the first peerCount+1 that descends from all of them.
func (n *network) addFollowedBombs(graph *dag.Graph, bombSize, peerCount int) {
	count, forkerCount := len(n.nodes), n.Config.FaultBound()/2
	addEvent := func(creator genesis.Creator, selfParent *dag.Event, target dag.Frontier, nonce int) *dag.Event {
		draft := dag.Draft{Creator: creator, SelfParent: selfParent, Parents: graph.SelectParents(creator, selfParent, target)}
		if selfParent == nil {
			draft.DecisionSignature = &signing.Signature{byte(nonce)}
		}
		event, err := graph.AddTrusted(graph.Sign(draft, n.Keys[creator]))
		n.check(err)
		return event
	}
	carriers := make(dag.Frontier, count)
	for carrier := count - 2*forkerCount; carrier < count-forkerCount; carrier++ {
		tips := make(dag.Frontier, count)
		for range bombSize / forkerCount {
			previous := slices.Clone(tips)
			for forker := count - forkerCount; forker < count; forker++ {
				tips[forker] = addEvent(genesis.Creator(forker), previous[forker], previous, carrier)
			}
		}
		carriers[carrier] = addEvent(genesis.Creator(carrier), nil, tips, 0)
	}
	for creator := peerCount + 1; creator < count-2*forkerCount; creator++ {
		addEvent(genesis.Creator(creator), nil, carriers, 0)
	}
}

// measureBombCatchUp connects node 0 to peerCount nodes that hold the result of addFollowedBombs. It returns the time
// until node 0 has admitted all events, and the number of envelopes that it received for each.
func measureBombCatchUp(t testing.TB, count, bombSize, peerCount int) (duration time.Duration, copyCount float64) {
	n := newNetwork(t, count)
	source, node := n.newNode(1).GetConsensus().GetGraph(), n.nodes[0]
	n.addFollowedBombs(source, bombSize, peerCount)
	for peer := range peerCount + 1 {
		n.nodes[peer].GetConsensus().DisableSigning()
	}
	for peer := 1; peer <= peerCount; peer++ {
		for _, event := range source.GetEvents() {
			_, err := n.nodes[peer].GetConsensus().GetGraph().AddTrusted(source.GetEnvelope(event))
			n.check(err)
		}
		n.connect(0, peer)
	}
	for node.GetConsensus().SetDeadline(0); len(node.GetConsensus().GetGraph().GetEvents()) < len(source.GetEvents()) && n.Now() < time.Minute; {
		n.RunFor(100 * time.Millisecond)
	}
	return n.Now(), float64(node.GetStatistics().ItemsReceived) / float64(len(source.GetEvents()))
}

// Honest nodes follow the bombs while a fault leaves them without a quorum. The nodes that return need all of them.
func TestBombsThatHonestNodesFollowAreFetchedAtOnce(t *testing.T) {
	if duration, copyCount := measureBombCatchUp(t, 100, 512, 1); duration > timing.VotingBound/2 || copyCount > 1.2 {
		t.Errorf("the node takes %v of simulated time and receives %.2f copies of each event, expected at most half a vote and 1.2", duration, copyCount)
	}
}

func BenchmarkBombCatchUp(b *testing.B) {
	for b.Loop() {
		duration, copyCount := measureBombCatchUp(b, 271, 1024, baseDegree)
		b.ReportMetric(duration.Seconds(), "simulated-s")
		b.ReportMetric(copyCount, "copies/event")
	}
}
