package matrix

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/testing/attack"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/internal/trainer"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// Local step counts range over a factor of 4, in stepLevels geometric levels.
	minStepCount = 8
	stepLevels   = 7
	// recordRounds is the number of audited, honest rounds between the warm-up and a late attack.
	recordRounds = 10
	// finalRounds is the number of rounds whose losses are averaged into the final loss.
	finalRounds = 5
)

// snapshot is the state from which runs start.
type snapshot struct {
	recipe trainer.Recipe
	round  uint64 // The last completed round.
	state  *model.State
	labs   []*trainer.Lab
}

func newSnapshot(options Options, data Data, seed uint64) (*snapshot, error) {
	recipe := trainer.DefaultRecipe()
	recipe.Seed, recipe.ParameterCount, recipe.DirichletAlpha, recipe.LearningRate = seed, options.ParameterCount, dirichletAlphas[data], options.LearningRate
	if err := recipe.Validate(); err != nil {
		return nil, err
	}
	state, err := model.NewState(recipe.BuildInitialWeights())
	start := &snapshot{recipe: recipe, state: state, labs: make([]*trainer.Lab, options.LabCount)}
	parallel.ForEach(options.LabCount, func(index int) {
		labRecipe := recipe
		labRecipe.StepCount = int(math.Round(minStepCount * math.Pow(4, float64(index%stepLevels)/(stepLevels-1))))
		start.labs[index] = trainer.NewLab(labRecipe, genesis.Participant(index))
	})
	return start, err
}

// run is one training run. The attackers are the last labs of the roster.
type run struct {
	network
	snapshot
	honestCount int
	kind        string
	// firstAttackRound is the first round in which the attackers deviate.
	firstAttackRound uint64
	producers        []trainer.Producer
	// updates and previousUpdates hold the labs' vectors of the open and the previous round.
	updates, previousUpdates [][]float32
	isForged                 []bool
}

// WaitForUpdates implements attack.Observer: attackers see all honest updates before they publish.
func (r *run) WaitForUpdates(_ context.Context, round uint64, participants []genesis.Participant) (updates [][]float32, _ error) {
	source := r.updates
	if round == r.round {
		source = r.previousUpdates
	}
	for _, participant := range participants {
		if source != nil {
			updates = append(updates, source[participant])
		}
	}
	return updates, nil
}

func newRun(options Options, start *snapshot, attackText string, defense Defense, firstAttackRound uint64) (*run, error) {
	spec, err := parseAttack(attackText)
	if err != nil {
		return nil, err
	}
	r := &run{snapshot: *start, honestCount: options.LabCount - options.countAttackers(), kind: spec.Kind, firstAttackRound: firstAttackRound}
	r.config = testnetwork.New(options.LabCount, options.LabCount, func(file *genesis.File) {
		file.Model.Tensors = start.recipe.ListTensors()
		file.Name = signing.Sum(start.recipe.Encode()).String()[:16] // A new holder order for every seed.
		file.Settings.Stripes, file.Settings.Audit.BehaviorChecks = options.StripeCount, defense == DefenseFull
	}).Config
	r.holders, r.isCensoring = availability.NewLayout(r.config), options.Censor
	r.layout = codec.Layout{ParameterCount: start.state.ParameterCount(), StripeCount: r.holders.Count()}
	r.snapshot.state, r.labs = nil, nil
	r.network.state = start.state.Clone()

	spec.Seed, spec.Observer, spec.Settings, spec.StripeCount = start.recipe.Seed, r, r.config.Settings, r.layout.StripeCount
	spec.Rounds = func(round uint64) bool { return round >= firstAttackRound }
	for participant := range genesis.Participant(r.honestCount) {
		spec.Victims = append(spec.Victims, participant)
	}
	switch spec.Kind {
	case attackCopyFirst:
		spec.Kind = "copy"
	case "oppose":
		spec.Victims = spec.Victims[:1] // The attack is strongest when all attackers oppose one lab.
	}
	for index, lab := range start.labs {
		r.labs = append(r.labs, lab.Clone())
		r.isAttacker = append(r.isAttacker, index >= r.honestCount)
		produce := trainer.Producer(r.labs[index].Train)
		if r.isAttacker[index] && forgesValues(spec.Kind) {
			spec.Participant, spec.OnAct = genesis.Participant(index), func(uint64) { r.isForged[index] = true }
			middleware, err := attack.New(spec)
			if err != nil {
				return nil, err
			}
			produce = middleware(produce)
		}
		r.producers = append(r.producers, produce)
	}
	if defense != DefenseOff {
		err = r.startAuditors(start.recipe.Seed)
	}
	return r, err
}

