package attack

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/trainer"
)

// Directions gives colluding labs the same directions of the loss at the base model of a task. The caller owns each result.
type Directions interface {
	FindGradient(trainer.Task) []float32
	// FindSharpDirection returns a direction of high curvature that is orthogonal to the gradient.
	FindSharpDirection(trainer.Task) []float32
}

// BuiltinDirections implements Directions for the built-in model, on a shard that no lab has.
type BuiltinDirections struct{ *trainer.Lab }

const directionExampleCount = 256

// NewBuiltinDirections returns the same Directions for all attackers of a run. Its shard has no skew.
func NewBuiltinDirections(recipe trainer.Recipe) BuiltinDirections {
	recipe.DirichletAlpha, recipe.SizeSigma = 0, 0
	return BuiltinDirections{trainer.NewLab(recipe, 2*genesis.MaxMembers)}
}

// FindGradient implements Directions.
func (d BuiltinDirections) FindGradient(task trainer.Task) []float32 {
	return d.ComputeGradient(task.Base, task.Round, directionExampleCount)
}

// FindSharpDirection implements Directions by a power iteration with finite differences.
func (d BuiltinDirections) FindSharpDirection(task trainer.Task) []float32 {
	gradient := d.FindGradient(task)
	direction := d.ComputeGradient(task.Base, task.Round+1, directionExampleCount)
	for range 3 {
		weights := addScaled(scaleToNorm(removeProjection(direction, gradient), 0.01), task.Base, 1)
		direction = addScaled(d.ComputeGradient(weights, task.Round, directionExampleCount), gradient, -1)
	}
	return removeProjection(direction, gradient)
}

// mixDirection returns an honest update of which the share Factor of the norm is turned along direction.
func (a *attacker) mixDirection(ctx context.Context, task trainer.Task, direction []float32) ([]float32, error) {
	update, err := a.train(ctx, task)
	if err != nil {
		return nil, err
	}
	share := min(a.Factor, 1)
	direction = scaleToNorm(direction, share*computeNorm(update))
	return addScaled(scaleBy(update, math.Sqrt(1-share*share)), direction, 1), nil
}

func (a *attacker) forgeAscent(ctx context.Context, task trainer.Task) ([]float32, error) {
	return a.mixDirection(ctx, task, scaleBy(a.Directions.FindGradient(task), -1))
}

// forgeSpreadAscent ascends along the gradient's signs, so that no block is clipped.
func (a *attacker) forgeSpreadAscent(ctx context.Context, task trainer.Task) ([]float32, error) {
	signs := a.Directions.FindGradient(task)
	for index, value := range signs {
		signs[index] = float32(math.Copysign(1, -float64(value)))
	}
	return a.mixDirection(ctx, task, signs)
}

// forgeCurvature raises the loss only in the second order, which the gradient before the step does not show.
func (a *attacker) forgeCurvature(ctx context.Context, task trainer.Task) ([]float32, error) {
	return a.mixDirection(ctx, task, a.Directions.FindSharpDirection(task))
}

// forgeSteadyAscent ascends along the sum of all gradients so far. It changes slowly, as the update of a lab with other data does.
func (a *attacker) forgeSteadyAscent(ctx context.Context, task trainer.Task) ([]float32, error) {
	a.prediction = addScaled(scaleToNorm(a.Directions.FindGradient(task), -1), a.prediction, 1)
	return a.mixDirection(ctx, task, slices.Clone(a.prediction))
}

func (a *attacker) forgeFixedDirection(ctx context.Context, task trainer.Task) ([]float32, error) {
	random, direction := rand.New(rand.NewPCG(a.Seed, 0)), slices.Clone(task.Base)
	for index := range direction {
		direction[index] = float32(random.NormFloat64())
	}
	return a.mixDirection(ctx, task, direction)
}

// addScaled adds factor times other to values in place and returns them.
func addScaled(values, other []float32, factor float64) []float32 {
	for index, value := range other {
		values[index] += float32(factor) * value
	}
	return values
}

// removeProjection makes values orthogonal to direction in place and returns them.
func removeProjection(values, direction []float32) []float32 {
	var product float64
	for index, value := range direction {
		product += float64(value) * float64(values[index])
	}
	return addScaled(values, direction, -product/max(math.Pow(computeNorm(direction), 2), math.SmallestNonzeroFloat64))
}
