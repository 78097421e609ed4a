package model

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

const weightedParameterCount = 6400

func newWeightedConfig(weights []int, isStepScaled bool) *genesis.Config {
	return testnetwork.New(len(weights), len(weights), func(file *genesis.File) {
		file.Model.Tensors = []genesis.Tensor{{Name: "weight", Shape: []int{weightedParameterCount}}}
		file.Settings.OuterRate, file.Settings.OuterMomentum, file.Settings.ScaledStep, file.Settings.UpdateBits = 1, 0, isStepScaled, 3
		for index := range weights {
			file.Members[index].Weight = &weights[index]
		}
	}).Config
}

// runWeightedRound returns the aggregate of vectors, which are by participant and nil for an absent lab, and the negated step.
func runWeightedRound(t *testing.T, config *genesis.Config, vectors ...[]float32) (aggregate []byte, step []float32) {
	t.Helper()
	rules, state := NewRules(config, 1, 3), newVectorState(make([]float32, weightedParameterCount))
	updates, table := make([][][]byte, len(vectors)), make(certificate.Table, len(config.Members))
	for participant, vector := range vectors {
		if vector != nil {
			encoder := codec.NewEncoder(rules.Layout)
			encoder.StepCount = uint32(100 + participant)
			must(0, encoder.EncodeRange(0, vector))
			updates[participant], table[participant].Kind = must(encoder.Finish()), certificate.Accept
		}
	}
	results := aggregateUpdates(rules, updates)
	must(0, state.Apply(results, NewStep(config, table)))
	if step = scaleValues(state.GetWeights(), -1); MovesModel(config, "", table) != (computeNorm(step) > 0) {
		t.Fatalf("MovesModel is %v, but the step has norm %v", MovesModel(config, "", table), computeNorm(step))
	}
	return slices.Concat(results...), step
}

func scaleValues(values []float32, factor float32) []float32 {
	scaled := slices.Clone(values)
	for index := range scaled {
		scaled[index] *= factor
	}
	return scaled
}

// computeProjection returns the multiple of direction that is nearest to values.
func computeProjection(values, direction []float32) (product float64) {
	for index, value := range values {
		product += float64(value * direction[index])
	}
	return product / math.Pow(computeNorm(direction), 2)
}

func generateLabVectors(deviations ...float32) (vectors [][]float32) {
	random := rand.New(rand.NewPCG(7, 7))
	for _, deviation := range deviations {
		vectors = append(vectors, generateValues(random, weightedParameterCount, deviation))
	}
	return vectors
}

func TestFastLabCountsByItsWeight(t *testing.T) {
	vectors := generateLabVectors(3e-3, 1e-3, 1e-3, 1e-3, 1e-3)
	config := newWeightedConfig([]int{8, 1, 1, 1, 1}, false)
	_, step := runWeightedRound(t, config, vectors...)
	mean := make([]float32, len(step))
	for lab, vector := range vectors {
		for index, value := range vector {
			mean[index] += value * float32(config.Weight(genesis.Participant(lab))) / 12
		}
	}
	if projection := computeProjection(step, mean); math.Abs(projection-1) > 0.02 || computeDistance(step, mean) > 0.25*computeNorm(mean) {
		t.Errorf("step is %.3f times the weighted mean, at a distance of %.2f of its norm", projection, computeDistance(step, mean)/computeNorm(mean))
	}
}

func TestContributionsReportStepsAndClipping(t *testing.T) {
	vectors := append(generateLabVectors(4e-3, 1e-3, 1e-3, 1e-3), nil)
	for weight, expectedFactor := range map[int]float64{1: 0.25, 8: 1} {
		config := newWeightedConfig([]int{weight, 1, 1, 1, 1}, false)
		aggregate, _ := runWeightedRound(t, config, vectors...)
		actual := must(NewRules(config, 1, 3).ReadContributions(bytes.NewReader(aggregate)))
		expected := []Contribution{{0, weight, 100, expectedFactor, 1, nil, nil, nil, nil}, {1, 1, 101, 1, 1, nil, nil, nil, nil}, {2, 1, 102, 1, 1, nil, nil, nil, nil}, {3, 1, 103, 1, 1, nil, nil, nil, nil}}
		if len(actual) != 4 || !slices.Equal(actual[1:], expected[1:]) || math.Abs(actual[0].ClipFactor/expectedFactor-1) > 0.1 {
			t.Errorf("contributions are %v, expected %v", actual, expected)
		}
		if _, err := NewRules(config, 1, 3).ReadContributions(bytes.NewReader(aggregate[:len(aggregate)/2])); err == nil {
			t.Error("expected an error for a truncated aggregate")
		}
	}
}

