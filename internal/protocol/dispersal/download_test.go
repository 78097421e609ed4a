package dispersal

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

const millisecond = time.Millisecond

func isHello(message Message) bool { return message.IsHello }

// newHolder returns the tested full node and a connected neighbour.
func newHolder(t testing.TB) (*fixture, genesis.Participant) {
	f := newFixture(t, true, 1000)
	f.connect(f.getPeerAt(14))
	return f, f.getPeerAt(14)
}

func TestFurtherPiecesAreFetchedInRankOrderOnlyWhileTheyLackEndorsements(t *testing.T) {
	f, peer := newHolder(t)
	f.addHeaders(lightLab)
	f.announce(peer, allChunks, lightLab)
	f.advance(10*time.Second, peer)
	f.requireStored(lightLab, primaryChunks)
	f.dag.endorsedStripes = 1 << 8
	f.closeRound(lightLab)
	f.advance(1400*millisecond, peer)
	f.requireStored(lightLab, primaryChunks)
	if f.advance(400 * millisecond); !slices.Equal(f.requests[peer], []segmentKey{{lightLab, 9}, {lightLab, 7}}) {
		t.Fatalf("the requests are %v, expected stripes 9 and 7", f.requests[peer])
	}
	f.advance(time.Second, peer)
	f.requireStored(lightLab, primaryChunks|1<<9|1<<7)
	f.advance(3*f.timing.HolderTimeout(), peer)
	f.requireStored(lightLab, allChunks&^(1<<8))
	f.requireUnavailable()
}

func TestPriorityOfFurtherPiecesFollowsTheRankAcrossUpdates(t *testing.T) {
	f, _ := newHolder(t)
	labs := f.listLightLabs(2)
	f.closeRound(labs...)
	f.downloads.groupPriorities[labs[1]] = f.downloads.groupPriorities[labs[0]]
	near, _ := f.downloads.selectBest(labs[0], 1<<9)
	if far, _ := f.downloads.selectBest(labs[1], 1<<5); near >= far {
		t.Errorf("stripe 9 has priority %d and stripe 5 has %d, expected the better rank first", near, far)
	}
}

func TestSubstituteOfMostUpdatesCompletesTheStripe(t *testing.T) {
	f, peer := newHolder(t)
	labs := f.listLightLabs(labCount/2 + 2)
	f.dag.endorsedStripes = availability.StripeSet(allChunks)
	f.closeRound(labs...)
	f.storeChunks(1<<9, labs[1:]...)
	f.storeChunks(1<<8, labs[2:]...)
	f.announce(peer, allChunks, labs...)
	f.advance(time.Second, peer)
	f.requireStored(labs[0], primaryChunks|1<<9)
}

func TestAnyNodeRelaysAnUnendorsedPieceThatOnlyItsLabOffers(t *testing.T) {
	f, _ := newHolder(t)
	f.connect(lightLab)
	f.announce(lightLab, allChunks, lightLab)
	f.closeRound(lightLab)
	f.advance(2*time.Second, lightLab)
	f.requireStored(lightLab, allChunks)
}

func TestFirstCopiesOfOtherStripesAreRelayedUpToALimit(t *testing.T) {
	f, _ := newHolder(t)
	labs := f.listLightLabs(30)
	f.connect(labs...)
	f.addHeaders(labs...)
	for _, lab := range labs {
		f.receive(lab, Message{FirstCopies: allChunks, Announcements: listChunks(allChunks, lab)})
	}
	f.advance(time.Second, labs...)
	f.requireStored(labs[0], allChunks)
	f.requireStored(labs[29], primaryChunks)
}

func TestLabSuppliesOnlyWhatNoHolderOffersOrDelivers(t *testing.T) {
	f, peer := newHolder(t)
	holders := []genesis.Participant{peer, f.getPeerAt(13), f.getPeerAt(12), f.getPeerAt(11), f.getPeerAt(10)}
	f.connect(append(holders[1:], lightLab)...)
	f.addHeaders(lightLab, lightLab+1)
	for index, holder := range holders {
		f.announce(holder, 0x8000>>index, lightLab+1)
	}
	f.advance(100*millisecond, holders...)
	for _, holder := range holders {
		f.announce(holder, 0x4000, lightLab)
	}
	f.announce(lightLab, allChunks, lightLab)
	f.advance(time.Second, lightLab)
	f.requireStored(lightLab, primaryChunks&^0x4000)
	f.advance(time.Second, lightLab)
	f.requireStored(lightLab, primaryChunks)
}

