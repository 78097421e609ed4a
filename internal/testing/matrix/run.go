package matrix

import (
	"context"
	"errors"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/testing/attack"
	"github.com/jinhollow/jinhollow/internal/trainer"
)

// run is one training run. The attackers are the last labs of the roster.
type run struct {
	*network
	honestCount int
	kind        string
	// firstAttackRound is the first round in which the attackers deviate.
	firstAttackRound uint64
	// forgers is indexed by lab, and nil for a lab that publishes what it has trained.
	forgers []trainer.Producer
	// trained holds the labs' vectors of the open round before any attack, and isForged marks those that one replaced.
	trained  [][]float32
	isForged []bool
	// published holds the labs' vectors of the last observedRounds rounds, by round.
	published      map[uint64][][]float32
	observedRounds uint64
	// gradients is indexed by lab. Whoever trains the labs fills it.
	gradients []trainer.Gradients
}

// ReadUpdates implements attack.Observer. The updates of the open round are sealed.
func (r *run) ReadUpdates(_ context.Context, round uint64, participants []genesis.Participant) (updates [][]float32, _ error) {
	for _, participant := range participants {
		if published := r.published[round]; published != nil && published[participant] != nil {
			updates = append(updates, published[participant])
		}
	}
	return updates, nil
}

func newRun(options networkOptions, attackText string, firstAttackRound uint64) (*run, error) {
	spec, err := parseAttack(attackText)
	if err != nil {
		return nil, err
	}
	r := &run{
		honestCount: options.LabCount - options.AttackerCount, kind: spec.Kind,
		firstAttackRound: firstAttackRound, forgers: make([]trainer.Producer, options.LabCount),
		gradients: make([]trainer.Gradients, options.LabCount), published: map[uint64][][]float32{}, observedRounds: uint64(max(spec.AgeRounds, 1)),
	}
	if r.network, err = newNetwork(options); err != nil {
		return nil, err
	}
	if !forgesValues(spec.Kind) {
		return r, nil
	}
	spec.Seed, spec.Observer, spec.Directions = options.Seed, r, options.Directions
	spec.Settings, spec.Layout = r.config.Settings, r.layout
	isInPeriod := spec.Rounds
	spec.Rounds = func(round uint64) bool {
		return round >= firstAttackRound && (isInPeriod == nil || isInPeriod(round-firstAttackRound))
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
			return nil, err
		}
		r.forgers[lab] = middleware(func(_ context.Context, task trainer.Task) ([]float32, error) {
			if task.Round < firstAttackRound {
				return slices.Clone(r.trained[lab]), nil
			}
			return slices.Clone(r.trained[trainingLab]), nil
		})
	}
	return r, nil
}

// listKinds returns each lab's attack in the next round.
func (r *run) listKinds() []string {
	kinds := slices.Repeat([]string{AttackNone}, r.options.LabCount)
	for lab := r.honestCount; lab < len(kinds) && r.round+1 >= r.firstAttackRound; lab++ {
		kinds[lab] = r.kind
	}
	return kinds
}

// forgeUpdates adds to r.published what the labs publish after they have trained.
func (r *run) forgeUpdates(ctx context.Context, trained [][]float32) error {
	task, kinds := trainer.Task{Round: r.round + 1, Base: r.state.GetWeights()}, r.listKinds()
	r.trained, r.isForged = trained, make([]bool, len(kinds))
	published, errs := slices.Clone(trained), make([]error, len(kinds))
	parallel.ForEach(len(kinds), func(lab int) {
		if kinds[lab] == attackAbsent {
			published[lab] = nil
		} else if r.forgers[lab] != nil && trained[lab] != nil {
			published[lab], errs[lab] = r.forgers[lab](ctx, task)
		}
		// A diverged model gives values that the node's API would refuse; the labs saturate them instead.
		for index, value := range published[lab] {
			published[lab][index] = min(max(value, -codec.MaxValue), codec.MaxValue)
		}
	})
	r.published[task.Round] = published
	delete(r.published, task.Round-r.observedRounds)
	return errors.Join(errs...)
}

// runRound advances the run by one round. trained and the result are indexed by lab, and a nil update is an absent lab.
func (r *run) runRound(ctx context.Context, trained [][]float32) ([]outcome, error) {
	kinds := r.listKinds()
	if err := r.forgeUpdates(ctx, trained); err != nil {
		return nil, err
	}
	scores, errs := make([][]byte, len(kinds)), make([]error, len(kinds))
	parallel.ForEach(len(kinds), func(lab int) { scores[lab], errs[lab] = r.computeScores(lab, kinds[lab]) })
	submissions, err := r.encodeUpdates(r.published[r.round+1], scores)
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
