package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

func TestHolderThatCutsWhileMostUpdatesAreUnresolvedIsReplaced(t *testing.T) {
	for _, test := range []struct {
		resolvedCount int
		delay         time.Duration
		isReplaced    bool
	}{{1, 0, true}, {2, 0, false}, {1, 30 * time.Second, false}} {
		f, _ := newHolder(t)
		labs := f.listLightLabs(4)
		f.closeRound(labs...)
		for _, lab := range labs[:test.resolvedCount] {
			f.dag.resolved.Add(lattice.Slot(lab))
		}
		f.advance(test.delay)
		f.dag.cutCreators = []genesis.Creator{f.Layout.GetCreatorAt(13)}
		f.advance(time.Second)
		f.dag.resolved.AddAll(f.dag.timely)
		if f.advance(time.Second); (f.holders.activeChunks != primaryChunks) != test.isReplaced {
			t.Errorf("%+v: the node holds chunks %#x", test, f.holders.activeChunks)
		}
	}
}

func TestForkerIsReplacedAtOnce(t *testing.T) {
	f, _ := newHolder(t)
	f.closeRound(f.listLightLabs(4)...)
	f.dag.excludedCreators = []genesis.Creator{f.Layout.GetCreatorAt(13)}
	if f.advance(time.Second); f.holders.activeChunks == primaryChunks {
		t.Errorf("the node holds only its primary chunks %#x", f.holders.activeChunks)
	}
}
