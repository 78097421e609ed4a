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
	"github.com/jinhollow/jinhollow/internal/safetensors"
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
	runAtEachWidth(b, 3, benchmarkAggregate)
}

// BenchmarkAggregateStripe is BenchmarkAggregateThird for one of the 64 stripes of drawn holders.
func BenchmarkAggregateStripe(b *testing.B) {
	runAtEachWidth(b, 64, benchmarkAggregate)
}

func runAtEachWidth(b *testing.B, stripeCount int, benchmark func(*testing.B, codec.Layout)) {
	layout := codec.NewVectorLayout(targetParameterCount, stripeCount)
	for layout.Width = 1; layout.Width <= codec.MaxWidth; layout.Width++ {
		b.Run(fmt.Sprintf("bits=%d", layout.Width), func(b *testing.B) { benchmark(b, layout) })
	}
}

func benchmarkAggregate(b *testing.B, layout codec.Layout) {
	random := rand.New(rand.NewPCG(2, 2))
	for _, updateCount := range []int{16, 600} {
		b.Run(fmt.Sprintf("updates=%d", updateCount), func(b *testing.B) {
			rules := newEqualRules(layout, updateCount)
			piece := must(rules.Layout.Encode(generateTargetValues()))[0]
			file := must(os.Create(filepath.Join(b.TempDir(), "pieces")))
			defer file.Close()
			var pieces []Piece
			for index := range updateCount {
				end := len(piece) - rules.Layout.GetTrailerBytes()
				rotation := random.IntN(end/layout.GroupBytes()) * layout.GroupBytes()
				copy(piece[end:], generateScores(random, updateCount))
				must(file.Write(slices.Concat(piece[rotation:end], piece[:rotation], piece[end:])))
				pieces = append(pieces, Piece{genesis.Participant(index), io.NewSectionReader(file, int64(index*len(piece)), int64(len(piece)))})
			}
			if err := file.Sync(); err != nil {
				b.Fatal(err)
			}
			b.SetBytes(int64(updateCount * len(piece)))
			for b.Loop() {
				must(rules.AggregateStripe(0, pieces, ""))
			}
		})
	}
}

func BenchmarkEncodeUpdate(b *testing.B) {
	var file bytes.Buffer
	if err := safetensors.Write(&file, targetTensors, generateTargetValues()); err != nil {
		b.Fatal(err)
	}
	runAtEachWidth(b, 30, func(b *testing.B, layout codec.Layout) {
		for b.Loop() {
			must(safetensors.EncodeUpdate(bytes.NewReader(file.Bytes()), targetTensors, layout))
		}
	})
}

func BenchmarkMeasureUpdate(b *testing.B) {
	runAtEachWidth(b, 1, func(b *testing.B, layout codec.Layout) {
		piece := must(layout.Encode(generateTargetValues()))[0]
		for b.Loop() {
			must(layout.MeasurePiece(0, piece))
		}
	})
}

func BenchmarkOuterStep(b *testing.B) {
	layout, values := codec.NewVectorLayout(targetParameterCount, 30), generateTargetValues()
	rules := newEqualRules(layout, 4)
	results := aggregateUpdates(rules, slices.Repeat([][][]byte{must(rules.Layout.Encode(values))}, 3))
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
		state.GetHash()
	}
}
