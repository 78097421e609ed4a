package codec

import (
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
)

func generateGaussian(random *rand.Rand, count int, deviation float64) []float32 {
	values := make([]float32, count)
	for index := range values {
		values[index] = float32(random.NormFloat64() * deviation)
	}
	return values
}

func roundTrip(t *testing.T, layout Layout, values []float32) (pieces [][]byte, decoded []float32) {
	t.Helper()
	pieces, err := layout.Encode(values)
	if err == nil {
		decoded, err = layout.Decode(pieces)
	}
	if err != nil {
		t.Fatal(err)
	}
	return pieces, decoded
}

func TestErrorIsAtMostOneScale(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, deviation := range []float64{1e-7, 1e-5, 1e-3, 1, 15} {
		layout := NewVectorLayout(1000*BlockSize, 1+random.IntN(7))
		values := generateGaussian(random, layout.GetParameterCount(), deviation)
		values[5] = -MaxValue * float32(deviation) / 15
		pieces, decoded := roundTrip(t, layout, values)
		var squaredError, squaredInput, squaredOutput, squaredNorms float64
		for index, value := range values {
			block := index / BlockSize
			scale := float64(DecodeScale(layout.GetBlock(pieces[block%layout.StripeCount], block/layout.StripeCount).ScaleCode)) * Unit
			difference := float64(value) - float64(decoded[index])
			if math.Abs(difference) > scale {
				t.Fatalf("value %v decodes to %v with scale %v", value, decoded[index], scale)
			}
			squaredError += difference * difference
			squaredInput += math.Pow(float64(value), 2)
			squaredOutput += math.Pow(float64(decoded[index]), 2)
		}
		if ratio := math.Sqrt(squaredError / squaredInput); ratio > 0.21 {
			t.Errorf("deviation %v: relative error is %.3f, expected at most 0.21", deviation, ratio)
		}
		for stripe, piece := range pieces {
			norm, _ := layout.MeasurePiece(stripe, piece)
			squaredNorms += math.Pow(float64(norm)*Unit, 2)
		}
		if ratio := squaredNorms / squaredOutput; math.Abs(ratio-1) > 1e-3 {
			t.Errorf("deviation %v: squared piece norms are %v times that of the decoded vector", deviation, ratio)
		}
	}
}

func TestSizeAtTarget(t *testing.T) {
	config := &genesis.Config{Model: genesis.Model{Tensors: []genesis.Tensor{{Shape: []int{40_000_000}}}}}
	for _, test := range []struct{ version, bits, expected int }{{2, 3, 15_625_004}, {3, 3, 15_625_008}, {3, 2, 10_625_008}, {3, 1, 5_625_008}} {
		config.Settings = genesis.Settings{ProtocolVersion: test.version, UpdateBits: test.bits}
		if size := NewConfigLayout(config, 1, 1).GetUpdateSize(); size != test.expected {
			t.Errorf("%+v: update size is %d", test, size)
		}
	}
}

func TestNarrowWidthsKeepTheSizeOfAStep(t *testing.T) {
	random, layout := rand.New(rand.NewPCG(2, 1)), NewVectorLayout(1000*BlockSize, 3)
	normal, heavyTailed := generateGaussian(random, layout.GetParameterCount(), 1e-3), generateGaussian(random, layout.GetParameterCount(), 1e-5)
	for index := range heavyTailed {
		heavyTailed[index] *= float32(random.ExpFloat64())
	}
	for _, test := range []struct {
		width     Width
		values    []float32
		minCosine float64
	}{{1, normal, 0.79}, {1, heavyTailed, 0.55}, {2, normal, 0.93}, {2, heavyTailed, 0.75}} {
		layout.Width = test.width
		_, decoded := roundTrip(t, layout, test.values)
		var product, squaredInput, squaredOutput float64
		for index, value := range test.values {
			product += float64(value * decoded[index])
			squaredInput += float64(value * value)
			squaredOutput += float64(decoded[index] * decoded[index])
		}
		if gain, cosine := product/squaredInput, product/math.Sqrt(squaredInput*squaredOutput); math.Abs(gain-1) > 0.01 || cosine < test.minCosine {
			t.Errorf("width %d: projection is %.3f and cosine %.3f, expected 1 and at least %v", test.width, gain, cosine, test.minCosine)
		}
	}
}

