package dispersal

import (
	"slices"
	"testing"
	"time"
)

func TestSlowHolderKeepsSomeStripesAndOnlyItsFirstSpeedCounts(t *testing.T) {
	f := newFixture(t, true, 50)
	slow := f.getPeerAt(0)
	creator, _ := f.Config.CreatorIndex(slow)
	primary := f.Layout.GetPrimaryStripes(creator)
	for _, noted := range []speed{fullSpeed / 2, fullSpeed} {
		f.AddProgressNote(f.now, slow, []byte{0, 0, byte(noted)})
		f.advance(3 * time.Second)
		if count := (primary &^ f.holders.replaced[creator]).Count(); count == 0 || count >= primary.Count() {
			t.Fatalf("after speed %d the holder keeps %d of its %d stripes", noted, count, primary.Count())
		}
	}
}

func TestSlowHolderKeepsTheStripesOfLowestRankThatItCanFinish(t *testing.T) {
	f := newFixture(t, true, 50)
	creator, _ := f.Config.CreatorIndex(f.getPeerAt(0))
	primary := f.Layout.SortByRank(f.Layout.GetPrimaryStripes(creator), creator)
	for noted := minSpeed; noted <= fullSpeed/3*2; noted += 4 {
		f.holders.speeds[creator] = noted
		f.holders.planActiveStripes()
		kept := f.Layout.SortByRank(f.Layout.GetPrimaryStripes(creator)&^f.holders.replaced[creator], creator)
		if !slices.Equal(kept, primary[:len(kept)]) {
			t.Errorf("at speed %d the holder keeps stripes %v of %v", noted, kept, primary)
		}
		busiestCount := 0
		for _, stripes := range f.holders.activeByCreator {
			busiestCount = max(busiestCount, stripes.Count())
		}
		if load := float64(len(kept)) * float64(fullSpeed) / float64(noted); load > float64(busiestCount+1) {
			t.Errorf("at speed %d the holder's %d stripes take as long as %.1f at full speed, and the busiest holder has %d", noted, len(kept), load, busiestCount)
		}
	}
}
