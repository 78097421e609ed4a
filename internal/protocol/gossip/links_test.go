package gossip

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// getSiteDelay is the one-way delay between three sites with round trips of 100, 180 and 250 ms.
func getSiteDelay(from, to int) time.Duration {
	return [3][3]time.Duration{{1, 50, 90}, {50, 1, 125}, {90, 125, 1}}[from%3][to%3] * time.Millisecond
}

// measureFinality returns the time from the first cut to the last certificate. Without pings the trees minimize hops.
// The first liarCount nodes claim that all their links have no delay.
func measureFinality(t testing.TB, count, liarCount int, hasPings, discardsGaps bool) time.Duration {
	n := newNetwork(t, count)
	n.getDelay, n.adoptsDecisions, n.discardsGaps = getSiteDelay, false, discardsGaps
	n.connectAll()
	for index, node := range n.nodes {
		if !hasPings || index < liarCount {
			n.publishNote(index, noteLinks, make([]byte, len(n.topology.GetNeighbors(genesis.Creator(index)))))
			node.reportTimer.Clear()
		}
	}
	n.RunUntil(6 * time.Second)
	n.publishAll(time.Second)
	n.RunUntil(time.Minute)
	n.requireDecision()
	firstCut, lastDecision := n.Now(), time.Duration(0)
	for _, node := range n.nodes {
		firstCut, lastDecision = min(firstCut, node.cutAt), max(lastDecision, node.decidedAt)
	}
	return lastDecision - firstCut
}

func TestTreesMinimizeDelayDespiteFalseClaims(t *testing.T) {
	const count = 61
	// Hedged requests would shorten the trees of fewest hops.
	byHops := measureFinality(t, count, 0, false, true)
	runWithAndWithoutHedging(t, func(t *testing.T, discardsGaps bool) {
		byDelay, withLiars := measureFinality(t, count, 0, true, discardsGaps), measureFinality(t, count, count/3, true, discardsGaps)
		if byDelay > byHops*3/4 || withLiars > 2*byHops {
			t.Errorf("finality is %v with trees of fewest hops, %v with least delay, and %v with false claims", byHops, byDelay, withLiars)
		}
	})
}

func TestCreatorIsLostOnlyByTheClaimsOfOverTwoThirdsOfItsNeighbors(t *testing.T) {
	n := newNetwork(t, 31)
	observer := n.nodes[1].Round
	claimAllLinksDown := func(creator genesis.Creator) {
		observer.applyLinkNote(creator, slices.Repeat([]byte{linkDown}, len(n.topology.GetNeighbors(creator))))
	}
	claimAllLinksDown(0)
	neighbors := n.topology.GetNeighbors(0)
	for index, neighbor := range neighbors {
		if claimAllLinksDown(neighbor); observer.IsLost(0) != (3*(index+1) > 2*len(neighbors)) {
			t.Errorf("IsLost is %v after the claims of %d of %d neighbours", observer.IsLost(0), index+1, len(neighbors))
		}
	}
}

// BenchmarkThreeSites reports finality on the simulated clock, on which computation is free.
func BenchmarkThreeSites(b *testing.B) {
	for _, count := range []int{150, 600, 1000} {
		for _, trees := range []string{"hops", "delay", "false-claims"} {
			b.Run(fmt.Sprintf("nodes=%d/trees=%s", count, trees), func(b *testing.B) {
				liarCount := map[string]int{"false-claims": (count - 1) / 3}[trees]
				for b.Loop() {
					b.ReportMetric(measureFinality(b, count, liarCount, trees != "hops", false).Seconds(), "finality-s")
				}
			})
		}
	}
}

// spreadResolution is the step in which measureSpreadAfterCrashes advances the clock.
const spreadResolution = 5 * time.Millisecond

// measureSpreadAfterCrashes returns the time in which every header reaches every node. A tenth of the nodes crash after
// the first link notes, and the others publish 5 s later.
func measureSpreadAfterCrashes(n *network, reportsLosses, discardsGaps bool) time.Duration {
	count := len(n.nodes)
	n.getDelay, n.adoptsDecisions, n.discardsGaps = getSiteDelay, false, discardsGaps
	n.connectAll()
	n.RunUntil(4 * time.Second)
	for index := range count / 10 {
		n.nodes[index].isFrozen = true
		for _, neighbor := range n.topology.GetNeighbors(genesis.Creator(index)) {
			n.apply(int(neighbor), func(node *testNode) {
				if node.RemovePeer(n.Now(), genesis.Participant(index)); !reportsLosses {
					node.reportTimer.Clear()
				}
			})
		}
	}
	start := n.Now() + 5*time.Second
	n.RunUntil(start)
	n.publishAll(time.Millisecond)
	for _, node := range n.nodes[count/10:] {
		for node.GetConsensus().GetStatus().HeaderCount < count-count/10 && n.Now() < start+time.Minute {
			n.RunFor(spreadResolution)
		}
	}
	return n.Now() - start
}

