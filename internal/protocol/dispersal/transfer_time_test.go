package dispersal

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// Substitutes complete the endorsements 4 s after the closing. Up to f = 5 slower holders may all be faulty
// (journal/bugs/bug-progress-notes-lengthen-the-lead.md).
func TestWaitForTheDeadlineIsNoTransferTime(t *testing.T) {
	for slowCount, expected := range map[int]time.Duration{0: 5 * time.Second, 5: 5 * time.Second, 6: 64 * time.Second} {
		f := newMeasuredFixture(t, true, 100)
		f.addHeaders(f.order...)
		f.advance(time.Second)
		f.storeChunks(allChunks, f.order...)
		f.advance(59 * time.Second)
		for _, holder := range slices.DeleteFunc(slices.Clone(f.Config.FullNodes), func(id genesis.Participant) bool { return id == f.Self })[:slowCount] {
			f.AddProgressNote(f.now, holder, []byte{0, labCount / 2, 0})
		}
		f.advance(time.Minute)
		f.closeRound(f.order...)
		f.advance(4 * time.Second)
		f.dag.endorsedStripes = f.Layout.GetStripes()
		f.advance(time.Second)
		if actual := f.machine.measurements.TransferTime; (actual-expected).Abs() > 500*millisecond || f.DescribeUploadProblem() != "" {
			t.Errorf("the transfer time is %v, expected %v; the upload problem is %q", actual, expected, f.DescribeUploadProblem())
		}
	}
}

// A small update takes one poll, which looks like a slow uplink.
func TestShortUploadDoesNotShowASlowUplink(t *testing.T) {
	for uploadTime, expected := range map[time.Duration]bool{400 * millisecond: false, 4 * time.Second: true} {
		f := newFixture(t, true, 1000, func(file *genesis.File) { file.Model.Tensors[0].Shape = []int{100_000} })
		f.connect(f.getPeerAt(0))
		f.fullPeers[0].deliveredCount = labCount
		f.machine.uploadTime = uploadTime
		if f.HasSlowUplink() != expected {
			t.Errorf("HasSlowUplink is %v after an upload of %v", !expected, uploadTime)
		}
	}
}

func TestOutageIsNoTransferTime(t *testing.T) {
	for _, isClosedBefore := range []bool{false, true} {
		f := newMeasuredFixture(t, true, 100)
		if f.addHeaders(f.order...); isClosedBefore {
			f.closeRound(f.order...)
			f.dag.graceEnd = machine.At(3*time.Minute + f.timing.Grace())
		}
		f.advance(3 * time.Minute)
		f.closeRound(f.order...)
		f.storeChunks(allChunks, f.order...)
		f.advance(4 * time.Second)
		f.dag.endorsedStripes = f.Layout.GetStripes()
		f.advance(time.Second)
		if actual := f.machine.measurements.TransferTime; (actual-4*time.Second).Abs() > 500*millisecond || f.DescribeUploadProblem() != "" {
			t.Errorf("the transfer time is %v, expected 4s; the upload problem is %q", actual, f.DescribeUploadProblem())
		}
	}
}

// Substitutes endorse 1.6 s after the closing, in a grace period of 2.1 s. See journal/bugs/bug-failed-nodes-reported-as-slow-links.md.
func TestFailedNodesAtAShortPeriodDoNotShowSlowLinks(t *testing.T) {
	for _, failedLabCount := range []int{0, 4} {
		f := newFixture(t, true, 1000, func(file *genesis.File) { file.Settings.RoundPeriod = genesis.Duration(4 * time.Second) })
		labs := f.listLightLabs(9)
		f.dag.unendorsed = lattice.NewBits(labCount)
		for _, lab := range labs[:failedLabCount] {
			f.dag.unendorsed.Add(lattice.Slot(lab))
		}
		f.addHeaders(labs[:6]...)
		f.storeChunks(allChunks, labs[failedLabCount:6]...)
		for _, lab := range labs[6:] {
			f.advance(time.Second)
			f.addHeaders(lab)
			f.storeChunks(allChunks, lab)
		}
		f.closeRound(labs...)
		f.advance(1600 * millisecond)
		f.dag.endorsedStripes = f.Layout.GetStripes()
		f.advance(400 * millisecond)
		f.advisor.measureTransfer(f.now, true)
		if actual := f.machine.measurements.TransferTime; actual == 0 || actual > 2*time.Second || f.DescribeUploadProblem() != "" {
			t.Errorf("%d failed labs: the transfer time is %v, expected up to 2s; the upload problem is %q", failedLabCount, actual, f.DescribeUploadProblem())
		}
	}
}

// A quarter of the updates are never endorsed. They count as a slow transfer only if they are unresolved.
func TestOnlyUnresolvedUpdatesAreExtrapolatedAtTheCut(t *testing.T) {
	for _, isRefused := range []bool{false, true} {
		f := newMeasuredFixture(t, true, 1000)
		labs := f.listLightLabs(20)
		f.dag.endorsedStripes, f.dag.unendorsed = f.Layout.GetStripes(), lattice.NewBits(labCount)
		for _, lab := range labs[:5] {
			if f.dag.unendorsed.Add(lattice.Slot(lab)); isRefused {
				f.dag.resolved.Add(lattice.Slot(lab))
			}
		}
		f.closeRound(labs...)
		f.storeChunks(allChunks, labs...)
		f.advanceWithEndorsements(f.timing.Grace())
		f.advisor.measureTransfer(f.now, true)
		if actual := f.machine.measurements.TransferTime; (actual > f.timing.Grace()) == isRefused {
			t.Errorf("isRefused=%t: TransferTime is %v, expected over %v only without refusals", isRefused, actual, f.timing.Grace())
		}
	}
}

// The previous round took 45 s, as after f holders have failed.
func TestTransferTimeFallsAtOnceAfterAFastRoundOfMostLabs(t *testing.T) {
	for publishCount, expected := range map[int]time.Duration{labCount: 10 * time.Second, labCount / 2: 39 * time.Second} {
		f := newMeasuredFixture(t, true, 100)
		f.machine.ownTransferTime = 45 * time.Second
		f.closeRound(f.order[:publishCount]...)
		f.storeChunks(allChunks, f.order[:publishCount]...)
		f.advance(5 * time.Second)
		f.dag.endorsedStripes = f.Layout.GetStripes()
		f.advance(time.Second)
		if actual := f.machine.measurements.TransferTime; (actual - expected).Abs() > time.Second {
			t.Errorf("after %d updates the transfer time is %v, expected %v", publishCount, actual, expected)
		}
	}
}
