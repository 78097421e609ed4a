package genesis

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/signing"
)

// MaxParameters bounds the size of a model.
const MaxParameters = 1 << 40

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
	// Alias is a second name of the tensor Target, as of a tied embedding. It has the shape of that tensor.
	Alias TensorKind = "alias"
	// Local tensors, such as a pruning mask, are each lab's own. They have no shape.
	Local TensorKind = "local"
)

// Tensor is one named array of the model.
type Tensor struct {
	Name  string     `toml:"name" json:"name"`
	Shape []int      `toml:"shape" json:"shape"`
	Kind  TensorKind `toml:"kind,omitempty" json:"kind,omitempty"`
	// Target is set for, and only for, an Alias.
	Target string `toml:"target,omitempty" json:"target,omitempty"`
}

// HasValues reports whether t is part of the parameter vector, and so of updates, weights and checkpoints.
func (t Tensor) HasValues() bool { return t.Kind != Alias && t.Kind != Local }

// ElementCount returns the number of values that t has in the parameter vector: the product of the shape, or 0.
func (t Tensor) ElementCount() int {
	if !t.HasValues() {
		return 0
	}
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
	// InitialFragmentHashes give InitialHash. A model of one fragment has none.
	InitialFragmentHashes []signing.Hash `toml:"initial_fragment_hashes,omitempty,multiline" json:"initial_fragment_hashes,omitempty"`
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
	if !slices.ContainsFunc(m.Tensors, Tensor.HasValues) {
		return errors.New("model has no tensors")
	}
	tensorsByName := make(map[string]Tensor, len(m.Tensors))
	for _, tensor := range m.Tensors {
		if _, isRepeated := tensorsByName[tensor.Name]; tensor.Name == "" || isRepeated {
			return fmt.Errorf("tensor name %q is empty or repeated", tensor.Name)
		}
		tensorsByName[tensor.Name] = tensor
	}
	var parameterCount int64
	for _, tensor := range m.Tensors {
		if err := tensor.validateKind(tensorsByName); err != nil {
			return err
		}
		elementCount := int64(1)
		for _, dimension := range tensor.Shape {
			if dimension < 1 || int64(dimension) > MaxParameters/elementCount {
				return fmt.Errorf("tensor %q has shape %v, expected 1 to %d elements", tensor.Name, tensor.Shape, int64(MaxParameters))
			}
			elementCount *= int64(dimension)
		}
		parameterCount += int64(tensor.ElementCount())
	}
	return errors.Join(
		CheckParameterCount(parameterCount),
		checkRange("initial_format", m.InitialFormat, 0, 1),
		checkRange("recipe_bytes", m.RecipeBytes, 0, MaxRecipeBytes),
	)
}

func (t Tensor) validateKind(tensorsByName map[string]Tensor) error {
	kinds := []TensorKind{Trained, Averaged, Frozen, Alias, Local}
	switch target, found := tensorsByName[t.Target]; {
	case !slices.Contains(kinds, t.Kind):
		return fmt.Errorf("tensor %q has kind %q, expected one of %q", t.Name, t.Kind, kinds)
	case t.Kind != Alias && t.Target != "":
		return fmt.Errorf("tensor %q has target %q, but is not an alias", t.Name, t.Target)
	case t.Kind == Local && len(t.Shape) > 0:
		return fmt.Errorf("local tensor %q has shape %v, expected []", t.Name, t.Shape)
	case t.Kind == Alias && !(found && target.HasValues()):
		return fmt.Errorf("alias %q has target %q, expected a trained, averaged or frozen tensor of the model", t.Name, t.Target)
	case t.Kind == Alias && !slices.Equal(t.Shape, target.Shape):
		return fmt.Errorf("alias %q has shape %v, but its target %q has shape %v", t.Name, t.Shape, t.Target, target.Shape)
	}
	return nil
}
