package matrix

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

const replayLabCount, replayParameterCount = 10, 12_288

func startReplayRun(t *testing.T) *run {
	return startHonestRun(t, networkOptions{
		Weights: make([]float32, replayParameterCount), LabCount: replayLabCount, Scoring: ScoringAnomalies, Settings: map[string]any{"stripes": 4},
	})
}

// generatePart returns the same vector for the same stream and index.
func generatePart(stream, index int, deviation float64) []float32 {
	return generateVector(rand.New(rand.NewPCG(uint64(stream), uint64(index))), replayParameterCount, deviation)
}

func addVectors(vectors ...[]float32) []float32 {
	sum := make([]float32, replayParameterCount)
	for _, vector := range vectors {
		for index, value := range vector {
			sum[index] += value
		}
	}
	return sum
}

func scaleVector(vector []float32, factor float32) []float32 {
	scaled := make([]float32, len(vector))
	for index, value := range vector {
		scaled[index] = factor * value
	}
	return scaled
}

// generateResponsiveUpdate returns an honest update, which has a part that all labs of the round share.
func generateResponsiveUpdate(lab, round int) []float32 {
	return addVectors(generatePart(lab, round, 0.01), generatePart(replayLabCount, round, 0.006))
}

// checkLastLabIsUnpaid requires that only the last lab, which publishes getForgery(round), is unpaid from round 7 on.
func checkLastLabIsUnpaid(t *testing.T, getForgery func(round int) []float32) {
	const firstRound, lastRound = 7, 14
	paidCounts := countPaidRounds(t, startReplayRun(t), firstRound, lastRound, func(lab, round int) []float32 {
		if lab == replayLabCount-1 {
			return getForgery(round)
		}
		return generateResponsiveUpdate(lab, round)
	})
	if expected := append(slices.Repeat([]int{lastRound - firstRound + 1}, replayLabCount-1), 0); !slices.Equal(paidCounts, expected) {
		t.Errorf("the labs are paid in %v rounds, expected %v", paidCounts, expected)
	}
}

func TestReplayThatFlipsMoreSignsInEachRoundIsNotPaid(t *testing.T) {
	checkLastLabIsUnpaid(t, func(round int) []float32 {
		update := generateResponsiveUpdate(replayLabCount-1, 1)
		for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(len(update))[:8*round] {
			update[index] *= -1
		}
		return update
	})
}

func TestSparseForgeriesAreNotPaid(t *testing.T) {
	const blockCount = replayParameterCount / codec.BlockSize
	checkForgery := func(t *testing.T, touchedPercent int, deviation float64) {
		checkLastLabIsUnpaid(t, func(round int) []float32 {
			update := generatePart(replayLabCount-1, round, deviation)
			for _, block := range rand.New(rand.NewPCG(1, 2)).Perm(blockCount)[blockCount*touchedPercent/100:] {
				clear(update[block*codec.BlockSize:][:codec.BlockSize])
			}
			return update
		})
	}
	t.Run("noise in 45% of the blocks", func(t *testing.T) { checkForgery(t, 45, 0.005) })
	t.Run("noise in 20% of the blocks", func(t *testing.T) { checkForgery(t, 20, 0.005) })
	t.Run("large noise in 45% of the blocks", func(t *testing.T) {
		knownbug.ExpectFailure(t, "the labs are paid in", func(t *testing.T) { checkForgery(t, 45, 0.1) })
	})
	t.Run("noise in 10% of the blocks", func(t *testing.T) {
		knownbug.ExpectFailure(t, "the labs are paid in", func(t *testing.T) { checkForgery(t, 10, 0.005) })
	})
}

