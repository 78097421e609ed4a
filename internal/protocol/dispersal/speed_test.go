package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

func TestSlowHolderKeepsSomeStripesAndOnlyItsFirstSpeedCounts(t *testing.T) {
	f := newFixture(t, true, 50)
	slow := f.getPeerAt(0)
	creator, _ := f.Config.CreatorIndex(slow)
	primary := f.Layout.GetPrimaryStripes(creator)
	for _, noted := range []speed{fullSpeed / 2, fullSpeed} {
		f.AddProgressNote(f.now, slow, []byte{0, 0, byte(noted), 0})
		f.advance(3 * time.Second)
		if count := (primary &^ f.holders.replaced[creator]).Count(); count == 0 || count >= primary.Count() {
			t.Fatalf("after speed %d the holder keeps %d of its %d stripes", noted, count, primary.Count())
		}
	}
}

func TestSecondSpeedsMoveNoStripeOfAnotherHolder(t *testing.T) {
	f := newFixture(t, true, 50)
	f.AddProgressNote(f.now, f.getPeerAt(1), []byte{0, 0, byte(minSpeed), 0})
	f.advance(3 * time.Second)
	first := f.holders.activeByCreator
	f.AddProgressNote(f.now, f.getPeerAt(5), []byte{0, 0, 0, byte(minSpeed)})
	f.advance(3 * time.Second)
	addedCount := 0
	for creator := range genesis.Creator(fullNodeCount) {
		second := f.holders.activeByCreator[creator]
		if addedCount += (second &^ first[creator]).Count(); first[creator]&^second != 0 {
			t.Errorf("creator %d had stripes %#x, and has %#x", creator, first[creator], second)
		}
	}
	if addedCount == 0 {
		t.Error("no creator replaces the holder whose speed has fallen")
	}
}
