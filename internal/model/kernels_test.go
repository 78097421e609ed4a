package model

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/weighted"
)

func TestSumGroupMatchesPortable(t *testing.T) {
	random, layout := rand.New(rand.NewPCG(1, 3)), codec.NewVectorLayout(codec.GroupBlocks*codec.BlockSize, 1)
	var actual, expected groupKernel
	for range 3000 {
		updateCount, lowCode := 1+random.IntN(1<<random.IntN(10)), max(0, random.IntN(300)-44)
		highCode := min(255, lowCode+random.IntN(1<<random.IntN(9)))
		layout.Width = codec.Width(1 + random.IntN(3))
		var data []byte
		var weights []int
		for range updateCount {
			data = append(data, generateRawUpdate(random, layout, lowCode, highCode)[0]...)
			weights = append(weights, max(1, random.IntN(genesis.MaxWeight+1)>>random.IntN(12)))
		}
		input := newKernelInput(layout.Width, weights, weights, random.IntN(weighted.Sum(weights)), layout.ReadTrailer(data).TypicalNorm)
		actual.reset(&input)
		actual.sumGroup(data, layout.GetPieceSize(0))
		expected.reset(&input)
		expected.sumGroupPortable(data, layout.GetPieceSize(0))
		if actual.boundKeys != expected.boundKeys || actual.sums != expected.sums || !slices.Equal(actual.masses, expected.masses) {
			t.Fatalf("%d updates with codes %d to %d: kernels differ; bounds are %v and %v",
				updateCount, lowCode, highCode, actual.boundKeys, expected.boundKeys)
		}
	}
}

// Equal groups whose bits are all set have the largest coefficients and sums. The counts surround the limit of the 1-bit kernel.
func TestSumGroupOfLargestBitsMatchesPortable(t *testing.T) {
	const width codec.Width = 1
	var actual, expected groupKernel
	for _, updateCount := range []int{1023, 1024, 1025, 2048, MaxUpdateCount} {
		for code := range uint8(8) {
			group := append(slices.Repeat([]byte{128 + code}, codec.GroupBlocks), slices.Repeat([]byte{0xff}, width.GroupBytes()-codec.GroupBlocks)...)
			data, weights := slices.Repeat(group, updateCount), slices.Repeat([]int{1}, updateCount)
			input := newKernelInput(width, weights, weights, updateCount/2, 0)
			actual.reset(&input)
			actual.sumGroup(data, len(group))
			expected.reset(&input)
			expected.sumGroupPortable(data, len(group))
			if actual.sums != expected.sums {
				t.Errorf("%d updates with the scale code %d: the sums are %v, expected %v", updateCount, 128+code, actual.sums[0], expected.sums[0])
			}
		}
	}
}

func TestStepBlockMatchesPortable(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for range 20_000 {
		var weights, momenta [blockBytes]byte
		var levels [levelBytes]byte
		for _, values := range []*[blockBytes]byte{&weights, &momenta} {
			// The exponents cover subnormal numbers and both sides of minMomentum.
			exponent := 20 - random.IntN(1<<random.IntN(9))
			for index := range codec.BlockSize {
				putFloat32(values[:], index, float32(math.Ldexp(random.NormFloat64(), exponent)))
			}
		}
		source.Read(levels[:])
		unit := float32(codec.DecodeScale(uint8(max(0, random.IntN(300)-44)))) * codec.Unit * (1 + random.Float32()/2)
		rate, decay, expectedWeights, expectedMomenta := 2*random.Float32(), random.Float32(), weights, momenta
		stepBlock(&weights, &momenta, &levels, unit, rate, decay)
		stepBlockPortable(&expectedWeights, &expectedMomenta, &levels, unit, rate, decay)
		if weights != expectedWeights || momenta != expectedMomenta {
			t.Fatalf("unit %v, rate %v, decay %v: kernels differ", unit, rate, decay)
		}
	}
}

func TestCountDifferencesMatchesPortable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var first, second []uint64
		for index := range random.IntN(100) {
			first = append(first, random.Uint64())
			second = append(second, first[index]^[...]uint64{random.Uint64(), math.MaxUint64}[index/16%2])
		}
		expected := countDifferencesPortable(first, second, math.MaxInt)
		for _, limit := range []int{math.MaxInt, expected, expected - 1, random.IntN(expected + 1)} {
			if count := countDifferences(first, second, limit); count != expected && (count <= limit || expected <= limit) {
				t.Fatalf("the count in %d words is %d under limit %d, expected %d", len(first), count, limit, expected)
			}
		}
	}
}

func TestBlockSignsMatchTheLevels(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for range 200 {
		var levels [levelBytes]byte
		source.Read(levels[:])
		signs := newBlockSigns(&levels)
		for position := range codec.BlockSize {
			if level := getResultLevel(&levels, position); signs.isPositive>>position&1 == 1 != (level > 0) || signs.isNonzero>>position&1 == 1 != (level != 0) {
				t.Fatalf("the signs are %x, but level %d of %x is %d", signs, position, levels, level)
			}
		}
	}
}
