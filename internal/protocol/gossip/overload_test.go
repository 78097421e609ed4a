package gossip

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// slowNodeFixture has node 0, which ticks once per second, and the DAG of its neighbours 1 and 2.
type slowNodeFixture struct {
	*network
	node   *testNode
	source *dag.Graph
}

// newSlowNodeFixture returns a fixture in which every other node has signed 400 events.
func newSlowNodeFixture(t *testing.T) slowNodeFixture {
	n := newNetwork(t, 16)
	f := slowNodeFixture{n, n.nodes[0], n.nodes[1].GetConsensus().GetGraph()}
	for range 400 {
		for creator := 1; creator < len(n.nodes); creator++ {
			f.addEvent(genesis.Creator(creator), false)
		}
	}
	for _, peer := range []genesis.Participant{1, 2} {
		f.node.AddPeer(0, peer)
		n.check(f.node.Receive(0, peer, EncodeBatch(1, &Batch{Handshake: Batch_HANDSHAKE_HELLO})))
	}
	f.tick()
	return f
}

func (f slowNodeFixture) addEvent(creator genesis.Creator, isDeadline bool) []byte {
	envelope := f.source.Sign(dag.Draft{Creator: creator, SelfParent: f.source.GetTip(creator), Deadline: isDeadline}, f.Keys[creator])
	_, err := f.source.AddTrusted(envelope)
	f.check(err)
	return envelope
}

func (f slowNodeFixture) listEnvelopes() (envelopes [][]byte) {
	for _, event := range f.source.GetEvents() {
		envelopes = append(envelopes, f.source.GetEnvelope(event))
	}
	return envelopes
}

func (f slowNodeFixture) deliver(peer genesis.Participant, envelopes ...[]byte) {
	for chunk := range slices.Chunk(envelopes, 500) {
		f.check(f.node.Receive(f.Now(), peer, EncodeBatch(1, &Batch{Events: chunk})))
	}
}

func (f slowNodeFixture) announceAll(peer genesis.Participant) {
	var heights heightList
	for creator, height := range f.source.GetHeights() {
		heights.add(creator, height)
	}
	f.check(f.node.Receive(f.Now(), peer, EncodeBatch(1, &Batch{Announcements: heights.pairs})))
}

func (f slowNodeFixture) tick() Ready {
	f.RunFor(time.Second)
	f.node.Tick(f.Now())
	return f.node.Ready()
}

func corruptSignature(envelope []byte) []byte {
	forged := slices.Clone(envelope)
	forged[8]++
	return forged
}

func TestSlowNodeRequestsNothingThatItHasReceived(t *testing.T) {
	f := newSlowNodeFixture(t)
	// The first envelope waits for the last one for longer than PendingTimeout.
	waiter := f.source.Sign(dag.Draft{Creator: 1, SelfParent: f.source.GetTip(1), Parents: []*dag.Event{f.source.GetTip(15)}}, f.Keys[1])
	f.announceAll(2)
	f.deliver(2, waiter)
	f.deliver(1, f.listEnvelopes()...)
	for f.node.backlog.Len() > 0 {
		if ready := f.tick(); len(ready.Events) > timing.Defaults.EventsPerTick+1 || len(ready.Dropped) > 0 {
			t.Fatalf("a tick admits %d events and drops %d", len(ready.Events), len(ready.Dropped))
		}
	}
	statistics, heights := f.node.GetStatistics(), f.node.GetConsensus().GetGraph().GetHeights()
	if statistics.RepairRequests+statistics.FetchRequests > 0 || heights[1] != 401 {
		t.Errorf("statistics are %+v and heights %v, expected no request and all events", statistics, heights)
	}
}

func TestForgedEventInTheBacklogIsRepaired(t *testing.T) {
	f := newSlowNodeFixture(t)
	f.deliver(1, corruptSignature(f.listEnvelopes()[0]))
	f.check(f.node.Receive(f.Now(), 2, EncodeBatch(1, &Batch{Announcements: []uint32{1, 1}})))
	if ready := f.tick(); len(listDisconnected(ready)) != 1 || f.node.GetStatistics().RepairRequests != 1 {
		t.Errorf("faulty neighbours are %v and statistics %+v, expected one of them and one repair", listDisconnected(ready), f.node.GetStatistics())
	}
}

