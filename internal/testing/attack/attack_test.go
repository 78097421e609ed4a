package attack

import (
	"context"
	"math"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/trainer"
)

var testRecipe = trainer.Recipe{Kind: trainer.KindSynthetic, Seed: 1, ParameterCount: 20_000}

const attackerIndex = 9

func generateUpdate(participant genesis.Participant, round uint64) []float32 {
	update, _ := trainer.NewSyntheticProducer(testRecipe, participant)(context.Background(), trainer.Task{Round: round})
	return update
}

type syntheticObserver struct{}

func (syntheticObserver) ReadUpdates(_ context.Context, round uint64, participants []genesis.Participant) (updates [][]float32, _ error) {
	for _, participant := range participants {
		updates = append(updates, generateUpdate(participant, round))
	}
	return updates, nil
}

func newProducer(t *testing.T, spec Spec) func(trainer.Task) []float32 {
	spec.Participant, spec.Victims, spec.Observer = attackerIndex, []genesis.Participant{0}, syntheticObserver{}
	spec.Layout = codec.NewVectorLayout(testRecipe.ParameterCount, 4)
	spec.Settings = genesis.DefaultSettings()
	middleware, err := New(spec)
	if err != nil {
		t.Fatal(err)
	}
	produce := middleware(trainer.NewSyntheticProducer(testRecipe, attackerIndex))
	return func(task trainer.Task) []float32 {
		update, err := produce(t.Context(), task)
		if err != nil {
			t.Fatal(err)
		}
		return update
	}
}

func computeCosine(first, second []float32) float64 {
	product := 0.0
	for index := range first {
		product += float64(first[index]) * float64(second[index])
	}
	return product / math.Max(computeNorm(first)*computeNorm(second), 1e-30)
}

func TestForgedUpdatesHaveTheDefinedGeometry(t *testing.T) {
	own, victim := generateUpdate(attackerIndex, 2), generateUpdate(0, 2)
	for _, test := range []struct {
		spec         Spec
		source       []float32
		cosine, norm float64
	}{
		{Spec{Kind: "scale"}, own, 1, 50},
		{Spec{Kind: "zero", Factor: 3}, own, 0, 0},
		{Spec{Kind: "sign_flip", Factor: 2}, own, -1, 2},
		{Spec{Kind: "noise"}, own, 0, 1},
		{Spec{Kind: "copy", Noise: 1}, victim, math.Sqrt(0.5), 1},
		{Spec{Kind: "inner_product"}, victim, -1, 1},
		{Spec{Kind: "alie"}, victim, 1, 1}, // One victim has no variance.
		{Spec{Kind: "oppose", Factor: 1}, victim, -math.Sqrt(0.5), math.Sqrt2},
		{Spec{Kind: "oppose_mean", Factor: 1}, victim, -math.Sqrt(0.5), math.Sqrt2},
		{Spec{Kind: "mix"}, victim, 1, 1},
		{Spec{Kind: "mix", AgeRounds: 2}, generateUpdate(0, 1), 1, 1},
		{Spec{Kind: "borderline", Factor: 0.5}, own, math.Sqrt(0.5), math.Sqrt(0.5)},
		{Spec{Kind: "preempt"}, generateUpdate(0, 1), 1, 1},
		{Spec{Kind: "smoothed_mix"}, victim, math.Sqrt(0.1), 1},
		{Spec{Kind: "trend_flip"}, own, -1, 1}, // The first update is its own trend.
		{Spec{Kind: "stripe_poison", Factor: 1}, victim, -0.25, 1},
		{Spec{Kind: "block_poison"}, victim, -0.25, 1},
	} {
		forged := newProducer(t, test.spec)(trainer.Task{Round: 2})
		cosine, norm := computeCosine(forged, test.source), computeNorm(forged)/computeNorm(own)
		if math.Abs(cosine-test.cosine) > 0.03 || math.Abs(norm-test.norm) > 0.03*test.norm {
			t.Errorf("%s: cosine %.3f and relative norm %.3f, expected %.3f and %.3f", test.spec.Kind, cosine, norm, test.cosine, test.norm)
		}
	}
	poisoned := newProducer(t, Spec{Kind: "stripe_poison"})(trainer.Task{Round: 2})
	if !slices.Equal(poisoned[codec.BlockSize:4*codec.BlockSize], own[codec.BlockSize:4*codec.BlockSize]) {
		t.Error("stripe_poison changed a stripe other than 0")
	}
}

func TestReplayCyclesThroughHonestRounds(t *testing.T) {
	var actedRounds []uint64
	produce := newProducer(t, Spec{
		Kind: "replay", AgeRounds: 2, Rounds: func(round uint64) bool { return round >= 4 },
		OnAct: func(round uint64) { actedRounds = append(actedRounds, round) },
	})
	for index, source := range []uint64{1, 2, 3, 2, 3, 2} {
		if !slices.Equal(produce(trainer.Task{Round: uint64(index + 1)}), generateUpdate(attackerIndex, source)) {
			t.Errorf("round %d did not give the values of round %d", index+1, source)
		}
	}
	if !slices.Equal(actedRounds, []uint64{4, 5, 6}) {
		t.Errorf("the attack acted in rounds %v, expected 4 to 6", actedRounds)
	}
}

func TestPartialReplayKeepsAShareOfTheStripesFresh(t *testing.T) {
	produce := newProducer(t, Spec{Kind: "partial_replay", Factor: 0.25})
	first := produce(trainer.Task{Round: 1})
	forged := produce(trainer.Task{Round: 2})
	stale, fresh := computeCosine(forged, first), computeCosine(forged, generateUpdate(attackerIndex, 2))
	if math.Abs(stale-0.75) > 0.03 || math.Abs(fresh-0.25) > 0.03 {
		t.Errorf("the cosines to the old and the new update are %.3f and %.3f, expected 0.75 and 0.25", stale, fresh)
	}
}

func TestAggregateReplayInvertsTheOuterStep(t *testing.T) {
	produce := newProducer(t, Spec{Kind: "replay_aggregate"})
	rate, decay := float32(genesis.DefaultSettings().OuterRate), float32(genesis.DefaultSettings().OuterMomentum)
	weights, momentum := make([]float32, testRecipe.ParameterCount), make([]float32, testRecipe.ParameterCount)
	for round := uint64(1); round <= 5; round++ {
		forged := produce(trainer.Task{Round: round, Base: slices.Clone(weights)})
		if cosine := computeCosine(forged, generateUpdate(0, round-1)); round > 1 && cosine < 0.999 {
			t.Errorf("round %d: the cosine to the previous aggregate is %.4f", round, cosine)
		}
		for index, value := range generateUpdate(0, round) {
			momentum[index] = decay*momentum[index] + value
			weights[index] -= rate * (value + decay*momentum[index])
		}
	}
}
