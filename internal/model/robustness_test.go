package model

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
)

// newPlainStep returns the step that subtracts the aggregate from the weights.
func newPlainStep(memberCount int) Step {
	return Step{ProtocolVersion: genesis.ProtocolVersion, Rate: 1, Roster: newEqualRoster(memberCount)}
}

// computeStepNorm returns the distance that the vectors move a model of one tensor.
func computeStepNorm(t *testing.T, memberCount int, vectors ...[]float32) float64 {
	state := newVectorState(make([]float32, len(vectors[0])))
	applyVectors(t, state, newPlainStep(memberCount), vectors...)
	return computeNorm(state.GetWeights())
}

func computeNorm(values []float32) float64 {
	return computeDistance(values, make([]float32, len(values)))
}

func TestFaultyLabsNeverSetTheStepSize(t *testing.T) {
	random, poison := rand.New(rand.NewPCG(5, 6)), slices.Repeat([]float32{codec.MaxValue}, 640)
	for _, memberCount := range []int{4, 5, 6, 7, 10, 12, 31} {
		vectors, maxHonestNorm := slices.Repeat([][]float32{poison}, (memberCount-1)/3), 0.0
		for len(vectors) <= memberCount {
			norm := computeStepNorm(t, memberCount, vectors...)
			if expectsStep := len(vectors) >= 3 && 2*len(vectors) >= memberCount; (norm > 0) != expectsStep || norm > 1.2*maxHonestNorm {
				t.Errorf("%d of %d members: step has norm %.3g and the largest honest update %.3g; expected a step: %v",
					len(vectors), memberCount, norm, maxHonestNorm, expectsStep)
			}
			honest := generateValues(random, len(poison), 1e-5)
			vectors, maxHonestNorm = append(vectors, honest), max(maxHonestNorm, computeNorm(honest))
		}
	}
}

func TestFaultyLabsDoNotMoveTheModelWhileHonestLabsAreIdle(t *testing.T) {
	poison, zeros := slices.Repeat([]float32{codec.MaxValue}, 640), make([]float32, 640)
	if norm := computeStepNorm(t, 10, poison, poison, poison, zeros, zeros); norm != 0 {
		t.Errorf("step has norm %v, expected 0", norm)
	}
}

func TestTinyUpdatesDoNotDiluteTheStep(t *testing.T) {
	random := rand.New(rand.NewPCG(6, 7))
	honest, tiny := make([][]float32, 7), generateValues(random, 640, 1e-5)
	for index := range honest {
		honest[index] = generateValues(random, 640, 1e-3)
	}
	if ratio := computeStepNorm(t, 10, append(honest, tiny, tiny, tiny)...) / computeStepNorm(t, 10, honest...); math.Abs(ratio-1) > 0.03 {
		t.Errorf("step is %.3f times that of the honest labs alone, expected 1", ratio)
	}
}

func TestScaledUpdatesDoNotEnlargeTheStep(t *testing.T) {
	computeScaledStep := func(factor float32) float64 {
		random, vectors := rand.New(rand.NewPCG(6, 7)), [][]float32{}
		common := generateValues(random, 6400, 1e-3)
		for _, labFactor := range []float32{factor, factor, factor, 1, 1, 1, 1, 1, 1, 1} {
			vector := generateValues(random, len(common), 3e-4)
			for index, value := range common {
				vector[index] = labFactor * (vector[index] + value)
			}
			vectors = append(vectors, vector)
		}
		return computeStepNorm(t, len(vectors), vectors...)
	}
	for _, factor := range []float32{1.1, 1.2, 1.3, 1.5, 2, 10, 1000} {
		if ratio := computeScaledStep(factor) / computeScaledStep(1); ratio < 0.96 || ratio > 1.01 {
			t.Errorf("factor %v: step is %.3f times the honest one, expected 0.96 to 1.01", factor, ratio)
		}
	}
}

func TestUpdateFarAboveTheBoundOutweighsNoHonestOne(t *testing.T) {
	const blockCount, change = 100, 7.0 / 8192
	// Each lab changes its own block, and all blocks after the fourth.
	var vectors [][]float32
	for lab, factor := range []float32{16, 1, 1, 1} {
		vector := slices.Repeat([]float32{factor * change}, blockCount*codec.BlockSize)
		clear(vector[:lab*codec.BlockSize])
		clear(vector[(lab+1)*codec.BlockSize : 4*codec.BlockSize])
		vectors = append(vectors, vector)
	}
	state := newVectorState(make([]float32, len(vectors[0])))
	applyVectors(t, state, newPlainStep(len(vectors)), vectors...)
	if ratio := state.GetWeights()[0] / state.GetWeights()[codec.BlockSize]; !(ratio > 0.85 && ratio <= 1) {
		t.Errorf("the scaled update weighs %.3f times an honest one, expected 0.85 to 1", ratio)
	}
}

func TestBlocksThatFewLabsTouchTrainWithBoundedInfluence(t *testing.T) {
	const labCount, change = 10, 7.0 / 8192
	vectors := make([][]float32, labCount)
	for lab := range vectors {
		// Up to labCount, the first k labs touch block k.
		vectors[lab] = slices.Repeat([]float32{change}, 4000*codec.BlockSize)
		clear(vectors[lab][:(lab+1)*codec.BlockSize])
	}
	copy(vectors[0], slices.Repeat([]float32{32 * change}, codec.BlockSize))
	state := newVectorState(make([]float32, len(vectors[0])))
	applyVectors(t, state, newPlainStep(labCount), vectors...)
	weights := state.GetWeights()
	for block, expected := range []float64{0.4, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 1} {
		if actual := float64(weights[block*codec.BlockSize] / weights[len(weights)-1]); math.Abs(actual/expected-1) > 0.1 {
			t.Errorf("block %d moves by %.3f times an honest lab's change, expected %.1f", block, actual, expected)
		}
	}
}

func TestTensorsDoNotDisturbEachOther(t *testing.T) {
	tensors := []genesis.Tensor{{Shape: []int{1}}, {Shape: []int{10}}, {Shape: []int{1000}}, {Shape: []int{70}}}
	unchanged := append([]float32{-1e6}, slices.Repeat([]float32{1e-3, 1e-9}, 5)...)
	train := func(largeDeviation float32) []float32 {
		random, state := rand.New(rand.NewPCG(8, 9)), must(NewState(2, tensors, append(unchanged, make([]float32, 1070)...)))
		for range 50 {
			update := slices.Concat(make([]float32, 11), generateValues(random, 1000, largeDeviation), generateValues(random, 70, 1e-6))
			applyVectors(t, state, defaultStep, update, update, update)
		}
		return state.GetWeights()
	}
	alone, beside := train(0), train(10)
	if !slices.Equal(beside[:11], unchanged) {
		t.Errorf("tensors that no lab changes are %v, expected %v", beside[:11], unchanged)
	}
	if computeNorm(alone[1011:]) == 0 || !slices.Equal(alone[1011:], beside[1011:]) {
		t.Error("a tensor with small updates depends on the large updates of another")
	}
}

func TestOneLabCannotSteer(t *testing.T) {
	honest, poison := generateValues(rand.New(rand.NewPCG(5, 6)), 640, 1e-3), slices.Repeat([]float32{codec.MaxValue}, 640)
	if ratio := computeStepNorm(t, 4, poison, honest, honest) / computeNorm(honest); ratio == 0 || ratio > 1.1 {
		t.Errorf("step is %.2f times the honest norm, expected more than 0 and at most 1.1", ratio)
	}
}
