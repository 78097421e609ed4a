package nodetest

import (
	"bytes"
	"math/rand/v2"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/safetensors"
)

// Tensors is the model of every network.
var Tensors = []genesis.Tensor{{Name: "weight", Shape: []int{64, 64}}}

// BuildUpdate returns, for the fragment of round, a direction that all labs share in round, plus noise that depends on the lab and variant.
func (l *Lab) BuildUpdate(round, variant uint64) *bytes.Buffer {
	values := BuildVector(round, 0, 0.005)
	for index, noise := range BuildVector(round, 1+uint64(l.Index)+variant<<32, 0.01) {
		values[index] += noise
	}
	fragment := l.network.Config.Fragment(round)
	return encodeTensors(fragment.Tensors, values[:fragment.ParameterCount()])
}

// BuildVector returns normal values, with the standard deviation scale, that depend only on round and stream.
func BuildVector(round, stream uint64, scale float64) []float32 {
	random := rand.New(rand.NewPCG(round, stream))
	values := make([]float32, Tensors[0].ElementCount())
	for index := range values {
		values[index] = float32(scale * random.NormFloat64())
	}
	return values
}

// EncodeVector returns values as a safetensors file of Tensors.
func EncodeVector(values []float32) *bytes.Buffer { return encodeTensors(Tensors, values) }

func encodeTensors(tensors []genesis.Tensor, values []float32) *bytes.Buffer {
	var buffer bytes.Buffer
	if err := safetensors.Write(&buffer, tensors, values); err != nil {
		panic(err)
	}
	return &buffer
}

// ReadModel returns the safetensors file that the node serves for round.
func (l *Lab) ReadModel(round uint64) ([]byte, error) {
	var buffer bytes.Buffer
	err := l.WriteModel(l.network.Context, round, &buffer)
	return buffer.Bytes(), err
}
