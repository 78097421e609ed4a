package gossip

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/signing"
)

func TestEachEventArrivesOnce(t *testing.T) {
	for _, count := range []int{4, 14, 50} {
		n := newNetwork(t, count)
		n.connectAll()
		n.RunUntil(time.Second)
		n.publishAll(time.Second)
		n.RunUntil(time.Minute)
		n.requireDecision()
		if total := n.sumStatistics(); (total.HedgedRequests+total.RepairRequests)*100 > total.ItemsReceived || total.ItemsReceived < 3*count*(count-1) {
			t.Errorf("%d nodes: %+v", count, total)
		}
		if index := slices.IndexFunc(n.nodes, func(node *testNode) bool { return node.core.Load.GetLag(node.now) != 0 }); index >= 0 {
			t.Errorf("%d nodes: node %d measures a lag of %v although no tick is late", count, index, n.nodes[index].core.Load)
		}
		if n.CountActions() > 0 {
			t.Errorf("%d nodes: %d actions remain after the round", count, n.CountActions())
		}
	}
}

func TestTreesAreRepairedAroundFrozenNodes(t *testing.T) {
	runWithAndWithoutHedging(t, checkTreeRepair)
}

func checkTreeRepair(t *testing.T, discardsGaps bool) {
	n := newNetwork(t, 40)
	n.discardsGaps = discardsGaps
	n.connectAll()
	n.RunUntil(time.Second)
	for _, node := range n.nodes[:n.Config.FaultBound()] {
		node.isFrozen = true
	}
	n.publishAll(time.Second)
	n.RunUntil(testDeadline + 3*time.Second)
	n.requireDecision()
	if total := n.sumStatistics(); total.HedgedRequests+total.RepairRequests == 0 || total.DuplicateItems*10 > total.ItemsReceived {
		t.Errorf("%+v", total)
	}
}

// The faulty nodes claim every item of every stream in each message, and deliver none.
func TestFalseAnnouncementsDoNotBlockRepair(t *testing.T) {
	n := newNetwork(t, 31)
	var claims heightList
	for stream := range streamKindCount * len(n.nodes) {
		claims.add(stream, math.MaxUint32)
	}
	n.filter = func(from, _ int, message []byte) []byte {
		if from >= n.Config.FaultBound() {
			return message
		}
		return editBatch(t, message, func(batch *Batch) { batch.Events, batch.Announcements = nil, claims.pairs })
	}
	n.connectAll()
	n.publishAll(time.Second)
	n.RunUntil(testDeadline + 10*time.Second)
	for _, node := range n.nodes[:n.Config.FaultBound()] {
		node.isFrozen = true
	}
	n.requireDecision()
	n.RunUntil(2 * time.Minute)
	if n.CountActions() > 0 {
		t.Errorf("%d actions remain: requests for items that do not exist never stop", n.CountActions())
	}
}

func TestNodesOpenTheRoundAtDifferentTimes(t *testing.T) {
	n := newNetwork(t, 20)
	for index, node := range n.nodes {
		node.isFrozen = true // It drops messages, as a node in another round does.
		n.Schedule(time.Duration(n.random.Int64N(int64(4*time.Second)))-n.Now(), func() {
			node.isFrozen = false
			n.addBasePeers(index)
			n.publish(index, "")
		})
	}
	n.RunUntil(testDeadline - time.Second)
	n.requireDecision()
}

func TestRoutesFollowRemovedPeers(t *testing.T) {
	n := newNetwork(t, 20)
	n.adoptsDecisions = false
	n.connectAll()
	n.RunUntil(time.Second)
	for _, other := range n.topology.GetNeighbors(0)[1:] {
		n.apply(0, func(node *testNode) { node.RemovePeer(n.Now(), genesis.Participant(other)) })
		n.apply(int(other), func(node *testNode) { node.RemovePeer(n.Now(), 0) })
	}
	for index := range n.nodes {
		n.publishNote(index, NoteOnline, nil)
	}
	n.RunUntil(5 * time.Second)
	for _, node := range n.nodes {
		if len(node.notes) != len(n.nodes) {
			t.Errorf("node %d has %d notes", node.index, len(node.notes))
		}
	}
}

