package dispersal

import (
	"testing"
	"time"
)

// See journal/bugs/bug-reset-deadlocks-upload.md.
func TestUploadResumesAfterAConnectionReset(t *testing.T) {
	for name, isFull := range map[string]bool{"full node": true, "light node": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, isFull, 1000)
			f.machine.SetMeasurements(Measurements{UplinkMbit: 4})
			peers := f.neighbors
			f.connect(peers...)
			f.Release(f.now, Key{ID: getPayloadID(f.Self)})
			// serveOffers makes each peer request its offer, and acknowledge it once it was sent that many chunks.
			serveOffers := func() {
				for _, peer := range peers {
					if offer := f.getOffer(peer); f.sentCounts[peer] < offer.Count() {
						f.receive(peer, Message{Requests: listSegments(offer, f.Self)})
					} else if offer != 0 {
						f.announce(peer, offer, f.Self)
					}
				}
			}
			f.advance(100 * millisecond)
			serveOffers()
			if f.advance(1800 * millisecond); !f.publisher.isUplinkCongested() {
				t.Fatal("isUplinkCongested is false before the reset, expected true")
			}
			// Each reset loses the chunks in flight.
			for _, peer := range peers {
				f.machine.RemovePeer(f.now, peer)
				delete(f.messages, peer)
				delete(f.sentCounts, peer)
				f.connect(peer)
			}
			for end := f.now + time.Second; f.now < end; f.advance(100 * millisecond) {
				serveOffers()
			}
			if f.publisher.isUploading() {
				t.Errorf("%d of %d chunks are acknowledged 1 s after the reset, and isUplinkCongested is %v",
					f.publisher.publication.acknowledged.Count(), f.Geometry.ChunkCount, f.publisher.isUplinkCongested())
			}
		})
	}
}

// See journal/bugs/bug-resets-exhaust-upload-quota.md.
func TestConnectionResetsExhaustTheQuotaOnlyForAcknowledgedChunks(t *testing.T) {
	const linkCount = 10
	for isAcknowledged, expectedPayloadCount := range map[bool]int{false: linkCount, true: 2} {
		f := newFixture(t, false, 1000)
		peer, otherPeer := f.neighbors[0], f.neighbors[1]
		f.Release(f.now, Key{ID: getPayloadID(f.Self)})
		if isAcknowledged {
			f.connect(otherPeer)
			f.announce(otherPeer, allChunks, f.Self)
			f.advance(2 * time.Second)
		}
		for range linkCount {
			f.connect(peer)
			f.advance(200 * millisecond)
			f.receive(peer, Message{Requests: listSegments(allChunks, f.Self)})
			f.advance(200 * millisecond)
			f.machine.RemovePeer(f.now, peer)
		}
		if expected := expectedPayloadCount * f.Geometry.ChunkCount; f.sentCounts[peer] != expected {
			t.Errorf("isAcknowledged=%t: %d chunks are sent over %d links, expected %d", isAcknowledged, f.sentCounts[peer], linkCount, expected)
		}
	}
}
