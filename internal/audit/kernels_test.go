package audit

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/internal/codec"
)

func TestKernelsMatchTheDecodedValues(t *testing.T) {
	defer func(original bool) { hasVectorKernels = original }(hasVectorKernels)
	for _, hasVectorKernels = range []bool{hasVectorKernels, false} {
		random := rand.New(rand.NewPCG(1, 1))
		generateSample := func(blockCount int) (values sample, decoded []float32) {
			for range blockCount {
				block := codec.Block{Plane0: random.Uint64(), Plane1: random.Uint64(), Plane2: random.Uint64()}
				block.ScaleCode = uint8(190 + random.IntN(20))
				var expected, actual [codec.BlockSize]float32
				block.Decode(&expected)
				sampled := convertBlock(block)
				sampled.weight, sampled.scale = sampled.scale, 5
				if sampled.addLevels(sampled.weight, &actual); actual != expected {
					t.Fatalf("addLevels gave %v, expected %v", actual, expected)
				}
				values, decoded = append(values, sampled), append(decoded, expected[:]...)
			}
			return values, decoded
		}
		for blockCount := range 12 {
			first, firstValues := generateSample(blockCount)
			second, secondValues := generateSample(blockCount)
			expected := 0.0
			for index, value := range firstValues {
				expected += float64(value * secondValues[index])
			}
			if actual := first.computeCosine(second); math.Abs(actual-expected) > 1e-3 {
				t.Errorf("the product of %d blocks is %v, expected %v", blockCount, actual, expected)
			}
		}

		prefixes := make([]sketchPrefix, 2003)
		for index := range prefixes {
			prefixes[index] = sketchPrefix{random.Uint64(), random.Uint64()}
		}
		target := prefixes[len(prefixes)-1]
		for start := range prefixes {
			expected := start + slices.IndexFunc(prefixes[start:], func(prefix sketchPrefix) bool {
				return bits.OnesCount64(prefix[0]^target[0])+bits.OnesCount64(prefix[1]^target[1]) <= maxPrefixDifferences
			})
			if actual := findNearPrefix(prefixes, start, target); actual != expected {
				t.Fatalf("the first near prefix from %d on is %d, expected %d", start, actual, expected)
			}
		}
		ones := sketch(slices.Repeat([]uint64{math.MaxUint64}, sketchWords))
		if actual := ones.countDifferences(&sketch{0: 1, 15: 6}); actual != 64*sketchWords-3 {
			t.Errorf("the sketches differ in %d bits, expected all but 3", actual)
		}
	}
}
