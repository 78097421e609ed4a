package gossip

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

// measureVote returns the time from the first cut to the last certificate. frozenCount nodes stop without warning at the first cut.
func measureVote(n *network, frozenCount int) time.Duration {
	n.adoptsDecisions = false
	n.connectAll()
	n.RunUntil(6 * time.Second)
	n.publishAll(time.Second)
	firstCut := time.Duration(0)
	for firstCut == 0 {
		n.RunFor(time.Millisecond)
		for _, node := range n.nodes {
			firstCut = max(firstCut, node.cutAt)
		}
	}
	for _, node := range n.nodes[:frozenCount] {
		node.isFrozen = true
	}
	n.RunUntil(time.Minute)
	n.requireDecision()
	lastDecision := firstCut
	for _, node := range n.nodes {
		lastDecision = max(lastDecision, node.decidedAt)
	}
	return lastDecision - firstCut
}

func TestFrozenRelaysCostTheVoteNoRepairTimeout(t *testing.T) {
	const count, frozenCount = 61, 6
	n := newNetwork(t, count)
	undisturbed, disturbed := measureVote(newNetwork(t, count), 0), measureVote(n, frozenCount)
	if limit := undisturbed + timing.New(n.Config).RepairTimeout(); disturbed > limit {
		t.Errorf("the vote takes %v with %d frozen relays and %v without, expected at most %v", disturbed, frozenCount, undisturbed, limit)
	}
}

// spreadNotes lets 20 nodes of a large network publish a note after another has frozen. It returns the copies per note and node, and the requests.
func spreadNotes(t *testing.T, linkMbit float64) (copyCount float64, requestCount int) {
	const count, creatorCount = baseDegree*baseDegree + 2, 20
	n := newNetworkOf(t, testnetwork.New(count, count, func(file *genesis.File) { file.Settings.Stripes, file.Settings.LinkMbit = 1, linkMbit }))
	n.connectAll()
	n.RunUntil(500 * time.Millisecond)
	n.nodes[count-1].isFrozen = true
	n.filter = func(_, _ int, message []byte) []byte {
		return editBatch(t, message, func(batch *Batch) {
			copyCount += float64(len(batch.Notes)) / (creatorCount * (count - 1))
			_ = visitHeights(batch.Requests, len(n.nodes[0].streams), func(stream int, _ uint32) {
				if NoteKind(stream/count) == NoteOnline {
					requestCount++
				}
			})
		})
	}
	for index := range creatorCount {
		n.publishNote(index, NoteOnline, nil)
	}
	n.RunFor(time.Second)
	for _, node := range n.nodes[:count-1] {
		if len(node.notes) != creatorCount {
			t.Fatalf("at %v Mbit/s node %d has %d notes, expected %d", linkMbit, node.index, len(node.notes), creatorCount)
		}
	}
	return copyCount, requestCount
}

func TestSecondCopiesReplaceRequestsOnlyOnFastLinks(t *testing.T) {
	if copyCount, requestCount := spreadNotes(t, 1000); copyCount > 2 || requestCount > 0 {
		t.Errorf("fast links carry %.2f copies and %d requests, expected at most 2 and 0", copyCount, requestCount)
	}
	if copyCount, requestCount := spreadNotes(t, 10); copyCount > 1.01 || requestCount == 0 {
		t.Errorf("slow links carry %.2f copies and %d requests, expected one copy and some requests", copyCount, requestCount)
	}
}

// announceNote gives node 0 a claim of the attestations of creator, and returns the neighbours that it asks within the hedge delay.
func (n *network) announceNote(creator int, height uint32, announcers ...int) (asked []int) {
	n.filter = func(from, to int, message []byte) []byte {
		return editBatch(n.t, message, func(batch *Batch) {
			if from == 0 && len(batch.Requests) > 0 {
				asked = append(asked, to)
			}
		})
	}
	var claim heightList
	claim.add(int(NoteAttestation)*len(n.nodes)+creator, height)
	for _, announcer := range announcers {
		n.send(announcer, 0, EncodeBatch(1, &Batch{Announcements: claim.pairs}))
	}
	n.RunFor(n.delay + n.nodes[0].timing.HedgeDelay() + n.nodes[0].timing.GossipTick())
	return asked
}

