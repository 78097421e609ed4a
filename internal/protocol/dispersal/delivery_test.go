package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

func TestWithheldKeyOrPayloadTimesOutAfterClosing(t *testing.T) {
	for _, withholdsKey := range []bool{true, false} {
		f, peer := newHolder(t)
		f.addHeaders(lightLab)
		if f.advance(time.Minute); withholdsKey {
			f.closeRound()
		} else {
			f.closeRound(lightLab)
		}
		if f.advance(2900 * millisecond); f.isFlushed == withholdsKey {
			t.Fatalf("isFlushed is %v before the timeout, and withholdsKey is %v", f.isFlushed, withholdsKey)
		}
		// The lab has the time to restart from the closing on, however old its header is.
		f.advance(f.timing.RestartTimeout() - f.timing.ProgressTimeout())
		f.requireUnavailable()
		f.advance(400 * millisecond)
		f.requireUnavailable(lightLab)
		f.closeRound(lightLab)
		f.announce(peer, allChunks, lightLab)
		f.advance(time.Second, peer)
		if audited := f.entries[lightLab].audited; audited != primaryChunks {
			t.Errorf("chunks %#x of the late update are audited, expected %#x", audited, primaryChunks)
		}
	}
}

func TestApprovalsWaitForAPayloadFromItsHeaderOn(t *testing.T) {
	f, _ := newHolder(t)
	f.addHeaders(lightLab)
	f.advance(2 * time.Second)
	f.closeRound(lightLab)
	if f.advance(900 * millisecond); f.isFlushed {
		t.Fatal("the audit is flushed while the update may still come")
	}
	if f.advance(600 * millisecond); !f.isFlushed {
		t.Error("the audit waits for an update of which nothing has arrived for 3.5 s")
	}
	f.requireUnavailable()
}

func TestUnendorsedStripeTimesOutUnlessAReliableHolderOffersIt(t *testing.T) {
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
			f.advance(1200 * millisecond)
			f.deliver(peer, 1)
		}
		if (len(f.unavailable) == 0) != isOffered {
			t.Errorf("offered %t: the node has refused labs %v", isOffered, f.unavailable)
		}
	}
}

func TestUnendorsedStripeDoesNotTimeOutWhileOtherUpdatesAreResolved(t *testing.T) {
	f, _ := newHolder(t)
	f.closeRound(lightLab)
	f.storeChunks(primaryChunks, lightLab)
	for lab := range 20 {
		f.dag.resolved.Add(lattice.Slot(lab))
		f.advance(f.timing.Feedback() / 2)
	}
	f.requireUnavailable()
	f.advance(time.Second)
	f.requireUnavailable(lightLab)
}

func TestUpdatesThatAreResolvedOneByOneCannotHoldTheRound(t *testing.T) {
	f, _ := newHolder(t)
	f.closeRound(lightLab)
	f.storeChunks(primaryChunks, lightLab)
	for lab := range 20 {
		f.dag.resolved.Add(lattice.Slot(lab))
		f.advance(600 * millisecond)
	}
	f.requireUnavailable(lightLab)
}

func TestSlowUploaderTimesOutAfterTheDeliveryTimeout(t *testing.T) {
	f := newFixture(t, true, 10)
	f.connect(lightLab)
	f.closeRound(lightLab)
	f.announce(lightLab, allChunks, lightLab)
	for range 4 {
		f.advance(1450 * millisecond)
		f.deliver(lightLab, 1)
	}
	f.requireUnavailable()
	f.advance(500 * millisecond)
	f.requireUnavailable(lightLab)
}

func TestTimeBehindABacklogDoesNotCountAgainstAnUpdate(t *testing.T) {
	f, peer := newHolder(t)
	labs := f.listLightLabs(21)
	f.closeRound(labs...)
	f.announce(peer, allChunks, labs[:20]...)
	for _, lab := range labs[:20] {
		f.dag.resolved.Add(lattice.Slot(lab))
	}
	f.runBacklog(10*time.Second, peer, 1)
	f.requireUnavailable()
	f.advance(1500*millisecond, peer)
	f.requireUnavailable(labs[20])
}

func TestTimeoutIsSignedOnlyWhenTheCutWaitsForNothingElse(t *testing.T) {
	f, _ := newHolder(t)
	f.closeRound(lightLab, lightLab+1)
	f.storeChunks(allChunks, lightLab+1)
	if f.advance(10 * time.Second); !f.isFlushed {
		t.Fatal("the approvals wait for an update that has timed out")
	}
	f.requireUnavailable()
	f.dag.unapprovable.Add(lattice.Slot(lightLab + 1))
	f.HandleConsensus(f.now)
	f.collectOutput()
	f.requireUnavailable(lightLab)
}