func TestClosedNoteOvertakesTheBacklog(t *testing.T) {
	f := newSlowNodeFixture(t)
	f.deliver(1, f.listEnvelopes()...)
	signature := f.Keys[1].Sign(buildNoteMessage(f.Config, 1, Note{Kind: NoteClosed, Creator: 1}, 1))
	note := &SignedNote{Stream: uint32(int(NoteClosed)*len(f.Config.FullNodes) + 1), Sequence: 1, Signature: signature[:]}
	f.check(f.node.Receive(f.Now(), 1, EncodeBatch(1, &Batch{Notes: []*SignedNote{note}})))
	if ready := f.tick(); len(ready.Notes) != 1 || !f.node.backlog.IsBehind() {
		t.Errorf("one tick gives the notes %v, and leaves %d events queued", ready.Notes, f.node.backlog.Len())
	}
}

func TestFloodIsNotVerifiedAgain(t *testing.T) {
	f := newSlowNodeFixture(t)
	for f.source.GetHeights()[1] < 700 {
		f.addEvent(1, false)
	}
	f.node.GetConsensus().SetDeadline(time.Hour)
	// The chain exceeds the limit of pending bytes. Each tick admits one burst, and the neighbour sends what then has room.
	chain, start := f.listChain(1), f.Now()
	f.deliver(1, chain...)
	for f.node.GetConsensus().GetGraph().GetHeights()[1] < 700 && f.Now() < start+5*timing.Defaults.PendingTimeout {
		if dropped := f.tick().Dropped; len(dropped) > 0 {
			t.Fatalf("%d events that wait for the admission limit are dropped at %v", len(dropped), f.Now())
		}
		received := int(f.node.backlog.GetReceivedHeight(1))
		f.deliver(1, chain[received:min(received+32, len(chain))]...)
	}
	if height := f.node.GetConsensus().GetGraph().GetHeights()[1]; height < 700 || f.Now()-start < 2*timing.Defaults.PendingTimeout {
		t.Errorf("%d events are admitted in %v, expected 700 and a wait of at least twice the pending timeout", height, f.Now()-start)
	}
}

func TestNeighborIsNotChargedForTheRepairsOfAFlood(t *testing.T) {
	f := newSlowNodeFixture(t)
	for f.source.GetHeights()[1] < 780 {
		f.addEvent(1, false)
	}
	f.node.GetConsensus().SetDeadline(time.Hour)
	// The events after the gap fill the creator's share of the buffer, so each repair adds only what is admitted at once.
	chain, heights := f.listChain(1), f.node.GetConsensus().GetGraph().GetHeights()
	f.deliver(1, slices.Concat(chain[:32], chain[350:])...)
	for end := f.Now() + time.Minute; heights[1] < 350 && f.Now() < end; f.RunFor(10 * time.Millisecond) {
		f.node.Tick(f.Now())
		ready := f.node.Ready()
		if len(ready.Charges) > 0 {
			t.Fatalf("the neighbour is charged %v at height %d", ready.Charges, heights[1])
		}
		for _, message := range ready.Messages {
			_, batch, err := DecodeBatch(message.Data)
			f.check(err)
			f.check(visitHeights(batch.Requests, len(f.node.streams), func(_ int, height uint32) { f.deliver(message.Peer, chain[height:]...) }))
			for _, request := range batch.FetchRequests {
				reply, _, err := f.source.Serve(request)
				f.check(errors.Join(err, f.node.Receive(f.Now(), message.Peer, EncodeBatch(1, &Batch{FetchReplies: [][]byte{reply}}))))
			}
		}
	}
	if heights[1] < 350 {
		t.Errorf("%d events are admitted, expected 350", heights[1])
	}
}

func TestSlowNodeRepairsOnceItHasCaughtUp(t *testing.T) {
	f := newSlowNodeFixture(t)
	f.deliver(1, f.listEnvelopes()...)
	f.addEvent(1, false)
	for f.announceAll(2); f.node.backlog.Len() > 0; f.tick() {
		if count := f.node.GetStatistics().RepairRequests; count > 0 {
			t.Fatalf("%d repairs are requested with a backlog of %d events", count, f.node.backlog.Len())
		}
	}
	if count := f.node.GetStatistics().RepairRequests; count != 1 {
		t.Errorf("%d repairs are requested, expected 1", count)
	}
}