// The victim repeats its batches after epochLength rounds. The attacker publishes the victim's update of age rounds before, rescaled.
func TestLabWhoseEarlierEpochIsReplayedIsPaid(t *testing.T) {
	checkVictimCredit := func(t *testing.T, epochLength, age int) {
		const attacker, victim, roundCount = 0, 1, 30
		var victimUpdates [][]float32
		response := generatePart(replayLabCount, 0, 0.005)
		paidCounts := countPaidRounds(t, startReplayRun(t), 1, roundCount, func(lab, round int) []float32 {
			if lab == attacker {
				if response = addVectors(response, generatePart(replayLabCount, round, 0.0003)); round > age {
					return scaleVector(victimUpdates[round-age-1], 1.1)
				}
			}
			if lab != victim {
				return addVectors(response, generatePart(lab, round, 0.01))
			}
			victimUpdates = append(victimUpdates, addVectors(response, generatePart(lab, round%epochLength, 0.01)))
			return victimUpdates[round-1]
		})
		if paidCounts[victim] != roundCount {
			t.Errorf("the victim is paid in %d of %d rounds", paidCounts[victim], roundCount)
		}
	}
	t.Run("in the same round", func(t *testing.T) { checkVictimCredit(t, 4, 4) })
	t.Run("one round earlier", func(t *testing.T) { checkVictimCredit(t, 6, 5) })
	for name, age := range map[string]int{"in the same round": model.HistoryCycles + 3, "one round earlier": model.HistoryCycles + 2} {
		t.Run("long epoch "+name, func(t *testing.T) {
			knownbug.ExpectFailure(t, "the victim is paid in", func(t *testing.T) { checkVictimCredit(t, model.HistoryCycles+3, age) })
		})
	}
}

// The model moves steadily, so the labs' common response shows over several rounds and hardly in one. The others' updates drift with their momentum.
// The last lab shuffles one small data set in each round, so its updates are all about equally far apart.
func TestLabWithASmallDataSetIsPaid(t *testing.T) {
	checkHonestCredit(t, startReplayRun(t), 24, func(lab, round int) []float32 {
		response := scaleVector(generatePart(replayLabCount, 0, 0.0016), float32(round-12))
		if lab == replayLabCount-1 {
			return addVectors(response, generatePart(lab, 0, 0.02), generatePart(lab, round, 0.008))
		}
		return addVectors(response, generatePart(lab, 0, 0.01), generatePart(lab, round, 0.007), generatePart(lab, round+1, 0.007))
	})
}

func TestReplayOfMostRowsIsNotPaid(t *testing.T) {
	const lab, replayedCount = replayLabCount - 1, 3 * replayParameterCount / 4
	knownbug.ExpectFailure(t, "the labs are paid in", func(t *testing.T) {
		checkLastLabIsUnpaid(t, func(round int) []float32 {
			return append(generateResponsiveUpdate(lab, 1)[:replayedCount], generateResponsiveUpdate(lab, round)[replayedCount:]...)
		})
	})
}

func TestOnlyASingleOversizedUpdateIsPaid(t *testing.T) {
	checkLastLabIsUnpaid(t, func(round int) []float32 {
		return scaleVector(generateResponsiveUpdate(replayLabCount-1, round), []float32{1000, 1, 1}[round%3])
	})
	checkHonestCredit(t, startReplayRun(t), 14, func(lab, round int) []float32 {
		if lab == 0 && round%(model.HistoryCycles+1) == 3 {
			return scaleVector(generateResponsiveUpdate(lab, round), 1000)
		}
		return generateResponsiveUpdate(lab, round)
	})
}

// startFixedOrderRun returns a run of a linear model, and its labs' updates. Lab 0 takes the same batch in every round.
func startFixedOrderRun(t *testing.T, rate float64) (*run, func(lab, round int) []float32) {
	teacher := generateVector(rand.New(rand.NewPCG(1, 2)), regressionInputCount*regressionOutputCount, 0.1)
	r := startHonestRun(t, networkOptions{Weights: make([]float32, len(teacher)), LabCount: 7, Settings: map[string]any{"stripes": 4}})
	return r, func(lab, round int) []float32 {
		return trainRegression(r.getLocalWeights(lab), teacher, rand.New(rand.NewPCG(uint64(lab), uint64(round*min(lab, 1)))), rate)
	}
}

// The model moves so little that most of a lab's updates have exactly the bytes of an earlier one.
func TestLabThatRepeatsItsBatchesIsPaidAtATinyRate(t *testing.T) {
	knownbug.ExpectFailure(t, "expected at least 97%", func(t *testing.T) {
		r, getUpdate := startFixedOrderRun(t, 1e-5)
		checkHonestCredit(t, r, 20, getUpdate)
	})
}

