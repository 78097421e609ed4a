package trainer

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math"
	"math/rand/v2"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/safetensors"
)

const (
	// A synthetic update is a sequence of windows of a pool of random values, at random offsets. Two
	// windows of one update may overlap, but no two labs or rounds share a pool.
	poolValues   = 1 << 16
	windowValues = 1 << 14
	// syntheticDeviation is about that of the built-in model's updates.
	syntheticDeviation = 0.005
	bfloat16Size       = 2
)

// syntheticValues reads as the little-endian bfloat16 values of one synthetic update.
type syntheticValues struct {
	random         *rand.Rand
	pool, window   []byte
	remainingCount int
}

func newSyntheticValues(recipe Recipe, participant genesis.Participant, round uint64) *syntheticValues {
	values := &syntheticValues{random: recipe.newGenerator(streamSynthetic, participant, round), remainingCount: recipe.ParameterCount}
	values.pool = make([]byte, bfloat16Size*min(poolValues, recipe.ParameterCount))
	for offset := 0; offset < len(values.pool); offset += bfloat16Size {
		bits := math.Float32bits(float32(values.random.NormFloat64() * syntheticDeviation))
		binary.LittleEndian.PutUint16(values.pool[offset:], uint16(bits>>16))
	}
	values.window = values.pool
	values.remainingCount -= len(values.pool) / bfloat16Size
	return values
}

func (v *syntheticValues) Read(buffer []byte) (int, error) {
	filled := 0
	for filled < len(buffer) {
		if len(v.window) == 0 {
			count := min(windowValues, v.remainingCount)
			if count == 0 {
				return filled, io.EOF
			}
			v.window = v.pool[bfloat16Size*v.random.IntN(poolValues-count+1):][:bfloat16Size*count]
			v.remainingCount -= count
		}
		copied := copy(buffer[filled:], v.window)
		filled, v.window = filled+copied, v.window[copied:]
	}
	return filled, nil
}

// streamSyntheticUpdate returns the update of tensors, which have the recipe's parameter count, as bfloat16 safetensors, in constant memory.
func streamSyntheticUpdate(recipe Recipe, tensors []genesis.Tensor, participant genesis.Participant, round uint64) io.Reader {
	return io.MultiReader(bytes.NewReader(safetensors.EncodeBfloat16Header(tensors)), newSyntheticValues(recipe, participant, round))
}

// NewSyntheticProducer returns the values that the synthetic trainer streams, as a vector.
func NewSyntheticProducer(recipe Recipe, participant genesis.Participant) Producer {
	return func(_ context.Context, task Task) ([]float32, error) {
		encoded, err := io.ReadAll(newSyntheticValues(recipe, participant, task.Round))
		update := make([]float32, len(encoded)/bfloat16Size)
		for index := range update {
			update[index] = math.Float32frombits(uint32(binary.LittleEndian.Uint16(encoded[bfloat16Size*index:])) << 16)
		}
		return update, err
	}
}