// The holders' uplinks may then be the limit, and a light node's has no other use.
func TestLightNodeSuppliesWhatHoldersOfferWhileTheLinkIsFarBelowItsCapacity(t *testing.T) {
	for linkMbit, expectsRequests := range map[float64]bool{1000: false, 100: true} {
		f, peer := newHolder(t)
		f.connect(lightLab)
		f.addHeaders(lightLab)
		f.announce(peer, 0x8000, lightLab)
		f.advance(100*millisecond, peer)
		// Two other updates fill the holder's window.
		f.addHeaders(lightLab+1, lightLab+2)
		f.announce(peer, allChunks, lightLab+1, lightLab+2)
		f.advance(100 * millisecond)
		f.applyLinkRate(linkMbit)
		f.announce(peer, allChunks, lightLab)
		f.announce(lightLab, allChunks, lightLab)
		if f.advance(300 * millisecond); len(f.requests[lightLab]) > 0 != expectsRequests {
			t.Errorf("at %v Mbit/s the requests to the lab are %v", linkMbit, f.requests[lightLab])
		}
	}
}

func TestEachChunkIsRequestedOnceAndFromAHolder(t *testing.T) {
	f, peer := newHolder(t)
	f.connect(lightLab)
	f.addHeaders(lightLab)
	f.announce(peer, 0x8000, lightLab)
	f.advance(100*millisecond, peer)
	f.announce(peer, allChunks, lightLab)
	f.announce(lightLab, allChunks, lightLab)
	f.advance(500 * millisecond)
	other := f.getPeerAt(13)
	f.connect(other)
	f.announce(other, allChunks, lightLab)
	if f.advance(500 * millisecond); len(f.requests[lightLab]) > 0 || len(f.requests[peer])+len(f.requests[other]) != 5 {
		t.Errorf("the requests for 5 chunks are %v", f.requests)
	}
}

func TestFetchingResumesAfterEndorsementsAreRetracted(t *testing.T) {
	f, peer := newHolder(t)
	f.closeRound(lightLab)
	f.dag.resolved.Add(lattice.Slot(lightLab))
	f.announce(peer, allChunks, lightLab)
	f.advance(10*time.Second, peer)
	f.requireStored(lightLab, primaryChunks)
	f.dag.resolved.Remove(lattice.Slot(lightLab))
	f.advance(time.Second, peer)
	f.requireStored(lightLab, allChunks)
}

// runBacklog lets peer deliver count chunks every 100 ms.
func (f *fixture) runBacklog(duration time.Duration, peer genesis.Participant, count int, servers ...genesis.Participant) {
	for range duration / (100 * millisecond) {
		f.advance(100*millisecond, servers...)
		f.deliver(peer, count)
	}
}

func TestBacklogDelaysLaterPrioritiesButNotFirstCopies(t *testing.T) {
	for _, linkMbit := range []float64{1000, 20} {
		f := newFixture(t, true, linkMbit)
		busy, other, labs := f.getPeerAt(14), f.getPeerAt(13), f.listLightLabs(32)
		first, last := labs[0], labs[31]
		f.connect(busy, other, last)
		f.closeRound(labs...)
		f.storeChunks(primaryChunks, first)
		f.announce(busy, primaryChunks, labs[22:31]...)
		f.announce(other, 1<<9, first)
		f.runBacklog(time.Second, busy, 1)
		f.receive(last, Message{FirstCopies: 1, Announcements: listChunks(1, last)})
		f.runBacklog(2*time.Second, busy, 1, other, last)
		f.requireStored(last, 1)
		// On the slow link the round has two groups, and the first is completed before the second.
		if linkMbit == 20 {
			f.requireStored(first, primaryChunks|1<<9)
		} else {
			f.requireStored(first, primaryChunks)
		}
	}
}

func TestLinkRateIsMeasuredOnlyWhileMostUpdatesAreIncomplete(t *testing.T) {
	f, peer := newHolder(t)
	labs := f.listLightLabs(32)
	f.addHeaders(labs[:labCount/2]...)
	if f.advance(10 * time.Second); f.linkMbit != 1000 {
		t.Fatalf("withheld updates lower the link rate to %v Mbit/s", f.linkMbit)
	}
	f.addHeaders(labs...)
	f.announce(peer, allChunks, labs...)
	// Ten chunks per second are 19.5 Mbit/s.
	if f.runBacklog(3500*millisecond, peer, 1); f.linkMbit < 18 || f.linkMbit > 21 {
		t.Errorf("the link rate is %v Mbit/s", f.linkMbit)
	}
}

