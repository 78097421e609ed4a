package gossip

import (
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
