package dispersal

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/update"
)

// newLab returns a light node that has released its payload to its base neighbours.
func newLab(t *testing.T) (*fixture, []genesis.Participant) {
	f := newFixture(t, false, 1000)
	f.connect(f.neighbors...)
	f.Release(f.now, Key{ID: getPayloadID(lightLab), Reveal: update.Reveal{7}})
	f.advance(100 * millisecond)
	return f, f.neighbors
}

func TestLightNodeSendsOneCopyAndThenOffersMore(t *testing.T) {
	f, peers := newLab(t)
	var all update.ChunkSet
	for _, peer := range peers {
		offer := f.getOffer(peer)
		if offer&all != 0 || offer.Count() > 4 || offer&^update.ChunkSet(f.Layout.GetPrimaryStripes(genesis.Creator(peer))) != 0 {
			t.Fatalf("the offer %#x to node %d overlaps %#x, is too large, or is outside its stripes", offer, peer, all)
		}
		all |= offer
		f.receive(peer, Message{Requests: listSegments(allChunks, lightLab)})
		f.collectOutput()
		if f.announce(peer, offer, lightLab); f.sentCounts[peer] != offer.Count() {
			t.Fatalf("node %d was sent %d chunks, expected %d", peer, f.sentCounts[peer], offer.Count())
		}
	}
	if f.advance(2 * time.Second); all != allChunks || f.getOffer(peers[0]) != allChunks {
		t.Fatalf("the first copies are %#x, and the later offer is %#x", all, f.getOffer(peers[0]))
	}
	if len(f.neighbors) != len(peers)+1 {
		t.Fatalf("the lab requests %d neighbours, expected one more than %d to read back", len(f.neighbors), len(peers))
	}
	f.connect(f.neighbors[len(peers)])
	if f.advance(500 * millisecond); f.getOffer(f.neighbors[len(peers)]) != allChunks || f.DescribeUploadProblem() != "" {
		t.Errorf("the further neighbour has no offer, or the upload has the problem %q", f.DescribeUploadProblem())
	}
}

func TestChunksOfASlowReceiverGoToAnother(t *testing.T) {
	f, peers := newLab(t)
	undelivered := f.getOffer(peers[0])
	f.machine.measurements.WindowBytes = stripeCount * f.Geometry.ChunkBytes
	for _, peer := range peers[1:] {
		f.announce(peer, f.getOffer(peer), lightLab)
	}
	// Each request is progress, so only the comparison with the other receivers ends the attempt.
	for _, index := range slices.Collect(undelivered.All())[:2] {
		f.advance(650 * millisecond)
		f.receive(peers[0], Message{Requests: listSegments(1<<index, lightLab)})
	}
	for _, peer := range peers[1:] {
		undelivered &^= f.getOffer(peer)
	}
	if undelivered != 0 {
		t.Errorf("chunks %#x are offered only to the slow receiver", undelivered)
	}
}

func TestNeighborsThatOpenTheRoundAfterTheReleaseGetTheirShare(t *testing.T) {
	f := newFixture(t, false, 1000)
	peers := f.neighbors
	f.Release(f.now, Key{ID: getPayloadID(lightLab)})
	for _, peer := range peers {
		f.connect(peer)
		f.advance(200 * millisecond)
	}
	var laterOffers update.ChunkSet
	for _, peer := range peers[1:] {
		laterOffers |= f.getOffer(peer)
	}
	if undelivered := allChunks &^ laterOffers; undelivered.Count() > 4 {
		t.Errorf("chunks %#x are offered only to the first neighbour", undelivered)
	}
}

func TestWithdrawnOfferIsNotRequested(t *testing.T) {
	f, peer := newHolder(t)
	f.announce(peer, primaryChunks, peer)
	f.receive(peer, Message{Rejections: listChunks(primaryChunks, peer)})
	f.addHeaders(peer)
	if f.advance(time.Second); len(f.requests[peer]) > 0 {
		t.Errorf("the node requests %v, expected nothing", f.requests[peer])
	}
}

func TestChunkThatIsOfferedToAllNeighborsIsSentOnce(t *testing.T) {
	f, peers := newLab(t)
	f.advance(3 * time.Second)
	for _, peer := range peers {
		f.receive(peer, Message{Requests: listSegments(1, f.Self)})
	}
	if f.advance(500 * millisecond); len(f.sentCounts) != 1 || f.sentCounts[peers[0]] != 1 {
		t.Errorf("sentCounts is %v, expected one chunk for node %d", f.sentCounts, peers[0])
	}
}

