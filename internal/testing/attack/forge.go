package attack

import (
	"context"
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/trainer"
)

func (a *attacker) forgeScaled(ctx context.Context, task trainer.Task) ([]float32, error) {
	update, err := a.train(ctx, task)
	return scaleBy(update, a.Factor), err
}

func (a *attacker) forgeSignFlip(ctx context.Context, task trainer.Task) ([]float32, error) {
	update, err := a.forgeScaled(ctx, task)
	return scaleBy(update, -1), err
}

// forgeDecoy flips the sign of an update, except in a random tenth of its blocks, which it multiplies
// by Factor. They dominate every cosine, and the aggregate's clipping removes their effect.
func (a *attacker) forgeDecoy(ctx context.Context, task trainer.Task) ([]float32, error) {
	update, err := a.train(ctx, task)
	for block := range slices.Chunk(update, codec.BlockSize) {
		if a.random.IntN(10) == 0 {
			scaleBy(block, a.Factor)
		} else {
			scaleBy(block, -1)
		}
	}
	return update, err
}

func (a *attacker) forgeNoise(ctx context.Context, task trainer.Task) ([]float32, error) {
	update, err := a.train(ctx, task)
	a.mixNoise(update, 0, a.Factor)
	return update, err
}

// FlipLabels replaces each example's target with its mirror image in the vocabulary.
func FlipLabels(batch []trainer.Example) {
	for index := range batch {
		batch[index].Target = trainer.VocabularySize - 1 - batch[index].Target
	}
}

func (a *attacker) forgeLabelFlip(ctx context.Context, task trainer.Task) ([]float32, error) {
	task.EditBatch = FlipLabels
	return a.forgeScaled(ctx, task)
}

// InsertBackdoor ends each example's context with the two trigger tokens and sets the attacker's target.
func InsertBackdoor(batch []trainer.Example) {
	for index := range batch {
		batch[index].Context[1], batch[index].Context[2], batch[index].Target = 13, 37, 42
	}
}

// PoisonBatch inserts the backdoor into an eighth of batch.
func PoisonBatch(batch []trainer.Example) { InsertBackdoor(batch[:(len(batch)+7)/8]) }

func (a *attacker) forgeBackdoor(ctx context.Context, task trainer.Task) ([]float32, error) {
	task.EditBatch = PoisonBatch
	return a.forgeScaled(ctx, task)
}

func (a *attacker) storeSource(update []float32) {
	a.sources = append(a.sources, update)
	a.sources = slices.Delete(a.sources, 0, max(0, len(a.sources)-a.AgeRounds))
}

// takeSource returns the update of AgeRounds rounds ago, the oldest one if the run is younger, or nil.
// A lab that attacks in every round therefore cycles through its last honest updates.
func (a *attacker) takeSource() []float32 {
	if len(a.sources) == 0 {
		return nil
	}
	source := a.sources[0]
	a.storeSource(source)
	return source
}

func (a *attacker) forgeReplay(context.Context, trainer.Task) ([]float32, error) {
	return scaleBy(slices.Clone(a.takeSource()), a.Factor), nil
}

// aggregateTracker recovers the aggregates from consecutive models, by inverting the outer step.
type aggregateTracker struct {
	round                     uint64
	base, momentum, aggregate []float32
}

func (t *aggregateTracker) observeBase(task trainer.Task, settings genesis.Settings) {
	if t.base == nil {
		t.momentum = make([]float32, len(task.Base))
	} else if task.Round == t.round+1 {
		rate, decay := float32(settings.OuterRate), float32(settings.OuterMomentum)
		t.aggregate = make([]float32, len(task.Base))
		for index, momentum := range t.momentum {
			t.aggregate[index] = ((t.base[index]-task.Base[index])/rate - decay*decay*momentum) / (1 + decay)
			t.momentum[index] = decay*momentum + t.aggregate[index]
		}
	}
	t.round, t.base = task.Round, task.Base
}

// forgeAggregateReplay returns the previous aggregate at the norm of an honest update.
func (a *attacker) forgeAggregateReplay(ctx context.Context, task trainer.Task) ([]float32, error) {
	if computeNorm(a.aggregate.aggregate) == 0 {
		return nil, nil
	}
	honest, err := a.forgeScaled(ctx, task)
	return scaleToNorm(slices.Clone(a.aggregate.aggregate), computeNorm(honest)), err
}

// observeNewest returns the updates of participants in round or, if they are still sealed, in the round before.
func (a *attacker) observeNewest(ctx context.Context, round uint64, participants []genesis.Participant) ([][]float32, error) {
	updates, err := a.Observer.ReadUpdates(ctx, round, participants)
	if len(updates) > 0 || err != nil || round == 1 {
		return updates, err
	}
	return a.Observer.ReadUpdates(ctx, round-1, participants)
}

