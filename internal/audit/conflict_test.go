package audit

import "testing"

// Three labs oppose the others as in TestMinorityLanguageIsNoOutlier. One of every 37 blocks is the row of a token that some labs lack.
func TestGroupWithOtherTokensIsNoOutlier(t *testing.T) {
	outliers := map[int]Reason{0: ReasonOutlier, 1: ReasonOutlier, 2: ReasonOutlier}
	for name, testCase := range map[string]struct {
		lacksTokens func(lab int) bool
		expected    map[int]Reason
	}{
		"absent in the group":            {func(lab int) bool { return lab < 3 }, nil},
		"absent in the majority":         {func(lab int) bool { return lab >= 3 }, nil},
		"absent in all labs":             {func(int) bool { return true }, outliers},
		"absent in one lab of the group": {func(lab int) bool { return lab == 0 }, outliers},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSizedFixture(t, 10, 1<<16, testStripeCount)
			common, ownData := f.generateNoise(), f.generateGaussianUpdates()
			generateUpdates := func() [][]float32 {
				updates := f.generateGaussianUpdates()
				for lab, update := range updates {
					commonFactor, weightFactor := float32(0.35), float32(-0.0005)
					if lab < 3 {
						commonFactor, weightFactor = -0.35, -0.0002
					}
					update = combineVectors(1, combineVectors(0.5, update, 0.85, ownData[lab]), commonFactor, common)
					if updates[lab] = combineVectors(1, update, weightFactor, f.state.GetWeights()); testCase.lacksTokens(lab) {
						updates[lab] = replaceTrainedBlocks(updates[lab], combineVectors(0.0001, f.state.GetWeights(), 0, nil), 37)
					}
				}
				return updates
			}
			f.config.Settings.Audit.BehaviorChecks = false
			f.runRounds(3, generateUpdates)
			f.config.Settings.Audit.BehaviorChecks = true
			f.runRound(generateUpdates(), testCase.expected)
		})
	}
}
