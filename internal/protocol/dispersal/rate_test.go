package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// A low link rate has few windows and many groups, so faulty holders of the first groups could keep the measured rate low.
func TestOutageLetsNoSlowHolderDelayHonestUpdates(t *testing.T) {
	for _, outage := range []time.Duration{0, 4 * time.Second} {
		f, honestHolder := newHolder(t)
		labs := f.listLightLabs(32)
		faultyLabs, honestLabs := labs[:10], labs[10:]
		f.addHeaders(labs...)
		f.advance(500 * millisecond)
		f.storeChunks(1<<15, honestLabs[0])
		f.advance(outage)
		var faultyHolders []genesis.Participant
		for position := range f.Config.FaultBound() {
			holder := f.getPeerAt(9 + position)
			f.connect(holder)
			f.announce(holder, allChunks, faultyLabs...)
			faultyHolders = append(faultyHolders, holder)
		}
		f.announce(honestHolder, allChunks, honestLabs...)
		for range 4 {
			f.advance(1400*millisecond, honestHolder)
			for _, holder := range faultyHolders {
				f.deliver(holder, 2)
			}
		}
		for _, lab := range honestLabs {
			if stored := f.entries[lab].stored; stored != primaryChunks {
				t.Fatalf("outage of %v: the link rate is %.1f Mbit/s, and lab %d has chunks %#x stored, expected %#x",
					outage, f.linkMbit, lab, stored, primaryChunks)
			}
		}
	}
}

func TestIdleLinkWithControlMessagesIsNotMeasured(t *testing.T) {
	f, peer := newHolder(t)
	f.addHeaders(f.listLightLabs(labCount / 2)...)
	for range 20 {
		f.receive(peer, Message{Interest: allChunks})
		f.advance(500 * millisecond)
	}
	if f.linkMbit != 1000 {
		t.Errorf("withheld updates lower the link rate to %v Mbit/s", f.linkMbit)
	}
}

func TestFirstCopiesOfTheLastGroupWaitForABacklogOfTheFirst(t *testing.T) {
	f := newFixture(t, true, 10)
	busy, labs := f.getPeerAt(14), f.listLightLabs(32)
	last := labs[31]
	f.connect(busy, last)
	f.addHeaders(labs...)
	f.announce(busy, primaryChunks, labs[:8]...)
	f.advance(100 * millisecond)
	f.deliver(busy, 1)
	f.receive(last, Message{FirstCopies: 1, Announcements: listChunks(1, last)})
	if f.advance(500 * millisecond); len(f.requests[last]) > 0 {
		t.Errorf("the node requests %v from the last lab during the backlog", f.requests[last])
	}
}
