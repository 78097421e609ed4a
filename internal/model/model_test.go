package model

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/internal/testing/reference"
)

var defaultStep = Step{Rate: 0.7, Momentum: 0.9, MemberCount: 4}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// generateValues returns a bell-shaped vector that is identical on every GOARCH.
func generateValues(random *rand.Rand, count int, deviation float32) []float32 {
	values := make([]float32, count)
	for index := range values {
		sum := random.Int32N(1<<16) + random.Int32N(1<<16) + random.Int32N(1<<16) - 3<<15
		values[index] = float32(sum) / (1 << 15) * deviation
	}
	return values
}

// generateRawUpdate returns valid pieces that no encoder would produce, with
// scale codes from lowCode to highCode and many extreme planes.
func generateRawUpdate(random *rand.Rand, layout codec.Layout, lowCode, highCode int) (pieces [][]byte) {
	generatePlane := func() uint64 {
		return []uint64{0, math.MaxUint64, random.Uint64(), random.Uint64() & random.Uint64()}[random.IntN(4)]
	}
	for stripe := range layout.StripeCount {
		piece := make([]byte, layout.PieceSize(stripe))
		for index := range layout.BlockCount(stripe) {
			code := uint8(lowCode + random.IntN(highCode-lowCode+1))
			codec.SetBlock(piece, index, codec.Block{ScaleCode: code, Plane0: generatePlane(), Plane1: generatePlane(), Plane2: generatePlane()})
		}
		pieces = append(pieces, piece)
	}
	return pieces
}

func aggregateUpdates(layout codec.Layout, updates [][][]byte) (results [][]byte) {
	for stripe := range layout.StripeCount {
		var pieces []io.ReaderAt
		for _, update := range updates {
			pieces = append(pieces, bytes.NewReader(update[stripe]))
		}
		results = append(results, must(AggregateStripe(layout, stripe, pieces)))
	}
	return results
}

func applyVectors(t *testing.T, state *State, step Step, vectors ...[]float32) {
	t.Helper()
	layout := codec.Layout{ParameterCount: state.ParameterCount(), StripeCount: 1}
	var updates [][][]byte
	for _, vector := range vectors {
		updates = append(updates, must(layout.Encode(vector)))
	}
	if err := state.Apply(aggregateUpdates(layout, updates), step); err != nil {
		t.Fatal(err)
	}
}

func computeDistance(a, b []float32) float64 {
	var sum float64
	for index := range a {
		sum += math.Pow(float64(a[index]-b[index]), 2)
	}
	return math.Sqrt(sum)
}

func TestMatchesReference(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		weights := generateValues(random, 1+random.IntN(3000), []float32{0.02, 30, 3e5}[seed%3])
		state, expected := must(NewState(weights)), reference.New(weights)
		layout := codec.Layout{ParameterCount: len(weights), StripeCount: 1 + random.IntN(5)}
		for round := range 6 {
			if random.IntN(6) == 0 {
				layout.StripeCount = 1 + random.IntN(64)
			}
			lowCode := []int{0, 255, random.IntN(256), random.IntN(256)}[random.IntN(4)]
			highCode := min(255, lowCode+[]int{0, 2, 20, 255}[random.IntN(4)])
			updates := make([][][]byte, random.IntN([]int{5, 12, 70}[random.IntN(3)]))
			for index := range updates {
				updates[index] = generateRawUpdate(random, layout, lowCode, highCode)
			}
			step := Step{Rate: 2 * random.Float64(), Momentum: 0.99 * random.Float64(), MemberCount: random.IntN(40), RejectedCount: random.IntN(8)}
			results := aggregateUpdates(layout, updates)
			expectedResults := expected.Apply(reference.Round{
				Updates: updates, StripeCount: layout.StripeCount,
				Rate: step.Rate, Momentum: step.Momentum, MemberCount: step.MemberCount, RejectedCount: step.RejectedCount,
			})
			if !slices.EqualFunc(results, expectedResults, bytes.Equal) {
				t.Fatalf("seed %d, round %d: results differ from the reference", seed, round)
			}
			if err := state.Apply(results, step); err != nil || state.Hash() != expected.Hash() {
				t.Fatalf("seed %d, round %d: model hash differs from the reference (error %v)", seed, round, err)
			}
		}
	}
}

func TestSumsDoNotOverflowAtMaxUpdateCount(t *testing.T) {
	layout := codec.Layout{ParameterCount: 8 * codec.BlockSize, StripeCount: 1}
	piece := make([]byte, codec.GroupBytes)
	for lane, code := range []uint8{1, 7, 15, 119, 127, 248, 254, 255} {
		// One level is 7 and the others are 1, which maximizes weight * level.
		codec.SetBlock(piece, lane, codec.Block{ScaleCode: code, Plane0: 1, Plane1: 1, Plane2: math.MaxUint64})
	}
	result := aggregateUpdates(layout, slices.Repeat([][][]byte{{piece}}, MaxUpdateCount))[0]
	if !bytes.Equal(result, reference.Aggregate(8, slices.Repeat([][]byte{piece}, MaxUpdateCount))) {
		t.Error("result differs from the reference")
	}
	if _, err := AggregateStripe(layout, 0, make([]io.ReaderAt, MaxUpdateCount+1)); err == nil {
		t.Error("expected an error above MaxUpdateCount")
	}
}

