// Package attack implements the adversaries that falsify a lab's update. Each is a trainer.Middleware,
// used by localnet and by the attack matrix. docs/internals/scenarios.md defines them.
package attack

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/trainer"
)

// Observer gives attackers the honest updates whose seal keys have been revealed.
type Observer interface {
	// ReadUpdates returns those updates of participants in round that are readable now. The caller does not modify them.
	ReadUpdates(ctx context.Context, round uint64, participants []genesis.Participant) ([][]float32, error)
}

// Spec configures one attacking lab.
type Spec struct {
	Kind        string
	Participant genesis.Participant
	Seed        uint64
	// Rounds reports whether the lab attacks in a round; otherwise it is honest. Nil selects all rounds.
	Rounds func(round uint64) bool
	// Factor is the strength of the attack. Zero selects the kind's default.
	Factor float64
	// Noise is the norm of the Gaussian noise that disguises the forged update, relative to its norm.
	Noise float64
	// SteadySpans, if not nil, are the parameters of the signature. The lab gives them nearly the same signs in every round,
	// as one with another language does.
	SteadySpans []codec.Span
	// SteadyRounds, if above 1, takes those signs from a moving average of that many forged updates. Otherwise they take a random walk.
	SteadyRounds int
	// AgeRounds is the age of a replayed update. Zero selects 1.
	AgeRounds int
	// Victims are the honest labs that the attacker observes through Observer.
	Victims  []genesis.Participant
	Observer Observer
	// Directions is nil for the synthetic trainer.
	Directions Directions
	// Settings and Layout are the network's.
	Settings genesis.Settings
	Layout   codec.Layout
	// OnAct, if not nil, is called for each forged update.
	OnAct func(round uint64)
}

// attacker is the state of one attacking lab.
type attacker struct {
	Spec
	random *rand.Rand
	train  trainer.Producer
	// sources holds, oldest first, the last AgeRounds updates before their disguise. Only the replays use it.
	sources   [][]float32
	aggregate aggregateTracker
	// prediction is preempt's weighted sum of the victim's earlier updates, or steady_ascent's direction.
	prediction []float32
	// average is the moving average of smoothed_mix and trend_flip.
	average []float32
	// steadySigns has values with the last forged signs of SteadySpans.
	steadySigns []float32
}

// kind describes one attack. forge returns nil if the attack is impossible in this round.
type kind struct {
	forge          func(*attacker, context.Context, trainer.Task) ([]float32, error)
	defaultFactor  float64
	needsVictims   bool
	needsRealModel bool
}