func TestUnderAThirdOfTheWeightNeverSetsTheStepSize(t *testing.T) {
	poison, honest := slices.Repeat([]float32{codec.MaxValue}, weightedParameterCount), generateLabVectors(1e-5, 1e-5, 1e-5)
	for _, faultyWeights := range [][]int{{29}, slices.Repeat([]int{1}, 29)} {
		for _, isStepScaled := range []bool{false, true} {
			config := newWeightedConfig(append(slices.Clone(faultyWeights), 1, 20, 38), isStepScaled)
			for honestCount := range 4 {
				_, step := runWeightedRound(t, config, append(slices.Repeat([][]float32{poison}, len(faultyWeights)), honest[:honestCount]...)...)
				expectsStep := honestCount >= 2 || (isStepScaled && honestCount == 1)
				if ratio := computeNorm(step) / computeNorm(honest[0]); (ratio > 0) != expectsStep || ratio > 1.2 {
					t.Errorf("%d faulty and %d honest labs, scaled_step %v: step is %.3g honest norms", len(faultyWeights), honestCount, isStepScaled, ratio)
				}
			}
		}
	}
}

func TestStepIsScaledByTheAcceptedWeight(t *testing.T) {
	update := generateLabVectors(1e-3)[0]
	for _, test := range []struct {
		weights                       []int
		acceptedCount                 int
		expected, expectedWithScaling float64
	}{
		{[]int{1, 1, 1, 1, 1, 1, 1}, 2, 0, 0},
		{[]int{1, 1, 1, 1, 1, 1, 1}, 3, 0, 3.0 / 7},
		{[]int{1, 1, 1, 1, 1, 1, 1}, 4, 1, 1},
		{[]int{1, 1, 1, 1, 8}, 4, 0, 1.0 / 3},
		{[]int{8, 1, 1, 1, 1}, 2, 0, 0.75},
		{[]int{8, 1, 1, 1, 1}, 3, 1, 1},
		{[]int{3, 2, 0, 0}, 2, 1, 1},
		{[]int{1, 1, 1, 1, 0, 0, 0, 0, 0}, 3, 1, 1},
	} {
		for isStepScaled, expected := range map[bool]float64{false: test.expected, true: test.expectedWithScaling} {
			_, step := runWeightedRound(t, newWeightedConfig(test.weights, isStepScaled), slices.Repeat([][]float32{update}, test.acceptedCount)...)
			if actual := computeProjection(step, update); math.Abs(actual-expected) > 0.05*expected {
				t.Errorf("%+v, scaled_step %v: step is %.3f updates", test, isStepScaled, actual)
			}
		}
	}
}

func TestUpdateMetadataSetsTheStepCount(t *testing.T) {
	config := newWeightedConfig([]int{1, 1, 1, 1}, false)
	var file bytes.Buffer
	must(0, safetensors.Write(&file, config.Model.Tensors, make([]float32, weightedParameterCount)))
	layout := codec.NewConfigLayout(config, 1, 2)
	encodeWith := func(metadata string) ([][]byte, error) {
		return safetensors.EncodeUpdate(bytes.NewReader(bytes.Replace(file.Bytes(), []byte(`"format":"pt"`), []byte(metadata), 1)), config.Model.Tensors, layout)
	}
	if stepCount := layout.ReadTrailer(must(encodeWith(`"steps":"128"`))[1]).StepCount; stepCount != 128 {
		t.Errorf("step count is %d, expected 128", stepCount)
	}
	if _, err := encodeWith(`"steps":"-12"`); !errors.Is(err, safetensors.ErrInvalid) {
		t.Errorf("error for a negative step count is %v", err)
	}
}
