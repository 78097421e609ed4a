package dispersal

import (
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
)

func TestUpdateOfAFlooderIsRefusedAfterTheLeastTimeoutUnlessItIsStored(t *testing.T) {
	for _, test := range []struct{ isFlooder, isStored, isRefused bool }{{true, false, true}, {false, false, false}, {true, true, false}} {
		f := newFixture(t, true, 1000)
		if test.isFlooder {
			f.SetFlooders(f.now, []genesis.Participant{f.getPeerAt(0)})
		}
		if f.closeRound(f.getPeerAt(0)); test.isStored {
			f.storeChunks(primaryChunks, f.getPeerAt(0))
		}
		if f.advance(f.timing.MinStragglerTimeout() + 2*f.timing.TransferPoll()); (len(f.unavailable) == 1) != test.isRefused {
			t.Errorf("%+v: the node has refused labs %v", test, f.unavailable)
		}
	}
}

func TestFlooderIsReplacedAsASourceAndAsAHolder(t *testing.T) {
	f := newFixture(t, true, 1000)
	flooder, other := f.getPeerAt(13), f.getPeerAt(0)
	f.connect(flooder, other)
	f.addHeaders(lightLab, lightLab+1)
	f.announce(flooder, allChunks, lightLab)
	f.announce(other, primaryChunks, lightLab+1)
	f.advance(100*millisecond, other)
	f.SetFlooders(f.now, []genesis.Participant{flooder})
	f.announce(other, allChunks, lightLab)
	f.advance(400*millisecond, other)
	if stored := f.entries[lightLab].stored; stored&primaryChunks != primaryChunks || stored == primaryChunks {
		t.Errorf("the node stores chunks %#x, expected %#x and those of a substitute", stored, primaryChunks)
	}
}
