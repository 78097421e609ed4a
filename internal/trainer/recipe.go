// Package trainer implements the built-in next-token model and the synthetic load generator.
// Both reach their node only through the HTTP API, like any other trainer.
package trainer

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"

	"github.com/jinhollow/jinhollow/genesis"
)

// Kind selects a trainer.
type Kind string

const (
	// KindBuiltin trains the next-token model on the lab's shard.
	KindBuiltin Kind = "builtin"
	// KindSynthetic publishes seeded random vectors and never downloads the model.
	KindSynthetic Kind = "synthetic"
)

// Limits of Recipe.ParameterCount for KindBuiltin.
const (
	MinParameterCount = 5_000
	MaxParameterCount = 200_000_000
)

// Recipe describes a run of the built-in trainers. Its JSON encoding is the recipe document of the
// genesis file. Start from DefaultRecipe.
type Recipe struct {
	Kind Kind   `json:"trainer"`
	Seed uint64 `json:"seed"`
	// ParameterCount is the requested model size. The built-in model is within 3% of it.
	ParameterCount int `json:"parameters"`
	// DirichletAlpha is the concentration of each lab's topic mixture: 0.1 is strongly non-IID, and 0 selects IID.
	DirichletAlpha float64 `json:"dirichlet_alpha"`
	// SizeSigma is the standard deviation of the logarithm of the shard sizes.
	SizeSigma float64 `json:"size_sigma"`
	// StepCount is the number of local AdamW steps per round.
	StepCount    int     `json:"steps"`
	BatchSize    int     `json:"batch_size"`
	LearningRate float64 `json:"learning_rate"`
}

// DefaultRecipe returns a recipe for a built-in model of 100,000 parameters on mildly skewed data.
func DefaultRecipe() Recipe {
	return Recipe{
		Kind: KindBuiltin, Seed: 1, ParameterCount: 100_000, DirichletAlpha: 0.5, SizeSigma: 1,
		StepCount: 16, BatchSize: 32, LearningRate: 0.003,
	}
}

// ParseRecipe decodes and validates a recipe document. Omitted keys take their defaults.
func ParseRecipe(document []byte) (Recipe, error) {
	recipe := DefaultRecipe()
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(document, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&recipe); err != nil {
		return Recipe{}, fmt.Errorf("the recipe is not a recipe of the built-in trainer: %w", err)
	}
	return recipe, recipe.Validate()
}

// Encode returns the recipe document. The recipe must be valid.
func (r Recipe) Encode() []byte {
	document, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		panic(fmt.Sprintf("encode recipe %+v: %v", r, err))
	}
	return append(document, '\n')
}

// Validate reports the first field that is out of range.
func (r Recipe) Validate() error {
	if r.Kind != KindBuiltin && r.Kind != KindSynthetic {
		return fmt.Errorf("trainer is %q, expected %q or %q", r.Kind, KindBuiltin, KindSynthetic)
	}
	minParameterCount, maxParameterCount := float64(MinParameterCount), float64(MaxParameterCount)
	if r.Kind == KindSynthetic {
		minParameterCount, maxParameterCount = 1_000, genesis.MaxParameters // It has no architecture to fit, and holds no weights.
	}
	for _, field := range []struct {
		name                    string
		value, minimum, maximum float64
	}{
		{"parameters", float64(r.ParameterCount), minParameterCount, maxParameterCount},
		{"dirichlet_alpha", r.DirichletAlpha, 0, 1e6},
		{"size_sigma", r.SizeSigma, 0, 10},
		{"steps", float64(r.StepCount), 1, 100_000},
		{"batch_size", float64(r.BatchSize), 1, 4096},
		{"learning_rate", r.LearningRate, 1e-7, 1},
	} {
		if !(field.value >= field.minimum && field.value <= field.maximum) {
			return fmt.Errorf("%s is %.10g, expected %.10g to %.10g", field.name, field.value, field.minimum, field.maximum)
		}
	}
	return nil
}

// ListTensors returns the model's tensors in parameter order.
func (r Recipe) ListTensors() []genesis.Tensor {
	if r.Kind == KindSynthetic {
		return []genesis.Tensor{{Name: "weight", Shape: []int{r.ParameterCount}}}
	}
	return chooseArchitecture(r.ParameterCount).listTensors()
}

// BuildInitialWeights returns the weights of round 0.
func (r Recipe) BuildInitialWeights() []float32 {
	if r.Kind == KindSynthetic {
		return make([]float32, r.ParameterCount)
	}
	return chooseArchitecture(r.ParameterCount).initializeWeights(r.newGenerator(streamWeights, 0, 0))
}

// randomStream separates the uses of the recipe's seed.
type randomStream uint64

const (
	streamWeights randomStream = iota
	streamLanguage
	streamShard
	streamHeldOut
	streamBatches
	streamSynthetic
)

func (r Recipe) newGenerator(stream randomStream, participant genesis.Participant, round uint64) *rand.Rand {
	// PCG streams with related seeds are correlated at first, so the seeds pass through one generator step each.
	first := rand.NewPCG(r.Seed, uint64(stream)<<32|uint64(participant)).Uint64()
	return rand.New(rand.NewPCG(first, rand.NewPCG(first, round).Uint64()))
}
