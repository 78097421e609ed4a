package genesis

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/signing"
)

// MaxParameters bounds the size of a model.
const MaxParameters = 1 << 33

// CheckParameterCount returns an error that names the limit if count is above it.
func CheckParameterCount(count int64) error {
	if count > MaxParameters {
		return fmt.Errorf("the model has %d parameters, and a network carries at most %d; train a smaller model, or adapters", count, int64(MaxParameters))
	}
	return nil
}

// TensorKind says how a round advances a tensor.
type TensorKind string

const (
	// Trained tensors follow the outer optimizer.
	Trained TensorKind = ""
	// Averaged tensors, such as running statistics, follow the mean of the labs' values.
	Averaged TensorKind = "averaged"
	// Frozen tensors never change.
	Frozen TensorKind = "frozen"
)

// Tensor is one named array of the model.
type Tensor struct {
	Name  string     `toml:"name" json:"name"`
	Shape []int      `toml:"shape" json:"shape"`
	Kind  TensorKind `toml:"kind,omitempty" json:"kind,omitempty"`
}

// ElementCount returns the product of the shape.
func (t Tensor) ElementCount() int {
	count := 1
	for _, dimension := range t.Shape {
		count *= dimension
	}
	return count
}

// Model commits to what the labs train.
type Model struct {
	// InitialHash is the model hash of round 0.
	InitialHash signing.Hash `toml:"initial_hash" json:"initial_hash"`
	// InitialFormat is 1 if model 0 is a checkpoint of protocol version 1, which round 1 migrates. It is 0 for the format of the settings.
	InitialFormat int `toml:"initial_format,omitempty" json:"initial_format,omitempty"`
	// RecipeHash and RecipeBytes are the SHA-256 digest and length of the recipe
	// document (architecture, tokenizer hash, inner schedule).
	RecipeHash  signing.Hash `toml:"recipe_hash" json:"recipe_hash"`
	RecipeBytes int          `toml:"recipe_bytes" json:"recipe_bytes"`
	// Tensors are concatenated in this order, each row-major, into one parameter vector.
	Tensors []Tensor `toml:"tensors,inline,multiline" json:"tensors"`
}

// MaxRecipeBytes bounds Model.RecipeBytes.
const MaxRecipeBytes = 1 << 20

// ParameterCount returns the length of the parameter vector.
func (m Model) ParameterCount() int {
	count := 0
	for _, tensor := range m.Tensors {
		count += tensor.ElementCount()
	}
	return count
}

// Validate checks the tensor list and the recipe size.
func (m Model) Validate() error {
	if len(m.Tensors) == 0 {
		return errors.New("model has no tensors")
	}
	names := make(map[string]bool, len(m.Tensors))
	var parameterCount int64
	for _, tensor := range m.Tensors {
		if tensor.Name == "" || names[tensor.Name] {
			return fmt.Errorf("tensor name %q is empty or repeated", tensor.Name)
		}
		names[tensor.Name] = true
		if kinds := []TensorKind{Trained, Averaged, Frozen}; !slices.Contains(kinds, tensor.Kind) {
			return fmt.Errorf("tensor %q has kind %q, expected one of %q", tensor.Name, tensor.Kind, kinds)
		}
		elementCount := int64(1)
		for _, dimension := range tensor.Shape {
			if dimension < 1 || int64(dimension) > MaxParameters/elementCount {
				return fmt.Errorf("tensor %q has shape %v, expected 1 to %d elements", tensor.Name, tensor.Shape, int64(MaxParameters))
			}
			elementCount *= int64(dimension)
		}
		parameterCount += elementCount
	}
	return errors.Join(
		CheckParameterCount(parameterCount),
		checkRange("initial_format", m.InitialFormat, 0, 1),
		checkRange("recipe_bytes", m.RecipeBytes, 0, MaxRecipeBytes),
	)
}
