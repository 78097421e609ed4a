package matrix

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
)

// countPaidRounds returns, by lab, the number of rounds from firstRound to lastRound in which its update earned credit.
func countPaidRounds(t *testing.T, r *run, firstRound, lastRound int, getUpdate func(lab, round int) []float32) []int {
	t.Helper()
	paidCounts := make([]int, r.options.LabCount)
	for round := 1; round <= lastRound; round++ {
		updates := make([][]float32, r.options.LabCount)
		for lab := range updates {
			updates[lab] = getUpdate(lab, round)
		}
		outcomes, err := r.runRound(t.Context(), updates)
		if err != nil {
			t.Fatal(err)
		}
		for lab, result := range outcomes {
			if result.Paid && round >= firstRound {
				paidCounts[lab]++
			}
		}
	}
	return paidCounts
}

func checkHonestCredit(t *testing.T, r *run, roundCount int, getUpdate func(lab, round int) []float32) {
	t.Helper()
	if paidCounts := countPaidRounds(t, r, 1, roundCount, getUpdate); 100*slices.Min(paidCounts) < 97*roundCount {
		t.Errorf("the labs are paid in %v of %d rounds, expected at least 97%%", paidCounts, roundCount)
	}
}

// Each fragment has regressionOutputCount outputs.
const regressionInputCount, regressionOutputCount = 96, 64

// trainRegression returns the gradient step of one batch of a linear model, whose targets are those of teacher with noise.
func trainRegression(weights, teacher []float32, batch *rand.Rand, rate float64) []float32 {
	const batchSize = 24
	update := make([]float32, len(weights))
	for range batchSize {
		inputs := generateVector(batch, regressionInputCount, 1)
		for output, residual := range generateVector(batch, len(weights)/regressionInputCount, 0.5) {
			row := output * regressionInputCount
			for index, input := range inputs {
				residual += (weights[row+index] - teacher[row+index]) * input
			}
			for index, input := range inputs {
				update[row+index] += float32(rate/batchSize) * residual * input
			}
		}
	}
	return update
}

// At a low rate the model hardly moves, so the same batches give nearly the same signs. At 0.004 under 0.2% of them change per cycle.
func TestLabThatRepeatsItsBatchesIsPaidAtLowRates(t *testing.T) {
	const labCount, cycleCount = 7, 40
	for name, getRate := range map[string]func(progress float64) float64{
		"high":       func(float64) float64 { return 0.03 },
		"low":        func(float64) float64 { return 0.01 },
		"very low":   func(float64) float64 { return 0.004 },
		"cosine":     func(progress float64) float64 { return 0.015 * (1 + math.Cos(math.Pi*progress)) },
		"step decay": func(progress float64) float64 { return 0.05 * math.Pow(0.2, math.Floor(3*progress)) },
	} {
		for _, test := range []struct{ epochCycles, fragmentCount, repeaterCount int }{{1, 1, 1}, {1, 1, 7}, {1, 4, 2}, {3, 1, 1}, {6, 1, 1}} {
			t.Run(fmt.Sprintf("%s %+v", name, test), func(t *testing.T) {
				if testing.Short() && test.epochCycles*test.fragmentCount*test.repeaterCount > 1 {
					t.Skip("slow test")
				}
				teacher := generateVector(rand.New(rand.NewPCG(1, 2)), test.fragmentCount*regressionInputCount*regressionOutputCount, 0.1)
				r := startHonestRun(t, networkOptions{
					Weights: make([]float32, len(teacher)), LabCount: labCount, Settings: map[string]any{"stripes": 4, "fragment_count": test.fragmentCount},
				})
				roundCount := cycleCount * test.fragmentCount
				checkHonestCredit(t, r, roundCount, func(lab, round int) []float32 {
					rate := getRate(float64(round)/float64(roundCount+1)) / float64(test.fragmentCount)
					if lab < test.repeaterCount {
						round %= test.epochCycles * test.fragmentCount
					}
					return trainRegression(r.getLocalWeights(lab), teacher, rand.New(rand.NewPCG(uint64(lab), uint64(round))), rate)
				})
			})
		}
	}
}