func TestOnlyAShortGapGetsOneHedgedRequest(t *testing.T) {
	for height, expectedCount := range map[uint32]int{1: 1, maxHedgedItemCount: 1, maxHedgedItemCount + 1: 0} {
		n := newNetworkWithScriptedNodes(t, 4, 1)
		if asked := n.announceNote(3, height, 1, 2, 1, 2); len(asked) != expectedCount {
			t.Errorf("a gap of %d notes is requested from %v, expected %d requests", height, asked, expectedCount)
		}
	}
}

func TestHedgedRequestsAvoidANeighborThatHasNotAnswered(t *testing.T) {
	n := newNetworkWithScriptedNodes(t, 7, 1)
	first, second := n.announceNote(5, 1, 1, 2), n.announceNote(6, 1, 1, 2)
	if len(first) != 1 || len(second) != 1 || first[0] == second[0] {
		t.Errorf("two gaps are requested from %v and %v, expected one request to each announcer", first, second)
	}
}

func TestSaturatedNodeSendsNoHedgedRequest(t *testing.T) {
	n := newNetworkWithScriptedNodes(t, 4, 1)
	n.nodes[0].core.Load.FallbackLag = 2 * timing.Defaults.StallLag
	n.announceNote(3, 1, 1, 2)
	if n.RunFor(5 * time.Second); n.nodes[0].statistics.HedgedRequests > 0 || n.nodes[0].statistics.RepairRequests == 0 {
		t.Errorf("the statistics are %+v, expected only the requests of a repair", n.nodes[0].statistics)
	}
}

func TestBackupsStartAtTheCutOnSlowerLinksAndEndUnderSaturation(t *testing.T) {
	const count = baseDegree*baseDegree + 2
	n := newNetworkOf(t, testnetwork.New(count, count, func(file *genesis.File) { file.Settings.Stripes, file.Settings.LinkMbit = 1, count/10 }))
	node := n.nodes[0]
	n.adoptsDecisions = false
	hasBackup := func() bool {
		return slices.ContainsFunc(node.routes, func(route route) bool { return route.backup != nil })
	}
	if n.addBasePeers(0); hasBackup() {
		t.Error("the node has a backup before its cut")
	}
	n.apply(0, func(node *testNode) {
		table := slices.Repeat(certificate.Table{{Kind: certificate.Missing}}, count)
		n.check(node.core.AdoptTrustedDecision(node.graph.NewDecisionWithPeriod(table, "", signing.Hash{}, 0, nil)))
	})
	if !hasBackup() {
		t.Error("the node has no backup after its cut")
	}
	node.core.Load.FallbackLag = 2 * timing.Defaults.StallLag
	if n.RunFor(time.Second); hasBackup() {
		t.Error("the node has a backup although it is saturated")
	}
}

// Faulty relays can make a correct node move one subscription in every tick, at the price of one item each.
func TestMovedSubscriptionsAreChargedByTheirNumber(t *testing.T) {
	const count, moveCount = 400, 6000
	for movedCount, isFlood := range map[int]bool{1: false, count: true} {
		n := &network{Network: testnetwork.New(count, count), t: t}
		n.topology = NewTopology(n.Config)
		node, chargeCount := n.newNodeAfterHandshake(), 0
		for move := range moveCount {
			subscriptions := lattice.NewCreatorSet(count)
			for creator := range move % 2 * movedCount {
				subscriptions.Add(genesis.Creator(creator))
			}
			// An item without a body refunds the least.
			node.countItem(0)
			now := time.Duration(move) * node.timing.GossipTick()
			n.check(node.Receive(now, 1, EncodeBatch(1, &Batch{Subscriptions: subscriptions.AppendBitmap(nil, count)})))
			chargeCount += len(machine.Take(&node.output.Charges))
		}
		if (chargeCount > 0) != isFlood {
			t.Errorf("moving %d subscriptions per tick causes %d charges", movedCount, chargeCount)
		}
	}
}