// The expected hash is a constant, so the test also compares GOARCH values:
// run it with GOARCH=386, and with GOARCH=arm64 and -exec qemu-aarch64.
func TestHashIsIndependentOfOrderThreadsAndArchitecture(t *testing.T) {
	const expectedHash = "0061c912be33e4efb40e7f3d0cfe3820e1c2b8a7b30b58c327eb7964afa6f732"
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	layout := codec.Layout{ParameterCount: 300_001, StripeCount: 3}
	for _, threadCount := range []int{1, 2, 7} {
		runtime.GOMAXPROCS(threadCount)
		random := rand.New(rand.NewPCG(1, 2))
		weights := generateValues(random, layout.ParameterCount, 8)
		state, expected := must(NewState(weights)), reference.New(weights)
		for range 2 {
			var updates [][][]byte
			for index := range 6 {
				updates = append(updates, must(layout.Encode(generateValues(random, layout.ParameterCount, float32(index)/1024))))
			}
			expected.Apply(reference.Round{Updates: updates, StripeCount: 3, Rate: 0.7, Momentum: 0.9})
			rand.New(rand.NewPCG(uint64(threadCount), 0)).Shuffle(len(updates), func(i, j int) { updates[i], updates[j] = updates[j], updates[i] })
			if err := state.Apply(aggregateUpdates(layout, updates), defaultStep); err != nil {
				t.Fatal(err)
			}
		}
		if state.Hash().String() != expectedHash || state.Hash() != expected.Hash() {
			t.Errorf("%d threads: hash is %s, expected %s; the reference gives %x", threadCount, state.Hash(), expectedHash, expected.Hash())
		}
	}
}

func TestStepFollowsFloatNesterovAtEveryMagnitude(t *testing.T) {
	for _, test := range []struct{ weightDeviation, updateDeviation float32 }{{0.02, 1e-5}, {0.02, 1e-3}, {1, 0.5}, {800, 0.05}} {
		random := rand.New(rand.NewPCG(3, 4))
		initial := generateValues(random, 4096, test.weightDeviation)
		layout := codec.Layout{ParameterCount: len(initial), StripeCount: 1}
		state, expected, momentum := must(NewState(initial)), slices.Clone(initial), make([]float32, len(initial))
		for range 20 {
			update := generateValues(random, len(initial), test.updateDeviation)
			applyVectors(t, state, defaultStep, update, update, update)
			for index, gradient := range must(layout.Decode(must(layout.Encode(update)))) {
				momentum[index] = 0.9*momentum[index] + gradient
				expected[index] -= 0.7 * (gradient + 0.9*momentum[index])
			}
		}
		if ratio := computeDistance(state.Weights(), expected) / computeDistance(initial, expected); ratio > 0.01 {
			t.Errorf("%+v: error is %.4f of the distance moved, expected at most 0.01", test, ratio)
		}
	}
}

func TestOneLabCannotSteer(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	zeros, poison := make([]float32, 640), slices.Repeat([]float32{codec.MaxValue}, 640)
	honest := generateValues(random, 640, 1e-3)
	state := must(NewState(zeros))
	initialHash := state.Hash()
	applyVectors(t, state, defaultStep)
	applyVectors(t, state, defaultStep, poison)
	applyVectors(t, state, defaultStep, poison, honest)
	if state.Hash() != initialHash {
		t.Error("a round with fewer than 3 updates changed the model")
	}
	applyVectors(t, state, Step{Rate: 1}, poison, honest, honest)
	if ratio := computeDistance(state.Weights(), zeros) / computeDistance(honest, zeros); ratio > 1.1 {
		t.Errorf("step is %.2f times the honest norm, expected at most 1.1", ratio)
	}
}

func TestMomentumDecaysToZero(t *testing.T) {
	update, zeros := generateValues(rand.New(rand.NewPCG(7, 8)), 64, 1e-3), make([]float32, 64)
	state := must(NewState(zeros))
	applyVectors(t, state, defaultStep, update, update, update)
	for range 150 {
		applyVectors(t, state, defaultStep, zeros, zeros, zeros)
	}
	var momentum [codec.BlockSize]float32
	if state.DecodeMomentum(0, &momentum); !slices.Equal(momentum[:], zeros) {
		t.Errorf("momentum is %v, expected zeros", momentum)
	}
}