func TestLabWithSilentNeighborsReachesEveryFullNodeAndSaysWhy(t *testing.T) {
	f, _ := newLab(t)
	requested := map[genesis.Participant]bool{}
	for range 40 {
		f.advance(200 * millisecond)
		for _, peer := range f.neighbors {
			requested[peer] = true
		}
	}
	problem := f.DescribeUploadProblem()
	if len(requested) != fullNodeCount || !strings.Contains(problem, "only 0 of the update's 16 chunks") {
		t.Errorf("the lab has tried %d of %d full nodes, and reports %q", len(requested), fullNodeCount, problem)
	}
	f.MarkDecided(f.now, buildTable())
	f.advance(3 * time.Second)
	neighbors := f.neighbors
	if f.advance(5 * time.Second); !slices.Equal(f.neighbors, neighbors) {
		t.Error("the lab keeps replacing neighbours after the decision")
	}
}

func TestIsolatedLabKeepsTheFullNodeThatItReaches(t *testing.T) {
	f := newFixture(t, false, 1000)
	f.advance(3 * time.Second)
	reachable := f.neighbors[len(f.neighbors)-1]
	f.connect(reachable)
	f.advance(time.Minute)
	f.Round = f.machine.OpenRound(f.now, f.RoundOptions)
	f.receive(reachable, Message{IsReply: true})
	f.Release(f.now, Key{ID: getPayloadID(lightLab)})
	f.advance(100 * millisecond)
	if slices.Contains(f.machine.base, reachable) || !slices.Contains(f.neighbors, reachable) || f.getOffer(reachable) != allChunks {
		t.Errorf("the lab requests %v, and offers %#x to node %d", f.neighbors, f.getOffer(reachable), reachable)
	}
}

func TestStarvedNodeLooksForOtherNeighbors(t *testing.T) {
	f := newFixture(t, true, 1000)
	base := f.neighbors
	f.connect(base...)
	f.SetDemand(f.now, buildTable(getPayloadID(lightLab)), f.Layout.GetStripes(), newFakeAttestations())
	if f.advance(1500 * millisecond); len(f.neighbors) <= len(base) {
		t.Errorf("the node requests only its %d base neighbours", len(base))
	}
}

func TestKeyIsRevealedOnlyAfterAValidClosingProof(t *testing.T) {
	hasReveal := func(message Message) bool { return len(message.Reveal) > 0 }
	f, peers := newLab(t)
	if f.tryReceive(peers[0], Message{ClosingProof: []byte("forged")}) == nil {
		t.Fatal("a forged proof is no error")
	}
	f.receive(peers[0], Message{ClosingProof: []byte(validProof)})
	if f.advance(time.Hour); slices.ContainsFunc(f.messages[peers[1]], hasReveal) {
		t.Fatal("the key is revealed, though the only proofs are from a neighbour that forged one")
	}
	f.receive(peers[1], Message{ClosingProof: []byte(validProof)})
	f.machine.RemovePeer(f.now, peers[2])
	f.collectOutput()
	delete(f.messages, peers[2])
	f.connect(peers[2])
	f.collectOutput()
	for _, peer := range peers {
		if !slices.ContainsFunc(f.messages[peer], hasReveal) {
			t.Errorf("node %d has no reveal", peer)
		}
	}
}

func TestFullNodeRevealsOnClosing(t *testing.T) {
	f, _ := newHolder(t)
	f.Release(f.now, Key{ID: getPayloadID(f.Self)})
	if f.advance(time.Minute); len(f.reveals) != 0 {
		t.Fatal("the key is revealed before closing")
	}
	f.closeRound()
	if f.collectOutput(); len(f.reveals) != 1 {
		t.Errorf("%d keys are revealed, expected 1", len(f.reveals))
	}
}

func TestPublishLeadFollowsTheUplinkAndTheRoundsBytes(t *testing.T) {
	f, peers := newLab(t)
	if lead := newMeasuredFixture(t, false, 1000).GetPublishLead(); lead != 2*time.Second {
		t.Errorf("the lead of a small round is %v, expected 2s", lead)
	}
	f.runUpload(peers, stripeCount, 480*millisecond)
	f.openNextRound()
	if lead := f.GetPublishLead(); lead < 11*time.Second || lead > 13*time.Second {
		t.Errorf("the lead after an upload of 7.7 s is %v, expected 11 to 13 s", lead)
	}
	// A substitute's 9 stripes take 56 s at the reliable rate, and the aggregate leaves them 38 s after the deadline.
	if lead := newMeasuredFixture(t, true, 20).GetPublishLead(); lead < 22*time.Second || lead > 24*time.Second {
		t.Errorf("the lead on slow links is %v, expected 22 to 24 s", lead)
	}
}