func TestNotes(t *testing.T) {
	n := newNetwork(t, 16)
	n.connectAll()
	statement := certificate.ModelStatement{NetworkID: n.Config.NetworkID, Round: 1, DecisionDigest: signing.Hash{1}, ModelHash: signing.Hash{2}, AggregateRoot: signing.Hash{3}}
	for range 2 { // Repeating a note has no effect.
		n.publishNote(3, NoteModel, EncodeModelNote(statement))
		n.publishNote(3, NoteAttestation, []byte("first"))
		n.publishNote(3, NoteAttestation, []byte("second"))
	}
	for _, err := range []error{
		n.nodes[3].PublishNote(NoteModel, make([]byte, modelNoteBytes-1)),
		n.nodes[3].PublishNote(NoteAttestation, make([]byte, MaxAttestationBytes+1)),
		n.nodes[3].PublishNote(0, nil),
	} {
		if err == nil {
			t.Error("a short, oversized or unknown note was published")
		}
	}
	n.RunUntil(2 * time.Second)
	for _, node := range n.nodes {
		notes := node.notes
		if len(notes) != 3 || string(notes[1].Body) != "first" || string(notes[2].Body) != "second" || notes[2].Creator != 3 {
			t.Fatalf("node %d has notes %v", node.index, notes)
		}
		if notes[0].GetModelStatement(n.Config, 1) != statement || !n.Config.Verifier(3).Verify(statement.Message(), notes[0].Signature) {
			t.Fatalf("node %d: the model note does not sign the model statement", node.index)
		}
	}
}

func TestRestartSyncsAndDetectsAStaleDisk(t *testing.T) { runForEachVersion(t, checkRestart) }

func checkRestart(t *testing.T, version int) {
	for _, lost := range []string{"nothing", "event", "note"} {
		n := newNetworkOfVersion(t, 5, version)
		n.connectAll()
		n.publish(1, "")
		n.publishNote(0, NoteAttestation, []byte("first"))
		n.RunUntil(time.Second)
		records := n.nodes[0].records
		switch lost {
		case "event":
			n.publish(0, "")
		case "note":
			n.publishNote(0, NoteAttestation, []byte("second"))
		}
		n.publish(2, "")
		n.RunUntil(2 * time.Second)

		node := n.newNode(0)
		n.nodes[0] = node
		n.check(node.Restore(records))
		n.apply(0, func(node *testNode) { node.Tick(n.Now()) })
		n.connect(0, 1)
		if len(node.notes) != 1 {
			t.Errorf("lost %s: restored %d notes", lost, len(node.notes))
		}
		n.RunUntil(3 * time.Second)
		// Node 2 has a further event if it has published its ticket before its header.
		graph, expectedHeights := node.GetConsensus().GetGraph(), n.nodes[2].GetConsensus().GetGraph().GetHeights()
		if !slices.Equal(graph.GetHeights(), expectedHeights) || len(graph.GetHeaders(2)) != 1 {
			t.Errorf("lost %s: heights %v and %d headers of node 2, expected %v and 1", lost, graph.GetHeights(), len(graph.GetHeaders(2)), expectedHeights)
		}
		if node.sawUnknownOwn != (lost != "nothing") {
			t.Errorf("lost %s: sawUnknownOwn is %v", lost, node.sawUnknownOwn)
		}
	}
}

func TestBadlySignedCopyDoesNotHideTheRealItem(t *testing.T) {
	n := newNetwork(t, 4)
	n.filter = func(from, to int, message []byte) []byte {
		if from != 1 || to != 0 {
			return message
		}
		return editBatch(t, message, func(batch *Batch) {
			for _, note := range batch.Notes {
				note.Signature[0]++
			}
			for _, envelope := range batch.Events {
				envelope[bytes.Index(envelope, getFirstSignature(n.nodes[1]))]++
			}
		})
	}
	n.connectAll()
	n.publish(1, "")
	n.publishNote(1, NoteOnline, nil)
	n.RunUntil(3 * time.Second)
	if node := n.nodes[0]; len(node.notes) != 1 || node.GetConsensus().GetGraph().GetHeights()[1] != 1 || !slices.Equal(slices.Compact(node.faulty), []genesis.Participant{1}) {
		t.Errorf("%d notes, heights %v, faulty %v", len(node.notes), node.GetConsensus().GetGraph().GetHeights(), node.faulty)
	}
}

// getFirstSignature returns the signature of a node's first event.
func getFirstSignature(node *testNode) []byte {
	signature := node.GetConsensus().GetGraph().GetClaim(node.GetConsensus().GetGraph().GetEvent(genesis.Creator(node.index), 1)).Signature
	return signature[:]
}

