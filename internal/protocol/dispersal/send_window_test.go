package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// newForwarder returns an uploading full node that may have two segments unconfirmed, two neighbours, and requests for 30 stored segments.
func newForwarder(t *testing.T) (*fixture, []genesis.Participant, SegmentList) {
	f := newFixture(t, true, 1000)
	peers, labs := []genesis.Participant{f.getPeerAt(13), f.getPeerAt(14)}, f.listLightLabs(5)
	f.machine.measurements.WindowBytes, f.confirmsSends = f.Geometry.SegmentBytes, false
	f.connect(peers...)
	f.Release(f.now, Key{ID: getPayloadID(f.Self)})
	f.addHeaders(labs...)
	f.storeChunks(primaryChunks, labs...)
	return f, peers, listSegments(primaryChunks, labs...)
}

func TestSendWindowFollowsTheConfirmedRate(t *testing.T) {
	for latency, expectedCount := range map[time.Duration]int{10 * millisecond: 16, 500 * millisecond: 8, time.Second: 4, 2100 * millisecond: 2} {
		f, peers, requests := newForwarder(t)
		f.receive(peers[0], Message{Requests: requests})
		if f.advance(latency); f.sentCounts[peers[0]] != 2 {
			t.Fatalf("%d segments are sent without a confirmation, expected 2", f.sentCounts[peers[0]])
		}
		f.receive(peers[0], Message{ReceivedCount: 1<<64 - 1})
		if f.collectOutput(); f.sentCounts[peers[0]] != 2+expectedCount {
			t.Errorf("a confirmation after %v admits %d segments, expected %d", latency, f.sentCounts[peers[0]]-2, expectedCount)
		}
	}
}

func TestSilentReceiverDoesNotKeepTheSendWindowFull(t *testing.T) {
	f, peers, requests := newForwarder(t)
	for _, peer := range peers {
		f.receive(peer, Message{Requests: requests})
	}
	for range 22 {
		f.advance(100 * millisecond)
		f.receive(peers[1], Message{ReceivedCount: 1<<64 - 1})
	}
	if f.sentCounts[peers[1]] != requests.Count() {
		t.Errorf("the confirming neighbour gets %d segments in 2.2 s, expected %d", f.sentCounts[peers[1]], requests.Count())
	}
}

func TestOwnPayloadPrecedesForwarding(t *testing.T) {
	f, peers, requests := newForwarder(t)
	f.receive(peers[0], Message{Requests: requests})
	f.advance(900 * millisecond)
	f.receive(peers[0], Message{Requests: listSegments(f.findPeer(peers[0]).offered, f.Self), ReceivedCount: 2})
	f.collectOutput()
	if sent := f.sentSegments[peers[0]]; len(sent) < 4 || sent[2].Participant != f.Self || sent[3].Participant != f.Self {
		t.Errorf("the sent segments are %v, expected two forwarded and two own ones", sent)
	}
}

func TestQueuedRequestIsRejectedOnceItsPeerHasTheChunk(t *testing.T) {
	f, peers, requests := newForwarder(t)
	f.receive(peers[0], Message{Requests: requests})
	f.advance(100 * millisecond)
	clear(f.messages)
	f.receive(peers[0], Message{Announcements: listChunks(primaryChunks, f.listLightLabs(5)...), ReceivedCount: 2})
	f.advance(100 * millisecond)
	if messages := f.messages[peers[0]]; f.sentCounts[peers[0]] != 2 || len(messages) != 1 || messages[0].Rejections.Count() != 28 {
		t.Errorf("%d segments and the messages %v are sent, expected 2 segments and 28 rejections", f.sentCounts[peers[0]], messages)
	}
}