func TestNextRoundStartsWithTheMeasuredRateUnlessItIsThatOfAnOutage(t *testing.T) {
	for deliveredCount := range 2 {
		f, peer := newHolder(t)
		labs := f.listLightLabs(32)
		f.addHeaders(labs...)
		f.announce(peer, 0xf800, labs...)
		f.runBacklog(14*time.Second, peer, deliveredCount)
		first, second := f.machine.OpenRound(f.now, f.RoundOptions), f.machine.OpenRound(f.now, f.RoundOptions)
		if (first.linkMbit < 21) != (deliveredCount > 0) || second.linkMbit != 1000 {
			t.Errorf("%d chunks per 100 ms: the next rounds start with %v and %v Mbit/s", deliveredCount, first.linkMbit, second.linkMbit)
		}
	}
}

func TestSlowSourceDelaysNoLaterPriority(t *testing.T) {
	f, fast := newHolder(t)
	slow, labs := f.getPeerAt(13), f.listLightLabs(20)
	f.connect(slow)
	f.closeRound(labs...)
	f.announce(fast, allChunks, labs[:10]...)
	f.announce(slow, allChunks, labs[10:]...)
	f.runBacklog(2500*millisecond, slow, 1, fast)
	f.requireStored(labs[0], 0xff80)
}

func TestSourceThatDiesMidPayloadIsReplaced(t *testing.T) {
	for _, failure := range []string{"freezes", "disconnects", "rejects"} {
		f, failing := newHolder(t)
		other, timeout := f.getPeerAt(13), 200*millisecond
		f.addHeaders(lightLab)
		f.announce(failing, allChunks, lightLab)
		f.advance(100 * millisecond)
		f.connect(other)
		f.announce(other, allChunks, lightLab)
		switch failure {
		case "freezes":
			timeout += f.timing.ChunkTimeout()
		case "disconnects":
			f.machine.RemovePeer(f.now, failing)
		case "rejects":
			f.receive(failing, Message{Rejections: listChunks(allChunks, lightLab)})
		}
		f.advance(timeout, other)
		f.requireStored(lightLab, primaryChunks)
	}
}

func TestNeighborThatWithholdsItsOwnPayloadStillSuppliesOthers(t *testing.T) {
	f, peer := newHolder(t)
	f.addHeaders(peer, lightLab)
	f.announce(peer, allChunks, peer)
	f.advance(3 * time.Second)
	delete(f.requests, peer)
	f.announce(peer, allChunks, lightLab)
	f.advance(time.Second, peer)
	f.requireStored(lightLab, primaryChunks)
}

func TestStripesOfALaggingHolderAreActiveUntilItCatchesUp(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		f, lagging := newHolder(t)
		setProgress := func(peer genesis.Participant, progress int) {
			if f.dag.pieceCounts[peer] = 0; isClosed {
				// A censor's notes claim full progress.
				f.dag.pieceCounts[peer], progress = progress*primaryChunks.Count(), labCount
			}
			f.AddProgressNote(f.now, peer, append(binary.BigEndian.AppendUint16(nil, uint16(progress)), 0))
		}
		labs := f.listLightLabs(30)
		if f.addHeaders(labs...); isClosed {
			f.closeRound(labs...)
		}
		f.storeChunks(primaryChunks, labs...)
		for position := range testedPosition {
			setProgress(f.getPeerAt(position), 30)
		}
		for _, step := range []struct {
			progress int
			expected update.ChunkSet
		}{{10, primaryChunks | 1<<9}, {22, primaryChunks | 1<<9}, {30, primaryChunks}, {22, primaryChunks}} {
			setProgress(lagging, step.progress)
			if f.advance(3 * time.Second); f.holders.activeChunks != step.expected {
				t.Fatalf("closed %t, progress %d: the node holds %#x, expected %#x", isClosed, step.progress, f.holders.activeChunks, step.expected)
			}
		}
		if (f.noteCount == 1) == isClosed {
			t.Errorf("closed %t: the node has published %d progress notes", isClosed, f.noteCount)
		}
	}
}

