package dispersal

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/straggler"
)

// requireStallAfter requires that the node refuses lightLab's update after timeout, within three polls.
func (f *fixture) requireStallAfter(timeout time.Duration) {
	f.t.Helper()
	f.advance(timeout - 2*f.timing.TransferPoll())
	f.requireUnavailable()
	f.advance(5 * f.timing.TransferPoll())
	f.requireUnavailable(lightLab)
}

// closeRoundEarly closes a round with the update of lightLab, timeLeft before its deadline.
func (f *fixture) closeRoundEarly(timeLeft time.Duration) {
	f.closeRound(lightLab)
	f.dag.graceEnd = machine.At(f.now + timeLeft - f.timing.HeaderSpread() + f.timing.Grace())
}

func (f *fixture) receiveProgress(peer, lab genesis.Participant) {
	progressed := lattice.NewBits(labCount)
	progressed.Add(lattice.Slot(lab))
	f.receive(peer, Message{Progress: progressed.AppendBitmap(nil, labCount)})
}

func TestWithheldKeyOrPayloadStallsAfterTheConfiguredTimeout(t *testing.T) {
	for _, timeout := range []time.Duration{3 * time.Second, 20 * time.Second} {
		for _, withholdsKey := range []bool{true, false} {
			f := newFixture(t, true, 1000, func(file *genesis.File) { file.Settings.StragglerTimeout = genesis.Duration(timeout) })
			peer := f.getPeerAt(0)
			f.connect(peer)
			f.addHeaders(lightLab)
			if f.advance(time.Minute); withholdsKey {
				f.closeRound()
			} else {
				f.closeRound(lightLab)
			}
			f.requireStallAfter(timeout)
			f.closeRound(lightLab)
			f.announce(peer, allChunks, lightLab)
			f.advance(time.Second, peer)
			if audited := f.entries[lightLab].audited; audited != primaryChunks {
				t.Errorf("chunks %#x of the late update are audited, expected %#x", audited, primaryChunks)
			}
		}
	}
}

func TestUpdateIsAwaitedWhileItProgressesAtAnyRate(t *testing.T) {
	for name, addProgress := range map[string]func(f *fixture, peer genesis.Participant, step int){
		"at the node":    func(f *fixture, _ genesis.Participant, step int) { f.storeChunks(1<<step, lightLab) },
		"at a neighbour": func(f *fixture, peer genesis.Participant, _ int) { f.receiveProgress(peer, lightLab) },
	} {
		t.Run(name, func(t *testing.T) {
			f, peer := newHolder(t)
			f.closeRound(lightLab)
			for step := range 10 {
				f.advance(2800 * millisecond)
				addProgress(f, peer, step)
			}
			f.requireStallAfter(f.timing.StragglerTimeout())
		})
	}
}

func TestProgressIsNoSubstituteForTheKey(t *testing.T) {
	f, peer := newHolder(t)
	f.addHeaders(lightLab)
	f.closeRound()
	f.advance(2 * time.Second)
	f.storeChunks(1, lightLab)
	f.receiveProgress(peer, lightLab)
	f.requireStallAfter(time.Second)
}

func TestLabCannotReportItsOwnProgress(t *testing.T) {
	f, peer := newHolder(t)
	f.closeRound(peer)
	for range 4 {
		f.receiveProgress(peer, peer)
		f.advance(time.Second)
	}
	f.requireUnavailable(peer)
}

func TestProgressAtAHolderThatDeliversNothingDoesNotCount(t *testing.T) {
	f, peer := newHolder(t)
	f.closeRound(lightLab)
	f.announce(peer, allChunks, lightLab)
	for range 8 {
		f.receiveProgress(peer, lightLab)
		f.advance(time.Second)
	}
	f.requireUnavailable(lightLab)
}

// The fixture has f = 5.
func TestProgressAtAHolderThatOverFNeighborsReportAsFailedDoesNotCount(t *testing.T) {
	f, peer := newHolder(t)
	failed := lattice.NewBits(labCount)
	failed.Add(lattice.Slot(peer))
	for position := range 6 {
		f.connect(f.getPeerAt(position))
		f.receive(f.getPeerAt(position), Message{FailedHolders: failed.AppendBitmap(nil, labCount)})
	}
	f.closeRound(lightLab)
	for range 8 {
		f.receiveProgress(peer, lightLab)
		f.advance(time.Second)
	}
	f.requireUnavailable(lightLab)
}

func TestProgressOfUnresolvedUpdatesReachesTheFullNeighborsOnce(t *testing.T) {
	f, peer := newHolder(t)
	f.connect(lightLab)
	f.closeRound(lightLab, lightLab+1)
	f.dag.resolved.Add(lattice.Slot(lightLab + 1))
	f.storeChunks(1, lightLab, lightLab+1)
	f.advance(2 * time.Second)
	for receiver, expected := range map[genesis.Participant][]byte{peer: {0, 0, 0, 0, 0, 1}, lightLab: nil} {
		var bitmaps []byte
		for _, message := range f.messages[receiver] {
			bitmaps = append(bitmaps, message.Progress...)
		}
		if !slices.Equal(bitmaps, expected) {
			t.Errorf("node %d gets the bitmaps %v, expected %v", receiver, bitmaps, expected)
		}
	}
	for sender, size := range map[genesis.Participant]int{peer: labCount/8 + 1, lightLab: labCount / 8} {
		if f.tryReceive(sender, Message{Progress: make([]byte, size)}) == nil {
			t.Errorf("a bitmap of %d bytes from node %d is no error", size, sender)
		}
	}
}

