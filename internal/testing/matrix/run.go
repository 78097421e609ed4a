package matrix

import (
	"context"
	"errors"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/testing/attack"
	"github.com/jinhollow/jinhollow/internal/trainer"
)

// run is one training run. The attackers are the last labs of the roster.
type run struct {
	*network
	honestCount int
	kind        string
	// firstAttackCycle is the first cycle in which the attackers deviate. They read the updates of observedCycles earlier ones.
	firstAttackCycle, observedCycles uint64
	// trained holds the labs' vectors of the open round before any attack, and isForged marks those that one replaced.
	trained  [][]float32
	isForged []bool
}

func newRun(options networkOptions, attackText string, firstAttackCycle uint64) (*run, error) {
	spec, err := parseAttack(attackText)
	if err != nil {
		return nil, err
	}
	r := &run{honestCount: options.LabCount - options.AttackerCount, kind: spec.Kind, firstAttackCycle: firstAttackCycle, observedCycles: uint64(max(spec.AgeRounds, 1))}
	if r.network, err = newNetwork(options); err != nil {
		return nil, err
	}
	for _, f := range r.fragments {
		f.forgers, f.published = make([]trainer.Producer, options.LabCount), map[uint64][][]float32{}
		f.progress, f.gradients = make([][]float32, options.LabCount), make([]model.Probe, options.LabCount)
		if forgesValues(spec.Kind) {
			err = errors.Join(err, r.addForgers(f, spec))
		}
	}
	return r, err
}

func (r *run) addForgers(f *fragment, spec attack.Spec) error {
	options, firstAttackCycle := r.options, r.firstAttackCycle
	spec.Seed, spec.Observer, spec.Directions = options.Seed, f, fragmentDirections{r.network}
	spec.Settings, spec.Layout = r.config.Settings, f.layout
	if spec.SteadySpans != nil {
		spec.SteadySpans = model.NewRules(r.config, uint64(slices.Index(r.fragments, f)), f.layout.StripeCount).ListSignatureSpans()
	}
	isInPeriod := spec.Rounds
	spec.Rounds = func(round uint64) bool {
		return round >= firstAttackCycle && (isInPeriod == nil || isInPeriod(round-firstAttackCycle))
	}
	for participant := range genesis.Participant(r.honestCount) {
		spec.Victims = append(spec.Victims, participant)
	}
	if spec.Kind == "oppose" {
		spec.Victims = spec.Victims[:1] // The attack is strongest when all attackers oppose one lab.
	}
	for lab := r.honestCount; lab < options.LabCount; lab++ {
		trainingLab := lab
		if r.kind == attackShare {
			spec.Kind, spec.Factor, trainingLab = "scale", 1, r.honestCount
		}
		spec.Participant, spec.OnAct = genesis.Participant(lab), func(uint64) { r.isForged[lab] = true }
		middleware, err := attack.New(spec)
		if err != nil {
			return err
		}
		f.forgers[lab] = middleware(func(_ context.Context, task trainer.Task) ([]float32, error) {
			if task.Round < firstAttackCycle {
				return slices.Clone(r.trained[lab]), nil
			}
			return slices.Clone(r.trained[trainingLab]), nil
		})
	}
	return nil
}

// listKinds returns each lab's attack in the next round.
func (r *run) listKinds() []string {
	kinds := slices.Repeat([]string{AttackNone}, r.options.LabCount)
	for lab := r.honestCount; lab < len(kinds) && r.getCycle(r.round+1) >= r.firstAttackCycle; lab++ {
		kinds[lab] = r.kind
	}
	return kinds
}

// forgeUpdates adds to fragment.published what the labs publish after they have trained.
func (r *run) forgeUpdates(ctx context.Context, trained [][]float32) error {
	f := r.getFragment(r.round + 1)
	task, kinds := trainer.Task{Round: r.getCycle(r.round + 1), Base: f.state.GetWeights()}, r.listKinds()
	r.trained, r.isForged = trained, make([]bool, len(kinds))
	published, errs := slices.Clone(trained), make([]error, len(kinds))
	parallel.ForEach(len(kinds), func(lab int) {
		if kinds[lab] == attackAbsent {
			published[lab] = nil
		} else if f.forgers[lab] != nil && trained[lab] != nil {
			published[lab], errs[lab] = f.forgers[lab](ctx, task)
		}
		// A diverged model gives values that the node's API would refuse; the labs saturate them instead.
		for index, value := range published[lab] {
			published[lab][index] = min(max(value, -codec.MaxValue), codec.MaxValue)
		}
	})
	f.published[task.Round] = published
	delete(f.published, task.Round-r.observedCycles)
	return errors.Join(errs...)
}

// getLocalWeights returns the weights from which a lab trains in the next round.
func (r *run) getLocalWeights(lab int) []float32 {
	weights := r.getWeights()
	for _, f := range r.fragments {
		f.addValues(weights, f.progress[lab], -1)
	}
	return weights
}

// recordGradient takes a lab's gradient at getLocalWeights, or nil.
func (r *run) recordGradient(lab int, gradient []float32) {
	for _, f := range r.fragments {
		if f == r.getFragment(r.round) || f.gradients[lab].After == nil && f.progress[lab] == nil {
			f.gradients[lab] = model.Probe{Before: f.gradients[lab].After, After: f.selectValues(gradient)}
		}
	}
}

// runRound advances the run by one round. changes holds each lab's getLocalWeights minus its weights after the round's
// steps, or nil for an absent lab. The result is also indexed by lab.
func (r *run) runRound(ctx context.Context, changes [][]float32) ([]outcome, error) {
	kinds, f, trained := r.listKinds(), r.getFragment(r.round+1), make([][]float32, len(changes))
	for lab, change := range changes {
		for _, other := range r.fragments {
			other.addProgress(lab, change)
		}
		if change != nil {
			trained[lab] = f.progress[lab]
		}
	}
	clear(f.progress)
	if err := r.forgeUpdates(ctx, trained); err != nil {
		return nil, err
	}
	scores, errs := make([][]byte, len(kinds)), make([]error, len(kinds))
	parallel.ForEach(len(kinds), func(lab int) { scores[lab], errs[lab] = r.computeScores(lab, kinds[lab]) })
	submissions, err := r.encodeUpdates(f.published[r.getCycle(r.round+1)], scores)
	if err = errors.Join(append(errs, err)...); err != nil {
		return nil, err
	}
	for _, update := range submissions {
		lab := update.header.Participant
		switch kinds[lab] {
		case attackMalformed:
			r.isForged[lab], update.pieces[0] = true, update.pieces[0][1:]
		case attackStaleBase:
			r.isForged[lab] = true
			update.header.BaseModelHash[0] ^= 1
		}
		update.isForged = r.isForged[lab]
	}
	return r.runSubmissions(submissions)
}
