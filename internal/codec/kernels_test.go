package codec

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
)

func TestSumSquaresMatchesPortable(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for width := Width(1); width <= MaxWidth; width++ {
		for _, groupCount := range []int{0, 1, 2, 77, 1024, 1025, 5000} {
			groups := make([]byte, groupCount*width.GroupBytes())
			source.Read(groups)
			// Code 127 has the largest shift that the assembly adds to its low lanes.
			largestLow := bytes.Repeat(append(bytes.Repeat([]byte{127}, GroupBlocks), make([]byte, width*planeBytes)...), groupCount)
			for _, input := range [][]byte{groups, largestLow, bytes.Repeat([]byte{255}, len(groups))} {
				if actual, expected := width.sumSquares(input), width.sumSquaresPortable(input); actual != expected {
					t.Errorf("%d groups of width %d: sum is %v, expected %v", groupCount, width, actual, expected)
				}
			}
		}
	}
}

func TestSumProductsMatchesPortable(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 3))
	for range 2000 {
		values := (*[BlockSize]float32)(generateGaussian(random, BlockSize, math.Exp2(4-30*random.Float64())))
		threshold := []uint32{math.Float32bits(values[0]) & magnitudeMask, unreachableMagnitude}[random.IntN(2)]
		var actual, expected laneSums
		sumProducts(values, threshold, &actual)
		if sumProductsPortable(values, threshold, &expected); actual != expected {
			t.Fatalf("values %v, threshold %x: sums are %v, expected %v", values, threshold, actual, expected)
		}
	}
}

func TestEncoderKernelsMatchPortable(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	for range 2000 {
		var values [BlockSize]float32
		for index := range values {
			values[index] = math.Float32frombits(random.Uint32() & []uint32{math.MaxUint32, 1 << 31, 0xbfffffff}[random.IntN(3)])
		}
		thresholds := [4]uint32{1, math.Float32bits(values[0]) & magnitudeMask, random.Uint32() >> 1, random.Uint32() >> 2}
		var actual, expected [5]uint64
		actual[0], actual[1], actual[2], actual[3], actual[4] = compareMagnitudes(&values, &thresholds)
		expected[0], expected[1], expected[2], expected[3], expected[4] = compareMagnitudesPortable(&values, &thresholds)
		if actual != expected || findMaxMagnitude(&values) != findMaxMagnitudePortable(&values) {
			t.Fatalf("values %v, thresholds %x: masks are %x, expected %x", values, thresholds, actual, expected)
		}
	}
}
