package worker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/testing/attack"
	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/trainer"
)

// retryWindow is how long after a restart a lab publishes without its scheduled delay.
const retryWindow = time.Second

// BuildRecipe returns the recipe of the scenario's trainers. An external
// trainer gets that of the built-in model.
func BuildRecipe(s *scenario.Scenario) trainer.Recipe {
	recipe := trainer.DefaultRecipe()
	if s.Model.Trainer == scenario.TrainerSynthetic {
		recipe.Kind = trainer.KindSynthetic
	}
	recipe.Seed, recipe.ParameterCount = s.Seed, s.Model.Parameters
	recipe.DirichletAlpha, recipe.SizeSigma = s.Data.DirichletAlpha, s.Data.SizeSigma
	return recipe
}

// CheckScenario returns an error if the scenario's trainer cannot run one of its adversaries.
func CheckScenario(s *scenario.Scenario) error {
	for _, adversary := range s.Adversaries {
		if s.Model.Trainer == scenario.TrainerSynthetic && slices.Contains(attack.ListKinds(), adversary.Kind) && attack.NeedsRealModel(adversary.Kind) {
			return fmt.Errorf(`adversary %q needs model.trainer = "builtin"`, adversary.Kind)
		}
	}
	return nil
}

// runTrainer publishes the lab's updates through the node's HTTP API.
func (w *worker) runTrainer(ctx context.Context, apiURL string) error {
	if w.scenario.HasExternalTrainer(w.Node) || (genesis.Resources{Weight: w.scenario.GetNodeSettings(w.Node).Weight}).GetWeight() == 0 {
		return nil
	}
	client, err := api.NewClient(api.ClientOptions{URL: apiURL, Token: w.token})
	if err != nil {
		return err
	}
	defer client.Close()
	options := trainer.Options{
		Recipe: BuildRecipe(w.scenario), Tensors: w.genesis.Model.Tensors, Participant: genesis.Participant(w.Node),
		LastRound: w.scenario.Rounds, Logger: w.logger,
		ReportValidationLoss: w.Node == 0 && w.scenario.Model.Trainer == scenario.TrainerBuiltin,
		Hooks:                trainer.Hooks{SetWaiting: w.reportWaiting, BeforePublish: w.waitForPublishTime, AfterPublish: w.reportRefusal},
	}
	if w.IsTwin {
		// Another shard makes the twin's updates differ from the original's.
		options.Participant += genesis.MaxMembers
	}
	if options.Middleware, err = w.buildAttacks(options.Recipe); err != nil {
		return err
	}
	if err := trainer.Run(ctx, client, options); !errors.Is(err, trainer.ErrRemoved) && !errors.Is(err, trainer.ErrVotingOnly) {
		return err
	}
	return nil // The node of a removed or voting-only lab keeps running.
}

// buildAttacks returns the lab's attacks on its update, or nil if it has none. Each fragment has its own attackers.
func (w *worker) buildAttacks(recipe trainer.Recipe) (trainer.Middleware, error) {
	var middlewares [][]trainer.Middleware
	for index := range w.genesis.Settings.GetFragmentCount() {
		attacks, err := w.listFragmentAttacks(recipe, index)
		if attacks == nil {
			return nil, err
		}
		middlewares = append(middlewares, attacks)
	}
	return func(next trainer.Producer) trainer.Producer {
		producers := slices.Repeat([]trainer.Producer{next}, len(middlewares))
		for index, attacks := range middlewares {
			for _, middleware := range attacks {
				producers[index] = middleware(producers[index])
			}
		}
		return func(ctx context.Context, task trainer.Task) ([]float32, error) {
			return producers[w.genesis.FragmentIndex(task.Round)](ctx, task)
		}
	}, nil
}

func (w *worker) listFragmentAttacks(recipe trainer.Recipe, fragment int) (middlewares []trainer.Middleware, _ error) {
	if w.isRestart {
		middlewares = append(middlewares, perturbUpdate)
	}
	for index, adversary := range w.scenario.Adversaries {
		if !adversary.Nodes.Contains(w.Node) || !slices.Contains(attack.ListKinds(), adversary.Kind) {
			continue
		}
		spec := attack.Spec{
			Kind: adversary.Kind, Participant: genesis.Participant(w.Node), Seed: w.scenario.Seed, Rounds: adversary.Rounds.ContainsRound,
			Factor: adversary.Factor, Noise: adversary.Noise, AgeRounds: int(adversary.AgeRounds),
			Settings: w.genesis.Settings, Layout: availability.GetCodecLayout(w.genesis, uint64(fragment)),
			Victims: w.listObservedLabs(&adversary), Observer: fragmentObserver{w, fragment},
			OnAct: func(round uint64) { w.reportAttack(index, round) },
		}
		if attack.NeedsRealModel(spec.Kind) {
			spec.Directions = fragmentDirections{attack.NewBuiltinDirections(recipe), w.genesis.Fragments()[fragment]}
		}
		middleware, err := attack.New(spec)
		if err != nil {
			return nil, fmt.Errorf("adversary %d: %w", index+1, err)
		}
		middlewares = append(middlewares, middleware)
	}
	return middlewares, nil
}