func TestBurstsOfOneNeighborPreventNoRepair(t *testing.T) {
	f := newSlowNodeFixture(t)
	// Copies of an event that waits for its self-parent are queued, and then discarded without verification.
	burst := slices.Repeat([][]byte{f.source.GetEnvelope(f.source.GetEvent(3, 2))}, timing.Defaults.EventsPerTick+1)
	f.check(f.node.Receive(f.Now(), 2, EncodeBatch(1, &Batch{Announcements: []uint32{4, 1}})))
	schedule := timing.New(f.Config)
	for end := f.Now() + 3*schedule.RepairTimeout(); f.Now() < end; {
		f.deliver(1, burst...)
		for f.RunFor(schedule.GossipTick()); f.node.backlog.Len() > 0; f.RunFor(100 * time.Microsecond) {
			f.node.Tick(f.Now())
			f.node.Ready()
		}
	}
	if f.node.GetStatistics().RepairRequests == 0 {
		t.Error("the event that neighbour 2 announced is not requested within three repair timeouts")
	}
}

func TestBurstDelaysAnotherCreatorsEventByOneTurn(t *testing.T) {
	f := newSlowNodeFixture(t)
	for creator := 1; creator <= f.Config.FaultBound(); creator++ {
		f.deliver(1, f.listChain(genesis.Creator(creator))...)
	}
	f.deliver(2, f.listChain(15)[0])
	if f.tick(); f.node.GetConsensus().GetGraph().GetHeights()[15] != 1 {
		t.Errorf("the event is not admitted in the first tick, with a backlog of %d", f.node.backlog.Len())
	}
}

func (f slowNodeFixture) listChain(creator genesis.Creator) [][]byte {
	return slices.DeleteFunc(f.listEnvelopes(), func(envelope []byte) bool {
		other, _, _ := dag.PeekPosition(envelope)
		return other != creator
	})
}

func TestDeadlineEventCarriesTheHeaderOfAQueuedEvent(t *testing.T) {
	f := newSlowNodeFixture(t)
	header := certificate.Header{Participant: 15, Round: 1}.Sign(f.Config.NetworkID, f.Keys[15])
	carry := func(header certificate.Header) []byte {
		return f.source.Sign(dag.Draft{Creator: 15, SelfParent: f.source.GetTip(15), Body: dag.Body{Headers: []certificate.Header{header}}}, f.Keys[15])
	}
	forged := header
	forged.Signature[0]++
	f.deliver(1, f.listEnvelopes()...)
	f.deliver(2, carry(forged))
	f.deliver(1, carry(header))
	if faulty := listDisconnected(f.tick()); !slices.Equal(faulty, []genesis.Participant{2}) {
		t.Errorf("the faulty neighbours are %v, expected the sender of the forged header", faulty)
	}
	graph := f.node.GetConsensus().GetGraph()
	for graph.GetTip(0).GetDeadlineEvent() == nil {
		f.tick()
	}
	if f.node.backlog.Len() == 0 || !graph.GetTip(0).GetDeadlineEvent().View.AtLeast(lattice.Accept).Has(15) {
		t.Errorf("the deadline event lacks the header, or the backlog of %d is empty", f.node.backlog.Len())
	}
}

func TestFloodInOneBurstIsPostponedUnverifiedButItsHeaderCounts(t *testing.T) {
	f := newSlowNodeFixture(t)
	header := certificate.Header{Participant: 1, Round: 1}.Sign(f.Config.NetworkID, f.Keys[1])
	carrier := f.source.Sign(dag.Draft{Creator: 1, SelfParent: f.source.GetTip(1), Body: dag.Body{Headers: []certificate.Header{header}}}, f.Keys[1])
	f.deliver(1, append(f.listChain(1), carrier)...)
	f.cache.Work.SignatureCount = 0
	f.tick()
	graph := f.node.GetConsensus().GetGraph()
	if count := f.cache.Work.SignatureCount; count > 40 || graph.GetHeights()[1] > 1 || len(graph.GetHeaders(1)) != 1 {
		t.Errorf("a tick verifies %d signatures, admits %d events and registers %d headers, expected at most 40, at most 1 and 1",
			count, graph.GetHeights()[1], len(graph.GetHeaders(1)))
	}
	for range 30 {
		f.tick()
	}
	if count := f.node.GetStatistics().RepairRequests; graph.GetHeights()[1] != 401 || count > 0 {
		t.Errorf("the height is %d after %d repairs, expected 401 and 0", graph.GetHeights()[1], count)
	}
}