func TestNormReferenceWidensAndMovesSlowlyUnderAMinority(t *testing.T) {
	state := must(NewState(make([]float32, 64)))
	small, large := slices.Repeat([]float32{1.0 / 1024}, 64), slices.Repeat([]float32{1}, 64)
	const smallNorm = 7 << (codec.ScaleBits - 10)
	for index, test := range []struct {
		vectors                    [][]float32
		memberCount, rejectedCount int
		expectedNorm               uint64
		expectedWidening           int
	}{
		{[][]float32{small, large, small}, 4, 0, smallNorm, 0},
		{nil, 4, 4, smallNorm, 1},
		{[][]float32{large}, 4, 3, smallNorm, 2},
		{nil, 4, 0, smallNorm, 2},
		{[][]float32{large, large, large}, 9, 0, 2 * smallNorm, 2},
		{[][]float32{large, large, large}, 4, 1, 1024 * smallNorm, 0},
	} {
		applyVectors(t, state, Step{MemberCount: test.memberCount, RejectedCount: test.rejectedCount}, test.vectors...)
		if actual := state.NormReference(1); actual.Norms[0] != test.expectedNorm || actual.Widening != test.expectedWidening {
			t.Fatalf("round %d: reference is %+v, expected norm %d and widening %d", index+1, actual, test.expectedNorm, test.expectedWidening)
		}
	}
	if actual := state.NormReference(2); actual.Norms[0] != 0 {
		t.Errorf("reference under another stripe count is %+v, expected zeros", actual)
	}
}

func TestInvalidResultsLeaveStateUnchanged(t *testing.T) {
	random, layout := rand.New(rand.NewPCG(9, 10)), codec.Layout{ParameterCount: 500, StripeCount: 2}
	state, update := must(NewState(generateValues(random, 500, 1))), generateRawUpdate(random, layout, 100, 120)
	three, four := aggregateUpdates(layout, slices.Repeat([][][]byte{update}, 3)), aggregateUpdates(layout, slices.Repeat([][][]byte{update}, 4))
	before := state.Clone()
	for message, results := range map[string][][]byte{
		"0 stripes":        nil,
		"has 10 bytes":     {three[0], three[1][:10]},
		"format version 2": {three[0], append([]byte{2}, three[1][1:]...)},
		"has 4 updates":    {three[0], four[1]},
	} {
		if err := state.Apply(results, defaultStep); err == nil || !strings.Contains(err.Error(), message) {
			t.Errorf("error is %v, expected %q", err, message)
		}
	}
	if !bytes.Equal(state.Checkpoint(), before.Checkpoint()) {
		t.Error("a refused Apply changed the state")
	}
	if _, err := AggregateStripe(layout, 0, []io.ReaderAt{bytes.NewReader(update[0][:100])}); !errors.Is(err, io.EOF) {
		t.Errorf("error for a short piece is %v, expected io.EOF", err)
	}
}

func TestCheckpointVerifiesByChunkAndLoads(t *testing.T) {
	const parameterCount = 100_000
	state := must(NewState(generateValues(rand.New(rand.NewPCG(11, 12)), parameterCount, 20)))
	blob, downloaded := CheckpointBlob(parameterCount), []byte{}
	for index := range blob.ChunkCount() {
		start, end := blob.ChunkRange(index)
		downloaded = append(downloaded, state.Checkpoint()[start:end]...)
		if err := merkle.VerifyProof(state.Hash(), blob.HashChunk(index, downloaded[start:]), index, blob.ChunkCount(), state.Tree().Prove(index)); err != nil {
			t.Fatal(err)
		}
	}
	if loaded := must(LoadCheckpoint(downloaded, parameterCount)); loaded.Hash() != state.Hash() {
		t.Error("loaded checkpoint has another hash")
	}
	if _, err := LoadCheckpoint(downloaded[:len(downloaded)-1], parameterCount); err == nil {
		t.Error("expected an error for a truncated checkpoint")
	}
	if _, err := LoadCheckpoint(downloaded, parameterCount-1); err == nil {
		t.Error("expected an error for another parameter count")
	}
}

func FuzzCheckpointAndResult(f *testing.F) {
	layout := codec.Layout{ParameterCount: 70, StripeCount: 1}
	update := generateRawUpdate(rand.New(rand.NewPCG(13, 14)), layout, 0, 255)
	f.Add(must(NewState(make([]float32, 70))).Checkpoint(), aggregateUpdates(layout, slices.Repeat([][][]byte{update}, 3))[0])
	f.Fuzz(func(t *testing.T, checkpoint, result []byte) {
		state, err := LoadCheckpoint(slices.Clone(checkpoint), layout.ParameterCount)
		if err != nil || state.Apply([][]byte{result}, defaultStep) != nil {
			return
		}
		for _, weight := range state.Weights() {
			if math.IsNaN(float64(weight)) || math.IsInf(float64(weight), 0) {
				t.Fatalf("weight is %v", weight)
			}
		}
	})
}
