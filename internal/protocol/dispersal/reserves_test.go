package dispersal

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// newFinishedHolder returns a node that has its primary stripes of labs. All other holders have endorsed theirs, except that those at
// latePositions lack 4 updates, which is too few to lag. Only their stripes lack endorsements.
func newFinishedHolder(t *testing.T, latePositions ...int) (f *fixture, peer genesis.Participant, labs []genesis.Participant) {
	f, peer = newHolder(t)
	labs = f.listLightLabs(32)
	f.dag.stripeCounts, f.dag.heldStripes = slices.Repeat([]int{len(labs)}, fullNodeCount), f.Layout.ListPrimaryStripes()
	f.dag.endorsedStripes = f.Layout.GetStripes()
	for _, position := range latePositions {
		creator := f.Layout.GetCreatorAt(position)
		f.dag.stripeCounts[creator] -= 4
		f.dag.endorsedStripes &^= f.Layout.GetPrimaryStripes(creator)
	}
	f.closeRound(labs...)
	f.storeChunks(primaryChunks, labs...)
	return f, peer, labs
}

func TestNodeFetchesNoReserveStripeWithoutALateHolder(t *testing.T) {
	f, peer, labs := newFinishedHolder(t)
	f.dag.endorsedStripes = 0
	f.announce(peer, allChunks, labs...)
	f.advance(1400*millisecond, peer)
	f.requireStored(labs[0], primaryChunks)
}

func TestHolderThatKeepsUpWithItsNotedSpeedIsNotLate(t *testing.T) {
	for noted, isLate := range map[speed]bool{0: true, fullSpeed / 4 * 3: false} {
		f := newFixture(t, true, 25)
		slow := f.Layout.GetCreatorAt(9)
		f.holders.setSpeed(slow, noted)
		f.holders.planActiveStripes()
		f.dag.stripeCounts, f.dag.heldStripes = make([]int, fullNodeCount), f.Layout.ListPrimaryStripes()
		f.closeRound(f.order...)
		for count := range labCount {
			for creator := range f.dag.stripeCounts {
				f.dag.stripeCounts[creator] = count
			}
			f.dag.stripeCounts[slow] = count * 3 / 4
			f.advance(500 * millisecond)
		}
		if f.reserves.progress[slow].isOnTime == isLate {
			t.Errorf("with the noted speed %d the holder is late: %t, expected %t", noted, !isLate, isLate)
		}
	}
}

func TestLateHolderIsReplacedByAWholeStripe(t *testing.T) {
	f, peer, labs := newFinishedHolder(t, 9)
	f.announce(peer, allChunks, labs...)
	if f.advance(1400*millisecond, peer); slices.Contains(f.holders.isLagging, true) {
		t.Fatalf("holders lag: %v", f.holders.isLagging)
	}
	for _, lab := range labs {
		if audited := f.entries[lab].audited; !audited.Contains(9) {
			t.Fatalf("chunks %#x of lab %d are audited, expected also stripe 9", audited, lab)
		}
	}
	if expected := 1 + f.audits.flushedChunks.Count(); !f.audits.flushedChunks.Contains(9) || f.verdictFlushCount > expected {
		t.Errorf("%d flushes for chunks %#x, expected one for the active stripes and at most one for each reserve", f.verdictFlushCount, f.audits.flushedChunks)
	}
}

func TestReserveStripeWithTheLeastSlackGoesFirst(t *testing.T) {
	// The node has rank 8 in stripe 7, which has three late holders, and rank 6 in stripe 9, which has one.
	f, _, _ := newFinishedHolder(t, 7, 8, 9)
	f.dag.endorsedStripes = f.Layout.GetStripes() &^ (1<<7 | 1<<9)
	for f.reserves.chunks == 0 && f.now < 2*time.Second {
		f.advance(100 * millisecond)
	}
	if f.reserves.chunks != 1<<7 {
		t.Errorf("the reserve chunks are %#x, expected those of stripe 7", f.reserves.chunks)
	}
}

func TestReserveStripeEndsWithEnoughEndorsements(t *testing.T) {
	f, peer, labs := newFinishedHolder(t, 9)
	f.advance(1400 * millisecond)
	f.dag.endorsedStripes = f.Layout.GetStripes()
	f.advance(200 * millisecond)
	f.announce(peer, allChunks, labs...)
	f.advance(time.Second, peer)
	f.requireStored(labs[0], primaryChunks)
}

// Otherwise the stripes that a node chooses to add could make it refuse an update, or take the uplink of a slow lab.
func TestReserveStripeIsNotRequired(t *testing.T) {
	f, _, labs := newFinishedHolder(t, 9)
	f.connect(labs[0])
	f.announce(labs[0], allChunks, labs[0])
	if f.advance(1400 * millisecond); f.reserves.chunks == 0 {
		t.Fatal("the node has selected no reserve stripe")
	}
	if len(f.requests[labs[0]]) > 0 || f.deliveries.isStarved(labs[1]) {
		t.Errorf("the lab is asked for %v, or an update starves", f.requests[labs[0]])
	}
}

func TestSaturatedNodeFetchesNoReserveStripe(t *testing.T) {
	f, peer, labs := newFinishedHolder(t, 9)
	f.dag.lag = 31 * millisecond
	f.announce(peer, allChunks, labs...)
	f.advance(1400*millisecond, peer)
	f.requireStored(labs[0], primaryChunks)
}

func TestNodeCompletesWholeUpdatesInTheSecondHalfOfTheGracePeriod(t *testing.T) {
	f, peer := newHolder(t)
	labs := f.listLightLabs(30)
	f.closeRound(labs...)
	f.advance(f.timing.Grace() / 2)
	f.announce(peer, primaryChunks, labs...)
	for f.entries[labs[len(labs)-1]].stored == 0 && f.now < f.timing.Grace() {
		f.advance(10 * millisecond)
		f.deliver(peer, 1)
	}
	f.requireStored(labs[0], primaryChunks)
}

// Slow servers would otherwise keep up with the correct holders, at the cost of their uplinks.
func TestOnlyAnAdvancedHolderOfADrawnRingGetsCreditForAReserveStripe(t *testing.T) {
	for _, isDrawn := range []bool{false, true} {
		f := newFixture(t, true, 1000, func(file *genesis.File) {
			if isDrawn {
				drawRing(file)
			}
		})
		peer := f.getPeerAt(14)
		f.connect(peer)
		f.closeRound(lightLab)
		f.findPeer(peer).sentCount = initialCredit
		for endorsedCount, hasCredit := range map[int]bool{labCount / 4: false, labCount / 2: isDrawn} {
			f.holders.endorsedCounts[peer].own = endorsedCount
			if use := f.uploads.getQuotaUse(f.findPeer(peer)); use < 1 != hasCredit {
				t.Errorf("drawn %t: with %d endorsed pieces the peer has used %.2f of its quota", isDrawn, endorsedCount, use)
			}
		}
	}
}