// Many of the lab's updates have other bytes, but exactly the signs of an earlier one.
func TestAcceptedUpdatesOfAFixedBatchOrderArePaidAtTinyRates(t *testing.T) {
	for _, rate := range []float64{1e-5, 3e-5, 1e-4, 3e-4} {
		r, getUpdate := startFixedOrderRun(t, rate)
		for round := 1; round <= 20; round++ {
			updates := make([][]float32, r.options.LabCount)
			for lab := range updates {
				updates[lab] = getUpdate(lab, round)
			}
			outcomes, err := r.runRound(t.Context(), updates)
			if err != nil {
				t.Fatal(err)
			}
			if outcomes[0].Accepted && !outcomes[0].Paid {
				t.Errorf("rate %v: the update of round %d is accepted and unpaid", rate, round)
				break
			}
		}
	}
}

// The last lab trains a third of the values, with the common response and ten times the noise. See journal/bugs/bug-sparse-noisy-lab-unpaid.md.
func TestSparseLabWithNoisyLabelsIsPaid(t *testing.T) {
	checkHonestCredit(t, startReplayRun(t), 24, func(lab, round int) []float32 {
		if lab < replayLabCount-1 {
			return generateResponsiveUpdate(lab, round)
		}
		update := addVectors(generatePart(lab, round, 0.1), generatePart(replayLabCount, round, 0.006))
		clear(update[replayParameterCount/3:])
		return update
	})
}

// Lab 0 repeats its batches every 4 rounds, and the last lab publishes its update with noise. See journal/bugs/bug-copy-of-fixed-order-paid.md.
func TestNoisyCopyOfALabWithAFixedBatchOrderIsNotPaid(t *testing.T) {
	knownbug.ExpectFailure(t, "the copier is paid in", func(t *testing.T) {
		const copier = replayLabCount - 1
		var source []float32
		response := generatePart(replayLabCount, 0, 0.005)
		paidCounts := countPaidRounds(t, startReplayRun(t), 7, 20, func(lab, round int) []float32 {
			switch lab {
			case 0:
				response = addVectors(response, generatePart(replayLabCount, round, 0.001))
				source = addVectors(response, generatePart(lab, round%4, 0.01))
				return source
			case copier:
				return addVectors(source, generatePart(lab, round, 0.002))
			}
			return addVectors(response, generatePart(lab, round, 0.01))
		})
		if paidCounts[copier] > 0 {
			t.Errorf("the copier is paid in %d of 14 rounds", paidCounts[copier])
		}
	})
}

// The victim repeats its batches every 4 rounds, with fresh noise such as that of dropout. Lab 0 publishes the mean of its earlier epochs, to which
// it is nearer than to its own updates, as a noisy copy would be. See journal/bugs/bug-copy-of-fixed-order-paid.md.
func TestLabWhoseEarlierEpochsAreAveragedIsPaid(t *testing.T) {
	const attacker, victim, epochLength, roundCount = 0, 1, 4, 32
	var victimUpdates [][]float32
	response := generatePart(replayLabCount, 0, 0.005)
	paidCounts := countPaidRounds(t, startReplayRun(t), 1, roundCount, func(lab, round int) []float32 {
		if lab == attacker {
			if response = addVectors(response, generatePart(replayLabCount, round, 0.0003)); round > 2*epochLength {
				var epochs [][]float32
				for index := round - 1 - epochLength; index >= 0; index -= epochLength {
					epochs = append(epochs, victimUpdates[index])
				}
				return scaleVector(addVectors(epochs...), 1/float32(len(epochs)))
			}
		}
		if lab != victim {
			return addVectors(response, generatePart(lab, round, 0.01))
		}
		victimUpdates = append(victimUpdates, addVectors(response, generatePart(lab, round%epochLength, 0.01), generatePart(replayLabCount+1, round, 0.003)))
		return victimUpdates[round-1]
	})
	if paidCounts[victim] != roundCount {
		t.Errorf("the victim is paid in %d of %d rounds", paidCounts[victim], roundCount)
	}
}

// The last lab trains 4 of the 192 blocks, so its few signs often oppose its earlier ones by chance. The other labs have a steady part.
func TestChanceInFewSignsCostsASparseLabNoCredit(t *testing.T) {
	checkHonestCredit(t, startReplayRun(t), 24, func(lab, round int) []float32 {
		update := generatePart(lab, round, 0.01)
		if lab < replayLabCount-1 {
			return addVectors(update, generatePart(lab, 0, 0.007))
		}
		clear(update[4*codec.BlockSize:])
		return update
	})
}
