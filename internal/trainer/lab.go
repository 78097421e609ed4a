package trainer

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

// Task asks for the update of one round.
type Task struct {
	Round uint64
	// Base holds the weights of the round's fragment after round Round-1. It is nil for the synthetic trainer. Producers do not modify it.
	Base []float32
	// Weights holds the whole of a LocalModel's weights, from which its steps start.
	Weights []float32
	// EditBatch, if not nil, modifies each batch before the gradient step.
	EditBatch func(batch []Example)
	// PublishTime, unless nil or zero, ends the local steps early, and may be set or decrease during them. The first step always runs.
	PublishTime *atomic.Pointer[time.Time]
}

// Producer returns a pseudo-gradient (base minus trained weights) of the round's fragment, which the caller then owns.
type Producer func(ctx context.Context, task Task) ([]float32, error)

// Middleware wraps a Producer.
type Middleware func(next Producer) Producer

// AdamW hyperparameters.
const (
	firstMomentDecay  = 0.9
	secondMomentDecay = 0.99
	adamEpsilon       = 1e-8
	weightDecay       = 0.01
	// referenceWidth is the hidden width up to which Recipe.LearningRate applies unscaled.
	referenceWidth = 128
)

// Lab trains the built-in model on one participant's shard. Its AdamW state carries across rounds.
type Lab struct {
	// TrainingLoss is the mean batch loss of the last call of Train, and StepCount its number of steps.
	TrainingLoss float64
	StepCount    int
	// Gradients has the first gradient of each call of Train.
	Gradients Gradients

	recipe                    Recipe
	participant               genesis.Participant
	shard                     []Example
	network                   network
	firstMoment, secondMoment []float32
	stepCount                 int
}

// NewLab generates the shard of participant.
func NewLab(recipe Recipe, participant genesis.Participant) *Lab {
	architecture := chooseArchitecture(recipe.ParameterCount)
	return &Lab{
		recipe: recipe, participant: participant, shard: generateShard(recipe, participant),
		network:      network{architecture: architecture},
		firstMoment:  make([]float32, architecture.countParameters()),
		secondMoment: make([]float32, architecture.countParameters()),
	}
}

// AddShard adds the shard of participant to the lab's data.
func (l *Lab) AddShard(participant genesis.Participant) {
	l.shard = slices.Concat(l.shard, generateShard(l.recipe, participant))
}

// Clone returns an independent Lab in the same state.
func (l *Lab) Clone() *Lab {
	clone := *l
	clone.network = network{architecture: l.network.architecture}
	clone.firstMoment, clone.secondMoment = slices.Clone(l.firstMoment), slices.Clone(l.secondMoment)
	return &clone
}

// buildReport describes the last call of Train. An example predicts one token.
func (l *Lab) buildReport() certificate.Report {
	report := certificate.Report{TokenCount: uint64(l.StepCount * l.recipe.BatchSize), TrainingLoss: l.TrainingLoss}
	if report.Validate() != nil {
		report.TrainingLoss = 0
	}
	return report
}

// Train is a Producer that runs the recipe's local steps from task.Base, for a model of one fragment.
func (l *Lab) Train(ctx context.Context, task Task) ([]float32, error) {
	random := l.recipe.newGenerator(streamBatches, l.participant, task.Round)
	weights, gradient := slices.Clone(task.Base), make([]float32, len(task.Base))
	batch := make([]Example, l.recipe.BatchSize)
	lossSum, startTime := 0.0, time.Now()
	for stepCount := 1; stepCount <= l.recipe.StepCount; stepCount++ {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		l.drawBatch(random, batch)
		if task.EditBatch != nil {
			task.EditBatch(batch)
		}
		lossSum += l.network.computeGradient(weights, batch, gradient)
		if stepCount == 1 {
			l.Gradients.Record(task.Round, slices.Clone(gradient))
		}
		l.applyAdamStep(weights, gradient)
		l.TrainingLoss, l.StepCount = lossSum/float64(stepCount), stepCount
		stepDuration := time.Since(startTime) / time.Duration(stepCount)
		if task.PublishTime != nil && !task.PublishTime.Load().IsZero() && time.Until(*task.PublishTime.Load()) < stepDuration {
			break
		}
	}
	for index, base := range task.Base {
		weights[index] = base - weights[index]
	}
	return weights, nil
}

func (l *Lab) drawBatch(random *rand.Rand, batch []Example) {
	for index := range batch {
		batch[index] = l.shard[random.IntN(len(l.shard))]
	}
}

func (l *Lab) applyAdamStep(weights, gradient []float32) {
	l.stepCount++
	// An Adam step moves a neuron's input in proportion to its fan-in, so wide models need a lower rate.
	rate := l.recipe.LearningRate * min(1, referenceWidth/float64(l.network.widths[1]))
	steps := float64(l.stepCount)
	stepSize := float32(rate * math.Sqrt(1-math.Pow(secondMomentDecay, steps)) / (1 - math.Pow(firstMomentDecay, steps)))
	retention := float32(1 - rate*weightDecay)
	weights, firstMoment, secondMoment := weights[:len(gradient)], l.firstMoment[:len(gradient)], l.secondMoment[:len(gradient)]
	for index, value := range gradient {
		// The offsets keep the moments of inactive neurons out of the subnormal range, which is slow.
		first := firstMomentDecay*firstMoment[index] + (1-firstMomentDecay)*value + 1e-25
		second := secondMomentDecay*secondMoment[index] + (1-secondMomentDecay)*value*value + 1e-25
		firstMoment[index], secondMoment[index] = first, second
		weights[index] = retention*weights[index] - stepSize*first/(float32(math.Sqrt(float64(second)))+adamEpsilon)
	}
}

// Evaluator computes the held-out loss of the built-in model. It is not safe for concurrent use.
type Evaluator struct {
	network network
	heldOut []Example
}

// NewEvaluator generates the held-out set of recipe. Large models use a prefix of it, to bound the time.
func NewEvaluator(recipe Recipe) *Evaluator {
	heldOut := generateHeldOut(recipe)
	exampleCount := min(len(heldOut), max(512, 1_000_000_000/recipe.ParameterCount))
	return &Evaluator{network{architecture: chooseArchitecture(recipe.ParameterCount)}, heldOut[:exampleCount]}
}

// ComputeLoss returns the mean cross-entropy of weights on the held-out set, in nats.
func (e *Evaluator) ComputeLoss(weights []float32) float64 { return e.ComputeEditedLoss(weights, nil) }

// ComputeEditedLoss is ComputeLoss on a copy of the held-out set that editBatch, if not nil, has modified.
func (e *Evaluator) ComputeEditedLoss(weights []float32, editBatch func([]Example)) float64 {
	total := 0.0
	for batch := range slices.Chunk(e.heldOut, 64) {
		if editBatch != nil {
			batch = slices.Clone(batch)
			editBatch(batch)
		}
		total += e.network.computeLoss(weights, batch) * float64(len(batch))
	}
	return total / float64(len(e.heldOut))
}
