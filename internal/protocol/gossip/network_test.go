package gossip

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/testing/simnet"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

const testDeadline = 10 * time.Second

// network runs one round of every full node on a simulated clock, over ordered links with a fixed delay.
type network struct {
	simnet.Clock
	testnetwork.Network
	t        testing.TB
	topology *Topology
	cache    *dag.SignatureCache
	random   *rand.Rand
	nodes    []*testNode

	delay time.Duration
	// getDelay, if set, replaces delay.
	getDelay func(from, to int) time.Duration
	// filter may drop (nil) or replace a message.
	filter func(from, to int, message []byte) []byte
	// adoptsDecisions makes nodes fetch a neighbour's certificate, as package node does.
	adoptsDecisions bool
	// discardsGaps prevents hedged requests.
	discardsGaps bool
}

type testNode struct {
	*Round
	index            int
	isFrozen         bool
	tickAt           machine.Deadline
	keys             []Key
	records          [][]byte
	notes            []Note
	faulty           []genesis.Participant
	receivedBytes    int
	chargedCost      int
	sawUnknownOwn    bool
	cutAt, decidedAt time.Duration
}

// newNetwork returns count nodes without links.
func newNetwork(t testing.TB, count int) *network {
	return newNetworkOfVersion(t, count, genesis.ProtocolVersion)
}

// runForEachVersion runs test for each protocol version from 3 on. Each has its own network id, which determines the topology and the tickets.
func runForEachVersion(t *testing.T, test func(t *testing.T, version int)) {
	for version := 3; version <= genesis.ProtocolVersion; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { test(t, version) })
	}
}

// runWithAndWithoutHedging runs test with each value of network.discardsGaps. A faulty neighbour can attract every hedged request, so
// the repairs alone must suffice.
func runWithAndWithoutHedging(t *testing.T, test func(t *testing.T, discardsGaps bool)) {
	t.Run("hedged", func(t *testing.T) { test(t, false) })
	t.Run("unhedged", func(t *testing.T) { test(t, true) })
}

func newNetworkOfVersion(t testing.TB, count, version int) *network {
	return newNetworkOf(t, testnetwork.New(count, count, func(file *genesis.File) { file.Settings.Stripes, file.Settings.ProtocolVersion = 1, version }))
}

// newNetworkOf returns the full nodes of roster without links.
func newNetworkOf(t testing.TB, roster testnetwork.Network) *network {
	count := len(roster.Config.FullNodes)
	n := &network{
		Network: roster, t: t,
		cache: dag.NewSignatureCache(), random: rand.New(rand.NewPCG(1, uint64(count))), delay: 50 * time.Millisecond, adoptsDecisions: true,
	}
	n.topology = NewTopology(n.Config)
	for index := range count {
		n.nodes = append(n.nodes, n.newNode(index))
	}
	return n
}

func verifyTestKey(header certificate.Header, reveal []byte) bool {
	return header.PayloadHash == signing.Sum(reveal)
}

func (n *network) newNode(index int) *testNode {
	context := certificate.NewFirstRoundContext(n.Config)
	round := New(consensus.Options{
		RoundContext: context, Layout: availability.NewRoundLayout(context),
		Self: genesis.Participant(index), Key: n.Keys[index], SignatureCache: n.cache,
	}, Options{Topology: n.topology.copyGraph(), VerifyKey: verifyTestKey})
	round.GetConsensus().SetDeadline(testDeadline)
	round.GetConsensus().EnableSigning()
	return &testNode{Round: round, index: index}
}

// apply gives a node an input and handles its output.
func (n *network) apply(index int, input func(node *testNode)) {
	node := n.nodes[index]
	if node.isFrozen {
		return
	}
	if input(node); n.discardsGaps {
		node.gaps = nil
	}
	for hasInput := true; hasInput; {
		ready := node.Ready()
		n.handleReady(node, ready)
		for _, header := range ready.Headers {
			node.GetConsensus().Endorse(n.Now(), header, node.GetConsensus().GetLayout().GetStripes())
			node.GetConsensus().Approve(n.Now(), header)
		}
		hasInput = len(ready.Headers) > 0
	}
	if at, ok := node.GetNextTick(); ok && !node.tickAt.IsDue(at) {
		node.tickAt.Arm(at)
		n.Schedule(at-n.Now(), func() {
			if node.tickAt.Expire(n.Now()) {
				n.apply(index, func(node *testNode) { node.Tick(n.Now()) })
			}
		})
	}
}