func TestNodeThatLacksMostUpdatesWaitsForTheGracePeriod(t *testing.T) {
	f, _ := newHolder(t)
	f.closeRound(f.listLightLabs(labCount/2 + 1)...)
	if f.advance(40 * time.Second); f.isFlushed {
		t.Fatal("the audit is flushed early")
	}
	if f.advance(4 * time.Second); !f.isFlushed {
		t.Fatal("the audit is not flushed before the grace period ends")
	}
	f.requireUnavailable()
}

func TestKeysAndChunksThatArriveInTurnDelayNoRefusal(t *testing.T) {
	for _, withholdsKey := range []bool{true, false} {
		f, _ := newHolder(t)
		const awaitedLab = lightLab + 2
		f.addHeaders(lightLab, lightLab+1)
		if f.closeRound(awaitedLab); !withholdsKey {
			f.closeRound(lightLab, lightLab+1)
		}
		f.storeChunks(allChunks, awaitedLab)
		f.advance(20 * time.Second)
		f.closeRound(lightLab)
		f.storeChunks(allChunks, lightLab)
		f.advance(300 * millisecond)
		f.requireUnavailable()
		f.dag.resolved.Add(lattice.Slot(awaitedLab))
		f.advance(300 * millisecond)
		f.requireUnavailable(lightLab + 1)
	}
}

func TestTimeoutsStartAgainWhileTheGracePeriodGrows(t *testing.T) {
	f := newFixture(t, true, 80)
	f.closeRound(lightLab)
	for range 20 {
		f.dag.graceEnd = machine.At(f.now + f.timing.Grace())
		f.advance(time.Second)
	}
	f.requireUnavailable()
	f.advance(2 * f.timing.DeliveryTimeout())
	f.requireUnavailable(lightLab)
}

// The lab uploads at a quarter of the slowest supported rate, and sends the node's own chunks last.
func TestRoundThatClosesEarlyWaitsForASlowUpload(t *testing.T) {
	f := newFixture(t, true, 80)
	peer := f.getPeerAt(0)
	f.connect(peer)
	f.closeRound(lightLab)
	f.dag.graceEnd = machine.At(f.now + time.Minute + f.timing.Grace())
	for index := range stripeCount {
		f.advance(4*f.getSlowestUploadTime(1), peer)
		f.announce(peer, 1<<index, lightLab)
	}
	f.advance(time.Second, peer)
	f.requireStored(lightLab, primaryChunks)
	f.requireUnavailable()
}

func TestUpdateDoesNotTimeOutWhileAnUntriedHolderOffersIt(t *testing.T) {
	f, peer := newHolder(t)
	f.closeRound(lightLab)
	f.advance(2500 * millisecond)
	f.announce(peer, allChunks, lightLab)
	// No update is refused before RestartTimeout, so requireUnavailable cannot detect this timeout.
	if f.advance(time.Second); f.entries[lightLab].hasEverTimedOut {
		t.Fatalf("the update has timed out by %v, although an untried holder offers all its chunks", f.now)
	}
	f.requireUnavailable()
	f.advance(2 * time.Second)
	f.requireUnavailable(lightLab)
}

// An offer of over 3/4 of the chunks postpones the timeout by itself, so the holder offers only the missing ones.
func TestUntriedOfferOfOnlyTheMissingChunksPostponesTheTimeout(t *testing.T) {
	f, peer := newHolder(t)
	f.closeRound(lightLab)
	f.advance(2500 * millisecond)
	f.announce(peer, f.downloads.missing[lightLab], lightLab)
	if f.advance(time.Second); f.entries[lightLab].hasTimedOut {
		t.Fatalf("the update has timed out at %v, although an untried holder offers its missing chunks", f.now)
	}
	f.advance(2 * time.Second)
	f.requireUnavailable(lightLab)
}

func TestUpdateThatMoreThanFNodesRefuseDelaysNoOtherRefusal(t *testing.T) {
	f, _ := newHolder(t)
	f.closeRound(lightLab, lightLab+1)
	f.storeChunks(allChunks, lightLab+1)
	f.dag.refusers = make([]genesis.Creator, f.Config.FaultBound())
	f.advance(10 * time.Second)
	f.requireUnavailable()
	f.dag.refusers = append(f.dag.refusers, 0)
	f.advance(300 * millisecond)
	f.requireUnavailable(lightLab)
}

func TestStepOfTheGracePeriodRestartsNoTimeout(t *testing.T) {
	f, _ := newHolder(t)
	f.closeRound(lightLab)
	f.advance(2 * time.Second)
	f.dag.graceEnd = machine.At(f.timing.Grace() + f.timing.Dissemination())
	f.advance(f.timing.RestartTimeout() - 1600*millisecond)
	f.requireUnavailable(lightLab)
}

func TestOwnUpdateDelaysNoRefusal(t *testing.T) {
	f, _ := newHolder(t)
	f.closeRound(lightLab, f.Self)
	f.storeChunks(allChunks, f.Self)
	f.advance(f.timing.RestartTimeout() + time.Second)
	f.requireUnavailable(lightLab)
}

