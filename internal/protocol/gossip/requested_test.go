package gossip

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

// linkedPair is two correct nodes, of which the receiver gets nothing from the sender during a stall.
type linkedPair struct {
	*network
	receiver, sender *testNode
	now              time.Duration
	inTransit        [][]byte
	// cost is the sum of the receiver's charges.
	cost int
}

func newLinkedPair(t *testing.T) *linkedPair {
	n := newNetwork(t, 48)
	pair := &linkedPair{network: n, receiver: n.nodes[0], sender: n.nodes[1]}
	for _, node := range n.nodes[:2] {
		node.GetConsensus().SetDeadline(time.Hour)
		node.AddPeer(0, genesis.Participant(1-node.index))
	}
	return pair
}

func (l *linkedPair) runFor(duration time.Duration, isStalled bool) {
	for end := l.now + duration; l.now < end; l.now += 10 * time.Millisecond {
		l.sender.Tick(l.now)
		for _, message := range l.sender.Ready().Messages {
			l.inTransit = append(l.inTransit, message.Data)
		}
		for ; !isStalled && len(l.inTransit) > 0; l.inTransit = l.inTransit[1:] {
			l.check(l.receiver.Receive(l.now, 1, l.inTransit[0]))
		}
		l.receiver.Tick(l.now)
		ready := l.receiver.Ready()
		for _, message := range ready.Messages {
			l.check(l.sender.Receive(l.now, 0, message.Data))
		}
		for _, charge := range ready.Charges {
			l.cost += charge.Cost
		}
	}
}

// addNotes gives the sender count further attestations of creator.
func (l *linkedPair) addNotes(creator, count int) {
	author := l.nodes[creator]
	stream := &author.streams[int(NoteAttestation)*len(l.nodes)+creator]
	for range count {
		l.check(author.PublishNote(NoteAttestation, bytes.Repeat([]byte{byte(stream.height)}, 2000)))
		author.signNotes()
		l.sender.admitNote(stream.notes[stream.height-1])
	}
}

// addEvents gives the sender count further events of creator.
func (l *linkedPair) addEvents(creator, count int) {
	author := l.nodes[creator]
	for range count {
		author.addEmptyEvent()
		envelope := author.graph.GetEnvelope(author.graph.GetTip(genesis.Creator(creator)))
		l.sender.GetConsensus().AddBatches(l.now, []dag.Batch{{Source: 2, Envelopes: [][]byte{envelope}}})
	}
}

// The receiver requests the announced items after each timeout of a stall, and the sender answers every request.
func TestAnswersToRepairRequestsAreNotCharged(t *testing.T) {
	for name, test := range map[string]struct {
		addItems              func(l *linkedPair, creator, count int)
		countBefore, countNew int
	}{
		"notes":                    {(*linkedPair).addNotes, 16, 0},
		"notes beyond the claimed": {(*linkedPair).addNotes, 1, 15},
		"events":                   {(*linkedPair).addEvents, 100, 0},
	} {
		l := newLinkedPair(t)
		for creator := 2; creator < len(l.nodes); creator++ {
			test.addItems(l, creator, test.countBefore)
		}
		l.runFor(10*time.Millisecond, false)
		for creator := 2; creator < len(l.nodes); creator++ {
			test.addItems(l, creator, test.countNew)
		}
		l.runFor(MaxLinkStall, true)
		if l.runFor(10*time.Second, false); l.cost > 0 || l.receiver.itemBytes < l.sender.itemBytes || l.receiver.statistics.DuplicateItems == 0 {
			t.Errorf("%s: the cost is %d, with %d of %d bytes and %d duplicates, expected no cost", name, l.cost,
				l.receiver.itemBytes, l.sender.itemBytes, l.receiver.statistics.DuplicateItems)
		}
	}
}

func TestCorrectSenderIsNotChargedAfterRandomStalls(t *testing.T) {
	for seed := range uint64(8) {
		l, random := newLinkedPair(t), rand.New(rand.NewPCG(seed, 0))
		for range 4 {
			for creator := 2; creator < len(l.nodes); creator++ {
				l.addNotes(creator, random.IntN(5))
				l.addEvents(creator, random.IntN(20))
			}
			if random.IntN(2) == 0 {
				l.inTransit = nil
				l.receiver.AddPeer(l.now, 1)
				l.sender.AddPeer(l.now, 0)
			}
			l.runFor(time.Duration(1+random.IntN(10))*10*time.Millisecond, false)
			l.runFor(time.Duration(random.Int64N(int64(MaxLinkStall))), true)
		}
		if l.runFor(10*time.Second, false); l.cost > 0 {
			t.Errorf("seed %d: the cost is %d, expected 0", seed, l.cost)
		}
	}
}

