package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

func TestOnlyChunkIsOfferedToAllNeighborsAfterOneFrozenReceiver(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		f := newFixture(t, isFull, 1000, func(file *genesis.File) {
			file.Settings.Stripes, file.Model.Tensors[0].Shape = 1, []int{65536}
		})
		peers := f.neighbors
		for _, peer := range peers {
			f.machine.AddPeer(f.now, peer)
			f.receive(peer, Message{IsReply: true, Interest: 1})
		}
		f.Release(f.now, Key{ID: getPayloadID(f.Self)})
		f.advance(2 * time.Second)
		for _, peer := range peers {
			if offer := f.getOffer(peer); offer != 1 {
				t.Errorf("isFull=%t: after 2 s the offer to node %d is %#x, expected 0x1", isFull, peer, offer)
			}
		}
	}
}

func TestTwoChunksAreOfferedToAllNeighborsAfterOneFailedAttempt(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		f := newFixture(t, isFull, 1000, func(file *genesis.File) {
			file.Settings.Stripes, file.Model.Tensors[0].Shape = 1, []int{1_000_000}
		})
		if f.Geometry.ChunkCount != 2 {
			t.Fatalf("ChunkCount is %d, expected 2", f.Geometry.ChunkCount)
		}
		peers := f.neighbors
		for _, peer := range peers {
			f.machine.AddPeer(f.now, peer)
			f.receive(peer, Message{IsReply: true, Interest: 3})
		}
		f.Release(f.now, Key{ID: getPayloadID(f.Self)})
		f.advance(2 * time.Second)
		for _, peer := range peers {
			if offer := f.getOffer(peer); offer != 3 {
				t.Errorf("isFull=%t: after 2 s the offer to node %d is %#x, expected 0x3", isFull, peer, offer)
			}
		}
	}
}