func TestAveragedTensorsAreExactAtEveryWidth(t *testing.T) {
	tensors := []genesis.Tensor{{Shape: []int{100}, Kind: genesis.Averaged}, {Shape: []int{700}}, {Shape: []int{13}, Kind: genesis.Averaged}}
	layout, values := NewLayout(tensors, 3), generateGaussian(rand.New(rand.NewPCG(2, 2)), 813, 1)
	for layout.Width = 1; layout.Width <= MaxWidth; layout.Width++ {
		if _, decoded := roundTrip(t, layout, values); !slices.Equal(decoded[:100], values[:100]) || !slices.Equal(decoded[800:], values[800:]) {
			t.Errorf("width %d changes the values of averaged tensors", layout.Width)
		}
	}
}

func TestRangesInAnyOrderGiveTheSamePieces(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 2))
		var tensors []genesis.Tensor
		for range 1 + random.IntN(6) {
			kinds := []genesis.TensorKind{genesis.Trained, genesis.Trained, genesis.Averaged, genesis.Frozen}
			tensors = append(tensors, genesis.Tensor{Shape: []int{1 + random.IntN(700)}, Kind: kinds[random.IntN(len(kinds))]})
		}
		layout := NewLayout(tensors, 1+random.IntN(20))
		layout.Width = Width(1 + seed%3)
		values := generateGaussian(random, layout.GetParameterCount(), 0.1)
		expected, _ := roundTrip(t, layout, values)
		encoder, rangeSize := NewEncoder(layout), 1+random.IntN(200)
		for _, index := range random.Perm((len(values) + rangeSize - 1) / rangeSize) {
			if _, err := encoder.Finish(); err == nil {
				t.Fatalf("seed %d: Finish succeeded before the last range", seed)
			}
			if err := encoder.EncodeRange(index*rangeSize, values[index*rangeSize:min((index+1)*rangeSize, len(values))]); err != nil {
				t.Fatal(err)
			}
		}
		if actual, err := encoder.Finish(); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("seed %d: pieces differ (error %v)", seed, err)
		}
	}
}

func TestExactZerosHaveNoBias(t *testing.T) {
	random, layout := rand.New(rand.NewPCG(3, 3)), NewVectorLayout(2*BlockSize, 1)
	const labCount = 2000
	sums := make([]float64, layout.GetParameterCount())
	for range labCount {
		values := make([]float32, layout.GetParameterCount())
		values[0] = 8 + random.Float32()/2
		_, decoded := roundTrip(t, layout, values)
		for index, value := range decoded {
			sums[index] += float64(value)
		}
	}
	if bias := max(slices.Max(sums[1:BlockSize]), -slices.Min(sums[1:BlockSize])) / labCount; bias > 0.15 {
		t.Errorf("mean of a zero is %.2f scales, expected at most 0.15", bias)
	}
	if !slices.Equal(sums[BlockSize:], make([]float64, BlockSize)) {
		t.Error("a block of zeros does not decode to zeros")
	}
}

func TestRefusesValuesOutOfRange(t *testing.T) {
	layout := NewVectorLayout(130, 2)
	for _, value := range []float64{math.NaN(), math.Inf(1), math.Inf(-1), -100.01, math.MaxFloat32} {
		for _, index := range []int{0, 127, 129} {
			values := make([]float32, layout.GetParameterCount())
			values[index] = float32(value)
			_, err := layout.Encode(values)
			if valueError := (*ValueError)(nil); !errors.As(err, &valueError) || valueError.Index != index {
				t.Errorf("value %v at index %d: error is %v", value, index, err)
			}
		}
	}
}

