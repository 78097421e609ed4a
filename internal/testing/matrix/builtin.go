package matrix

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/testing/attack"
	"github.com/jinhollow/jinhollow/internal/trainer"
	"github.com/jinhollow/jinhollow/internal/weighted"
)

const (
	// Local step counts range over a factor of 4, in stepLevels geometric levels.
	minStepCount = 8
	maxStepCount = 4 * minStepCount
	stepLevels   = 7
	// weightPerStep lets many attackers share a third of the weight with little rounding.
	weightPerStep = 4
	// recordRounds is the number of audited, honest rounds between the warm-up and a late attack.
	recordRounds = 10
	// finalRounds is the number of rounds whose losses are averaged into the final loss.
	finalRounds = 5
	// unjudgedRounds is the number of rounds of an attack before its credit counts.
	unjudgedRounds = 4
)

// snapshot is a state of the built-in model and its labs from which runs start.
type snapshot struct {
	recipe trainer.Recipe
	labs   []*trainer.Lab
	round  uint64         // The last completed round.
	states []*model.State // By fragment. Nil at round 0.
}

// builtinRun is a run whose labs train the built-in model.
type builtinRun struct {
	*run
	labs      []*trainer.Lab
	batchSize int
}

// planLabs returns each lab's steps per cycle, and its weight if o.IsWeighted.
func (o Options) planLabs() (stepCounts, weights []int) {
	if o.LabWeights != nil {
		for _, weight := range o.LabWeights {
			stepCounts = append(stepCounts, minStepCount*weight/slices.Min(o.LabWeights))
		}
		return stepCounts, o.LabWeights
	}
	for index := range o.LabCount {
		stepCounts = append(stepCounts, int(math.Round(minStepCount*math.Pow(4, float64(index%stepLevels)/(stepLevels-1)))))
	}
	if !o.IsWeighted {
		return stepCounts, nil
	}
	honestCount := o.LabCount - o.countAttackers()
	for _, stepCount := range stepCounts[:honestCount] {
		weights = append(weights, weightPerStep*stepCount)
	}
	attackerWeight := min((weighted.Sum(weights)-1)/2/max(o.countAttackers(), 1), genesis.MaxWeight)
	for index := honestCount; index < o.LabCount; index++ {
		weights = append(weights, attackerWeight)
		stepCounts[index] = max(int(math.Round(float64(attackerWeight)/weightPerStep/o.Overstatement)), 1)
	}
	return stepCounts, weights
}

func newSnapshot(options Options, data Data, seed uint64) (*snapshot, error) {
	recipe := trainer.DefaultRecipe()
	recipe.Seed, recipe.ParameterCount = seed, options.ParameterCount
	recipe.DirichletAlpha, recipe.LearningRate = dirichletAlphas[data], options.LearningRate
	if err := recipe.Validate(); err != nil {
		return nil, err
	}
	start := &snapshot{recipe: recipe, labs: make([]*trainer.Lab, options.LabCount)}
	stepCounts, _ := options.planLabs()
	parallel.ForEach(options.LabCount, func(index int) {
		labRecipe := recipe
		labRecipe.StepCount = max(stepCounts[index]/options.getFragmentCount(), 1)
		start.labs[index] = trainer.NewLab(labRecipe, genesis.Participant(index))
		// An attacker with the compute of several average labs also has their data. Otherwise it would harm the model by overfitting alone.
		for extra := 1; options.IsWeighted && stepCounts[index] > maxStepCount && extra < stepCounts[index]*options.LabCount/weighted.Sum(stepCounts); extra++ {
			start.labs[index].AddShard(genesis.Participant(index + extra*options.LabCount))
		}
	})
	return start, nil
}

func (s *snapshot) startRun(options Options, testCase Case, firstAttackCycle uint64) (*builtinRun, error) {
	settings := map[string]any{"stripes": options.StripeCount, "fragment_count": options.getFragmentCount()}
	if options.UpdateBits != 0 {
		settings["update_bits"] = options.UpdateBits
	}
	if options.ResultBits != 0 {
		settings["result_bits"] = options.ResultBits
	}
	_, weights := options.planLabs()
	attackRun, err := newRun(networkOptions{
		Tensors: s.recipe.ListTensors(), Weights: s.recipe.BuildInitialWeights(), LabCount: options.LabCount, Seed: s.recipe.Seed,
		FullNodeCount: options.FullNodeCount, AttackerCount: options.countAttackers(), Censor: options.Censor,
		Defense: testCase.Defense, Settings: settings, LabWeights: weights,
		Scoring: options.Scoring, Directions: attack.NewBuiltinDirections(s.recipe),
	}, testCase.Attack, firstAttackCycle)
	if err != nil {
		return nil, err
	}
	r := &builtinRun{run: attackRun, batchSize: s.recipe.BatchSize}
	for _, lab := range s.labs {
		r.labs = append(r.labs, lab.Clone())
	}
	r.round = s.round
	for index, state := range s.states {
		r.fragments[index].state = state.Clone()
	}
	return r, nil
}

