package gossip

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
)

// newNodeAfterHandshake returns node 0, with node 1 as its neighbour.
func (n *network) newNodeAfterHandshake() *testNode {
	node := n.newNode(0)
	node.AddPeer(0, 1)
	n.check(node.Receive(0, 1, EncodeBatch(1, &Batch{Handshake: Batch_HANDSHAKE_HELLO})))
	return node
}

// A neighbour changes one byte of a node's own events and notes, and returns them.
func TestModifiedOwnItemsAreNoUnknownOwnMessage(t *testing.T) {
	n := newNetwork(t, 4)
	newSigner := func() (*testNode, *Batch) {
		node, own := n.newNodeAfterHandshake(), new(Batch)
		for kind, body := range [][]byte{NoteOnline: nil, NoteModel: make([]byte, modelNoteBytes), NoteAttestation: {1}, NoteProgress: {1}} {
			if kind > 0 {
				n.check(node.PublishNote(NoteKind(kind), body))
			}
		}
		node.addEmptyEvent()
		own.Events = [][]byte{node.GetConsensus().GetGraph().GetEnvelope(node.Ready().Events[0])}
		for _, s := range node.streams {
			own.Notes = append(own.Notes, s.notes...)
		}
		return node, own
	}
	_, own := newSigner()
	message := EncodeBatch(1, own)
	for index := roundBytes; index < len(message); index++ {
		// Adding 1 gives a note the next sequence, and adding 4 the next kind.
		for _, increment := range []byte{1, 4} {
			node, _ := newSigner()
			modified := slices.Clone(message)
			modified[index] += increment
			_ = node.Receive(0, 1, modified)
			node.Tick(time.Second)
			if ready := node.Ready(); ready.UnknownOwnEvent || len(ready.Notes)+len(ready.Forks) > 0 {
				t.Fatalf("adding %d to byte %d gives %+v, expected no effect", increment, index, ready)
			}
		}
	}
}

func TestModelNoteWithAnInvalidStatementSignatureIsRefused(t *testing.T) {
	n := newNetwork(t, 4)
	node, signed := n.newNodeAfterHandshake(), &SignedNote{Stream: uint32(NoteModel)*4 + 1, Sequence: 1, Body: make([]byte, signedModelBytes)}
	signature := n.Keys[1].Sign(node.buildSignedBytes(signed))
	signed.Signature = signature[:]
	n.check(node.Receive(0, 1, EncodeBatch(1, &Batch{Notes: []*SignedNote{signed}})))
	node.Tick(time.Second)
	if ready := node.Ready(); len(ready.Notes) > 0 || len(listDisconnected(ready)) != 1 {
		t.Errorf("notes are %v and faulty neighbours %v, expected none and one", ready.Notes, listDisconnected(ready))
	}
}

func TestModelNotesOfVersion2AreRestored(t *testing.T) {
	n := newNetwork(t, 4)
	var records [][]byte
	var expected []Note
	for sequence := range uint32(2) {
		note := Note{Kind: NoteModel, Body: bytes.Repeat([]byte{byte(sequence)}, modelNoteBytes)}
		note.Signature = n.Keys[0].Sign(note.GetModelStatement(n.Config, 1).Message())
		old := &SignedNote{Stream: uint32(NoteModel) * 4, Sequence: sequence + 1, Body: note.Body, Signature: note.Signature[:]}
		records, expected = append(records, appendMessage([]byte{noteRecordTag}, old)), append(expected, note)
	}
	isEqual := func(first, second Note) bool {
		return first.Signature == second.Signature && bytes.Equal(first.Body, second.Body)
	}
	var sent []*SignedNote
	for restartCount := range 3 {
		node := n.newNodeAfterHandshake()
		node.GetConsensus().DisableSigning()
		n.check(node.Restore(records))
		if notes := node.Ready().Notes; len(notes) < 2 || !slices.EqualFunc(notes[:2], expected, isEqual) {
			t.Fatalf("restart %d reports %v before it may sign, expected %v", restartCount, notes, expected)
		}
		node.GetConsensus().EnableSigning()
		n.check(node.PublishNote(NoteModel, expected[0].Body))
		records = append(records, node.Ready().Records...)
		n.check(node.Receive(0, 1, EncodeBatch(1, &Batch{Notes: sent})))
		node.Tick(time.Second)
		notes := node.streams[int(NoteModel)*4].notes
		if node.Ready().UnknownOwnEvent || len(notes) != 2 || !isEqual(node.parseNote(notes[1]), expected[1]) || sent != nil && !proto.Equal(notes[1], sent[1]) {
			t.Fatalf("restart %d abstains, or has the notes %v", restartCount, notes)
		}
		sent = notes
	}
}

func TestNotesOfOneStreamAreBoundedInBytes(t *testing.T) {
	n := newNetwork(t, 4)
	node := n.newNodeAfterHandshake()
	for sequence := range uint32(MaxAttestationCount) {
		signed := &SignedNote{Stream: uint32(NoteAttestation)*4 + 1, Sequence: sequence + 1, Body: make([]byte, MaxAttestationBytes)}
		signature := n.Keys[1].Sign(node.buildSignedBytes(signed))
		signed.Signature = signature[:]
		n.check(node.Receive(0, 1, EncodeBatch(1, &Batch{Notes: []*SignedNote{signed}})))
	}
	node.Tick(time.Second)
	if ready := node.Ready(); len(ready.Notes) != 15 || len(listDisconnected(ready)) > 0 {
		t.Errorf("%d notes are admitted and the faulty neighbours are %v, expected 15 and none", len(ready.Notes), listDisconnected(ready))
	}
}

func TestStripeAttestationIsDroppedOnlyIfItRepeatsTheLatest(t *testing.T) {
	first, second, skipMessage := []byte{StripeAttestationTag, 1}, []byte{StripeAttestationTag, 2}, []byte{0x81, 0, 0, 0, 0}
	n := newNetwork(t, 4)
	n.connectAll()
	for _, body := range [][]byte{first, first, skipMessage, first, second, skipMessage, first, first} {
		n.publishNote(0, NoteAttestation, body)
	}
	n.RunUntil(2 * time.Second)

	restarted := n.newNode(0)
	n.check(restarted.Restore(n.nodes[0].records))
	n.check(restarted.PublishNote(NoteAttestation, first))
	n.check(restarted.PublishNote(NoteAttestation, second))
	expected := [][]byte{first, skipMessage, second, first}
	if actual := restarted.listOwnBodies(NoteAttestation); !slices.EqualFunc(actual, append(expected, second), bytes.Equal) {
		t.Errorf("the restarted node has the notes %v, expected %v and %v", actual, expected, second)
	}
	for _, node := range n.nodes {
		if !slices.EqualFunc(node.notes, expected, func(note Note, body []byte) bool { return bytes.Equal(note.Body, body) }) {
			t.Errorf("node %d has the notes %v, expected the bodies %v", node.index, node.notes, expected)
		}
	}
}