func TestNodeThatIsFarBehindAtItsCutLeavesItsLinkToTheResults(t *testing.T) {
	f, peer := newHolder(t)
	labs := f.listLightLabs(labCount/4 + 1)
	var accepted []update.ID
	for _, lab := range labs {
		accepted = append(accepted, getPayloadID(lab))
	}
	f.closeRound(labs...)
	f.SetDemand(f.now, buildTable(accepted...), f.Layout.GetStripes(), newFakeAttestations())
	f.announce(peer, allChunks, labs...)
	f.advance(1400*millisecond, peer)
	f.requireStored(labs[0], 0)
	f.advance(time.Second, peer)
	f.requireStored(labs[0], primaryChunks)
}

func TestSilentHolderLagsBeforeAnyUpdateIsComplete(t *testing.T) {
	f, silent := newHolder(t)
	labs := f.listLightLabs(30)
	// The node itself would otherwise count as too slow for a further stripe.
	f.dag.pieceCounts[silent], f.holders.speedMeter.isDone = 0, true
	f.addHeaders(labs...)
	f.storeChunks(0xe000, labs...)
	if f.advance(2 * time.Second); f.holders.activeChunks != primaryChunks|1<<9 {
		t.Errorf("the node holds %#x, expected the primary stripes and stripe 9", f.holders.activeChunks)
	}
}

func TestLastActivePieceEndsTheBatchOfVerdictsAndUnderOverloadEachStripe(t *testing.T) {
	for lag, expectedCounts := range map[time.Duration][]int{0: {0, 0, 0, 1}, 11 * millisecond: {0, 1, 2, 3}} {
		f, _ := newHolder(t)
		labs := f.listLightLabs(2)
		f.holders.activeChunks |= 1 << 9
		f.dag.endorsedStripes, f.dag.lag = f.Layout.GetStripes(), lag
		f.closeRound(labs...)
		f.storeChunks(primaryChunks|1<<9, labs[0])
		for index, chunks := range []update.ChunkSet{0, 1 << 15, 0x7c00, 1 << 9} {
			f.storeChunks(chunks, labs[1])
			if f.advance(200 * millisecond); f.verdictFlushCount != expectedCounts[index] {
				t.Fatalf("lag %v: after chunks %#x the batch has ended %d times, expected %d", lag, chunks, f.verdictFlushCount, expectedCounts[index])
			}
		}
	}
}

func TestOverloadedNodeEndsNoBatchForSinglePieces(t *testing.T) {
	for lag, expectedCount := range map[time.Duration]int{0: 2, 25 * millisecond: 1} {
		f, _ := newHolder(t)
		f.dag.lag = lag
		f.closeRound(lightLab)
		f.storeChunks(primaryChunks, lightLab)
		f.advance(500 * millisecond)
		f.closeRound(lightLab + 1)
		f.storeChunks(primaryChunks, lightLab+1)
		if f.advance(500 * millisecond); f.verdictFlushCount != expectedCount {
			t.Errorf("with a lag of %v the batch has ended %d times, expected %d", lag, f.verdictFlushCount, expectedCount)
		}
	}
}

func TestAcceptedPayloadOfEquivocatorIsFetched(t *testing.T) {
	f, peer := newHolder(t)
	f.closeRound(lightLab)
	f.storeChunks(primaryChunks, lightLab)
	accepted := update.ID{Participant: lightLab, PayloadHash: signing.Hash{2}}
	f.SetDemand(f.now, buildTable(accepted), f.Layout.GetStripes(), newFakeAttestations())
	f.storeChunks(primaryChunks, lightLab)
	f.advance(0)
	clear(f.messages)
	f.advance(500 * millisecond)
	if f.requireStored(lightLab, 0); !slices.ContainsFunc(f.messages[peer], isHello) {
		t.Fatal("the node does not ask for new announcements")
	}
	// The neighbour first has the other payload too, and announces the accepted one later.
	f.announce(peer, allChunks, lightLab)
	f.advance(100 * millisecond)
	for _, key := range f.requests[peer] {
		f.HandleSegment(f.now, peer, update.SegmentID{ID: getPayloadID(lightLab), Index: key.index}, true)
	}
	delete(f.requests, peer)
	f.announce(peer, allChunks, lightLab)
	f.advance(time.Second, peer)
	if f.requireStored(lightLab, primaryChunks); f.complete != 0 {
		t.Fatalf("stripes %#x are complete without the accepted payload's key", f.complete)
	}
	f.AddKey(f.now, Key{ID: accepted})
	if f.advance(100 * millisecond); f.complete != availability.StripeSet(primaryChunks) {
		t.Errorf("the complete stripes are %#x", f.complete)
	}
}