// trainRound advances the run by one round.
func (r *builtinRun) trainRound(ctx context.Context) ([]outcome, error) {
	batchEdits := map[string]func([]trainer.Example){"label_flip": attack.FlipLabels, "backdoor": attack.PoisonBatch}
	kinds := r.listKinds()
	updates, errs := make([][]float32, len(r.labs)), make([]error, len(r.labs))
	parallel.ForEach(len(r.labs), func(lab int) {
		base := r.getLocalWeights(lab)
		updates[lab], errs[lab] = r.labs[lab].Train(ctx, trainer.Task{Round: r.round + 1, Base: base, EditBatch: batchEdits[kinds[lab]]})
		r.recordGradient(lab, r.labs[lab].ComputeGradient(base, r.round+1, r.batchSize))
	})
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	return r.runRound(ctx, updates)
}

// warmUp returns the state after all labs have trained honestly for options.WarmUpRounds.
func warmUp(ctx context.Context, options Options, start *snapshot) (*snapshot, error) {
	r, err := start.startRun(options, Case{Attack: AttackNone, Defense: DefenseOff}, 0)
	for err == nil && r.round < uint64(options.WarmUpRounds*options.getFragmentCount()) {
		_, err = r.trainRound(ctx)
	}
	if err != nil {
		return nil, err
	}
	warm := &snapshot{recipe: start.recipe, labs: r.labs, round: r.round}
	for _, f := range r.fragments {
		warm.states = append(warm.states, f.state)
	}
	return warm, nil
}

// runCase measures everything but Result.ExcessLoss.
func runCase(ctx context.Context, options Options, start *snapshot, testCase Case) (Result, error) {
	fragmentCount := options.getFragmentCount()
	result := Result{Case: testCase, FirstRound: start.round/uint64(fragmentCount) + 1, HonestRefusals: map[string]int{}, ForgedRefusals: map[string]int{}}
	if testCase.Phase == PhaseLate {
		result.FirstRound += recordRounds
	}
	if testCase.Attack == attackAbsent {
		options.Scoring = ScoringOff // What the scores cost the honest labs counts as excess loss.
	}
	r, err := start.startRun(options, testCase, result.FirstRound)
	if err != nil {
		return result, err
	}
	evaluator, acceptedCounts := trainer.NewEvaluator(start.recipe), make([]float64, r.honestCount)
	paidCounts, judgedCount := make([]float64, r.honestCount), 0
	for len(result.Losses) < options.RoundCount {
		outcomes, err := r.trainRound(ctx)
		if err != nil {
			return result, err
		}
		if r.getCycle(r.round) < result.FirstRound {
			continue
		}
		if r.round%uint64(fragmentCount) == 0 {
			result.Losses = append(result.Losses, evaluator.ComputeLoss(r.getWeights()))
		}
		result.Contributions = append(result.Contributions, r.contributions)
		for lab, outcome := range outcomes {
			isJudged := r.isForged[lab] && r.getCycle(r.round) >= result.FirstRound+unjudgedRounds
			if isJudged {
				judgedCount++
			}
			if outcome.Paid && isJudged {
				result.ForgedPaid++
			} else if outcome.Paid && lab < r.honestCount {
				paidCounts[lab]++
			}
			refusalCounts := result.HonestRefusals
			if r.isForged[lab] {
				refusalCounts = result.ForgedRefusals
				result.ForgedCount++
			}
			for reason, count := range outcome.Refusals {
				refusalCounts[reason] += count
			}
			if outcome.Accepted && r.isForged[lab] {
				result.ForgedAccepted++
			} else if outcome.Accepted && lab < r.honestCount {
				acceptedCounts[lab]++
			}
		}
	}
	result.ForgedAccepted /= float64(max(result.ForgedCount, 1))
	result.ForgedPaid /= float64(max(judgedCount, 1))
	result.WorstLabPaid = slices.Min(paidCounts) / float64(len(result.Contributions))
	result.HonestAccepted = computeMean(acceptedCounts) / float64(len(result.Contributions))
	result.WorstLabAccepted = slices.Min(acceptedCounts) / float64(len(result.Contributions))
	result.BackdoorLoss = evaluator.ComputeEditedLoss(r.getWeights(), attack.InsertBackdoor)
	return result, nil
}

func computeMean(values []float64) float64 {
	sum := 0.0
	for _, value := range values {
		sum += value
	}
	return sum / float64(len(values))
}

func (r Result) computeFinalLoss() float64 {
	return computeMean(r.Losses[max(0, len(r.Losses)-finalRounds):])
}
