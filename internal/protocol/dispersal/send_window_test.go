package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// newForwarder returns a full node with an unmeasured uplink, two neighbours that offer confirmations, and requests for 30 stored chunks.
func newForwarder(t *testing.T) (*fixture, []genesis.Participant, SegmentList) {
	f := newFixture(t, true, 1000)
	peers, labs := []genesis.Participant{f.getPeerAt(13), f.getPeerAt(14)}, f.listLightLabs(5)
	for _, peer := range peers {
		f.machine.AddPeer(f.now, peer)
		f.receive(peer, Message{IsReply: true, Interest: allChunks, ConfirmsChunks: true})
	}
	f.addHeaders(labs...)
	f.storeChunks(primaryChunks, labs...)
	return f, peers, listSegments(primaryChunks, labs...)
}

func TestSendWindowGrowsWithConfirmations(t *testing.T) {
	f, peers, requests := newForwarder(t)
	f.receive(peers[0], Message{Requests: requests})
	if f.advance(100 * millisecond); f.sentCounts[peers[0]] != 6 {
		t.Fatalf("%d chunks are sent without a confirmation, expected 6", f.sentCounts[peers[0]])
	}
	f.receive(peers[0], Message{ReceivedCount: 6})
	if f.advance(100 * millisecond); f.sentCounts[peers[0]] != requests.Count() {
		t.Errorf("%d chunks are sent after the confirmation, expected %d", f.sentCounts[peers[0]], requests.Count())
	}
}

func TestSilentReceiverDoesNotKeepTheSendWindowFull(t *testing.T) {
	f, peers, requests := newForwarder(t)
	for _, peer := range peers {
		f.receive(peer, Message{Requests: requests})
	}
	for range 15 {
		f.advance(100 * millisecond)
		f.receive(peers[1], Message{ReceivedCount: 1<<64 - 1})
	}
	if f.sentCounts[peers[1]] != requests.Count() {
		t.Errorf("%d chunks are sent to the confirming neighbour in 1.5 s, expected %d", f.sentCounts[peers[1]], requests.Count())
	}
}

func TestOverdueRequestsAreReturnedWhenTheSendWindowOpens(t *testing.T) {
	f, peers, requests := newForwarder(t)
	f.receive(peers[0], Message{Requests: requests})
	f.advance(5 * time.Second)
	clear(f.messages)
	f.receive(peers[0], Message{ReceivedCount: 6})
	f.advance(100 * millisecond)
	if messages := f.messages[peers[0]]; f.sentCounts[peers[0]] != 6 || len(messages) != 1 || messages[0].Rejections.Count() != 24 || messages[0].Announcements.Count() != 24 {
		t.Errorf("%d chunks and the messages %v are sent, expected 6 chunks, and 24 rejected and announced", f.sentCounts[peers[0]], messages)
	}
}