func TestRefusesMalformedPieces(t *testing.T) {
	layout := NewVectorLayout(130, 1)
	padded := make([]byte, layout.GetPieceSize(0))
	understated := slices.Clone(padded)
	padded[3], understated[0] = 1, 1
	layout.WriteTrailer(0, padded, Trailer{})
	for _, piece := range [][]byte{nil, make([]byte, layout.GroupBytes()+1), padded, understated} {
		if layout.ValidatePiece(0, piece) == nil {
			t.Errorf("piece %x is valid, expected an error", piece)
		}
	}
	if layout.ValidatePiece(1, make([]byte, layout.GetPieceSize(0))) == nil {
		t.Error("stripe 1 of 1 is valid, expected an error")
	}
}

func TestEachTensorKindRoundTrips(t *testing.T) {
	layout := NewLayout([]genesis.Tensor{
		{Shape: []int{2}}, {Shape: []int{1}}, {Shape: []int{2}, Kind: genesis.Frozen}, {Shape: []int{7}, Kind: genesis.Averaged},
	}, 2)
	averaged := []float32{1e-30, -3e20, 0.1, 0, 5, 6, 7}
	pieces, decoded := roundTrip(t, layout, append([]float32{8, -3, 0, 1, 1}, averaged...))
	if expected := append([]float32{7, -3, 0, 0, 0}, averaged...); !slices.Equal(decoded, expected) || layout.GetTotalBlockCount() != 4 {
		t.Errorf("%d blocks decode to %v, expected 4 blocks and %v", layout.GetTotalBlockCount(), decoded, expected)
	}
	var valueError *ValueError
	if _, err := layout.Encode(append([]float32{8, -3, 0, 1, float32(math.NaN())}, averaged...)); !errors.As(err, &valueError) || valueError.Index != 4 {
		t.Errorf("NaN in a frozen tensor gives the error %v, expected a ValueError with index 4", err)
	}
	layout.SetBlock(pieces[1], 1, Block{Plane0: math.MaxUint64})
	if decoded, err := layout.Decode(pieces); err != nil || decoded[11] != 0 {
		t.Errorf("NaN in an averaged tensor decodes to %v (error %v), expected 0", decoded, err)
	}
	if layout.SetBlock(pieces[1], 1, Block{ScaleCode: 1}); layout.ValidatePiece(1, pieces[1]) == nil {
		t.Error("a scale in a block of an averaged tensor is valid, expected an error")
	}
}

func TestTypicalNormIgnoresUntouchedBlocksAndOutliers(t *testing.T) {
	layout, values := NewVectorLayout(10_000*BlockSize, 1), make([]float32, 10_000*BlockSize)
	for index := range values[:len(values)/2] {
		values[index] = 1e-6
	}
	for index := range values[:100*BlockSize] {
		values[index] = 0.01
	}
	values[50*BlockSize] = 1
	pieces, _ := roundTrip(t, layout, values)
	if actual, expected := layout.ReadTrailer(pieces[0]).TypicalNorm, layout.GetBlock(pieces[0], 0).GetNormKey(); actual != expected {
		t.Errorf("typical norm has key %d, expected %d", actual, expected)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(slices.Repeat([]byte{0xff}, MaxWidth.GroupBytes()+8), uint16(511), uint8(0), uint8(2))
	f.Add(make([]byte, Width(1).GroupBytes()+2*16+8), uint16(63), uint8(7), uint8(0))
	f.Fuzz(func(t *testing.T, piece []byte, lastIndex uint16, averagedCount, width uint8) {
		layout := NewLayout([]genesis.Tensor{{Shape: []int{int(lastIndex) + 1}}, {Shape: []int{int(averagedCount)}, Kind: genesis.Averaged}}, 1)
		layout.Width, layout.HasStepCount = Width(1+width%3), true
		values, err := layout.Decode([][]byte{piece})
		if err != nil {
			return
		}
		norm, _ := layout.MeasurePiece(0, piece)
		for _, value := range values[:int(lastIndex)+1] {
			if !(math.Abs(float64(value)) <= float64(norm)*Unit) {
				t.Fatalf("value %v exceeds the norm %d", value, norm)
			}
		}
	})
}
