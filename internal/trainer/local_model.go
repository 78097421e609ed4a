package trainer

import (
	"context"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model"
)

// LocalModel is a Lab's copy of a model of which each round carries one fragment. The steps in the other fragments stay in the
// local weights, so an update spans the steps since its fragment's previous round.
type LocalModel struct {
	// StepCount is the number of steps in the last result of Train.
	StepCount int

	lab *Lab
	// common holds the certified weights, and progress those minus the local ones.
	common, progress []float32
	fragments        []localFragment
}

type localFragment struct {
	genesis.Fragment
	// stepCount is the number of steps in the fragment's progress.
	stepCount int
	// gradients has the first one after each of the fragment's rounds. Its rounds are the numbers of those cycles.
	gradients Gradients
}

// NewLocalModel returns a model that needs SetFragment for each of fragments.
func NewLocalModel(lab *Lab, fragments []genesis.Fragment) *LocalModel {
	m, parameterCount := &LocalModel{lab: lab}, 0
	for _, fragment := range fragments {
		m.fragments, parameterCount = append(m.fragments, localFragment{Fragment: fragment}), parameterCount+fragment.ParameterCount()
	}
	m.common, m.progress = make([]float32, parameterCount), make([]float32, parameterCount)
	return m
}

// GatherFragment returns a copy of fragment's values in a whole parameter vector.
func GatherFragment(fragment genesis.Fragment, whole []float32) []float32 {
	values := make([]float32, 0, fragment.ParameterCount())
	for index, slice := range fragment.Slices {
		values = append(values, whole[slice.Start:][:fragment.Tensors[index].ElementCount()]...)
	}
	return values
}

func (m *LocalModel) getFragment(round uint64) *localFragment {
	return &m.fragments[round%uint64(len(m.fragments))]
}

// SetFragment replaces the common and the local weights of the fragment with that index.
func (m *LocalModel) SetFragment(index int, weights []float32) {
	fragment := &m.fragments[index]
	for tensor, slice := range fragment.Slices {
		weights = weights[copy(m.common[slice.Start:][:fragment.Tensors[tensor].ElementCount()], weights):]
	}
	m.clearProgress(fragment)
}

func (m *LocalModel) clearProgress(fragment *localFragment) {
	for tensor, slice := range fragment.Slices {
		clear(m.progress[slice.Start:][:fragment.Tensors[tensor].ElementCount()])
	}
	fragment.stepCount = 0
}

// GetCommonWeights returns the whole certified model, until the next SetFragment.
func (m *LocalModel) GetCommonWeights() []float32 { return m.common }

// NewTask returns the argument of Train for round.
func (m *LocalModel) NewTask(round uint64) Task {
	weights := slices.Clone(m.common)
	for index, value := range m.progress {
		weights[index] -= value
	}
	return Task{Round: round, Base: GatherFragment(m.getFragment(round).Fragment, m.common), Weights: weights}
}

// Train is a Producer that takes the steps of one round, and moves the progress of that round's fragment into its result.
func (m *LocalModel) Train(ctx context.Context, task Task) ([]float32, error) {
	task.Base = task.Weights
	difference, err := m.lab.Train(ctx, task)
	if err != nil {
		return nil, err
	}
	for index, value := range difference {
		m.progress[index] += value
	}
	for index := range m.fragments {
		fragment := &m.fragments[index]
		fragment.stepCount += m.lab.StepCount
		if cycle := m.countCycles(index, task.Round-1); cycle != fragment.gradients.round || fragment.gradients.current == nil {
			fragment.gradients.Record(cycle, GatherFragment(fragment.Fragment, m.lab.Gradients.current))
		}
	}
	fragment := m.getFragment(task.Round)
	defer m.clearProgress(fragment)
	m.StepCount = fragment.stepCount
	return GatherFragment(fragment.Fragment, m.progress), nil
}

// countCycles returns how many of the rounds from 0 to lastRound carry the fragment with that index.
func (m *LocalModel) countCycles(index int, lastRound uint64) uint64 {
	return (lastRound + uint64(len(m.fragments)-index)) / uint64(len(m.fragments))
}

// BuildProbe is Gradients.BuildProbe for spans of the fragment of round.
func (m *LocalModel) BuildProbe(round uint64, spans []codec.Span) model.Probe {
	return m.getFragment(round).gradients.BuildProbe(round/uint64(len(m.fragments)), spans)
}
