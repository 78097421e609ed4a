package audit

import (
	"math"
	"math/bits"

	"github.com/jinhollow/jinhollow/internal/codec"
)

// sketchWords gives 1,024 bits: an angle of 30 degrees is estimated with a deviation of 2 degrees.
const sketchWords = 16

// sketch holds the signs of random projections of a home sample. The share of differing bits of two
// sketches estimates the angle between their samples, as a share of 180 degrees.
type sketch [sketchWords]uint64

// projectSigns fills words, of which there are at most sketchWords, with the signs of random projections of a weighted sample.
func (s *sampler) projectSigns(values sample, words []uint64) {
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