func TestForkIsResolvedAndItsProofSpreads(t *testing.T) {
	n := newNetwork(t, 20)
	n.nodes[0].isFrozen = true
	n.connectAll()
	n.RunUntil(time.Second)
	for index, victim := range n.topology.GetNeighbors(0)[:2] {
		twin := n.newNode(0)
		header := certificate.Header{Round: 1, PayloadHash: signing.Hash{byte(index)}}
		n.check(twin.GetConsensus().AddHeader(n.Now(), header.Sign(n.Config.NetworkID, n.Keys[0])))
		n.send(0, int(victim), EncodeBatch(1, &Batch{Events: [][]byte{twin.GetConsensus().GetGraph().GetEnvelope(twin.Ready().Events[0])}}))
	}
	n.publishAll(time.Second)
	n.RunUntil(testDeadline + 5*time.Second)
	n.requireDecision()
	for _, node := range n.nodes[1:] {
		if !node.GetConsensus().GetGraph().IsForker(0) || node.GetConsensus().GetDecision().Table[0].Kind != certificate.Equivocation {
			t.Fatalf("node %d does not know of the fork", node.index)
		}
	}
}

// Every node gets its own branch from the forker, which is its upstream, so no event crosses an honest link.
func TestForkIsExposedBeforeAnyEventReferencesIt(t *testing.T) {
	n := newNetwork(t, 4)
	n.nodes[0].isFrozen = true
	n.connectAll()
	n.RunUntil(time.Second)
	for victim := 1; victim < 4; victim++ {
		draft := dag.Draft{Body: dag.Body{DecisionSignature: &signing.Signature{byte(victim)}}}
		n.send(0, victim, EncodeBatch(1, &Batch{Events: [][]byte{n.nodes[0].GetConsensus().GetGraph().Sign(draft, n.Keys[0])}}))
	}
	n.RunFor(n.delay + timing.New(n.Config).MaxFollowDelay())
	for _, node := range n.nodes[1:] {
		if !node.GetConsensus().GetGraph().IsForker(0) {
			t.Errorf("node %d does not know of the fork", node.index)
		}
	}
}

func TestRepeatedRequestsAreRateLimited(t *testing.T) {
	n := newNetwork(t, 4)
	n.connectAll()
	for index := range MaxStreamBytes / MaxAttestationBytes {
		n.publishNote(0, NoteAttestation, bytes.Repeat([]byte{byte(index)}, MaxAttestationBytes))
	}
	n.RunUntil(time.Second)
	sentBytes := 0
	n.filter = func(_, _ int, message []byte) []byte { sentBytes += len(message); return nil }
	const seconds = 2
	for range seconds * 100 {
		n.send(1, 0, EncodeBatch(1, &Batch{Requests: []uint32{uint32(NoteAttestation) * 4, 0}}))
		n.RunFor(10 * time.Millisecond)
	}
	if sentBytes < MaxSendBytesPerSecond || sentBytes > MaxSendBytesPerSecond+(seconds+1)*MaxResendBytesPerSecond {
		t.Errorf("sent %d bytes in %d s", sentBytes, seconds)
	}
}

