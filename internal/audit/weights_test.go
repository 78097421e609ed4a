package audit

import (
	"math"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
)

// newLightMajorityFixture has 3 labs of weight 100, followed by lightCount labs that share under a third of the weight.
func newLightMajorityFixture(t *testing.T, lightCount int) *fixture {
	weights := append([]int{100, 100, 100}, slices.Repeat([]int{149 / lightCount}, lightCount)...)
	return newSizedFixture(t, len(weights), 20_480, testStripeCount, weights...)
}

func TestManyLightLabsDoNotSetTheDirection(t *testing.T) {
	// The second count exceeds maxPeerCount.
	for _, lightCount := range []int{12, 140} {
		f, expected := newLightMajorityFixture(t, lightCount), map[int]Reason{}
		common, updates := f.generateUpdates()[0], f.generateUpdates()
		for lab, update := range updates {
			if updates[lab] = combineVectors(0.3, update, 1, common); lab >= 3 {
				updates[lab], expected[lab] = combineVectors(-1, updates[lab], 0, nil), ReasonOpposed
			}
		}
		f.runRound(updates, expected)
	}
}

// generateGrowingUpdates returns updates that share a direction and enlarge the weights, except for the first rareCount:
// those repeat data that no other lab has, and shrink the weights a little, as weight decay does to what they do not train.
func (f *fixture) generateGrowingUpdates(rareData [][]float32, rareCount int) [][]float32 {
	common, updates := f.generateNoise(), f.generateGaussianUpdates()
	for lab, update := range updates {
		updates[lab] = combineVectors(1, combineVectors(1, update, 0.5, common), -0.002, f.state.GetWeights())
		if lab < rareCount {
			update = combineVectors(1, combineVectors(0.6, update, 0.8, rareData[lab]), -0.08, common)
			updates[lab] = combineVectors(1, update, 0.0005, f.state.GetWeights())
		}
	}
	return updates
}

func TestLabThatIsAloneWithItsDataIsNotOpposed(t *testing.T) {
	f := newSizedFixture(t, 16, 1<<16, testStripeCount)
	rareData := f.generateGaussianUpdates()
	f.runRounds(earlyRoundCount+4, func() [][]float32 { return f.generateGrowingUpdates(rareData, 2) })
}

func TestLargeGroupIsNotExemptAsRareData(t *testing.T) {
	f := newSizedFixture(t, 16, 1<<16, testStripeCount)
	f.config.Settings.Audit.ConflictCheck = false
	rareData := f.generateGaussianUpdates()
	f.runRounds(earlyRoundCount, func() [][]float32 { return f.generateGrowingUpdates(rareData, 4) })
	f.runRound(f.generateGrowingUpdates(rareData, 4), map[int]Reason{0: ReasonOpposed, 1: ReasonOpposed, 2: ReasonOpposed, 3: ReasonOpposed})
}

func TestOnlyALargeGroupThatMirrorsTheGrowthIsNotTakenAsTargeted(t *testing.T) {
	for minorityCount, expected := range map[int]map[int]Reason{2: nil, 3: {0: ReasonOpposed, 1: ReasonOpposed, 2: ReasonOpposed}} {
		f := newSizedFixture(t, 10, 1<<16, testStripeCount)
		f.runRounds(earlyRoundCount, f.generateGaussianUpdates)
		updates := f.generateGaussianUpdates()
		for lab, update := range updates {
			if updates[lab] = combineVectors(1, update, -0.0008, f.state.GetWeights()); lab < minorityCount {
				updates[lab] = combineVectors(1, combineVectors(1, update, -0.12, sumVectors(updates[8:])), 0.0008, f.state.GetWeights())
			}
		}
		f.runRound(updates, expected)
	}
}

func TestLabThatWasOpposedBeforeIsNotTakenAsTargeted(t *testing.T) {
	opposed := map[int]Reason{0: ReasonOpposed}
	for flipCount, expected := range map[int]map[int]Reason{opposedRecordLength - 1: nil, opposedRecordLength: opposed} {
		f := newSizedFixture(t, 10, 1<<16, testStripeCount)
		f.runRounds(earlyRoundCount, f.generateGaussianUpdates)
		// Lab 0 shrinks the weights, and opposes the labs from firstOpposedLab on.
		generateUpdates := func(firstOpposedLab int) [][]float32 {
			updates := f.generateGaussianUpdates()
			flipped := combineVectors(1, updates[0], -0.12, sumVectors(updates[firstOpposedLab:]))
			for lab, update := range updates {
				updates[lab] = combineVectors(1, update, -0.0008, f.state.GetWeights())
			}
			updates[0] = combineVectors(1, flipped, 0.0008, f.state.GetWeights())
			return updates
		}
		for range flipCount {
			f.runRound(generateUpdates(1), opposed)
		}
		f.runRound(generateUpdates(8), expected)
	}
}

// generateSharedUpdates returns updates with a signal and a common direction.
func (f *fixture) generateSharedUpdates() [][]float32 {
	common, updates := f.generateUpdates()[0], f.generateUpdates()
	for lab, update := range updates {
		updates[lab] = combineVectors(1, update, 0.6, common)
	}
	return updates
}

