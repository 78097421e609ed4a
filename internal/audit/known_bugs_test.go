package audit

import (
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
	"github.com/jinhollow/jinhollow/signing"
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

// In every update, 100 of 101 blocks are rows of absent tokens, which nearly repeat. Lab 0 takes fewer steps, so its rows change less.
func TestLabWithFewStepsIsApprovedIfTrainedBlocksShareNoSubspace(t *testing.T) {
	knownbug.ExpectFailure(t, "0:replay", func(t *testing.T) {
		f := newSizedFixture(t, 5, 1<<17, testStripeCount)
		absentRows := f.generateNoise()
		f.runRounds(5, func() [][]float32 {
			updates := f.generateGaussianUpdates()
			for lab, update := range updates {
				updates[lab] = combineVectors(1, absentRows, []float32{0.001, 0.3}[min(lab, 1)], update)
				for start := 0; start+codec.BlockSize <= len(update); start += 101 * codec.BlockSize {
					copy(updates[lab][start:], update[start:start+codec.BlockSize])
				}
			}
			return updates
		})
	})
}

// The verdict on a replay depends on the other labs' updates, so each is audited with eight sets of them.
func TestReplayWithStrongNoiseInTheTrainedBlocksIsRefused(t *testing.T) {
	const stride = 101
	for _, name := range []string{"noise in the trained blocks", "trained blocks of noise"} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, `refusals are map\[\], expected map\[0:replay\]`, func(t *testing.T) {
				f := newSizedFixture(t, 5, 1<<17, testStripeCount)
				absentRows, gradients := f.generateNoise(), make([][]float32, 16)
				for index := range gradients {
					gradients[index] = f.generateNoise()
				}
				generateUpdates := func() [][]float32 { return f.generateVocabularyUpdates(absentRows, gradients, stride) }
				previous := f.runRounds(5, generateUpdates)[4][0]
				// TestLabWithFewStepsAndALargeVocabularyIsApproved draws this noise first. With it, both tests have the same random sequence.
				f.generateNoise()
				replays := map[string][]float32{
					"noise in the trained blocks": replaceTrainedBlocks(previous, f.addNoise(previous, 1), stride),
					"trained blocks of noise":     replaceTrainedBlocks(previous, f.generateNoise(), stride),
				}
				for range 8 {
					updates := generateUpdates()
					updates[0] = replays[name]
					f.requireRefusals(f.auditRound(updates), map[int]Reason{0: ReasonReplay})
				}
			})
		})
	}
}

// Lab 0 repeats its batches every two rounds at a low learning rate, so its epochs differ by a small gradient.
func TestLabWithAFixedDataOrderAndShortEpochsIsApproved(t *testing.T) {
	knownbug.ExpectFailure(t, "0:replay", func(t *testing.T) {
		f := newFixture(t, 10)
		epoch := f.generateUpdates()[:2]
		f.runRounds(12, func() [][]float32 {
			updates := f.generateUpdates()
			updates[0] = combineVectors(1, epoch[f.round%2], 0.05, updates[0])
			return updates
		})
	})
}

// See journal/bugs/bug-low-rank-updates-refused.md.
func TestLowRankUpdatesAreApproved(t *testing.T) {
	knownbug.ExpectFailure(t, "mixture:", func(t *testing.T) {
		if refusalCounts := countLowRankRefusals(t, 3); len(refusalCounts) > 0 {
			t.Errorf("the refusals of honest updates are %v, expected none", refusalCounts)
		}
	})
}

// See journal/bugs/bug-chance-opposition-refused-as-subtraction.md.
func TestChanceOppositionOfLowRankUpdatesIsNoSubtraction(t *testing.T) {
	knownbug.ExpectFailure(t, "refused as subtraction", func(t *testing.T) {
		for _, rank := range []int{1, 2, 8} {
			if refusalCount := countLowRankRefusals(t, rank)[ReasonSubtraction]; refusalCount > 0 {
				t.Errorf("rank %d: %d honest updates are refused as subtraction, expected 0", rank, refusalCount)
			}
		}
	})
}

// See journal/bugs/bug-subtraction-of-several-labs-paid.md.
func TestSubtractionOfAMeanOfSeveralLabsIsRefused(t *testing.T) {
	knownbug.ExpectFailure(t, `refusals are map\[\], expected map\[0:subtraction\]`, func(t *testing.T) {
		f := newFixture(t, 25)
		last, updates := f.runHonestRounds(5)[4], f.generateUpdates()
		// The sum of 4 updates has twice the norm of one.
		updates[0] = combineVectors(1, updates[0], -0.6/2, sumVectors(last[15:19]))
		f.runRound(updates, map[int]Reason{0: ReasonSubtraction})
	})
}

// Each approved subtraction keeps the model from learning the data of lab 0, so more of its update repeats.
// See journal/bugs/bug-subtracted-lab-loses-credit.md.
func TestRepeatedSubtractionOfALabWithRareDataIsRefused(t *testing.T) {
	knownbug.ExpectFailure(t, `[1-9]\d of 48 forged updates are approved, and [1-9]\d* updates of lab 0 are refused as replay`, func(t *testing.T) {
		const attackRoundCount, attackerCount = 16, 3
		f := newFixture(t, 10)
		victimBias, gradientFactor := f.generateUpdates()[0], float32(0.3)
		generateUpdates := func() [][]float32 {
			updates := f.generateUpdates()
			updates[0] = combineVectors(1, victimBias, gradientFactor, updates[0])
			return updates
		}
		victimUpdate := f.runRounds(5, generateUpdates)[4][0]
		var approvedCount, replayCount int
		for range attackRoundCount {
			updates := generateUpdates()
			for lab := 1; lab <= attackerCount; lab++ {
				updates[lab] = combineVectors(1, updates[lab], -0.4, victimUpdate)
			}
			victimUpdate = updates[0]
			round := f.auditRound(updates)
			f.applyRound(round)
			f.requireNoError(round.Close(f.tables[f.round]))
			for lab := 1; lab <= attackerCount; lab++ {
				if round.isApproved[lab] {
					approvedCount++
					gradientFactor *= 0.9
				}
			}
			if round.refusals[0].Reason == ReasonReplay {
				replayCount++
			}
		}
		if approvedCount > 0 || replayCount > 0 {
			t.Errorf("%d of %d forged updates are approved, and %d updates of lab 0 are refused as replay, expected 0 and 0",
				approvedCount, attackRoundCount*attackerCount, replayCount)
		}
	})
}

// A payload hash of protocol version 1 has no fingerprint. See journal/bugs/bug-version-1-update-paid-again.md.
func TestReplayOfVersion1IsRefused(t *testing.T) {
	knownbug.ExpectFailure(t, `refusals are map\[\], expected map\[0:exact_replay\]`, func(t *testing.T) {
		f := newFixture(t, 7)
		updates := f.generateUpdates()
		_, pieces := f.encodeUpdate(0, updates[0])
		f.round, f.tables[1] = 1, certificate.Table{{Kind: certificate.Accept, PayloadHash: signing.Sum(slices.Concat(pieces...))}}
		f.runRound(updates, map[int]Reason{0: ReasonExactReplay})
	})
}
