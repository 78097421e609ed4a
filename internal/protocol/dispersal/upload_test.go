package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// The neighbours confirm 300 Mbit/s of a link of 1,000. None acknowledges a chunk of the own payload.
func TestForwardingContinuesIfMostNeighborsConfirmAFastUplink(t *testing.T) {
	for confirmerCount, isForwarding := range []bool{false, false, true, true} {
		f := newFixture(t, true, 1000)
		peers, labs := []genesis.Participant{f.getPeerAt(12), f.getPeerAt(13), f.getPeerAt(14)}, f.listLightLabs(8)
		f.connect(peers...)
		f.addHeaders(labs...)
		f.storeChunks(primaryChunks, labs...)
		f.Release(f.now, Key{ID: getPayloadID(f.Self)})
		for _, peer := range peers {
			f.receive(peer, Message{Requests: append(listSegments(1, f.Self), listSegments(primaryChunks, labs[:7]...)...)})
		}
		f.advance(500 * millisecond)
		for _, peer := range peers[:confirmerCount] {
			f.receive(peer, Message{ReceivedCount: 1<<64 - 1})
		}
		f.advance(3 * time.Second)
		sentCount := f.sentCounts[peers[0]]
		f.receive(peers[0], Message{Requests: listSegments(primaryChunks, labs[7])})
		if f.advance(500 * millisecond); (f.sentCounts[peers[0]] > sentCount) != isForwarding {
			t.Errorf("%d confirmers: %d further chunks are sent, expected forwarding %t", confirmerCount, f.sentCounts[peers[0]]-sentCount, isForwarding)
		}
	}
}

func TestRequestsReportEachReceivedChunkOnce(t *testing.T) {
	f, peer := newHolder(t)
	labs := f.listLightLabs(3)
	f.addHeaders(labs...)
	f.announce(peer, primaryChunks, labs[:2]...)
	f.advance(time.Second, peer)
	f.announce(peer, primaryChunks, labs[2])
	f.advance(100 * millisecond)
	reportedCount := 0
	for _, message := range f.messages[peer] {
		reportedCount += int(message.ReceivedCount)
	}
	if expected := 2 * primaryChunks.Count(); reportedCount != expected {
		t.Errorf("%d chunks are reported, expected %d", reportedCount, expected)
	}
}
