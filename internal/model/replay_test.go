package model

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
)

func TestReplayOfAnyRangeEqualsApply(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		tensors := generateTensors(random)
		state := must(NewState(2, tensors, generateValues(random, genesis.Model{Tensors: tensors}.ParameterCount(), 1)))
		replay := Replay{Base: bytes.NewReader(slices.Clone(state.GetCheckpoint()))}
		for range 3 {
			rules := newEqualRules(codec.NewLayout(tensors, 1+random.IntN(9)), 4)
			rules.ResultBits = 2 + 2*random.IntN(2)
			var updates [][][]byte
			for range 4 * min(random.IntN(5), 1) {
				updates = append(updates, generateRawUpdate(random, rules.Layout, 100, 150))
			}
			results, step := aggregateUpdates(rules, updates), defaultStep
			step.Rate, step.ResultBits = random.Float64(), rules.ResultBits
			must(0, state.Apply(results, step))
			must(0, replay.AddRound(bytes.NewReader(slices.Concat(results...)), rules, step))
		}
		expected := state.GetCheckpoint()
		for index := range 50 {
			start := min(index, 1) * random.IntN(len(expected))
			actual := make([]byte, 1+random.IntN(len(expected)))
			count, err := replay.ReadAt(actual, int64(start))
			if end := min(start+len(actual), len(expected)); !bytes.Equal(actual[:count], expected[start:end]) || (err == io.EOF) != (count < len(actual)) {
				t.Fatalf("seed %d: the %d bytes at offset %d differ (count %d, error %v)", seed, len(actual), start, count, err)
			}
		}
	}
}