func TestOnlyALabThatNeverHadCommonDataNeedsNoSignal(t *testing.T) {
	f := newFixture(t, 20)
	rareData := f.generateGaussianUpdates()
	generateRound := func(rareCount int) [][]float32 {
		updates := f.generateSharedUpdates()
		for lab := range rareCount {
			updates[lab] = f.addNoise(rareData[lab], 0.45)
		}
		return updates
	}
	// A lab's first update cannot repeat an earlier one.
	f.runRound(generateRound(1), map[int]Reason{0: ReasonNoSignal})
	f.runRounds(5, func() [][]float32 { return generateRound(1) })
	for range 3 {
		round := f.auditRound(generateRound(2))
		f.applyRound(round)
		f.requireNoError(round.Close(f.tables[f.round]))
		if len(round.refusals) != 1 || round.isApproved[1] {
			t.Errorf("refusals are %v, expected only that of lab 1, which has had common data", round.refusals)
		}
	}
}

func TestNoisyReplayOfOneLabIsRefusedWhereNoLabsAgree(t *testing.T) {
	f := newFixture(t, 20)
	source := f.runHonestRounds(4)[3][0]
	for range 3 {
		updates := f.generateUpdates()
		updates[0] = f.addNoise(source, 0.6)
		round := f.auditRound(updates)
		f.applyRound(round)
		f.requireNoError(round.Close(f.tables[f.round]))
		if round.isApproved[0] {
			t.Errorf("round %d approves a replay with noise", f.round)
		}
	}
}

func TestOnlyDissentersThatAgreeWithEachOtherAreAConflict(t *testing.T) {
	// With 8 labs there are too few references for a signal. With 10, the dissenters have the strong one of a language.
	for _, test := range []struct {
		labCount, dataCount int
		expectsConflict     bool
	}{{8, 3, false}, {8, 1, true}, {10, 1, false}} {
		f := newSizedFixture(t, test.labCount, 1<<16, testStripeCount)
		common, data, updates := f.generateNoise(), f.generateGaussianUpdates(), f.generateGaussianUpdates()
		// The third kind of data conflicts with the other two, as a language does with two programming languages.
		data[2] = combineVectors(-0.55, sumVectors(data[:2]), 0.6, data[2])
		for lab, update := range updates {
			if updates[lab] = combineVectors(1, combineVectors(1, update, 0.5, common), -0.0005, f.state.GetWeights()); lab < 3 {
				updates[lab] = combineVectors(1, combineVectors(1, update, -0.5, common), 0.7, data[lab%test.dataCount])
			}
		}
		if limit := f.auditRound(updates).population.conflictLimit; math.IsNaN(limit) == test.expectsConflict {
			t.Errorf("%+v: the conflict limit is %v", test, limit)
		}
	}
}

func TestRepeatedConflictLengthensTheExclusion(t *testing.T) {
	f := newSizedFixture(t, 6, 1<<14, testStripeCount)
	// All updates enlarge the weights, so an exclusion of lab 0 lasts only its minimum.
	runRound := func(hasConflict bool) *testRound {
		updates := f.generateGaussianUpdates()
		for lab, update := range updates {
			updates[lab] = combineVectors(1, update, -0.001, f.state.GetWeights())
		}
		round := f.auditRound(updates)
		f.applyRound(round)
		for _, e := range round.listLabs() {
			if hasConflict && e.header.Participant == 0 {
				e.isInConflict, f.tables[f.round][0] = true, certificate.Value{Kind: certificate.Rejected}
			}
		}
		f.requireNoError(round.Close(f.tables[f.round]))
		return round
	}
	for _, test := range []struct{ honestRounds, expectedRounds int }{{0, 3}, {0, 12}, {0, 48}, {0, 48}, {48, 3}} {
		for range test.honestRounds {
			runRound(false)
		}
		// Consecutive conflicts are one exclusion.
		runRound(true)
		runRound(true)
		actualRounds := 0
		for actualRounds <= maxExclusionRounds && runRound(false).refusals[0].Reason == ReasonStillOutlier {
			actualRounds++
		}
		if actualRounds != test.expectedRounds {
			t.Fatalf("the exclusion before round %d took %d rounds, expected %d", f.round, actualRounds, test.expectedRounds)
		}
	}
}

func TestStrongOppositionIsRefusedAtAnyTypicalDirectionAndMomentum(t *testing.T) {
	for _, test := range []struct {
		typicalDirection, momentumCosine, agreement float64
		isRefused                                   bool
	}{
		{2, -0.1, -0.3, true}, {2, -0.1, -0.15, false}, {0.5, 0.2, -0.35, true}, {0.5, 0.2, -0.3, false}, {0.5, -0.1, -0.15, true},
	} {
		p, m := &population{hasDirection: true, direction: test.typicalDirection}, &measurement{}
		m.momentumCosine, m.agreement, m.lowAgreement = test.momentumCosine, test.agreement, test.agreement
		if refusal := p.checkDirection(&entry{measurement: m}); (refusal != nil) != test.isRefused {
			t.Errorf("%+v: the refusal is %v", test, refusal)
		}
	}
}
