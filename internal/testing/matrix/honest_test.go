package matrix

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

func generateVector(random *rand.Rand, length int, deviation float64) []float32 {
	values := make([]float32, length)
	for index := range values {
		values[index] = float32(deviation * random.NormFloat64())
	}
	return values
}

func startHonestRun(t *testing.T, options networkOptions) *run {
	options.Tensors, options.Defense = []genesis.Tensor{{Name: "weight", Shape: []int{len(options.Weights)}}}, DefenseFull
	r, err := newRun(options, AttackNone, 1)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// The model is an embedding whose rows have one block, and a bias. A lab's text has a twentieth of the rows, and the others only decay.
func TestEmbeddingWithWeightDecayIsAccepted(t *testing.T) {
	const labCount, rowCount = 6, 2400
	for name, fullNodeCount := range map[string]int{"fixed ring": 0, "drawn holders": 600} {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			r := startHonestRun(t, networkOptions{
				Weights: generateVector(random, (rowCount+1)*codec.BlockSize, 1), LabCount: labCount, FullNodeCount: fullNodeCount,
				Settings: map[string]any{"stripes": 12},
			})
			for round := 1; round <= 3; round++ {
				var updates [][]float32
				for range labCount {
					update := slices.Clone(r.getWeights())
					for index := range update {
						update[index] *= 1e-4
					}
					for _, row := range random.Perm(rowCount)[:rowCount/20] {
						copy(update[row*codec.BlockSize:], generateVector(random, codec.BlockSize, 0.01))
					}
					copy(update[rowCount*codec.BlockSize:], generateVector(random, codec.BlockSize, 2))
					updates = append(updates, update)
				}
				outcomes, err := r.runRound(t.Context(), updates)
				if err != nil || slices.ContainsFunc(outcomes, func(result outcome) bool { return !result.Accepted }) {
					t.Fatalf("round %d has the outcomes %v and the error %v, expected all updates to be accepted", round, outcomes, err)
				}
			}
			if isDrawn := r.buildHolderLayout().IsDrawn(); isDrawn != (fullNodeCount > 0) {
				t.Fatalf("IsDrawn is %v", isDrawn)
			}
		})
	}
}

// A lab that is alone with its language has a larger update than the others.
func TestLoneLanguageKeepsItsShareOfTheStep(t *testing.T) {
	knownbug.ExpectFailure(t, "of its share in the mean", func(t *testing.T) {
		const labCount, parameterCount = 10, 20_000
		random, updates := rand.New(rand.NewPCG(1, 2)), make([][]float32, labCount)
		r := startHonestRun(t, networkOptions{
			Weights: make([]float32, parameterCount), LabCount: labCount, Settings: map[string]any{"outer_momentum": 0.0},
		})
		for lab := range updates {
			updates[lab] = generateVector(random, parameterCount, 0.01)
		}
		updates[0] = generateVector(random, parameterCount, 0.02)
		if _, err := r.runRound(t.Context(), updates); err != nil {
			t.Fatal(err)
		}
		var product, squareSum float32
		for index, weight := range r.getWeights() {
			product, squareSum = product-weight*updates[0][index], squareSum+updates[0][index]*updates[0][index]
		}
		if share := labCount * product / squareSum; share < 0.9 {
			t.Errorf("the step has %.2f of its share in the mean", share)
		}
	})
}