// computeDiameter returns the greatest delay of a shortest path between running nodes, with one tick per hop (Floyd-Warshall).
func (n *network) computeDiameter() (diameter time.Duration) {
	delays := make([][]time.Duration, len(n.nodes))
	for from, node := range n.nodes {
		delays[from] = slices.Repeat([]time.Duration{time.Hour}, len(n.nodes))
		for _, to := range n.topology.GetNeighbors(genesis.Creator(from)) {
			if !node.isFrozen {
				delays[from][to] = n.getDelay(from, int(to)) + node.timing.GossipTick()
			}
		}
	}
	for via := range delays {
		for _, row := range delays {
			for to := range row {
				row[to] = min(row[to], row[via]+delays[via][to])
			}
		}
	}
	for from, row := range delays {
		for to, delay := range row {
			if from != to && !n.nodes[from].isFrozen && !n.nodes[to].isFrozen {
				diameter = max(diameter, delay)
			}
		}
	}
	return diameter
}

// With notes of the lost links, every header takes a shortest path. Without them, some need a repair.
func TestTreesAvoidLinksThatAreLostDuringTheRound(t *testing.T) {
	const count = 80
	runForEachVersion(t, func(t *testing.T, version int) {
		n := newNetworkOfVersion(t, count, version)
		// Hedged requests would hide a tree that leads through a lost link.
		with, without := measureSpreadAfterCrashes(n, true, true), measureSpreadAfterCrashes(newNetworkOfVersion(t, count, version), false, true)
		// A repair is a timeout, a request and a reply. It may start before the other headers have spread.
		limit, repairTime := n.computeDiameter()+spreadResolution, n.nodes[0].timing.RepairTimeout()+2*n.delay
		if with > limit || without <= limit || without < repairTime {
			t.Errorf("the headers spread in %v with notes of the lost links and in %v without, expected at most %v and at least %v", with, without, limit, repairTime)
		}
		if hedged := measureSpreadAfterCrashes(newNetworkOfVersion(t, count, version), true, false); hedged > limit {
			t.Errorf("the headers spread in %v with hedged requests, expected at most %v", hedged, limit)
		}
	})
}

func TestOnlyChangedLinksAreReportedAgain(t *testing.T) {
	n := newNetwork(t, 16)
	// Nodes 7 and 15 have their turn in round 1. The third time, node 1 loses a link.
	for index, expected := range []int{16, 2, 3} {
		if n.connectAll(); index == 2 {
			n.nodes[1].RemovePeer(n.Now(), n.nodes[1].peers[0].id)
		}
		n.RunFor(4 * time.Second)
		count := 0
		for _, s := range n.nodes[0].streams[int(noteLinks)*16:][:16] {
			count += len(s.notes)
		}
		if count != expected {
			t.Errorf("%d nodes report their links, expected %d", count, expected)
		}
		for index, previous := range n.nodes {
			n.nodes[index] = n.newNode(index)
			n.nodes[index].topology = previous.topology
		}
	}
}

// At a start, distant neighbours connect after the first link notes.
func TestCreatorThatConnectsLateIsNoLongerLost(t *testing.T) {
	n := newNetwork(t, 31)
	for index := 1; index < len(n.nodes); index++ {
		for _, other := range n.topology.GetNeighbors(genesis.Creator(index)) {
			if other != 0 {
				n.addPeer(index, int(other))
			}
		}
	}
	n.RunFor(4 * time.Second)
	wasLost := n.nodes[1].IsLost(0)
	for _, other := range n.topology.GetNeighbors(0) {
		n.connect(0, int(other))
	}
	if n.RunFor(6 * time.Second); !wasLost || n.nodes[1].IsLost(0) {
		t.Errorf("IsLost is %v before the links open and %v afterwards, expected true and false", wasLost, n.nodes[1].IsLost(0))
	}
}