func TestDamagedChunkIsFetchedAgain(t *testing.T) {
	f, peer := newHolder(t)
	f.closeRound(lightLab)
	f.storeChunks(primaryChunks, lightLab)
	f.SetDemand(f.now, buildTable(getPayloadID(lightLab)), f.Layout.GetStripes(), newFakeAttestations())
	f.HandleDamage(f.now, update.ChunkID{ID: getPayloadID(lightLab), Index: 15})
	f.collectOutput()
	clear(f.messages)
	if f.advance(500 * millisecond); f.complete != 0x7c00 || !slices.ContainsFunc(f.messages[peer], isHello) {
		t.Fatalf("the complete stripes are %#x after the damage, or no hello is sent", f.complete)
	}
	f.announce(peer, allChunks, lightLab)
	if f.advance(500*millisecond, peer); f.complete != 0xfc00 {
		t.Errorf("the complete stripes are %#x after the repair", f.complete)
	}
}

func TestNeighborsThatDeliverNothingGetOnlySpareUploadCapacity(t *testing.T) {
	// The link carries 51 chunks per second.
	f := newFixture(t, true, 100)
	fast, greedy, labs := f.getPeerAt(14), f.getPeerAt(13), f.listLightLabs(32)
	f.connect(fast, greedy)
	f.addHeaders(labs...)
	f.announce(fast, primaryChunks, labs...)
	f.advance(2*time.Second, fast)
	clear(f.findPeer(fast).available)
	f.receive(greedy, Message{Requests: listSegments(primaryChunks, labs...)})
	for _, lab := range labs[:30] {
		f.receive(fast, Message{Requests: listSegments(0xf800, lab)})
		f.advance(100 * millisecond)
	}
	contendedCount := f.sentCounts[greedy]
	if f.sentCounts[fast] != 150 || contendedCount < initialCredit+5 || contendedCount > initialCredit+15 {
		t.Fatalf("in 3 s the generous neighbour got %d chunks of 150, and the greedy one %d", f.sentCounts[fast], contendedCount)
	}
	if f.advance(2 * time.Second); f.sentCounts[greedy] < contendedCount+55 {
		t.Errorf("the greedy neighbour got %d chunks in 2 s of an idle link", f.sentCounts[greedy]-contendedCount)
	}
}

func TestOnSaturatedCPUsOnlyAHolderWithoutProgressLags(t *testing.T) {
	for progress, expected := range map[int]update.ChunkSet{10: primaryChunks, 0: primaryChunks | 1<<9} {
		f, holder := newHolder(t)
		labs := f.listLightLabs(30)
		f.dag.lag, f.dag.pieceCounts[holder] = 100*millisecond, progress*primaryChunks.Count()
		f.closeRound(labs...)
		f.storeChunks(primaryChunks, labs...)
		if f.advance(5 * time.Second); f.holders.activeChunks != primaryChunks {
			t.Errorf("progress %d: the node holds %#x before verdicts can have spread", progress, f.holders.activeChunks)
		}
		if f.advance(10 * time.Second); f.holders.activeChunks != expected {
			t.Errorf("progress %d: the node holds %#x, expected %#x", progress, f.holders.activeChunks, expected)
		}
	}
}

func TestRequestsToASilentHolderExpireBeforeATimeoutThatLatencyHasRaised(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		f, holder := newHolder(t)
		other, labs, timeout := f.getPeerAt(13), f.listLightLabs(20), f.timing.ChunkTimeout()
		f.connect(other)
		f.addHeaders(labs...)
		for _, lab := range labs[1:] {
			f.announce(holder, 0x4000, lab)
			f.advance(timeout * 9 / 10)
			f.deliver(holder, 1)
		}
		f.announce(holder, 0x4000, labs[0])
		for range 12 {
			f.advance(timeout / 10)
			if f.announce(other, 1, labs[0]); !isSilent {
				f.announce(holder, 1, labs[0])
			}
		}
		if hasFailed := f.findPeer(holder).asHolder.state == sourceFailed; hasFailed != isSilent {
			t.Errorf("isSilent is %t, and hasFailed is %t with a timeout of %v", isSilent, hasFailed, f.downloads.holderRequests.GetTimeout())
		}
	}
}