// As in fault plan 5005, 5% of the messages stall their link for up to 15 s. Large notes stand for the items of 600 nodes.
func TestDelayedGossipChargesNoCorrectNodeInAnyNetwork(t *testing.T) {
	const nodeCount, networkCount = 32, 4
	for index := range networkCount {
		t.Run(fmt.Sprint("network ", index), func(t *testing.T) {
			t.Parallel()
			n := newNetworkOf(t, testnetwork.New(nodeCount, nodeCount, func(file *genesis.File) { file.Name = fmt.Sprint("network-", index) }))
			var lastArrivals [nodeCount][nodeCount]time.Duration
			n.getDelay = func(from, to int) time.Duration {
				arrival := n.Now() + n.delay
				if n.random.IntN(20) == 0 {
					arrival += time.Duration(n.random.Int64N(int64(15 * time.Second)))
				}
				lastArrivals[from][to] = max(lastArrivals[from][to]+1, arrival)
				return lastArrivals[from][to] - n.Now()
			}
			n.connectAll()
			for creator := range nodeCount {
				for sequence := range 16 {
					n.Schedule(time.Second+time.Duration(sequence)*20*time.Millisecond, func() {
						n.publishNote(creator, NoteAttestation, bytes.Repeat([]byte{byte(sequence)}, 2000))
					})
				}
			}
			n.RunSteps(time.Minute, time.Second, func() {})
			for _, node := range n.nodes {
				if node.chargedCost > 0 || len(node.faulty) > 0 || len(node.notes) < 16*(nodeCount-1) {
					t.Errorf("node %d has charged %d, disconnected %v and received %d notes, expected no charge and all notes", node.index, node.chargedCost, node.faulty, len(node.notes))
				}
			}
		})
	}
}

func TestProvokedRequestsLeaveAFloodBounded(t *testing.T) {
	l := newLinkedPair(t)
	l.addNotes(2, 16)
	stream := uint32(NoteAttestation)*48 + 2
	flood := EncodeBatch(1, &Batch{Notes: l.sender.streams[stream].notes[1:]})
	node, cost := l.receiver, 0
	l.check(node.Receive(0, 1, EncodeBatch(1, &Batch{Handshake: Batch_HANDSHAKE_HELLO})))
	// The notes have a gap, so the node keeps requesting them.
	for now := time.Duration(0); now < 5*time.Second; now += 10 * time.Millisecond {
		l.check(node.Receive(now, 1, flood))
		node.Tick(now)
		for charge := range slices.Values(node.Ready().Charges) {
			cost += charge.Cost
		}
	}
	if node.statistics.RepairRequests == 0 || cost < resource.MinFloodCost {
		t.Errorf("the cost is %d after %d requests, expected that of a flood", cost, node.statistics.RepairRequests)
	}
}

// A node whose disk keeps failing opens its round again after each MaintenanceInterval.
func TestHellosOfAReopenedRoundAreNotCharged(t *testing.T) {
	l := newLinkedPair(t)
	for creator := 2; creator < len(l.nodes); creator++ {
		l.addEvents(creator, 3)
	}
	for l.now < 3*time.Minute {
		l.runFor(timing.Defaults.MaintenanceInterval, l.now > time.Minute && l.now < time.Minute+MaxLinkStall)
		l.sender = l.newNode(1)
		l.sender.GetConsensus().SetDeadline(time.Hour)
		l.sender.GetConsensus().DisableSigning()
		l.sender.AddPeer(l.now, 0)
	}
	if l.cost > 0 {
		t.Errorf("the cost is %d, expected 0", l.cost)
	}
}

func TestLargestHelloOfACorrectNodeIsFree(t *testing.T) {
	for _, creatorCount := range []int{4, 600} {
		node := newNetwork(t, creatorCount).nodes[0]
		node.AddPeer(0, 1)
		p := node.peersByCreator[1]
		var heights heightList
		for stream := range node.streams {
			heights.add(stream, 1<<20)
		}
		hello := &Batch{Handshake: Batch_HANDSHAKE_HELLO, Salt: math.MaxUint64, Announcements: heights.pairs, Subscriptions: node.encodeSubscriptions(p)}
		hello.Checksums, p.joined = make([]byte, checksumBytes*creatorCount), true
		if cost := node.getInputCost(p, hello, len(EncodeBatch(1, hello))); cost != 0 {
			t.Errorf("%d creators: the cost is %d, expected 0", creatorCount, cost)
		}
	}
}