// fragmentDirections implements attack.Directions for one fragment, from those at the lab's local weights.
type fragmentDirections struct {
	whole    attack.Directions
	fragment genesis.Fragment
}

func (d fragmentDirections) FindGradient(task trainer.Task) []float32 {
	task.Base = task.Weights
	return trainer.GatherFragment(d.fragment, d.whole.FindGradient(task))
}

func (d fragmentDirections) FindSharpDirection(task trainer.Task) []float32 {
	task.Base = task.Weights
	return trainer.GatherFragment(d.fragment, d.whole.FindSharpDirection(task))
}

// perturbUpdate flips random signs in the first block. The trainers are seeded,
// so a restarted node that wrongly signed again would otherwise repeat its header exactly.
func perturbUpdate(next trainer.Producer) trainer.Producer {
	return func(ctx context.Context, task trainer.Task) ([]float32, error) {
		update, err := next(ctx, task)
		for index := range update[:min(len(update), codec.BlockSize)] {
			update[index] *= float32(2*rand.IntN(2) - 1)
		}
		return update, err
	}
}

// waitForPublishTime blocks until the scenario lets the lab publish in round,
// or the round is over. It returns false if the lab skips the round.
func (w *worker) waitForPublishTime(ctx context.Context, round uint64) bool {
	schedule := w.scenario.GetPublishTime(w.Node, round)
	if schedule.Skip {
		return false
	}
	w.reportEntry(history.Entry{Kind: history.KindTrained, Round: round})
	if w.isRestart && time.Since(w.startTime) < retryWindow {
		// A trainer that outlives its node retries at once, before peers can tell the node what it has signed.
		schedule.Delay = 0
	}
	lateIndex, isLate := w.attacks.FindAttack(round, scenario.AdversaryLate)
	if !isLate && schedule == (scenario.PublishTime{}) {
		return true
	}
	running := w.node.Load()
	roundContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_ = running.WaitForModel(roundContext, round)
		cancel()
	}()
	switch {
	case isLate:
		waitForDeadline(roundContext, running, func(node.Status) time.Duration { return 0 })
		parallel.Sleep(roundContext, w.scenario.GetLateDelay())
		w.reportAttack(lateIndex, round)
	case schedule.IsAdvised:
		reportAdvice := sync.OnceFunc(func() { w.reportEntry(history.Entry{Kind: history.KindAdvice, Round: round}) })
		waitForDeadline(roundContext, running, func(status node.Status) time.Duration {
			if history.HasAdvice(status, round) {
				reportAdvice()
			}
			return status.PublishLead
		})
		parallel.Sleep(roundContext, schedule.Delay)
	case schedule.BeforeDeadline != 0:
		waitForDeadline(roundContext, running, func(node.Status) time.Duration { return schedule.BeforeDeadline })
		parallel.Sleep(roundContext, schedule.Delay)
	default:
		parallel.Sleep(roundContext, schedule.Delay-time.Since(getOpenTime(running, round)))
	}
	return ctx.Err() == nil
}

// waitForDeadline blocks until the node's deadline is at most the result of getMargin away.
func waitForDeadline(ctx context.Context, running *node.Node, getMargin func(node.Status) time.Duration) {
	// The deadline and the advice both move during a round.
	for ctx.Err() == nil {
		status := running.GetStatus()
		remaining := status.TimeToDeadline - getMargin(status)
		if !slices.ContainsFunc(running.GetTimelines(), func(timeline node.Timeline) bool { return timeline.Round == status.Round && !timeline.Open.IsZero() }) {
			// A starting node reports no deadline.
			remaining = 100 * time.Millisecond
		} else if remaining <= 0 {
			return
		}
		parallel.Sleep(ctx, min(remaining, time.Second))
	}
}

func getOpenTime(running *node.Node, round uint64) time.Time {
	for _, timeline := range running.GetTimelines() {
		if timeline.Round == round && !timeline.Open.IsZero() {
			return timeline.Open
		}
	}
	return time.Now()
}

func (w *worker) reportWaiting(isWaiting bool) {
	kind := history.KindTraining
	if isWaiting {
		kind = history.KindWaiting
	}
	w.reportEntry(history.Entry{Kind: kind})
}

func (w *worker) reportRefusal(round uint64, err error) {
	if apiError, isAPIError := errors.AsType[*api.Error](err); isAPIError && apiError.Code != api.CodeUnavailable {
		w.reportEntry(history.Entry{Kind: history.KindRefusal, Round: round, Error: apiError.Code})
	}
}