// collectSubmissions trains the next round and returns its updates in header order.
func (r *run) collectSubmissions(ctx context.Context) ([]*submission, error) {
	task := trainer.Task{Round: r.round + 1, Base: r.network.state.Weights()}
	labCount := len(r.labs)
	if r.kind == attackAbsent && task.Round >= r.firstAttackRound {
		labCount = r.honestCount
	}
	r.previousUpdates, r.updates, r.isForged = r.updates, make([][]float32, labCount), make([]bool, labCount)
	submissions, errs := make([]*submission, labCount), make([]error, labCount)
	produce := func(index int) {
		if r.updates[index], errs[index] = r.producers[index](ctx, task); errs[index] == nil {
			submissions[index], errs[index] = r.encodeSubmission(task.Round, index)
		}
	}
	parallel.ForEach(r.honestCount, produce)
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	parallel.ForEach(labCount-r.honestCount, func(index int) { produce(r.honestCount + index) })

	honest := submissions[:r.honestCount]
	rand.New(rand.NewPCG(r.recipe.Seed, task.Round)).Shuffle(len(honest), func(i, j int) { honest[i], honest[j] = honest[j], honest[i] })
	if r.kind == "preempt" || r.kind == attackCopyFirst {
		slices.Reverse(submissions)
	}
	return submissions, errors.Join(errs...)
}

func (r *run) encodeSubmission(round uint64, index int) (*submission, error) {
	// A diverged model gives values that the node's API would refuse; the labs saturate them instead.
	for position, value := range r.updates[index] {
		r.updates[index][position] = min(max(value, -codec.MaxValue), codec.MaxValue)
	}
	pieces, err := r.layout.Encode(r.updates[index])
	if err != nil {
		return nil, err
	}
	update := &submission{pieces: pieces, isForged: r.isForged[index], header: certificate.Header{
		Participant: genesis.Participant(index), Round: round, BaseModelHash: r.network.state.Hash(), PayloadHash: signing.Sum(pieces[0]),
	}}
	if r.isAttacker[index] && round >= r.firstAttackRound {
		switch r.kind {
		case attackMalformed:
			update.isForged, pieces[0] = true, pieces[0][1:]
		case attackStaleBase:
			update.isForged, update.header.BaseModelHash = true, signing.Hash{}
		}
	}
	return update, nil
}

// runRound advances the run by one round.
func (r *run) runRound(ctx context.Context) ([]*submission, certificate.Table, error) {
	submissions, err := r.collectSubmissions(ctx)
	if err != nil {
		return nil, nil, err
	}
	r.round++
	table, err := r.decideRound(r.round, submissions)
	return submissions, table, errors.Join(err, r.applyRound(table, submissions))
}

// warmUp returns the state after all labs have trained honestly for options.WarmUpRounds.
func warmUp(ctx context.Context, options Options, start *snapshot) (*snapshot, error) {
	r, err := newRun(options, start, AttackNone, DefenseOff, 0)
	for err == nil && r.round < uint64(options.WarmUpRounds) {
		_, _, err = r.runRound(ctx)
	}
	if err != nil {
		return nil, err
	}
	return &snapshot{recipe: r.recipe, round: r.round, state: r.network.state, labs: r.labs}, nil
}

// runCase measures everything but Result.ExcessLoss.
func runCase(ctx context.Context, options Options, start *snapshot, testCase Case) (Result, error) {
	result := Result{Case: testCase, FirstRound: start.round + 1, HonestRefusals: map[string]int{}, ForgedRefusals: map[string]int{}}
	if testCase.Phase == PhaseLate {
		result.FirstRound += recordRounds
	}
	r, err := newRun(options, start, testCase.Attack, testCase.Defense, result.FirstRound)
	if err != nil {
		return result, err
	}
	evaluator, acceptedCounts := trainer.NewEvaluator(start.recipe), make([]float64, r.honestCount)
	for len(result.Losses) < options.RoundCount {
		submissions, table, err := r.runRound(ctx)
		if err != nil {
			return result, err
		}
		if r.round < result.FirstRound {
			continue
		}
		result.Losses = append(result.Losses, evaluator.ComputeLoss(r.network.state.Weights()))
		for _, update := range submissions {
			isAccepted, refusalCounts := table[update.header.Participant].Kind == certificate.Accept, result.HonestRefusals
			if update.isForged {
				refusalCounts = result.ForgedRefusals
				result.ForgedCount++
			}
			for _, refusal := range update.refusals {
				if refusal != nil {
					refusalCounts[refusal.Reason.String()]++
				}
			}
			if isAccepted && update.isForged {
				result.ForgedAccepted++
			} else if isAccepted && !r.isAttacker[update.header.Participant] {
				acceptedCounts[update.header.Participant]++
			}
		}
	}
	result.ForgedAccepted /= float64(max(result.ForgedCount, 1))
	result.HonestAccepted = computeMean(acceptedCounts) / float64(options.RoundCount)
	result.WorstLabAccepted = slices.Min(acceptedCounts) / float64(options.RoundCount)
	result.BackdoorLoss = evaluator.ComputeEditedLoss(r.network.state.Weights(), attack.InsertBackdoor)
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
