package gossip

import (
	"testing"
	"time"
)

func TestModelNoteReplayedWithAnotherSequenceIsNoUnknownOwnMessage(t *testing.T) {
	n := newNetwork(t, 4)
	node := n.nodes[0]
	node.AddPeer(0, 1)
	n.check(node.Receive(0, 1, EncodeBatch(1, &Batch{Greeting: Batch_GREETING_HELLO})))
	n.check(node.PublishNote(NoteModel, make([]byte, modelNoteBytes)))
	node.Ready()
	own := node.streams[int(NoteModel)*node.creatorCount].notes[0]
	replay := &SignedNote{Stream: own.Stream, Sequence: own.Sequence + 1, Body: own.Body, Signature: own.Signature}
	n.check(node.Receive(0, 1, EncodeBatch(1, &Batch{Notes: []*SignedNote{replay}})))
	node.Tick(time.Second)
	if ready, maySign := node.Ready(), node.Consensus().Author().MaySign(); ready.UnknownOwnEvent || !maySign {
		t.Errorf("UnknownOwnEvent is %v and MaySign %v after a replay, expected false and true", ready.UnknownOwnEvent, maySign)
	}
}
