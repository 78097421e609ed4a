package audit

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// Three labs have another language. Their updates oppose the others', and enlarge the weights less.
func TestMinorityLanguageIsNoOutlier(t *testing.T) {
	knownbug.ExpectFailure(t, "0:outlier", func(t *testing.T) {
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
				updates[lab] = combineVectors(1, update, weightFactor, f.state.GetWeights())
			}
			return updates
		}
		// The model first learns both languages.
		f.config.Settings.Audit.BehaviorChecks = false
		f.runRounds(3, generateUpdates)
		f.config.Settings.Audit.BehaviorChecks = true
		f.runRound(generateUpdates(), nil)
	})
}

// Only three blocks of the model are trained, too few for the sample to show.
func TestLabWithFewStepsIsApprovedIfTheSampleLacksTrainedBlocks(t *testing.T) {
	knownbug.ExpectFailure(t, "0:replay", func(t *testing.T) {
		f := newSizedFixture(t, 5, 1<<17, testStripeCount)
		absentRows, gradients := f.generateNoise(), f.generateGaussianUpdates()
		f.runRounds(5, func() [][]float32 { return f.generateVocabularyUpdates(absentRows, gradients, 1009) })
	})
}
