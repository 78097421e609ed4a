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

// The stripes that a slow holder drops have used its link until the plan.
func TestSlowHolderKeepsOnlyTheStripesThatItCanStillFinish(t *testing.T) {
	f := newFixture(t, true, 50)
	slow := f.getPeerAt(0)
	creator, _ := f.Config.CreatorIndex(slow)
	for noted := minSpeed; noted <= fullSpeed/3*2; noted += 4 {
		f.holders.speeds[creator][0] = noted
		f.holders.planActiveStripes()
		primary := f.Layout.GetPrimaryStripes(creator)
		keptCount, primaryCount := float64((primary &^ f.holders.replaced[creator]).Count()), float64(primary.Count())
		stripeSeconds := f.estimateTransferTime(1 / f.holders.measured.GetCapacity(creator)).Seconds()
		wastedSeconds := 2 * f.timing.HolderTimeout().Seconds() * (1 - keptCount/primaryCount)
		if seconds := wastedSeconds + keptCount*stripeSeconds; seconds > f.holders.planDuration.Seconds() {
			t.Errorf("at speed %d the holder needs %.1f s for %v stripes, expected at most the plan's %v", noted, seconds, keptCount, f.holders.planDuration)
		}
	}
}
