package audit

import (
	"math"
	"math/bits"

	"github.com/jinhollow/jinhollow/internal/codec"
)

// sketchWords gives 1,024 bits: an angle of 30 degrees is estimated with a deviation of 2 degrees.
const sketchWords = 16

// sketch holds the signs of random projections of an audit-stripe sample. The share of differing bits of two
// sketches estimates the angle between their samples, as a share of 180 degrees.
type sketch [sketchWords]uint64

// projectSigns fills words, of which there are at most sketchWords, with the signs of random projections of a weighted sample.
func (s *sampler) projectSigns(values sample, words []uint64) {
	if len(values) == 0 {
		return // All tensors are frozen.
	}
	var sums [sketchWords][codec.BlockSize]float32
	// A sample with fewer blocks than words is repeated, so that every word counts.
	for index := range max(len(values), len(words)) {
		block := values[index%len(values)]
		for plane := range block.planes {
			block.planes[plane] ^= s.signs[index] // Inverting all planes negates a level.
		}
		block.addLevels(block.weight, &sums[index%len(words)])
	}
	for word := range words {
		for bit, sum := range &sums[word] {
			words[word] |= uint64(math.Float32bits(sum)>>31) << bit
		}
	}
}

func countDifferences(first, second []uint64) (count int) {
	for index, word := range first {
		count += bits.OnesCount64(word ^ second[index])
	}
	return count
}

func estimateCosine(first, second []uint64) float64 {
	return math.Cos(math.Pi * float64(countDifferences(first, second)) / float64(64*len(first)))
}

func (s *sketch) countDifferences(other *sketch) int {
	if hasVectorKernels {
		return compareSketchesAVX512(s, other)
	}
	return countDifferences(s[:], other[:])
}

// sketchPrefix is the first 128 bits of a sketch.
type sketchPrefix [2]uint64

// maxPrefixDifferences rejects most unrelated sketches. A pair with a cosine of 0.7 differs in 32 bits
// of a prefix on average, and in more than 48 with a probability below 0.001.
const maxPrefixDifferences = 48

// findNearPrefix returns the index of the first prefix from start on that is near target, or len(prefixes).
func findNearPrefix(prefixes []sketchPrefix, start int, target sketchPrefix) int {
	if groupCount := (len(prefixes) - start) / 4; hasVectorKernels && groupCount > 0 {
		start += 4 * skipFarPrefixesAVX512(&prefixes[start], groupCount, &target, maxPrefixDifferences)
	}
	for start < len(prefixes) && countDifferences(target[:], prefixes[start][:]) > maxPrefixDifferences {
		start++
	}
	return start
}