func TestUpdateIsArrivingFromAChunkUntilItTimesOutOrForTheSilenceTimeout(t *testing.T) {
	f, _ := newHolder(t)
	f.closeRound(lightLab, lightLab+1)
	f.storeChunks(allChunks, lightLab)
	f.storeChunks(0x8000, lightLab+1)
	for _, expectedCount := range []int{2, 1, 0} {
		if f.advance(2500 * millisecond); f.dag.arriving.Count() != expectedCount {
			t.Errorf("at %v %d updates are arriving, expected %d", f.now, f.dag.arriving.Count(), expectedCount)
		}
	}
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

func TestSlowUploaderTimesOutOnlyAtTheDeadlineOfAnEarlyRound(t *testing.T) {
	f := newFixture(t, true, 1000)
	f.connect(lightLab)
	f.closeRoundEarly(20 * time.Second)
	f.advance(19 * time.Second)
	f.requireUnavailable()
	f.advance(2 * time.Second)
	f.requireUnavailable(lightLab)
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
			if queuedCount++; e.starvedFor != 0 || e.queuedFor == 0 {
				t.Errorf("lab %d has no request, has starved for %v and is queued for %v", lab, e.starvedFor, e.queuedFor)
			}
		}
	}
	if queuedCount == 0 {
		t.Error("every lab has a request, expected that the pool is used up")
	}
}

// closeRoundEarly closes a round with the update of lightLab, timeLeft before its deadline.
func (f *fixture) closeRoundEarly(timeLeft time.Duration) {
	f.closeRound(lightLab)
	f.dag.graceEnd = machine.At(f.now + timeLeft + f.timing.Grace())
	// The node has seen this end of the grace period at the closing.
	f.deliveries.graceEnd = f.dag.graceEnd
}

func TestLabThatFailsAtTheClosingHasTimeToRestart(t *testing.T) {
	for _, isUploaded := range []bool{true, false} {
		f, _ := newHolder(t)
		if f.addHeaders(lightLab); isUploaded {
			f.storeChunks(allChunks, lightLab)
			f.advance(time.Minute)
		}
		f.closeRound()
		f.advance(5200 * millisecond)
		f.requireUnavailable()
		f.advance(300 * millisecond)
		f.requireUnavailable(lightLab)
	}
}

func TestKeyOfARestartedLabLeavesTimeForItsChunks(t *testing.T) {
	f, _ := newHolder(t)
	f.addHeaders(lightLab)
	f.closeRound()
	f.advance(3500 * millisecond)
	f.closeRound(lightLab)
	f.advance(1700 * millisecond)
	f.requireUnavailable()
	f.advance(300 * millisecond)
	f.requireUnavailable(lightLab)
}

// The minimum rate is 16 chunks in 7.8 s. Other updates are being resolved, so that DeliveryTimeout does not end the wait.
func TestUploadBelowTheMinimumRateIsNotAwaitedAfterTheDeadline(t *testing.T) {
	f := newFixture(t, true, 1000)
	f.closeRound(lightLab)
	for index := range 4 {
		f.dag.resolved.Add(lattice.Slot(index))
		f.storeChunks(1<<index, lightLab)
		f.advance(1500 * millisecond)
	}
	f.requireUnavailable(lightLab)
}

// An upload at the slowest supported rate takes 7.8 s.
func TestLastChunksOfAnUploadMayPauseForTheUploadTime(t *testing.T) {
	f := newFixture(t, true, 20)
	f.closeRound(lightLab)
	f.storeChunks(allChunks>>1, lightLab)
	f.advance(7500 * millisecond)
	f.requireUnavailable()
	f.advance(time.Second)
	f.requireUnavailable(lightLab)
}

// An upload at the slowest supported rate takes 1.6 s.
func TestUploadWithOverHalfOfItsChunksAtTheDeadlineGetsTheUploadTime(t *testing.T) {
	f := newFixture(t, true, 1000)
	f.closeRoundEarly(30 * time.Second)
	f.advance(29500 * millisecond)
	f.storeChunks(allChunks&^primaryChunks, lightLab)
	f.advance(1800 * millisecond)
	f.requireUnavailable()
	f.advance(600 * millisecond)
	f.requireUnavailable(lightLab)
}

func TestIncompleteUpdateIsArrivingUntilTheDeadlineOfAnEarlyRound(t *testing.T) {
	f, _ := newHolder(t)
	f.closeRoundEarly(20 * time.Second)
	for _, expectedCount := range []int{1, 0} {
		if f.advance(19 * time.Second); f.dag.arriving.Count() != expectedCount {
			t.Errorf("at %v %d updates are arriving, expected %d", f.now, f.dag.arriving.Count(), expectedCount)
		}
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