func (n *network) handleReady(node *testNode, ready Ready) {
	node.records, node.notes = append(node.records, ready.Records...), append(node.notes, ready.Notes...)
	node.faulty, node.sawUnknownOwn = append(node.faulty, listDisconnected(ready)...), node.sawUnknownOwn || ready.UnknownOwnEvent
	node.keys = append(node.keys, ready.Keys...)
	for _, charge := range ready.Charges {
		node.chargedCost += charge.Cost
	}
	if ready.Cut {
		node.cutAt = n.Now()
	}
	if ready.Decision != nil {
		node.decidedAt = n.Now()
		for _, p := range node.peers {
			if n.adoptsDecisions {
				n.Schedule(3*n.delay, func() {
					n.apply(int(p.creator), func(other *testNode) { n.check(other.GetConsensus().AdoptDecision(*ready.Decision)) })
				})
			}
		}
	}
	for _, message := range ready.Messages {
		if len(message.Data) > MaxMessageBytes {
			n.t.Fatalf("node %d sends a message of %d bytes", node.index, len(message.Data))
		}
		if n.filter != nil {
			message.Data = n.filter(node.index, int(message.Peer), message.Data)
		}
		if message.Data != nil {
			n.send(node.index, int(message.Peer), message.Data)
		}
	}
}

func (n *network) send(from, to int, data []byte) {
	delay := n.delay
	if n.getDelay != nil {
		delay = n.getDelay(from, to)
	}
	n.Schedule(delay, func() {
		n.apply(to, func(node *testNode) {
			node.receivedBytes += len(data)
			if err := node.Receive(n.Now(), genesis.Participant(from), data); !slices.Contains(node.faulty, genesis.Participant(from)) {
				n.check(err)
			}
		})
	})
}

func (n *network) check(err error) {
	if err != nil {
		n.t.Fatal(err)
	}
}

// addPeer tells one end that a link is up.
func (n *network) addPeer(index, other int) {
	n.apply(index, func(node *testNode) { node.AddPeer(n.Now(), genesis.Participant(other)) })
}

func (n *network) connect(first, second int) {
	n.addPeer(first, second)
	n.addPeer(second, first)
}

func (n *network) addBasePeers(index int) {
	for _, other := range n.topology.GetNeighbors(genesis.Creator(index)) {
		n.addPeer(index, int(other))
	}
}

func (n *network) connectAll() {
	for index := range n.nodes {
		n.addBasePeers(index)
	}
}

func (n *network) publish(index int, payload string) { n.submit(index, index, payload) }

// submit gives lab's header to a node.
func (n *network) submit(index, lab int, payload string) {
	header := certificate.Header{Participant: genesis.Participant(lab), Round: 1, PayloadHash: signing.Sum(fmt.Append(nil, lab, payload))}
	n.apply(index, func(node *testNode) {
		n.check(node.GetConsensus().AddHeader(n.Now(), header.Sign(n.Config.NetworkID, n.Keys[lab])))
	})
}

// publishAll schedules every node's header at a random time of the next window.
func (n *network) publishAll(window time.Duration) {
	for index := range n.nodes {
		n.Schedule(time.Duration(n.random.Int64N(int64(window))), func() { n.publish(index, "") })
	}
}

func (n *network) publishNote(index int, kind NoteKind, body []byte) {
	n.apply(index, func(node *testNode) { n.check(node.PublishNote(kind, body)) })
}

// requireDecision checks that every running node has certified the same table, which accepts their updates.
func (n *network) requireDecision() {
	n.t.Helper()
	var expected *certificate.Decision
	for _, node := range n.nodes {
		if node.isFrozen {
			continue
		}
		decision := node.GetConsensus().GetDecision()
		if expected == nil {
			expected = decision
		}
		if decision == nil || decision.Statement != expected.Statement || decision.Table[node.index].Kind != certificate.Accept {
			n.t.Fatalf("node %d lacks the common decision or its accept at %v: %+v", node.index, n.Now(), node.GetConsensus().GetStatus())
		}
	}
}

func (n *network) sumStatistics() (total Statistics) {
	for _, node := range n.nodes {
		statistics := node.GetStatistics()
		total.MessagesReceived += statistics.MessagesReceived
		total.ItemsReceived += statistics.ItemsReceived
		total.DuplicateItems += statistics.DuplicateItems
		total.HedgedRequests += statistics.HedgedRequests
		total.RepairRequests += statistics.RepairRequests
	}
	return total
}

// editBatch returns message with edit applied to its Batch.
func editBatch(t testing.TB, message []byte, edit func(*Batch)) []byte {
	round, batch, err := DecodeBatch(message)
	if err != nil {
		t.Fatal(err)
	}
	edit(batch)
	return EncodeBatch(round, batch)
}

func listDisconnected(ready Ready) (peers []genesis.Participant) {
	for _, disconnect := range ready.Disconnects {
		peers = append(peers, disconnect.Peer)
	}
	return peers
}
