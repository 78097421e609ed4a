package trainer

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/parallel"
)

const compressionLabCount = 7

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// trainRounds returns the mean held-out loss of the last 3 rounds. applyUpdates returns the next weights.
func trainRounds(t *testing.T, recipe Recipe, applyUpdates func(weights []float32, updates [][]float32) []float32) (loss float64) {
	const roundCount = 12
	weights, evaluator, labs := recipe.BuildInitialWeights(), NewEvaluator(recipe), make([]*Lab, compressionLabCount)
	parallel.ForEach(len(labs), func(index int) { labs[index] = NewLab(recipe, genesis.Participant(index)) })
	for round := uint64(1); round <= roundCount; round++ {
		updates := make([][]float32, len(labs))
		parallel.ForEach(len(labs), func(index int) {
			updates[index] = must(labs[index].Train(t.Context(), Task{Round: round, Base: weights}))
		})
		if weights = applyUpdates(weights, updates); round > roundCount-3 {
			loss += evaluator.ComputeLoss(weights) / 3
		}
	}
	return loss
}

func TestCompactAggregateTrainsAsWellAsFloat(t *testing.T) {
	const rate, decay = 1, 0.5
	recipe := DefaultRecipe()
	recipe.ParameterCount = 10_000
	rules := model.Rules{Layout: codec.NewLayout(recipe.ListTensors(), 1), ProtocolVersion: genesis.ProtocolVersion, Roster: slices.Repeat(model.Roster{1}, compressionLabCount)}
	momentum := make([]float32, rules.Layout.GetParameterCount())
	expected := trainRounds(t, recipe, func(weights []float32, updates [][]float32) []float32 {
		for index := range weights {
			var gradient float32
			for _, update := range updates {
				gradient += update[index] / compressionLabCount
			}
			momentum[index] = decay*momentum[index] + gradient
			weights[index] -= rate * (gradient + decay*momentum[index])
		}
		return weights
	})
	rules.Layout.ScoredCount = len(rules.Roster)
	state := must(model.NewState(2, recipe.ListTensors(), recipe.BuildInitialWeights()))
	actual := trainRounds(t, recipe, func(_ []float32, updates [][]float32) []float32 {
		var pieces []model.Piece
		for lab, update := range updates {
			piece := bytes.NewReader(must(rules.Layout.Encode(update))[0])
			pieces = append(pieces, model.Piece{Participant: genesis.Participant(lab), ReaderAt: piece})
		}
		step := model.Step{ProtocolVersion: genesis.ProtocolVersion, Rate: rate, Momentum: decay, Roster: rules.Roster}
		if err := state.Apply([][]byte{must(rules.AggregateStripe(0, pieces, ""))}, step); err != nil {
			t.Fatal(err)
		}
		return state.GetWeights()
	})
	if math.Abs(actual-expected) > 0.01 || actual > math.Log(VocabularySize)-0.3 {
		t.Errorf("held-out loss is %.4f, expected the %.4f of the plain float32 mean", actual, expected)
	}
}
