package audit

import "testing"

// requireVerdictsWithLateUpdates delivers the first earlyCount updates before FlushApprovals, and the others before Flush. It returns
// the number of approvals that FlushApprovals gives. See journal/bugs/bug-early-approvals-change-verdicts.md.
func (f *fixture) requireVerdictsWithLateUpdates(updates [][]float32, earlyCount int, expected map[int]Reason) int {
	f.Helper()
	round := f.openRound()
	for lab, update := range updates[:earlyCount] {
		round.publishUpdate(lab, update)
	}
	round.recordVerdicts(round.FlushApprovals())
	round.recordVerdicts(round.FlushPieces(true))
	earlyApprovalCount := len(round.isApproved)
	for lab := earlyCount; lab < len(updates); lab++ {
		round.publishUpdate(lab, updates[lab])
	}
	round.recordVerdicts(round.Flush())
	f.requireRefusals(round, expected)
	for lab := range updates {
		if _, isRefused := expected[lab]; round.isApproved[lab] == isRefused || !isRefused && round.endorsed[lab].Count() != testStripeCount {
			f.Errorf("lab %d: isRefused is %t, isApproved is %t and the endorsed stripes are %b", lab, isRefused, round.isApproved[lab], round.endorsed[lab])
		}
	}
	return earlyApprovalCount
}

func TestLateUpdateWaivesACheckForEarlierUpdates(t *testing.T) {
	f := newFixture(t, 10)
	updates := f.generateUpdates()
	for lab := 7; lab < 10; lab++ {
		updates[lab] = f.addNoise(updates[6], 0.001)
	}
	if count := f.requireVerdictsWithLateUpdates(updates, 9, nil); count != 7 {
		t.Errorf("FlushApprovals approves %d updates, expected 7", count)
	}
}

func TestZeroUpdateIsRefusedWithAnyNumberOfLateUpdates(t *testing.T) {
	for earlyCount := range 11 {
		f := newFixture(t, 10)
		updates := f.generateUpdates()
		updates[0] = combineVectors(0, updates[0], 0, nil)
		f.requireVerdictsWithLateUpdates(updates, earlyCount, map[int]Reason{0: ReasonNormTooSmall})
	}
}

func TestUnevenUpdatesAreJudgedWithTheLateUpdates(t *testing.T) {
	for firstEvenLab, expected := range map[int]map[int]Reason{7: {6: ReasonNormTooLarge}, 10: nil} {
		f := newFixture(t, 10)
		updates := f.generateUpdates()
		for lab := 6; lab < firstEvenLab; lab++ {
			updates[lab] = replaceStripe(updates[lab], 3, combineVectors(10, updates[lab], 0, nil))
		}
		f.requireVerdictsWithLateUpdates(updates, 9, expected)
	}
}
