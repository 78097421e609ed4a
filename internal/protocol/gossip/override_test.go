package gossip

import (
	"bytes"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
)

func TestOverrideAdoptsOwnNotesAfterSigningHasBegun(t *testing.T) {
	n := newNetwork(t, 4)
	earlier := n.newNodeAfterHandshake()
	n.check(earlier.PublishNote(NoteAttestation, []byte{1}))
	earlier.Ready()
	notes := earlier.streams[int(NoteAttestation)*4].notes
	for _, isForced := range []bool{false, true} {
		context := certificate.NewFirstRoundContext(n.Config)
		round := New(consensus.Options{
			RoundContext: context, Layout: availability.NewRoundLayout(context), Key: n.Keys[0], AdoptOwnEvents: isForced,
		}, Options{Topology: n.topology.copyGraph(), VerifyKey: verifyTestKey})
		round.GetConsensus().EnableSigning()
		round.AddPeer(0, 1)
		n.check(round.Receive(0, 1, EncodeBatch(1, &Batch{Handshake: Batch_HANDSHAKE_HELLO})))
		n.check(round.Receive(0, 1, EncodeBatch(1, &Batch{Notes: notes})))
		round.Tick(time.Second)
		round.Ready()
		if maySign := round.GetConsensus().GetAuthor().MaySign(); maySign != isForced {
			t.Errorf("with AdoptOwnEvents = %t, MaySign is %t", isForced, maySign)
		}
	}
}

func TestSuccessorContinuesTheStreamsOfItsPredecessor(t *testing.T) {
	n := newNetwork(t, 4)
	predecessor := n.newNodeAfterHandshake()
	n.check(predecessor.PublishNote(NoteAttestation, []byte{1}))
	n.check(predecessor.PublishNote(NoteAttestation, []byte{2}))
	predecessor.Ready()
	stream, successor := int(NoteAttestation)*4, n.newNodeAfterHandshake()
	// The first note revokes the key, and the second arrives after InheritNotes.
	for index, note := range predecessor.streams[stream].notes {
		n.check(successor.Receive(0, 1, EncodeBatch(1, &Batch{Notes: []*SignedNote{note}})))
		successor.Tick(time.Duration(index+1) * time.Second)
		if successor.Ready(); index == 0 {
			successor.GetConsensus().InheritNotes()
		}
	}
	n.check(successor.PublishNote(NoteAttestation, []byte{3}))
	if successor.Ready(); successor.streams[stream].height != 3 {
		t.Errorf("the own stream has %d notes, expected 3", successor.streams[stream].height)
	}
}

// See journal/bugs/bug-successor-forgets-its-notes.md.
func TestNotesThatFollowAdoptedOnesSurviveARestart(t *testing.T) {
	n := newNetwork(t, 4)
	predecessor := n.newNodeAfterHandshake()
	n.check(predecessor.PublishNote(NoteAttestation, []byte{1}))
	predecessor.Ready()
	successor := n.newNodeAfterHandshake()
	n.check(successor.Receive(0, 1, EncodeBatch(1, &Batch{Notes: predecessor.streams[int(NoteAttestation)*4].notes})))
	successor.Tick(time.Second)
	records := successor.Ready().Records
	successor.GetConsensus().InheritNotes()
	for _, body := range []byte{2, 3} {
		n.check(successor.PublishNote(NoteAttestation, []byte{body}))
		records = append(records, successor.Ready().Records...)
	}

	restarted := n.newNode(0)
	n.check(restarted.Restore(records))
	var bodies []byte
	for _, note := range restarted.Ready().Notes {
		bodies = append(bodies, note.Body...)
	}
	if expected := []byte{1, 2, 3}; !bytes.Equal(bodies, expected) {
		t.Errorf("the WAL restores the attestations %v, expected %v", bodies, expected)
	}
}
