package dispersal

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/update"
)

type fakeAttestations struct {
	attested        []availability.StripeSet
	failedAttesters lattice.CreatorSet
}

func newFakeAttestations() fakeAttestations {
	return fakeAttestations{attested: make([]availability.StripeSet, fullNodeCount), failedAttesters: lattice.NewCreatorSet(fullNodeCount)}
}

func (a fakeAttestations) ListAttestedStripes() []availability.StripeSet { return a.attested }
func (a fakeAttestations) FindFailedAttesters() lattice.CreatorSet       { return a.failedAttesters }

func drawRing(file *genesis.File) {
	file.Settings.HolderSecurityBits, file.Settings.HolderWarmupRounds = 1, 0
}

// attestAllBut makes every creator but those at the given ring positions attest its primary stripes other than withheld.
func (f *fixture) attestAllBut(attestations fakeAttestations, withheld availability.StripeSet, positions ...int) {
	for creator := range genesis.Creator(fullNodeCount) {
		attestations.attested[creator] = f.Layout.GetPrimaryStripes(creator) &^ withheld
	}
	for _, position := range positions {
		attestations.attested[f.Layout.GetCreatorAt(position)] = 0
	}
}

func TestOnlyTheNeededSubstitutesReplaceOverdueAttesters(t *testing.T) {
	f, peer := newHolder(t)
	f.closeRound(lightLab, lightLab+1)
	attestations, unattested := newFakeAttestations(), availability.StripeSet(0x8301)
	f.SetDemand(f.now, buildTable(getPayloadID(lightLab)), unattested, attestations)
	f.announce(peer, allChunks, lightLab, lightLab+1)
	f.advance(4*time.Second, peer)
	f.requireStored(lightLab, 0x8000)
	f.attestAllBut(attestations, unattested, 9)
	f.advance(1400*millisecond, peer)
	f.requireStored(lightLab, 0x8000)
	f.advance(400*millisecond, peer)
	f.requireStored(lightLab, 0x8200)
	// The other holders have attested some stripe, and withhold these.
	if f.advance(8*time.Second, peer); f.complete != unattested {
		t.Errorf("the complete stripes are %#x, expected %#x", f.complete, unattested)
	}
	f.requireStored(lightLab+1, 0)
}

func TestFailedAttestersAreReplacedAtOnce(t *testing.T) {
	f, peer := newHolder(t)
	f.closeRound(lightLab)
	attestations := newFakeAttestations()
	attestations.failedAttesters.Add(f.Layout.GetCreatorAt(9))
	f.SetDemand(f.now, buildTable(getPayloadID(lightLab)), 0x03ff, attestations)
	f.announce(peer, allChunks, lightLab)
	f.advance(time.Second, peer)
	f.requireStored(lightLab, 1<<9)
}

func TestSubstituteOfMostUpdatesCompletesTheStripeAtItsCut(t *testing.T) {
	f := newFixture(t, true, 1000, drawRing)
	if !f.Layout.IsDrawn() {
		t.Fatal("the ring is not drawn")
	}
	labs := f.listLightLabs(labCount/2 + 2)
	f.closeRound(labs...)
	f.holders.auditChunks = f.holders.primaryChunks
	f.storeChunks(1<<1, labs[1:]...)
	f.storeChunks(1<<0, labs[2:]...)
	f.SetDemand(f.now, buildTable(getPayloadID(labs[0])), f.Layout.GetStripes(), newFakeAttestations())
	peer := f.getPeerAt(testedPosition - 1)
	f.connect(peer)
	f.announce(peer, allChunks, labs...)
	f.advance(time.Second, peer)
	f.requireStored(labs[0], f.holders.primaryChunks|1<<1)
}