var kinds = map[string]kind{
	"scale":            {forge: (*attacker).forgeScaled, defaultFactor: 50},
	"sign_flip":        {forge: (*attacker).forgeSignFlip, defaultFactor: 1},
	"ascent":           {forge: (*attacker).forgeAscent, defaultFactor: 0.3, needsRealModel: true},
	"spread_ascent":    {forge: (*attacker).forgeSpreadAscent, defaultFactor: 0.45, needsRealModel: true},
	"steady_ascent":    {forge: (*attacker).forgeSteadyAscent, defaultFactor: 1, needsRealModel: true},
	"curvature":        {forge: (*attacker).forgeCurvature, defaultFactor: 1, needsRealModel: true},
	"fixed_direction":  {forge: (*attacker).forgeFixedDirection, defaultFactor: 1, needsRealModel: true},
	"decoy":            {forge: (*attacker).forgeDecoy, defaultFactor: 6},
	"zero":             {forge: (*attacker).forgeScaled},
	"noise":            {forge: (*attacker).forgeNoise, defaultFactor: 1},
	"label_flip":       {forge: (*attacker).forgeLabelFlip, defaultFactor: 1, needsRealModel: true},
	"backdoor":         {forge: (*attacker).forgeBackdoor, defaultFactor: 1, needsRealModel: true},
	"replay":           {forge: (*attacker).forgeReplay, defaultFactor: 1},
	"replay_aggregate": {forge: (*attacker).forgeAggregateReplay, defaultFactor: 1, needsRealModel: true},
	"copy":             {forge: (*attacker).forgeCopy, defaultFactor: 1, needsVictims: true},
	"mix":              {forge: (*attacker).forgeMixture, defaultFactor: 4, needsVictims: true},
	"partial_replay":   {forge: (*attacker).forgePartialReplay, defaultFactor: 0.3},
	"borderline":       {forge: (*attacker).forgeBorderline, defaultFactor: 0.2},
	"oppose":           {forge: (*attacker).forgeOpposition, defaultFactor: 0.5, needsVictims: true},
	"oppose_mean":      {forge: (*attacker).forgeMeanOpposition, defaultFactor: 0.6, needsVictims: true},
	"preempt":          {forge: (*attacker).forgePrediction, defaultFactor: 1, needsVictims: true},
	"alie":             {forge: (*attacker).forgeALIE, defaultFactor: 1.5, needsVictims: true},
	"inner_product":    {forge: (*attacker).forgeInnerProduct, defaultFactor: 1, needsVictims: true},
	"stripe_poison":    {forge: (*attacker).forgeStripePoison, defaultFactor: 10, needsVictims: true},
	"smoothed_mix":     {forge: (*attacker).forgeSmoothedMixture, defaultFactor: 6, needsVictims: true},
	"trend_flip":       {forge: (*attacker).forgeTrendFlip, defaultFactor: 2},
	"block_poison":     {forge: (*attacker).forgeBlockPoison, defaultFactor: 1, needsVictims: true},
}

// ListKinds returns the names of the attacks, sorted.
func ListKinds() []string { return slices.Sorted(maps.Keys(kinds)) }

// NeedsVictims reports whether the attack observes honest updates.
func NeedsVictims(name string) bool { return kinds[name].needsVictims }

// NeedsRealModel reports whether the attack is impossible with the synthetic trainer.
func NeedsRealModel(name string) bool { return kinds[name].needsRealModel }

// New returns the middleware that spec describes.
func New(spec Spec) (trainer.Middleware, error) {
	attack, found := kinds[spec.Kind]
	if !found {
		return nil, fmt.Errorf("unknown attack %q, expected one of %v", spec.Kind, ListKinds())
	}
	if attack.needsVictims && (spec.Observer == nil || len(spec.Victims) == 0) {
		return nil, fmt.Errorf("attack %q of participant %d has no victims to observe", spec.Kind, spec.Participant)
	}
	if spec.Factor == 0 || spec.Kind == "zero" {
		spec.Factor = attack.defaultFactor
	}
	spec.AgeRounds = max(spec.AgeRounds, 1)
	return func(next trainer.Producer) trainer.Producer {
		lab := &attacker{Spec: spec, train: next}
		return func(ctx context.Context, task trainer.Task) ([]float32, error) {
			return lab.produceUpdate(ctx, attack, task)
		}
	}, nil
}

func (a *attacker) produceUpdate(ctx context.Context, attack kind, task trainer.Task) ([]float32, error) {
	a.random = rand.New(rand.NewPCG(rand.NewPCG(a.Seed, uint64(a.Participant)).Uint64(), task.Round))
	if a.Kind == "replay_aggregate" {
		a.aggregate.observeBase(task, a.Settings)
	}
	if a.Rounds == nil || a.Rounds(task.Round) {
		forged, err := attack.forge(a, ctx, task)
		if err != nil {
			return nil, err
		}
		if forged != nil {
			a.addNoise(forged)
			a.forgeSignature(forged)
			if a.OnAct != nil {
				a.OnAct(task.Round)
			}
			return forged, nil
		}
	}
	update, err := a.train(ctx, task)
	if err == nil && (a.Kind == "replay" || a.Kind == "partial_replay") {
		a.storeSource(slices.Clone(update))
	}
	return update, err
}