// The model is an embedding whose rows have one block, and a bias of one value, whose sign does not change.
func TestLabWithSparseUpdatesIsPaid(t *testing.T) {
	const labCount, rowCount, roundCount = 7, 3000, 16
	for name, test := range map[string]struct{ sparseRowCount, otherRowCount int }{
		"one row":               {1, 120},
		"a tenth of the others": {12, 120},
		"among dense labs":      {12, rowCount},
		"a third of the rows":   {rowCount / 3, rowCount},
		"all labs":              {3, 3},
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && test.otherRowCount == rowCount {
				t.Skip("slow test")
			}
			random := rand.New(rand.NewPCG(1, 2))
			r := startHonestRun(t, networkOptions{
				Weights: make([]float32, rowCount*codec.BlockSize+1), LabCount: labCount, LabWeights: []int{1, 10, 10, 10, 10, 10, 10},
				Tensors: []genesis.Tensor{{Name: "embedding", Shape: []int{rowCount, codec.BlockSize}}, {Name: "bias", Shape: []int{1}}}, Settings: map[string]any{"stripes": 8},
			})
			var response []float32
			checkHonestCredit(t, r, roundCount, func(lab, _ int) []float32 {
				update, touchedCount := make([]float32, len(r.options.Weights)), test.otherRowCount
				if lab == 0 {
					response, touchedCount = generateVector(random, len(update), 0.005), test.sparseRowCount
				}
				for _, row := range random.Perm(rowCount)[:touchedCount] {
					for index, noise := range generateVector(random, codec.BlockSize, 0.01) {
						update[row*codec.BlockSize+index] = response[row*codec.BlockSize+index] + noise
					}
				}
				update[len(update)-1] = 0.01 + 0.01*random.Float32()
				return update
			})
		})
	}
}

// The last lab changes only the magnitude of its update. The tensors end in padded blocks, and the signature samples under half of the blocks.
func TestRepeatedSignsAreNotPaidFromTheThirdRound(t *testing.T) {
	const labCount, roundCount, biasSize, weightSize = 5, 6, 100, 300_007
	signs := generateVector(rand.New(rand.NewPCG(3, 4)), biasSize+weightSize, 1)
	for name, getValue := range map[string]func(index, round int) float32{
		"negative constant": func(int, int) float32 { return -1 },
		"negative constant without the padded blocks": func(index, _ int) float32 {
			return map[bool]float32{true: -1}[index >= biasSize && index < biasSize+weightSize/codec.BlockSize*codec.BlockSize]
		},
		"positive constant": func(int, int) float32 { return 1 },
		"random constant":   func(index, _ int) float32 { return signs[index] },
		"one block": func(index, _ int) float32 {
			return map[bool]float32{true: -1}[index >= biasSize+codec.BlockSize && index < biasSize+2*codec.BlockSize]
		},
		"one of four stripes": func(index, round int) float32 {
			if (index-biasSize)/codec.BlockSize%4 == 1 {
				return signs[index]
			}
			return signs[(index+round)%len(signs)]
		},
	} {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			r := startHonestRun(t, networkOptions{
				Weights: make([]float32, len(signs)), LabCount: labCount, Scoring: ScoringAnomalies, Settings: map[string]any{"stripes": 4},
				Tensors: []genesis.Tensor{{Name: "bias", Shape: []int{biasSize}}, {Name: "weight", Shape: []int{weightSize}}},
			})
			paidCounts := countPaidRounds(t, r, 3, roundCount, func(lab, round int) []float32 {
				update := generateVector(random, len(signs), 0.01)
				for index := 0; lab == labCount-1 && index < len(update); index++ {
					update[index] = 0.002 * float32(round) * getValue(index, round)
				}
				return update
			})
			if expected := []int{4, 4, 4, 4, 0}; !slices.Equal(paidCounts, expected) {
				t.Errorf("the labs are paid in %v rounds, expected %v", paidCounts, expected)
			}
		})
	}
}