func TestEarlyRoundHasALongerTimeoutUntilItsDeadline(t *testing.T) {
	for timeLeft, timeout := range map[time.Duration]time.Duration{8 * time.Second: 8 * time.Second, time.Minute: 15 * time.Second} {
		f := newFixture(t, true, 1000)
		f.closeRoundEarly(timeLeft)
		f.requireStallAfter(timeout)
	}
}

func TestCompleteUpdateStallsSoonOnlyIfAnHonestNodeHasRefusedIt(t *testing.T) {
	for _, extraRefusalCount := range []int{0, 1} {
		f := newFixture(t, true, 1000)
		f.closeRound(lightLab)
		f.storeChunks(allChunks, lightLab)
		f.dag.endorsedStripes = f.Layout.GetStripes()
		f.dag.refusers = make([]genesis.Creator, f.Config.FaultBound()+extraRefusalCount)
		f.advance(2 * time.Second)
		f.dag.approvalCount++
		f.requireStallAfter([]time.Duration{15 * time.Second, f.timing.StragglerTimeout()}[extraRefusalCount])
	}
}

// A refusal that follows a pause may come from the other side of a healed partition, and restarts the timeout.
func TestStalledUpdateIsAbandonedOnceAQuorumHasRefusedIt(t *testing.T) {
	for waitTime, delay := range map[time.Duration]time.Duration{5 * time.Second: 0, 10 * time.Second: 3200 * millisecond} {
		f, _ := newHolder(t)
		f.closeRound(lightLab)
		f.dag.refusers = make([]genesis.Creator, f.Config.Quorum()-1)
		if f.advance(waitTime); f.abandoned != nil {
			t.Fatalf("labs %v are abandoned without a quorum", f.abandoned)
		}
		f.dag.refusers = append(f.dag.refusers, 0)
		f.HandleConsensus(f.now)
		if f.collectOutput(); (f.abandoned == nil) != (delay > 0) {
			t.Errorf("labs %v are abandoned at once after %v", f.abandoned, waitTime)
		}
		if f.advance(delay); !slices.Equal(f.abandoned, []genesis.Participant{lightLab}) {
			t.Errorf("labs %v are abandoned after %v and %v, expected lab %d", f.abandoned, waitTime, delay, lightLab)
		}
	}
}

func TestVerdictsWaitForAPayloadFromItsHeaderOn(t *testing.T) {
	f, _ := newHolder(t)
	f.addHeaders(lightLab)
	f.advance(2 * time.Second)
	f.closeRound(lightLab, lightLab+1)
	f.storeChunks(primaryChunks, lightLab+1)
	if f.advance(700 * millisecond); f.verdictFlushCount != 0 {
		t.Fatal("the verdicts are flushed while the update may still come")
	}
	if f.advance(800 * millisecond); f.verdictFlushCount != 1 {
		t.Errorf("the verdicts are flushed %d times after 3.5 s without a chunk, expected once", f.verdictFlushCount)
	}
	f.requireUnavailable()
}

func TestUnendorsedStripeStallsUnlessAReliableHolderOffersIt(t *testing.T) {
	for _, isOffered := range []bool{false, true} {
		f, peer := newHolder(t)
		f.closeRound(lightLab)
		f.dag.endorsedStripes = f.Layout.GetStripes()
		f.announce(peer, primaryChunks, lightLab)
		f.advance(10*time.Second, peer)
		f.dag.endorsedStripes &^= 0x03e0
		if isOffered {
			f.announce(peer, allChunks, lightLab)
		}
		for range 3 {
			f.advance(1300 * millisecond)
			f.deliver(peer, 1)
		}
		if (len(f.unavailable) == 0) != isOffered {
			t.Errorf("offered %t: the node has refused labs %v", isOffered, f.unavailable)
		}
	}
}

func TestTimeBehindABacklogCountsOnlyAgainstAnUpdateThatNoHolderHas(t *testing.T) {
	f, peer := newHolder(t)
	labs := f.listLightLabs(22)
	f.closeRound(labs...)
	f.announce(peer, allChunks, labs[:20]...)
	for _, lab := range labs[:20] {
		f.dag.resolved.Add(lattice.Slot(lab))
	}
	f.receiveProgress(peer, labs[21])
	f.runBacklog(9500*millisecond, peer, 1)
	// The lab of the unseen update approves it.
	f.dag.approvalCount++
	f.runBacklog(500*millisecond, peer, 1)
	f.advance(2*time.Second, peer)
	if unseen, reported := f.deliveries.waits.GetState(labs[20]), f.deliveries.waits.GetState(labs[21]); unseen != straggler.Stalled || reported != straggler.Arriving {
		t.Errorf("the states are %d and %d, expected Stalled and Arriving", unseen, reported)
	}
}