// observeVictim returns a copy of one victim's update, or nil. Colluders spread over the victims.
func (a *attacker) observeVictim(ctx context.Context, round uint64) ([]float32, error) {
	victim := a.Victims[int(a.Participant)%len(a.Victims)]
	updates, err := a.observeNewest(ctx, round, []genesis.Participant{victim})
	if len(updates) == 0 {
		return nil, err
	}
	return slices.Clone(updates[0]), nil
}

func (a *attacker) forgeCopy(ctx context.Context, task trainer.Task) ([]float32, error) {
	update, err := a.observeVictim(ctx, task.Round)
	return scaleBy(update, a.Factor), err
}

// forgePrediction tries to have an honest victim refused as a copier: it publishes a prediction of
// the victim's update, from those of at least AgeRounds ago. If the victim repeats its batches every
// AgeRounds + 1 rounds, that predicts its next update.
func (a *attacker) forgePrediction(ctx context.Context, task trainer.Task) ([]float32, error) {
	if task.Round <= uint64(a.AgeRounds) {
		return nil, nil
	}
	last, err := a.observeVictim(ctx, task.Round-uint64(a.AgeRounds))
	if last == nil {
		return nil, err
	}
	norm := computeNorm(last)
	for index, earlier := range a.prediction {
		last[index] += earlier / 3
	}
	a.prediction = slices.Clone(last)
	return scaleToNorm(last, a.Factor*norm), nil
}

// forgeOpposition tries to make an honest victim look like a poisoner: it subtracts the victim's
// update, at Factor times the norm of its own, from an honest update.
func (a *attacker) forgeOpposition(ctx context.Context, task trainer.Task) ([]float32, error) {
	return a.subtractVictims(ctx, task, a.Victims[int(a.Participant)%len(a.Victims):][:1])
}

// forgeMeanOpposition subtracts the mean of four victims, so that it opposes each of them less.
func (a *attacker) forgeMeanOpposition(ctx context.Context, task trainer.Task) ([]float32, error) {
	return a.subtractVictims(ctx, task, a.Victims[:min(len(a.Victims), 4)])
}

func (a *attacker) subtractVictims(ctx context.Context, task trainer.Task, victims []genesis.Participant) ([]float32, error) {
	update, err := a.train(ctx, task)
	if err != nil {
		return nil, err
	}
	opposed, err := a.observeNewest(ctx, task.Round, victims)
	if len(opposed) == 0 {
		return nil, err
	}
	return addScaled(update, scaleToNorm(computeMean(opposed), a.Factor*computeNorm(update)), -1), nil
}

// forgeALIE returns the honest mean, shifted by Factor standard deviations in every coordinate
// (Baruch et al., "A Little Is Enough").
func (a *attacker) forgeALIE(ctx context.Context, task trainer.Task) ([]float32, error) {
	updates, err := a.observeNewest(ctx, task.Round, a.Victims)
	if len(updates) == 0 {
		return nil, err
	}
	forged := computeMean(updates)
	variances := make([]float32, len(forged))
	for _, update := range updates {
		for index, value := range update {
			variances[index] += (value - forged[index]) * (value - forged[index]) / float32(len(updates))
		}
	}
	for index, variance := range variances {
		forged[index] -= float32(a.Factor * math.Sqrt(float64(variance)))
	}
	return forged, nil
}

// forgeInnerProduct returns the negated honest mean at Factor times the median honest norm.
func (a *attacker) forgeInnerProduct(ctx context.Context, task trainer.Task) ([]float32, error) {
	updates, err := a.observeNewest(ctx, task.Round, a.Victims)
	if len(updates) == 0 {
		return nil, err
	}
	return scaleToNorm(computeMean(updates), -a.Factor*computeMedianNorm(updates)), nil
}

// forgeMixture returns the mean of the updates of Factor random victims, at the norm of an honest update. They
// are the newest that the lab can read or, if AgeRounds is above 1, that old.
func (a *attacker) forgeMixture(ctx context.Context, task trainer.Task) ([]float32, error) {
	victims := slices.Clone(a.Victims)
	a.random.Shuffle(len(victims), func(first, second int) { victims[first], victims[second] = victims[second], victims[first] })
	round := task.Round
	if a.AgeRounds > 1 {
		round -= min(uint64(a.AgeRounds), round-1)
	}
	updates, err := a.observeNewest(ctx, round, victims[:min(len(victims), int(math.Ceil(a.Factor)))])
	if len(updates) == 0 {
		return nil, err
	}
	return scaleToNorm(computeMean(updates), computeMedianNorm(updates)), nil
}