func TestLastChunksAreOfferedToAllNeighborsAfterAFailedAttempt(t *testing.T) {
	f, peers := newLab(t)
	undelivered := f.getOffer(peers[0]) & -f.getOffer(peers[0])
	for _, peer := range peers {
		f.announce(peer, f.getOffer(peer)&^undelivered, lightLab)
	}
	f.advance(1400 * millisecond)
	for _, peer := range peers {
		if f.getOffer(peer)&undelivered == 0 {
			t.Errorf("node %d is not offered chunk %#x", peer, undelivered)
		}
	}
}

func TestNeighborsThatRequestEveryChunkMakeNoReceiverAvoided(t *testing.T) {
	f, peers := newLab(t)
	f.runUpload(peers, stripeCount, 50*millisecond)
	f.advance(2 * time.Second)
	for _, peer := range peers[:2] {
		f.receive(peer, Message{Requests: listSegments(allChunks, f.Self)})
	}
	f.advance(time.Second)
	f.openNextRound()
	if index := slices.IndexFunc(peers[2:], f.machine.IsSlowPeer); index >= 0 {
		t.Errorf("the lab avoids neighbour %d", peers[2+index])
	}
}

func TestFurtherCopyGoesToOneBusyNeighborAndThenToIdleOnes(t *testing.T) {
	f, peers := newLab(t)
	f.announce(peers[0], allChunks, f.Self)
	f.advance(2 * time.Second)
	requestChunks := func(peer genesis.Participant, chunks update.ChunkSet) {
		f.receive(peer, Message{Requests: listSegments(chunks, f.Self)})
		f.advance(100 * millisecond)
	}
	requestChunks(peers[1], 0b01)
	requestChunks(peers[2], 0b10)
	if requestChunks(peers[1], 0b10); f.sentCounts[peers[1]] != 1 {
		t.Fatalf("node %d was sent %d chunks, expected 1", peers[1], f.sentCounts[peers[1]])
	}
	// The receiver of the chunk requests it again and again.
	for range 20 {
		requestChunks(peers[2], 0b10)
	}
	if requestChunks(peers[1], 0b10); f.sentCounts[peers[1]] != 2 {
		t.Errorf("node %d was sent %d chunks after an idle time, expected 2", peers[1], f.sentCounts[peers[1]])
	}
}

// The fixture has f = 5, and the lab has 6 base neighbours.
func TestOnlyMostNeighborsReportsMoveFirstCopies(t *testing.T) {
	f, peers := newLab(t)
	failed := lattice.NewBits(labCount)
	failed.Add(lattice.Slot(peers[0]))
	report := Message{FailedHolders: failed.AppendBitmap(nil, labCount)}
	for _, peer := range slices.Concat(peers[1:], peers[1:]) {
		f.receive(peer, report)
	}
	if f.advance(300 * millisecond); f.findPeer(peers[0]).assigned == 0 || len(f.neighbors) != len(peers)+2*maxTemporaryNeighbors {
		t.Fatalf("after 5 reports the lab has %d neighbours, and assigns %#x to node %d", len(f.neighbors), f.findPeer(peers[0]).assigned, peers[0])
	}
	f.connect(f.neighbors[len(peers)])
	f.receive(f.neighbors[len(peers)], report)
	if f.advance(300 * millisecond); f.findPeer(peers[0]).assigned != 0 {
		t.Errorf("after 6 reports the lab assigns %#x to node %d, expected nothing", f.findPeer(peers[0]).assigned, peers[0])
	}
}

// See journal/bugs/bug-slow-lab-sends-needless-copies.md.
func TestOnlyAFastLabOffersFurtherCopiesToADistrustedNeighbor(t *testing.T) {
	for _, isSlow := range []bool{false, true} {
		f, peers := newLab(t)
		f.machine.measurements.WindowBytes = 1 << 30
		if isSlow {
			f.machine.measurements.WindowBytes = f.Geometry.SegmentCount * f.Geometry.SegmentBytes / 20
		}
		firstCopies := f.getOffer(peers[0])
		for _, peer := range peers {
			f.announce(peer, f.getOffer(peer), lightLab)
		}
		f.reportCounts[peers[0]] = f.Config.FaultBound() + 1
		f.advance(5 * time.Second)
		if offer := f.getOffer(peers[0]) &^ firstCopies; (offer == 0) != isSlow || f.findPeer(peers[1]).offered != allChunks {
			t.Errorf("isSlow=%t: the distrusted neighbour is offered %#x, and another one %#x", isSlow, offer, f.findPeer(peers[1]).offered)
		}
	}
}

func TestLabServesItsPayloadAfterTheDecision(t *testing.T) {
	f, peers := newLab(t)
	f.MarkDecided(f.now, buildTable(getPayloadID(lightLab)))
	f.advance(time.Second)
	f.receive(peers[0], Message{Requests: listSegments(allChunks, lightLab)})
	if f.advance(time.Second); f.sentCounts[peers[0]] == 0 {
		t.Error("the lab sends no chunk after the decision")
	}
}