func TestInvalidMessagesAreRefused(t *testing.T) {
	n := newNetwork(t, 4)
	n.connect(0, 1)
	signature := make([]byte, len(signing.Signature{}))
	for name, batch := range map[string]*Batch{
		"odd height list":     {Announcements: []uint32{1}},
		"unknown stream":      {Requests: []uint32{15, 1, math.MaxUint32, 1}},
		"short bitmap":        {Subscriptions: []byte{1, 2}},
		"truncated event":     {Events: [][]byte{{1}}},
		"note among events":   {Notes: []*SignedNote{{Stream: 1, Sequence: 1, Signature: signature}}},
		"short model note":    {Notes: []*SignedNote{{Stream: 9, Sequence: 1, Signature: signature}}},
		"short key entry":     {KeyAnnouncements: []byte{0, 0, 0}},
		"unknown key owner":   {KeyAnnouncements: []byte{0, 4, 0, 0}},
		"short key request":   {KeyRequests: []byte{0}},
		"unknown key request": {KeyRequests: []byte{0, 4}},
		"truncated proof":     {ForkProofs: [][]byte{{1}}},
		"oversized message":   {FetchRequests: [][]byte{make([]byte, MaxMessageBytes)}},
	} {
		node := n.newNode(0)
		if node.AddPeer(0, 1); node.Receive(0, 1, EncodeBatch(1, batch)) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	n.check(n.nodes[0].Receive(0, 1, EncodeBatch(math.MaxUint64, &Batch{Announcements: []uint32{2, 9}})))
	if len(n.nodes[0].repairs) > 0 {
		t.Error("a message of another round started a repair")
	}
}

func TestStallDetection(t *testing.T) {
	n := newNetwork(t, 7)
	for _, node := range n.nodes[4:] {
		node.isFrozen = true
	}
	n.nodes[3].IsStalled(0)
	for first := range 4 {
		for second := range first {
			n.connect(first, second)
		}
	}
	isolated := n.newNode(4)
	if isolated.IsStalled(0) || !isolated.IsStalled(timing.Defaults.IdleTimeout) {
		t.Error("a node without neighbors must be stalled after timing.Defaults.IdleTimeout")
	}
	if n.RunUntil(testDeadline - time.Second); n.nodes[0].IsStalled(n.Now()) {
		t.Error("stalled before the deadline")
	}
	if n.RunUntil(testDeadline + 2*timing.Defaults.IdleTimeout); !n.nodes[0].IsStalled(n.Now()) {
		t.Error("not stalled without a quorum")
	}
}

func FuzzReceive(f *testing.F) {
	n := newNetwork(f, 4)
	n.filter = func(_, to int, message []byte) []byte {
		if to == 0 {
			f.Add(message)
		}
		return message
	}
	n.connectAll()
	n.publishAll(time.Second)
	n.publishNote(1, NoteAttestation, []byte("body"))
	n.RunUntil(testDeadline)
	f.Fuzz(func(t *testing.T, message []byte) {
		node := n.newNode(0)
		_ = node.Restore([][]byte{append([]byte{noteRecordTag}, message...)})
		node.AddPeer(0, 1)
		_ = node.Receive(0, 1, EncodeBatch(1, &Batch{Handshake: Batch_HANDSHAKE_HELLO}))
		_ = node.Receive(0, 1, message)
		for now := time.Duration(0); now < 2*time.Second; now += 500 * time.Millisecond {
			node.Tick(now)
			for _, output := range node.Ready().Messages {
				if _, _, err := DecodeBatch(output.Data); err != nil {
					t.Fatal(err)
				}
			}
		}
	})
}

// BenchmarkRound reports one node's share of a simulated round with 100 ms round trips. Finality is on the simulated
// clock, on which computation is free.
func BenchmarkRound(b *testing.B) {
	for _, count := range []int{100, 600} {
		for _, frozenPercent := range []int{0, 30} {
			b.Run(fmt.Sprintf("nodes=%d/frozen=%d", count, frozenPercent), func(b *testing.B) {
				for b.Loop() {
					measureRound(b, count, count*frozenPercent/100)
				}
			})
		}
	}
}

func measureRound(b *testing.B, count, frozenCount int) {
	n := newNetwork(b, count)
	n.connectAll()
	n.RunUntil(time.Second)
	n.publishAll(3 * time.Second)
	n.RunUntil(3 * time.Second)
	for _, node := range n.nodes[:frozenCount] {
		node.isFrozen = true
	}
	n.RunUntil(time.Minute)
	n.requireDecision()
	running := n.nodes[frozenCount:]
	firstCut, lastDecision, receivedBytes := n.Now(), time.Duration(0), 0
	for _, node := range running {
		firstCut, lastDecision, receivedBytes = min(firstCut, node.cutAt), max(lastDecision, node.decidedAt), receivedBytes+node.receivedBytes
	}
	n.nodes = running
	total, nodeCount := n.sumStatistics(), float64(len(running))
	b.ReportMetric((lastDecision - firstCut).Seconds(), "finality-s")
	b.ReportMetric(float64(receivedBytes)/nodeCount/1000, "kB/node")
	b.ReportMetric(float64(total.MessagesReceived)/nodeCount, "messages/node")
	b.ReportMetric(float64(total.ItemsReceived)/nodeCount, "items/node")
	b.ReportMetric(float64(total.DuplicateItems)/nodeCount, "duplicates/node")
}

func (node *testNode) addEmptyEvent() {
	graph := node.GetConsensus().GetGraph()
	tips := make(dag.Frontier, node.creatorCount)
	for creator := range genesis.Creator(len(tips)) {
		tips[creator] = graph.GetTip(creator)
	}
	parents := graph.SelectParents(genesis.Creator(node.index), tips[node.index], tips)
	node.GetConsensus().GetAuthor().AddEvent(graph, dag.Draft{Creator: genesis.Creator(node.index), SelfParent: tips[node.index], Parents: parents})
}

func TestLongBacklogIsSentInTopologicalOrder(t *testing.T) {
	n := newNetwork(t, 16)
	for index := range n.nodes {
		for at := time.Duration(index) * time.Millisecond; at < time.Minute; at += 250 * time.Millisecond {
			n.Schedule(at-n.Now(), func() { n.apply(index, (*testNode).addEmptyEvent) })
		}
		n.nodes[index].GetConsensus().SetDeadline(time.Hour)
	}
	late := n.nodes[0]
	late.isFrozen = true
	n.connectAll()
	n.RunUntil(time.Minute)
	for _, node := range n.nodes {
		node.isFrozen = node != late && node != n.nodes[1]
	}
	n.RunFor(time.Second)
	source := n.nodes[1].GetConsensus()
	previousIndex, sentCount := int32(-1), 0
	n.filter = func(_, to int, message []byte) []byte {
		return editBatch(t, message, func(batch *Batch) {
			for _, envelope := range batch.Events {
				if creator, sequence, _ := dag.PeekPosition(envelope); to == 0 {
					index := source.GetGraph().GetEvent(creator, sequence).Index
					if index <= previousIndex {
						t.Fatalf("event %d is sent after event %d", index, previousIndex)
					}
					previousIndex, sentCount = index, sentCount+1
				}
			}
		})
	}
	n.connect(0, 1)
	n.RunFor(time.Second)
	if len(late.GetConsensus().GetGraph().GetEvents()) < len(source.GetGraph().GetEvents()) || sentCount <= timing.Defaults.SendWindowEvents {
		t.Errorf("%d events are admitted and %d sent", len(late.GetConsensus().GetGraph().GetEvents()), sentCount)
	}
}

func TestOnlySustainedLatenessLengthensTheTick(t *testing.T) {
	n := newNetwork(t, 4)
	tick, announce := timing.New(n.Config).GossipTick(), timing.New(n.Config).AnnounceInterval()
	for _, test := range []struct {
		lateness, expected time.Duration
		count              int
	}{
		{0, tick, 100}, {8 * tick, tick, 1}, {8 * tick, 22 * tick, 100}, {5 * time.Second, tick + announce, 4},
	} {
		node, interval := n.newNode(0), time.Duration(0)
		node.AddPeer(0, 1)
		for range test.count {
			n.check(node.Receive(node.now, 1, EncodeBatch(1, &Batch{Ping: 1})))
			node.Tick(node.nextFlush + test.lateness)
			node.Ready()
			interval = node.nextFlush - node.now
		}
		if interval.Round(10*time.Microsecond) != test.expected {
			t.Errorf("after %d ticks that are %v late the interval is %v, expected %v", test.count, test.lateness, interval, test.expected)
		}
	}
}

// Every link is up to 1.2 s late, which is beyond the initial repair timeout.
func TestDuplicatesLengthenTheRepairTimeoutTemporarily(t *testing.T) {
	n := newNetwork(t, 40)
	n.filter = func(from, to int, message []byte) []byte {
		n.Schedule(time.Duration((from*7+to)%5)*300*time.Millisecond, func() { n.send(from, to, message) })
		return nil
	}
	n.connectAll()
	n.RunUntil(2 * time.Second)
	base, longest := timing.New(n.Config).RepairTimeout(), time.Duration(0)
	n.publishAll(time.Second)
	for n.Now() < time.Minute {
		n.RunFor(100 * time.Millisecond)
		longest = max(longest, n.nodes[1].repairTimeout)
	}
	n.requireDecision()
	n.publishNote(0, NoteOnline, nil)
	n.RunUntil(2 * time.Minute)
	if final := n.nodes[1].repairTimeout; longest <= base || longest > timing.MaxRepairScale*base || final != base {
		t.Errorf("the timeout went from %v to %v and then %v, expected a rise and a return", base, longest, final)
	}
}
