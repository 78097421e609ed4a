package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/update"
)

func TestChunkThatIsOfferedToAllNeighborsIsSentOnce(t *testing.T) {
	f := newFixture(t, true, 1000, func(file *genesis.File) {
		file.Settings.Stripes, file.Model.Tensors[0].Shape = 1, []int{65536}
	})
	peers := f.neighbors
	for _, peer := range peers {
		f.machine.AddPeer(f.now, peer)
		f.receive(peer, Message{IsReply: true, Interest: 1})
	}
	f.Release(f.now, Key{ID: getPayloadID(f.Self)})
	f.advance(2 * time.Second)
	for _, peer := range peers[3:] {
		f.receive(peer, Message{Requests: listSegments(1, f.Self)})
	}
	if f.advance(500 * millisecond); len(f.sentCounts) != 1 || f.sentCounts[peers[3]] != 1 {
		t.Errorf("sentCounts is %v, expected one chunk for node %d", f.sentCounts, peers[3])
	}
}

func TestReassignedChunksAreWithdrawn(t *testing.T) {
	for _, interval := range []time.Duration{0, 100 * millisecond} {
		f := newFixture(t, false, 1000)
		peers := f.neighbors
		f.Release(f.now, Key{ID: getPayloadID(lightLab)})
		for _, peer := range peers {
			f.connect(peer)
			f.advance(interval)
		}
		f.advance(100 * millisecond)
		for _, peer := range peers {
			var available update.ChunkSet
			for _, message := range f.messages[peer] {
				for _, index := range message.Rejections.All() {
					available &^= 1 << index
				}
				for _, index := range message.Announcements.All() {
					available |= 1 << index
				}
			}
			if expected := f.findPeer(peer).assigned; available != expected {
				t.Errorf("interval %v: the messages to node %d offer %#x, expected %#x", interval, peer, available, expected)
			}
		}
	}
}

func TestWithdrawnOfferIsNotRequested(t *testing.T) {
	f, peer := newHolder(t)
	f.announce(peer, primaryChunks, peer)
	f.receive(peer, Message{Rejections: listChunks(primaryChunks, peer)})
	f.addHeaders(peer)
	if f.advance(time.Second); len(f.requests[peer]) > 0 {
		t.Errorf("the node requests %v, expected nothing", f.requests[peer])
	}
}