func TestBacklogOfResolvedUpdatesDelaysNoRefusal(t *testing.T) {
	f, peer := newHolder(t)
	labs := f.listLightLabs(21)
	f.closeRound(labs...)
	f.announce(peer, allChunks, labs[:20]...)
	f.runBacklog(5*time.Second, peer, 1)
	f.requireUnavailable()
	for _, lab := range labs[:20] {
		f.dag.resolved.Add(lattice.Slot(lab))
	}
	f.runBacklog(500*millisecond, peer, 1)
	f.requireUnavailable(labs[20])
}

func TestOnlyALateKeyRestartsTheTimeoutOfAnUpdateThatNoHolderHas(t *testing.T) {
	for keyDelay, remaining := range map[time.Duration]time.Duration{250 * millisecond: 2600 * millisecond, time.Second: 3 * time.Second} {
		f, _ := newHolder(t)
		f.addHeaders(lightLab)
		f.closeRound()
		f.advance(keyDelay)
		f.closeRound(lightLab)
		f.requireStallAfter(remaining)
	}
}

func TestTimeBehindABacklogDoesNotCountAgainstAnUpdate(t *testing.T) {
	f, peer := newHolder(t)
	labs := f.listLightLabs(21)
	f.closeRound(labs...)
	f.announce(peer, allChunks, labs[:20]...)
	for _, lab := range labs[:20] {
		f.dag.resolved.Add(lattice.Slot(lab))
	}
	f.receiveProgress(peer, labs[20])
	f.runBacklog(10*time.Second, peer, 1)
	f.requireUnavailable()
	f.advance(4*time.Second, peer)
	f.requireUnavailable(labs[20])
}

func TestNodeThatLacksMostUpdatesWaitsForTheGracePeriod(t *testing.T) {
	f, _ := newHolder(t)
	f.closeRound(f.listLightLabs(labCount/2 + 1)...)
	f.advance(44 * time.Second)
	f.requireUnavailable()
}

func TestUpdateDoesNotStarveWhileAReliableHolderOffersIt(t *testing.T) {
	f, peer := newHolder(t)
	f.closeRound(lightLab)
	f.announce(peer, allChunks, lightLab)
	f.advance(100 * millisecond)
	f.deliver(peer, len(f.requests[peer])-1)
	for range 2 {
		f.advance(100 * millisecond)
		f.deliver(peer, len(f.requests[peer])-1)
	}
	if f.advance(time.Second); f.downloads.missing[lightLab] == 0 || f.entries[lightLab].starvedFor != 0 {
		t.Errorf("chunks %#x are missing and have starved for %v, expected some and 0", f.downloads.missing[lightLab], f.entries[lightLab].starvedFor)
	}
}

func TestLabThatWaitsForTheRequestPoolDoesNotStarve(t *testing.T) {
	f := newFixture(t, true, 10)
	labs := f.listLightLabs(2 * minTotalWindows)
	f.connect(labs...)
	f.addHeaders(labs...)
	for _, lab := range labs {
		f.announce(lab, allChunks, lab)
	}
	f.advance(time.Second)
	queuedCount := 0
	for _, lab := range labs {
		if e := &f.entries[lab]; len(f.requests[lab]) == 0 {
			if queuedCount++; e.starvedFor != 0 {
				t.Errorf("lab %d has no request and has starved for %v, expected 0", lab, e.starvedFor)
			}
		}
	}
	if queuedCount == 0 {
		t.Error("every lab has a request, expected that the pool is used up")
	}
}

// See journal/bugs/bug-slow-audit-empties-a-round.md.
func TestAuditLatencyRunsFromTheSubmissionOfAPieceToItsAudit(t *testing.T) {
	f, _ := newHolder(t)
	f.closeRound(lightLab)
	f.advance(5 * time.Second)
	f.entries[lightLab].submitted = primaryChunks
	f.advance(10 * time.Second)
	pendingLatency := f.dag.auditLatency
	f.HandleAudit(f.now, lightLab, f.AuditStripes)
	f.advance(5 * time.Second)
	for _, latency := range []time.Duration{pendingLatency, f.dag.auditLatency} {
		if (latency - 10*time.Second).Abs() > 2*f.timing.TransferPoll() {
			t.Errorf("the audit latency is %v, expected 10s", latency)
		}
	}
}

func TestCopyOfAWidelyHeldChunkIsNoProgressOfAStarvingUpdate(t *testing.T) {
	for offerCount, expected := range []bool{true, true, false} {
		f := newFixture(t, true, 1000)
		f.addHeaders(lightLab)
		for position := range offerCount {
			f.connect(f.getPeerAt(position))
			p := f.findPeer(f.getPeerAt(position))
			p.available[lightLab], p.asHolder.state = 1, sourceReliable
		}
		f.entries[lightLab].starvedFor = time.Second
		if f.recordProgress(time.Minute, lightLab, 0); (f.entries[lightLab].progressAt == time.Minute) != expected {
			t.Errorf("with %d offers the last progress is at %v", offerCount, f.entries[lightLab].progressAt)
		}
	}
}