// serveRepairs answers the node's requests until it has admitted the chain of creator, or for timeout.
func (f slowNodeFixture) serveRepairs(creator genesis.Creator, timeout time.Duration) {
	chain, heights := f.listChain(creator), f.node.GetConsensus().GetGraph().GetHeights()
	for end := f.Now() + timeout; int(heights[creator]) < len(chain) && f.Now() < end; f.RunFor(10 * time.Millisecond) {
		f.node.Tick(f.Now())
		for _, message := range f.node.Ready().Messages {
			_, batch, err := DecodeBatch(message.Data)
			f.check(err)
			f.check(visitHeights(batch.Requests, len(f.node.streams), func(_ int, height uint32) { f.deliver(message.Peer, chain[height:]...) }))
			for _, request := range batch.FetchRequests {
				reply, _, err := f.source.Serve(request)
				f.check(errors.Join(err, f.node.Receive(f.Now(), message.Peer, EncodeBatch(1, &Batch{FetchReplies: [][]byte{reply}}))))
			}
		}
	}
}

func TestForgedPostponedEventsAreRepaired(t *testing.T) {
	f := newSlowNodeFixture(t)
	chain, heights := f.listChain(3), f.node.GetConsensus().GetGraph().GetHeights()
	forged := slices.Clone(chain)
	for index := 40; index < len(chain)-1; index++ {
		forged[index] = corruptSignature(chain[index])
	}
	f.deliver(1, forged...)
	f.check(f.node.Receive(f.Now(), 2, EncodeBatch(1, &Batch{Announcements: []uint32{3, 400}})))
	f.serveRepairs(3, 20*time.Second)
	if heights[3] != 400 || !f.node.isFaulty(1) || f.node.isFaulty(2) {
		t.Errorf("the height is %d, and isFaulty is %v for the forger and %v for neighbour 2", heights[3], f.node.isFaulty(1), f.node.isFaulty(2))
	}
}

// The chain's first event waits for a parent during an outage, so that all its verified events expire.
func TestExpiredEventsBelowPostponedOnesAreRepaired(t *testing.T) {
	f := newSlowNodeFixture(t)
	// Node 2's graph is still empty.
	f.source = f.nodes[2].GetConsensus().GetGraph()
	parent := f.addEvent(2, false)
	_, err := f.source.AddTrusted(f.source.Sign(dag.Draft{Creator: 3, Parents: []*dag.Event{f.source.GetTip(2)}}, f.Keys[3]))
	f.check(err)
	for range 199 {
		f.addEvent(3, false)
	}
	f.deliver(1, f.listChain(3)...)
	for isExpired := false; !isExpired && f.Now() < time.Minute; f.RunFor(10 * time.Millisecond) {
		f.node.scheduleFlush()
		f.node.Tick(f.Now())
		isExpired = len(f.node.Ready().Dropped) > 0
	}
	f.deliver(2, parent)
	f.check(f.node.Receive(f.Now(), 2, EncodeBatch(1, &Batch{Announcements: []uint32{3, 200}})))
	f.serveRepairs(3, time.Minute)
	if height := f.node.GetConsensus().GetGraph().GetHeights()[3]; height != 200 {
		t.Errorf("the height is %d after %d repairs, expected 200", height, f.node.GetStatistics().RepairRequests)
	}
}

func TestOverloadDelaysNoHeaderByATickNearTheDeadline(t *testing.T) {
	n := newNetworkWithScriptedNodes(t, 4, 3)
	n.RunFor(testDeadline - 3*n.delay - n.Now())
	for index := range 3 {
		n.apply(index, func(node *testNode) {
			for range 100 {
				node.core.Load.Observe(n.Now(), 100*time.Millisecond)
			}
			node.scheduleFlush()
			node.Tick(n.Now())
		})
	}
	n.publish(0, "")
	if n.RunFor(n.delay + 10*time.Millisecond); len(n.nodes[1].graph.GetHeaders(0)) == 0 {
		t.Error("node 1 lacks the header after one link delay")
	}
}

// A node that returns after a partition requests chains from a second neighbour while it still verifies the first copies.
func TestSecondCopiesOfUnadmittedEventsAreNoFlood(t *testing.T) {
	for copyCount, isFlood := range map[int]bool{1: false, 3: true} {
		f := newSlowNodeFixture(t)
		f.deliver(1, f.listEnvelopes()...)
		f.deliver(2, slices.Repeat(f.listEnvelopes(), copyCount)...)
		if charges := f.node.Ready().Charges; (len(charges) > 0) != isFlood {
			t.Errorf("%d copies from the second neighbour cause %d charges", copyCount, len(charges))
		}
	}
}
