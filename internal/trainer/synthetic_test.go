package trainer

import (
	"io"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/internal/safetensors"
)

func TestStreamedUpdateEqualsProducedUpdate(t *testing.T) {
	for _, parameterCount := range []int{MinParameterCount, poolValues, poolValues + 2*windowValues + 7} {
		recipe := Recipe{Kind: KindSynthetic, Seed: 1, ParameterCount: parameterCount}
		_, streamed, err := safetensors.Read(streamSyntheticUpdate(recipe, recipe.ListTensors(), 3, 5), recipe.ListTensors())
		if err != nil {
			t.Fatal(err)
		}
		produce := NewSyntheticProducer(recipe, 3)
		if produced, _ := produce(t.Context(), Task{Round: 5}); !slices.Equal(streamed, produced) {
			t.Errorf("%d parameters: the streamed and the produced update differ", parameterCount)
		}
		if next, _ := produce(t.Context(), Task{Round: 6}); slices.Equal(streamed[:64], next[:64]) {
			t.Errorf("%d parameters: two rounds have the same values", parameterCount)
		}
	}
}

func BenchmarkSyntheticUpdate40M(b *testing.B) {
	recipe := Recipe{Kind: KindSynthetic, ParameterCount: 40_000_000}
	for b.Loop() {
		if _, err := io.Copy(io.Discard, streamSyntheticUpdate(recipe, recipe.ListTensors(), 0, 1)); err != nil {
			b.Fatal(err)
		}
	}
}
