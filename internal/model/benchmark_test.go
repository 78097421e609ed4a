package model

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
)

// All benchmarks run at the target size. -cpu 1 gives CPU time, and
// -tags purego the portable kernels.
const targetParameterCount = 40_000_000

var targetTensors = []genesis.Tensor{{Name: "weights", Shape: []int{targetParameterCount}}}

func generateTargetValues() []float32 {
	return generateValues(rand.New(rand.NewPCG(1, 1)), targetParameterCount, 1e-3)
}

// BenchmarkAggregateThird aggregates one of 3 stripes from a file in the page
// cache, with a separate range of the file for each piece.
func BenchmarkAggregateThird(b *testing.B) {
	layout := codec.NewVectorLayout(targetParameterCount, 3)
	random, piece := rand.New(rand.NewPCG(2, 2)), must(layout.Encode(generateTargetValues()))[0]
	for _, updateCount := range []int{16, 600} {
		b.Run(fmt.Sprintf("updates=%d", updateCount), func(b *testing.B) {
			file := must(os.Create(filepath.Join(b.TempDir(), "pieces")))
			defer file.Close()
			var pieces []io.ReaderAt
			for index := range updateCount {
				rotation := random.IntN(len(piece)/codec.GroupBytes) * codec.GroupBytes
				end := len(piece) - codec.TrailerBytes
				must(file.Write(slices.Concat(piece[rotation:end], piece[:rotation], piece[end:])))
				pieces = append(pieces, io.NewSectionReader(file, int64(index*len(piece)), int64(len(piece))))
			}
			if err := file.Sync(); err != nil {
				b.Fatal(err)
			}
			b.SetBytes(int64(updateCount * len(piece)))
			for b.Loop() {
				must(Rules{layout, 2, updateCount}.AggregateStripe(0, pieces))
			}
		})
	}
}

func BenchmarkEncodeUpdate(b *testing.B) {
	var file bytes.Buffer
	if err := WriteSafetensors(&file, targetTensors, generateTargetValues()); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		must(EncodeUpdate(bytes.NewReader(file.Bytes()), targetTensors, codec.NewVectorLayout(targetParameterCount, 30)))
	}
}

func BenchmarkMeasureUpdate(b *testing.B) {
	layout := codec.NewVectorLayout(targetParameterCount, 1)
	piece := must(layout.Encode(generateTargetValues()))[0]
	for b.Loop() {
		must(layout.MeasurePiece(0, piece))
	}
}

func BenchmarkOuterStep(b *testing.B) {
	layout, values := codec.NewVectorLayout(targetParameterCount, 30), generateTargetValues()
	results := aggregateUpdates(Rules{layout, 2, 4}, slices.Repeat([][][]byte{must(layout.Encode(values))}, 3))
	state := newVectorState(values).Clone() // The copy has no untouched pages, whose faults only round 1 would pay.
	for b.Loop() {
		if err := state.Apply(results, defaultStep); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkModelHash(b *testing.B) {
	state := newVectorState(generateTargetValues())
	for b.Loop() {
		state.invalidateTree()
		state.Hash()
	}
}
