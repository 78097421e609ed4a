package matrix

import (
	"context"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/testing/attack"
	"github.com/jinhollow/jinhollow/internal/trainer"
)

// fragment is what the network and the labs keep of one fragment. The attacks see it as a model whose rounds are the cycles.
type fragment struct {
	genesis.Fragment
	layout codec.Layout
	state  *model.State
	// scoredRounds holds the rounds that took a step, newest first.
	scoredRounds []scoredRound
	// anomalies are those of the first. All labs compute the same ones.
	anomalies model.Anomalies

	// The remaining fields belong to a run. Those with one element per lab are indexed by lab.
	// forgers has nil for a lab that publishes what it has trained.
	forgers []trainer.Producer
	// published holds the labs' vectors of the last cycles, by cycle.
	published map[uint64][][]float32
	// progress holds the fragment's common weights minus the lab's, or nil before the lab's first step of a cycle.
	progress [][]float32
	// gradients holds each lab's first gradients after the fragment's last two steps.
	gradients []model.Probe
}

// selectValues copies the fragment's part of a parameter vector of the whole model, which may be nil.
func (f *fragment) selectValues(vector []float32) (values []float32) {
	for index := 0; vector != nil && index < len(f.Slices); index++ {
		values = append(values, vector[f.Slices[index].Start:][:f.Tensors[index].ElementCount()]...)
	}
	return values
}

// addValues adds factor times values, which may be nil, to the fragment's part of a parameter vector of the whole model.
func (f *fragment) addValues(vector, values []float32, factor float32) {
	for index := 0; len(values) > 0; index++ {
		target := vector[f.Slices[index].Start:][:f.Tensors[index].ElementCount()]
		for position := range target {
			target[position] += factor * values[position]
		}
		values = values[len(target):]
	}
}

// addProgress takes the weights that a lab had before some steps, minus those after them, for the whole model.
func (f *fragment) addProgress(lab int, change []float32) {
	if values := f.selectValues(change); values != nil {
		for index, earlier := range f.progress[lab] {
			values[index] += earlier
		}
		f.progress[lab] = values
	}
}

// ReadUpdates implements attack.Observer. The updates of the open round are sealed.
func (f *fragment) ReadUpdates(_ context.Context, cycle uint64, participants []genesis.Participant) (updates [][]float32, _ error) {
	for _, participant := range participants {
		if published := f.published[cycle]; published != nil && published[participant] != nil {
			updates = append(updates, published[participant])
		}
	}
	return updates, nil
}

// buildProbe returns a lab's probe on spans, or an empty one if it lacks a finite gradient.
func (f *fragment) buildProbe(lab int, spans []codec.Span) (probe model.Probe) {
	gradients := f.gradients[lab]
	if gradients.Before == nil || gradients.After == nil || codec.FindNonFinite(slices.Concat(gradients.Before, gradients.After)) >= 0 {
		return probe
	}
	for _, span := range spans {
		probe.Before = append(probe.Before, gradients.Before[span.Start:span.End]...)
		probe.After = append(probe.After, gradients.After[span.Start:span.End]...)
	}
	return probe
}

// fragmentDirections restricts the attack.Directions of the whole model to the fragment of the network's next round.
type fragmentDirections struct{ *network }

func (d fragmentDirections) restrict(find func(trainer.Task) []float32) []float32 {
	return d.getFragment(d.round + 1).selectValues(find(trainer.Task{Round: d.round + 1, Base: d.getWeights()}))
}

func (d fragmentDirections) FindGradient(trainer.Task) []float32 {
	return d.restrict(d.options.Directions.FindGradient)
}

func (d fragmentDirections) FindSharpDirection(trainer.Task) []float32 {
	return d.restrict(d.options.Directions.FindSharpDirection)
}

var _ attack.Directions = fragmentDirections{}