func TestOnlyUpdatesFarAboveTheHonestSizeAreNotPaid(t *testing.T) {
	const parameterCount, roundCount = 6400, 6
	for name, test := range map[string]struct {
		// A lab with the size 0 is absent. Only the last unpaidCount labs lose their credit.
		weights     []int
		sizes       []float64
		unpaidCount int
	}{
		"a third is 50 times too large":      {[]int{1, 1, 1, 1, 1, 1, 1}, []float64{1, 1, 1, 1, 1, 50, 50}, 2},
		"one lab is 25 times as large":       {[]int{1, 1, 1, 1}, []float64{1, 1, 1, 25}, 0},
		"the weight explains the size":       {[]int{1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 12}, append(slices.Repeat([]float64{1}, 25), 40), 0},
		"tiny updates while others are away": {[]int{1, 1, 1, 1, 1, 1, 1, 1, 1, 1}, []float64{0, 0, 0, 0, 0, 0.001, 0.001, 0.001, 1, 1}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			r := startHonestRun(t, networkOptions{Weights: make([]float32, parameterCount), LabCount: len(test.weights), LabWeights: test.weights, Scoring: ScoringAnomalies})
			paidCounts := countPaidRounds(t, r, 3, roundCount, func(lab, _ int) []float32 {
				if test.sizes[lab] == 0 {
					return nil
				}
				return generateVector(random, parameterCount, test.sizes[lab]/1000)
			})
			for lab, count := range paidCounts {
				if isPaid := test.sizes[lab] > 0 && lab < len(paidCounts)-test.unpaidCount; count != map[bool]int{true: roundCount - 2}[isPaid] {
					t.Errorf("lab %d is paid in %d of %d rounds", lab, count, roundCount-2)
				}
			}
		})
	}
}

func TestLightLabsBesideAHeavyOneKeepTheirCreditAndReputation(t *testing.T) {
	for _, weights := range [][]int{{4, 1, 1, 1, 1}, {8, 1, 1, 1}, {16, 1, 1, 1, 1, 1, 1, 1}, {27, 1, 1, 1}} {
		t.Run(fmt.Sprint(weights), func(t *testing.T) {
			if testing.Short() {
				t.Skip("slow test")
			}
			options := testOptions
			options.Attacks, options.Seeds, options.LabWeights, options.LabCount, options.AttackerShare = []string{AttackNone}, []uint64{1, 6304}, weights, len(weights), 0
			options.StripeCount, options.ParameterCount, options.RoundCount = 4, 20_000, 40
			for _, result := range runMatrix(t, options).Results {
				reputations := make([]float64, len(weights))
				for _, contribution := range slices.Concat(result.Contributions...) {
					reputations[contribution.Participant] += contribution.Reputation / float64(options.RoundCount)
				}
				if result.WorstLabPaid < 0.97 || slices.Min(reputations) < 0.9 {
					t.Errorf("seed %d: %.2f of the worst lab's updates are paid, and the mean reputations are %.2f, expected at least 0.97 and 0.9", result.Seed, result.WorstLabPaid, reputations)
				}
			}
		})
	}
}

// The attackers give the heavy lab the worst scores, and are a large part of its scorers.
func TestFlipsBesideAHeavyLabAreNotPaid(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	options := testOptions
	options.Attacks, options.Censor, options.LabWeights, options.LabCount, options.AttackerShare = []string{"sign_flip"}, false, []int{12, 1, 1, 1, 1, 1, 1, 1}, 8, 0.375
	options.StripeCount, options.ParameterCount, options.RoundCount = 4, 20_000, 20
	checkAttacksAreUnpaidAndHarmless(t, options)
}

// The model oscillates, so all labs reverse their previous updates in part. Lab 0 does so sooner than most.
func TestLabThatReversesWithTheModelIsPaid(t *testing.T) {
	const labCount, parameterCount = 6, 20_000
	random := rand.New(rand.NewPCG(1, 2))
	r := startHonestRun(t, networkOptions{Weights: make([]float32, parameterCount), LabCount: labCount, Scoring: ScoringAnomalies})
	steady, oscillation := generateVector(random, parameterCount, 0.008), generateVector(random, parameterCount, 0.006)
	checkHonestCredit(t, r, 12, func(lab, round int) []float32 {
		update := generateVector(random, parameterCount, 0.01)
		for index := range update {
			update[index] += steady[index] + []float32{1.8, 1}[min(lab, 1)]*float32(round%2*2-1)*oscillation[index]
		}
		return update
	})
}
