package gossip

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// signAttestations returns valid notes of creator with the given body lengths.
func (n *network) signAttestations(creator int, bodyLengths []int) (notes []*SignedNote) {
	for index, length := range bodyLengths {
		signed := &SignedNote{Stream: uint32(int(NoteAttestation)*len(n.nodes) + creator), Sequence: uint32(index + 1), Body: make([]byte, length)}
		signature := n.Keys[creator].Sign(n.nodes[creator].buildSignedBytes(signed))
		signed.Signature = signature[:]
		notes = append(notes, signed)
	}
	return notes
}

func (n *network) newUnsignedNote(kind NoteKind, creator int, sequence uint32) *SignedNote {
	return &SignedNote{Stream: uint32(int(kind)*len(n.nodes) + creator), Sequence: sequence, Signature: make([]byte, 64)}
}

// newNetworkWithScriptedNodes links all nodes. Those from firstFaulty on send only a hello, and then what the test gives to send.
func newNetworkWithScriptedNodes(t *testing.T, count, firstFaulty int) *network {
	n := newNetwork(t, count)
	for _, node := range n.nodes[firstFaulty:] {
		node.isFrozen = true
	}
	n.connectAll()
	for faulty := firstFaulty; faulty < count; faulty++ {
		for honest := range firstFaulty {
			n.send(faulty, honest, EncodeBatch(1, &Batch{Handshake: Batch_HANDSHAKE_HELLO}))
		}
	}
	n.RunFor(time.Second)
	return n
}

func TestConflictingNotesAreNotRequestedAgainAndAgain(t *testing.T) {
	long := slices.Concat(make([]int, 16), slices.Repeat([]int{292}, 112))
	for name, other := range map[string][]int{
		"full":        slices.Repeat([]int{2048}, 16),
		"nearly full": slices.Concat(slices.Repeat([]int{2048}, 15), []int{1000}),
		"half full":   slices.Repeat([]int{1024}, 16),
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetworkWithScriptedNodes(t, 4, 3)
			for honest, version := range [][]int{long, other, other} {
				n.send(3, honest, EncodeBatch(1, &Batch{Notes: n.signAttestations(3, version)}))
			}
			for step := range 1000 {
				for honest := range 3 {
					n.send(3, honest, EncodeBatch(1, &Batch{Notes: []*SignedNote{n.newUnsignedNote(NoteProgress+NoteKind(step%2), 3, 4)}}))
				}
				n.RunFor(5 * time.Millisecond)
			}
			// The long version has 41 kB, and the script sends 80 kB.
			if received := n.nodes[1].receivedBytes; received > 300<<10 {
				t.Errorf("node 1 has received %d bytes, expected each note about twice", received)
			}
		})
	}
}

func TestUnverifiedItemsMoveNoUpstream(t *testing.T) {
	const victim = 2
	for kind := range NoteKind(streamKindCount) {
		n := newNetworkWithScriptedNodes(t, 4, 3)
		batch := &Batch{Events: [][]byte{append([]byte{0, victim, 0, 0, 0, 9}, make([]byte, 80)...)}}
		if kind > 0 {
			note := n.newUnsignedNote(kind, victim, noteRules[kind].maxCount)
			note.Body = make([]byte, noteRules[kind].minBytes)
			batch = &Batch{Notes: []*SignedNote{note}}
		}
		// The claim makes node 0 ask node 3 for a repair.
		var claim heightList
		claim.add(int(kind)*4+victim, 9)
		n.send(3, 0, EncodeBatch(1, &Batch{Announcements: claim.pairs}))
		n.RunFor(400 * time.Millisecond)
		n.apply(0, func(node *testNode) {
			n.check(node.Receive(n.Now(), 3, EncodeBatch(1, batch)))
			if upstream := node.routes[victim].upstream.creator; upstream != victim {
				t.Errorf("an unsigned item of kind %d has moved the upstream to node %d", kind, upstream)
			}
		})
	}
}

// The faulty nodes are the upstream of the publisher everywhere, withhold its header, claim further events, and have raised
// every duplicate score. In one variant the publisher reaches only node 1, as in a network of many hops.
func TestHeaderSpreadsWithinTheMarginOfAConfirmation(t *testing.T) {
	runWithAndWithoutHedging(t, checkHeaderSpread)
}

