package trainer

import (
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
)

func newTestModel(fragmentCount int) (*LocalModel, Recipe, []genesis.Fragment) {
	recipe := DefaultRecipe()
	recipe.ParameterCount, recipe.StepCount = MinParameterCount, 3
	fragments := genesis.Model{Tensors: recipe.ListTensors()}.Partition(fragmentCount)
	m := NewLocalModel(NewLab(recipe, 0), fragments)
	for index, fragment := range fragments {
		m.SetFragment(index, GatherFragment(fragment, recipe.BuildInitialWeights()))
	}
	return m, recipe, fragments
}

func TestLocalModelOfOneFragmentIsItsLab(t *testing.T) {
	m, recipe, _ := newTestModel(1)
	lab := NewLab(recipe, 0)
	for round := uint64(1); round <= 3; round++ {
		expected := must(lab.Train(t.Context(), Task{Round: round, Base: recipe.BuildInitialWeights()}))
		if actual := must(m.Train(t.Context(), m.NewTask(round))); !slices.Equal(actual, expected) || m.StepCount != recipe.StepCount {
			t.Errorf("round %d: the update of %d steps differs from the lab's", round, m.StepCount)
		}
	}
}

// A network whose step is the lab's own update must leave that lab on the path of training alone.
func TestLocalModelLosesNoStep(t *testing.T) {
	const fragmentCount = 3
	m, recipe, fragments := newTestModel(fragmentCount)
	lab, expected, gradients := NewLab(recipe, 0), recipe.BuildInitialWeights(), [][]float32{nil}
	for round := uint64(1); round <= 3*fragmentCount; round++ {
		index, task := int(round%fragmentCount), m.NewTask(round)
		if !slices.EqualFunc(task.Weights, expected, func(a, b float32) bool { return max(a-b, b-a) < 1e-4 }) {
			t.Fatalf("round %d starts from other weights than training alone", round)
		}
		for position, value := range must(lab.Train(t.Context(), Task{Round: round, Base: expected})) {
			expected[position] -= value
		}
		weights := must(m.Train(t.Context(), task))
		for position, base := range task.Base {
			weights[position] = base - weights[position]
		}
		m.SetFragment(index, weights)
		if expectedCount := recipe.StepCount * min(int(round), fragmentCount); m.StepCount != expectedCount {
			t.Errorf("the update of round %d has %d steps, expected %d", round, m.StepCount, expectedCount)
		}
		if gradients = append(gradients, m.lab.Gradients.current); round > fragmentCount {
			scoredRound := int(round) - fragmentCount
			probe := m.BuildProbe(uint64(scoredRound), []codec.Span{{End: len(weights)}})
			before, after := gradients[max(scoredRound-fragmentCount, 0)+1], gradients[scoredRound+1]
			if !slices.Equal(probe.Before, GatherFragment(fragments[index], before)) || !slices.Equal(probe.After, GatherFragment(fragments[index], after)) {
				t.Errorf("the probe of round %d lacks the first gradients after that round and after its fragment's previous one", scoredRound)
			}
		}
	}
}
