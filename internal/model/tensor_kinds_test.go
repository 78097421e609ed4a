package model

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
)

func TestAveragedTensorTakesTheMeanAndFrozenTensorStays(t *testing.T) {
	tensors := []genesis.Tensor{{Shape: []int{2}, Kind: genesis.Frozen}, {Shape: []int{3}, Kind: genesis.Averaged}}
	state, means := must(NewState(2, tensors, []float32{-3e38, 1e-20, 1, 1, 1})), []float32{1e-5, 0.3, 4e7}
	for range 2 {
		var updates [][]float32
		for _, factor := range []float32{0.8, 0.9, 1.1, 1.2} {
			update := state.GetWeights()
			for index, mean := range means {
				update[2+index] -= factor * mean
			}
			updates = append(updates, update)
		}
		applyVectors(t, state, defaultStep, updates...)
	}
	isClose := func(actual, expected float32) bool { return math.Abs(float64(actual/expected)-1) < 1e-5 }
	if weights := state.GetWeights(); weights[0] != -3e38 || weights[1] != 1e-20 || !slices.EqualFunc(weights[2:], means, isClose) {
		t.Errorf("weights are %v, expected the frozen values and %v", weights, means)
	}
}

func TestFaultyLabsKeepAnAveragedValueInTheHonestRange(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 3))
	drawVariance := func() float32 { return float32(random.IntN(4)) * float32(math.Exp(10*random.NormFloat64())) }
	for range 2000 {
		memberCount, previous := 4+random.IntN(20), drawVariance()
		poison := []float32{-math.MaxFloat32, math.MaxFloat32}[random.IntN(2)]
		updates, largest := slices.Repeat([][]float32{{poison}}, (memberCount-1)/3), previous
		for len(updates) < max(3, (memberCount+1)/2) {
			variance := drawVariance()
			updates, largest = append(updates, []float32{previous - variance}), max(largest, variance)
		}
		state := must(NewState(2, []genesis.Tensor{{Kind: genesis.Averaged}}, []float32{previous}))
		applyVectors(t, state, newPlainStep(memberCount), updates...)
		if actual := state.GetWeights()[0]; actual < 0 || actual > 1.000001*largest {
			t.Fatalf("variance %v becomes %v with updates %v, expected 0 to %v", previous, actual, updates, largest)
		}
	}
}