func checkHeaderSpread(t *testing.T, discardsGaps bool) {
	for _, count := range []int{4, 7, 13} {
		for _, hasOneNeighbor := range []bool{false, true} {
			t.Run(fmt.Sprint(count, hasOneNeighbor), func(t *testing.T) {
				honestCount := count - (count-1)/3
				n := newNetworkWithScriptedNodes(t, count, honestCount)
				n.discardsGaps = discardsGaps
				n.filter = func(from, to int, message []byte) []byte {
					if hasOneNeighbor && from == 0 && to != 1 {
						return nil
					}
					return message
				}
				margin := n.nodes[0].timing.LastHeaderWindow()
				n.RunFor(testDeadline - margin - 200*time.Millisecond - n.Now())
				for honest := 1; honest < honestCount; honest++ {
					n.apply(honest, func(node *testNode) { node.setUpstream(0, node.peersByCreator[count-1], true) })
				}
				n.RunFor(200 * time.Millisecond)
				n.publish(0, "")
				for honest := 1; honest < honestCount; honest++ {
					for faulty := honestCount; faulty < count; faulty++ {
						n.send(faulty, honest, EncodeBatch(1, &Batch{Announcements: []uint32{0, 9}}))
					}
					// Of equally reliable claimants, a repair asks the first.
					slices.SortFunc(n.nodes[honest].peers, func(a, b *peer) int { return int(b.creator - a.creator) })
					for _, p := range n.nodes[honest].peers {
						p.duplicateScore = 14
					}
				}
				if n.RunFor(2 * n.delay); hasOneNeighbor {
					n.RunFor(n.nodes[0].timing.HeaderSpread())
				}
				for _, node := range n.nodes[:honestCount] {
					if len(node.graph.GetHeaders(genesis.Participant(0))) == 0 {
						t.Errorf("node %d lacks the header %v before its deadline", node.index, testDeadline-n.Now())
					}
				}
			})
		}
	}
}

// Saturated CPUs leave no time for a repair, or for a tree of many hops.
func TestHeaderNearTheDeadlineCrossesTwoHopsWithoutASubscription(t *testing.T) {
	for leadTime, isExpected := range map[time.Duration]bool{5 * time.Second: false, 500 * time.Millisecond: true} {
		n := newNetworkWithScriptedNodes(t, 4, 3)
		n.filter = func(from, to int, message []byte) []byte {
			if from == 0 && to == 2 {
				return nil
			}
			return message
		}
		n.RunFor(testDeadline - leadTime - 200*time.Millisecond - n.Now())
		n.apply(2, func(node *testNode) { node.setUpstream(0, node.peersByCreator[3], true) })
		n.RunFor(200 * time.Millisecond)
		n.publish(0, "")
		n.RunFor(3 * n.delay)
		if hasHeader := len(n.nodes[2].graph.GetHeaders(0)) > 0; hasHeader != isExpected {
			t.Errorf("with leadTime %v, hasHeader is %v after two hops, expected %v", leadTime, hasHeader, isExpected)
		}
	}
}

// Only node 1 is linked to the publisher, and only node 2 to node 1, so the other honest nodes need a repair.
func TestHeaderIsRepairedAtItsThirdHopWithinTheMarginOfAConfirmation(t *testing.T) {
	runWithAndWithoutHedging(t, checkHeaderRepair)
}

func checkHeaderRepair(t *testing.T, discardsGaps bool) {
	const nodeCount, honestCount = 13, 9
	n := newNetworkWithScriptedNodes(t, nodeCount, honestCount)
	n.discardsGaps = discardsGaps
	n.filter = func(from, to int, message []byte) []byte {
		if from < 2 && to != from+1 {
			return nil
		}
		return message
	}
	for honest := 2; honest < honestCount; honest++ {
		n.apply(honest, func(node *testNode) { node.RemovePeer(n.Now(), 0) })
	}
	n.RunFor(testDeadline - n.nodes[0].timing.LastHeaderWindow() - 200*time.Millisecond - n.Now())
	for honest := 3; honest < honestCount; honest++ {
		n.apply(honest, func(node *testNode) { node.setUpstream(0, node.peersByCreator[nodeCount-1], true) })
	}
	n.RunFor(200 * time.Millisecond)
	n.publish(0, "")
	for _, node := range n.nodes[3:honestCount] {
		for faulty := honestCount; faulty < nodeCount; faulty++ {
			n.send(faulty, node.index, EncodeBatch(1, &Batch{Announcements: []uint32{0, 9}}))
		}
		slices.SortFunc(node.peers, func(a, b *peer) int { return int(b.creator - a.creator) })
		for _, p := range node.peers {
			p.duplicateScore = 14
		}
	}
	n.RunFor(3*n.delay + n.nodes[0].timing.HeaderSpread())
	for _, node := range n.nodes[:honestCount] {
		if len(node.graph.GetHeaders(0)) == 0 {
			t.Errorf("node %d lacks the header %v before its deadline", node.index, testDeadline-n.Now())
		}
	}
}
