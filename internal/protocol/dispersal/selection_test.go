package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/update"
)

func (f *fixture) countRequests() (count int) {
	for _, keys := range f.requests {
		count += len(keys)
	}
	return count
}

// No request becomes overdue. Both slow holders offer the same chunks.
func TestLabSuppliesWhatASlowHolderWouldDelay(t *testing.T) {
	f, fast := newHolder(t)
	slow, otherFast, labs := f.getPeerAt(13), f.getPeerAt(12), f.listLightLabs(30)
	last := labs[29]
	slower := f.getPeerAt(11)
	f.connect(slow, slower, otherFast, last)
	f.addHeaders(labs...)
	f.announce(fast, allChunks, labs[:5]...)
	f.announce(otherFast, allChunks, labs[5:10]...)
	f.announce(slow, allChunks, labs[10:]...)
	f.announce(slower, allChunks, labs[10:]...)
	f.runBacklog(200*millisecond, slow, 1, fast, otherFast)
	f.deliver(slower, 1)
	f.announce(last, allChunks, last)
	f.runBacklog(time.Second, slow, 1, fast, otherFast, last)
	f.requireStored(last, primaryChunks)
}

func TestLateRequestIsRepeatedToAnIdleHolderOnAnIdleLink(t *testing.T) {
	f, idle := newHolder(t)
	late := f.getPeerAt(13)
	f.connect(late)
	f.addHeaders(lightLab, lightLab+1)
	f.announce(idle, allChunks, lightLab+1)
	f.announce(late, 0x8000, lightLab)
	f.advance(200*millisecond, idle)
	f.announce(idle, 0x8000, lightLab)
	f.advance(700*millisecond, idle)
	f.requireStored(lightLab, 0x8000)
}

func TestNoChunkIsRequestedTwiceWhileAllHoldersAreLate(t *testing.T) {
	f, first := newHolder(t)
	holders := []genesis.Participant{first, f.getPeerAt(13), f.getPeerAt(12), f.getPeerAt(11)}
	f.connect(append(holders[1:], lightLab)...)
	f.addHeaders(lightLab)
	for index, holder := range holders {
		f.announce(holder, 0x8000>>index, lightLab)
	}
	f.advance(100 * millisecond)
	f.announce(lightLab, 0xf000, lightLab)
	if f.advance(4 * time.Second); f.countRequests() != len(holders) {
		t.Fatalf("the requests for 4 chunks are %v", f.requests)
	}
	f.advance(time.Second, lightLab)
	f.requireStored(lightLab, 0xf000)
}

func TestLeastWindowScalesWithTheChunks(t *testing.T) {
	for _, scale := range []int{1, 64} {
		f := newFixture(t, true, 1000/float64(scale))
		f.Geometry = &update.Geometry{SegmentBytes: f.Geometry.SegmentBytes / scale}
		if count := f.getBatchCount(); count != 1 {
			t.Errorf("at a scale of 1/%d the least window has %d chunks, expected 1", scale, count)
		}
	}
}

func TestAnnouncementsAreBatchedDuringABacklog(t *testing.T) {
	f, source := newHolder(t)
	listener, labs := f.getPeerAt(13), f.listLightLabs(32)
	f.connect(listener)
	f.addHeaders(append(labs, source, listener, f.getPeerAt(12), f.getPeerAt(11))...)
	f.announce(source, allChunks, labs...)
	f.advance(100 * millisecond)
	clear(f.messages)
	for range 20 {
		f.deliver(source, 1)
		f.advance(50 * millisecond)
	}
	if count := len(f.messages[listener]); count < 4 || count > 6 {
		t.Errorf("20 chunks in 1 s are announced in %d messages, expected 4 to 6", count)
	}
}

func TestLabAvoidsAReceiverWhoseFirstCopiesItHadToSendAgain(t *testing.T) {
	f, peers := newLab(t)
	slow, firstCopies := peers[0], f.getOffer(peers[0])
	f.runUpload(peers, stripeCount, 10*millisecond)
	f.advance(time.Second)
	f.receive(peers[1], Message{Requests: listSegments(firstCopies, lightLab)})
	f.advance(time.Second)
	f.Round = f.machine.OpenRound(f.now, f.RoundOptions)
	f.collectOutput()
	clear(f.messages)
	for _, peer := range peers {
		f.receive(peer, Message{IsReply: true})
	}
	f.Release(f.now, Key{ID: getPayloadID(lightLab)})
	f.advance(100 * millisecond)
	if f.getOffer(slow) != 0 || !f.machine.IsSlowPeer(slow) || f.machine.IsSlowPeer(peers[1]) {
		t.Errorf("the slow receiver is offered %#x, or it is not the only slow peer", f.getOffer(slow))
	}
}

func TestOverQuotaPeerThatDeliversGetsTheShareOfTwoNodes(t *testing.T) {
	// The link carries 51 chunks per second, of which 5% are 2.6 and 2/16 are 6.4.
	f := newFixture(t, true, 100)
	fast, slow, labs := f.getPeerAt(14), f.getPeerAt(13), f.listLightLabs(32)
	f.connect(fast, slow)
	f.addHeaders(labs...)
	f.announce(slow, 0x8000, labs[0])
	f.advance(100*millisecond, slow)
	f.announce(fast, primaryChunks, labs...)
	f.advance(2*time.Second, fast)
	clear(f.findPeer(fast).available)
	clear(f.findPeer(slow).available)
	f.receive(slow, Message{Requests: listSegments(primaryChunks, labs...)})
	for _, lab := range labs[:30] {
		f.receive(fast, Message{Requests: listSegments(0xf800, lab)})
		f.advance(100 * millisecond)
	}
	if count := f.sentCounts[slow] - initialCredit - creditRatio; count < 16 || count > 24 {
		t.Errorf("in 3 s the peer over its quota got %d chunks beyond its credit, expected 16 to 24", count)
	}
}

func TestRequestsToASilentHolderAreRepeatedDuringABacklog(t *testing.T) {
	f := newFixture(t, true, 100)
	working, stalled, labs := f.getPeerAt(14), f.getPeerAt(13), f.listLightLabs(32)
	f.connect(working, stalled)
	f.addHeaders(labs...)
	f.announce(stalled, 1<<15, labs[0])
	f.advance(100 * millisecond)
	f.announce(working, primaryChunks, labs...)
	// The other holder always owes segments, so it is not idle.
	for range 12 {
		f.advance(100 * millisecond)
		f.deliver(working, 2)
	}
	f.deliver(working, len(f.requests[working]))
	if source := f.findPeer(stalled).asHolder; !f.entries[labs[0]].stored.Contains(15) || source.state == sourceFailed {
		t.Errorf("the node stores chunks %#x and the holder has state %d, expected chunk 15 and no failure", f.entries[labs[0]].stored, source.state)
	}
	f.announce(stalled, 1<<14, labs[31])
	if f.findPeer(stalled).asHolder.isSilent {
		t.Error("the holder counts as silent after its message")
	}
}