// The node has audited 30 updates, and no endorsement of any other node arrives for 10 s.
func TestNodeFetchesLittleMoreWhileAllHoldersAreSlow(t *testing.T) {
	f, peer := newHolder(t)
	labs := f.listLightLabs(30)
	clear(f.dag.pieceCounts[:])
	f.closeRound(labs...)
	f.storeChunks(primaryChunks, labs...)
	f.announce(peer, allChunks, labs...)
	f.advance(10*time.Second, peer)
	extraCount := 0
	for _, lab := range labs {
		extraCount += (f.entries[lab].stored &^ primaryChunks).Count()
	}
	if f.holders.activeChunks != primaryChunks || extraCount > labCount/4+stripeCount {
		t.Fatalf("the node holds %#x and has fetched %d further pieces, expected about a quarter of a stripe", f.holders.activeChunks, extraCount)
	}
	if slices.Contains(f.holders.isLagging, true) {
		t.Fatalf("holders count as lagging although none has endorsed anything: %v", f.holders.isLagging)
	}
	for position := range fullNodeCount {
		if position != 9 {
			f.dag.pieceCounts[f.Layout.GetCreatorAt(position)] = labCount * stripeCount
		}
	}
	f.dag.endorsedStripes = f.Layout.GetStripes()
	f.advance(3*time.Second, peer)
	if f.holders.activeChunks != primaryChunks|1<<9 {
		t.Errorf("the node holds %#x once only one holder is behind, expected stripe 9 too", f.holders.activeChunks)
	}
}

func TestHolderThatStopsLagsAlthoughItHasMostUpdates(t *testing.T) {
	f, _ := newHolder(t)
	labs := f.listLightLabs(30)
	f.closeRound(labs...)
	f.storeChunks(primaryChunks, labs...)
	for _, progress := range []int{23, 30} {
		for position := range fullNodeCount {
			if position != 9 || progress == 23 {
				f.dag.pieceCounts[f.Layout.GetCreatorAt(position)] = 6 * progress
			}
		}
		if f.advance(3 * time.Second); f.holders.activeChunks.Contains(9) != (progress == 30) {
			t.Fatalf("the node holds %#x while the other holders have endorsed %d updates", f.holders.activeChunks, progress)
		}
	}
}

func TestHolderThatRefusesAnUpdateIsReplacedAtOnce(t *testing.T) {
	f, peer := newHolder(t)
	f.closeRound(lightLab)
	f.dag.refusers = []genesis.Creator{f.Layout.GetCreatorAt(9)}
	f.announce(peer, allChunks, lightLab)
	f.advance(600*millisecond, peer)
	f.requireStored(lightLab, primaryChunks|1<<9)
}

func TestLostHolderLagsUntilItReportsProgress(t *testing.T) {
	f, _ := newHolder(t)
	lost := f.Layout.GetCreatorAt(9)
	f.dag.lostCreators, f.dag.pieceCounts[lost] = []genesis.Creator{lost}, 0
	f.addHeaders(lightLab)
	if f.advance(3 * time.Second); !f.holders.activeChunks.Contains(9) {
		t.Fatalf("the node holds %#x, expected also the stripe of the lost holder", f.holders.activeChunks)
	}
	f.AddProgressNote(f.now, f.Config.FullNodes[lost], []byte{0, 1, 0})
	if f.advance(time.Second); f.holders.activeChunks != primaryChunks {
		t.Errorf("the node holds %#x after the holder's note, expected %#x", f.holders.activeChunks, primaryChunks)
	}
}

// The holder at position 9 has attested nothing. The node is the first substitute for stripe 9, and the fourth for stripe 6.
func TestFewUnattestedStripesGetSubstitutesBeforeTheTimeout(t *testing.T) {
	for unattested, expected := range map[availability.StripeSet]update.ChunkSet{0x03c0: 0x0380, 0x03f0: 0} {
		f, peer := newHolder(t)
		f.closeRound(lightLab)
		attestations := newFakeAttestations()
		f.attestAllBut(attestations, 0, 9)
		f.SetDemand(f.now, buildTable(getPayloadID(lightLab)), unattested, attestations)
		f.announce(peer, allChunks, lightLab)
		f.advance(100*millisecond, peer)
		f.requireStored(lightLab, 0)
		f.advance(600*millisecond, peer)
		f.requireStored(lightLab, expected)
	}
}
