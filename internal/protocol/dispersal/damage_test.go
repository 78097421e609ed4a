package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/update"
)

// A neighbour neither announces nor serves a chunk that it believes the node to store.
func TestDamagedOwnChunkIsNotAnnouncedAgain(t *testing.T) {
	f, peer := newHolder(t)
	ownID := getPayloadID(f.Self)
	f.Release(f.now, Key{ID: ownID})
	f.closeRound(f.Self)
	f.announce(peer, allChunks, f.Self)
	f.MarkDecided(f.now, buildTable(ownID))
	f.HandleDamage(f.now, update.ChunkID{ID: ownID, Index: 15})
	f.advance(time.Second)
	clear(f.messages)
	f.receive(peer, Message{IsReply: true, Interest: allChunks})
	if f.advance(time.Second); f.getOffer(peer) != allChunks&^(1<<15) {
		t.Errorf("the node announces its own chunks %#x, expected all but the damaged chunk 15", f.getOffer(peer))
	}
}
