package audit

import (
	"math"
	"math/bits"
	"slices"

	"github.com/jinhollow/jinhollow/internal/codec"
)

// clipFactor bounds a block's weight in a cosine, relative to the sample's median block. Otherwise a few
// large blocks, which the aggregate clips, would decide every cosine.
const clipFactor = 1.5

// sampledBlock is 64 values in the codec's encoding.
type sampledBlock struct {
	planes [3]uint64
	// scale multiplies the levels. weight is scale after clipping, in a sample that is scaled to norm 1.
	scale, weight float32
}

// sample holds one block of a vector per slot of a sampler.
type sample []sampledBlock

func convertBlock(block codec.Block) sampledBlock {
	scale := float32(codec.DecodeScale(block.ScaleCode)) * codec.Unit
	return sampledBlock{planes: [3]uint64{block.Plane0, block.Plane1, block.Plane2}, scale: scale}
}

// quantizeBlocks encodes whole blocks of finite values, and overwrites values.
func quantizeBlocks(values []float32) sample {
	var maxBits uint32
	for _, value := range values {
		maxBits = max(maxBits, math.Float32bits(value)<<1)
	}
	result := make(sample, len(values)/codec.BlockSize)
	largest := math.Float32frombits(maxBits >> 1)
	factor := 1 / largest
	if !codec.IsFinite(factor) {
		return result
	}
	for index := range values {
		values[index] *= factor
	}
	for index := range result {
		result[index] = convertBlock(codec.QuantizeBlock((*[codec.BlockSize]float32)(values[index*codec.BlockSize:]), index))
		result[index].scale *= largest
	}
	return result
}

// multiplyLevels returns the inner product of two blocks' levels. With each plane read as ±1, a
// level is s0 + 2 s1 + 4 s2, so the product depends only on which planes differ.
func multiplyLevels(first, second *sampledBlock) float32 {
	countDifferences := func(plane uint64) int {
		return bits.OnesCount64(plane^second.planes[0]) + 2*bits.OnesCount64(plane^second.planes[1]) +
			4*bits.OnesCount64(plane^second.planes[2])
	}
	differences := countDifferences(first.planes[0]) + 2*countDifferences(first.planes[1]) + 4*countDifferences(first.planes[2])
	return float32(codec.MaxLevelSquareSum - 2*differences)
}

// listScales returns the scales of the nonzero blocks, in ascending order.
func (s sample) listScales() []float32 {
	scales := make([]float32, 0, len(s))
	for _, block := range s {
		if block.scale > 0 {
			scales = append(scales, block.scale)
		}
	}
	slices.Sort(scales)
	return scales
}

// computeMedianScale requires a nonzero block.
func (s sample) computeMedianScale() float32 {
	scales := s.listScales()
	return scales[len(scales)/2]
}

// computeBlockNorm returns the root mean square of the blocks' norms, without clipping.
func (s sample) computeBlockNorm() float32 {
	var squareSum float64
	for _, block := range s {
		block.weight = block.scale
		squareSum += float64(block.computeEnergy())
	}
	return float32(math.Sqrt(squareSum / float64(len(s))))
}

// setWeights derives the weights from the scales, and returns the number of nonzero blocks.
func (s sample) setWeights() int {
	scales := s.listScales()
	if len(scales) == 0 {
		return 0
	}
	maxScale, squareSum := clipFactor*scales[len(scales)/2], float32(0)
	for index := range s {
		block := &s[index]
		block.weight = min(block.scale/maxScale, 1)
		squareSum += block.computeEnergy()
	}
	factor := float32(1 / math.Sqrt(float64(squareSum)))
	for index := range s {
		s[index].weight *= factor
	}
	return len(scales)
}

// computeEnergy returns the block's share of the weighted sample's squared norm.
func (b *sampledBlock) computeEnergy() float32 {
	return b.weight * b.weight * float32(codec.Block{Plane0: b.planes[0], Plane1: b.planes[1], Plane2: b.planes[2]}.GetLevelSquareSum())
}

// computeCosine compares two weighted samples. It returns 0 if one is zero.
func (s sample) computeCosine(other sample) float64 {
	var sum float32
	if pairCount := len(s) / 2; hasVectorKernels && pairCount > 0 {
		sum = multiplySamplesAVX512(&s[0], &other[:len(s)][0], pairCount)
		s, other = s[2*pairCount:], other[2*pairCount:]
	}
	for index := range s {
		sum += s[index].weight * other[index].weight * multiplyLevels(&s[index], &other[index])
	}
	return float64(sum)
}

// addLevels adds factor times the block's levels to values.
func (b *sampledBlock) addLevels(factor float32, values *[codec.BlockSize]float32) {
	if hasVectorKernels {
		addLevelsAVX512(b, factor, values)
		return
	}
	table := [8]float32{-7 * factor, -5 * factor, -3 * factor, -factor, factor, 3 * factor, 5 * factor, 7 * factor}
	const lowBits = 0x0101010101010101
	for bit := range 8 {
		// Byte k holds the code of value 8k + bit.
		codes := b.planes[0]>>bit&lowBits | (b.planes[1]>>bit&lowBits)<<1 | (b.planes[2]>>bit&lowBits)<<2
		values[bit] += table[codes&7]
		values[bit+8] += table[codes>>8&7]
		values[bit+16] += table[codes>>16&7]
		values[bit+24] += table[codes>>24&7]
		values[bit+32] += table[codes>>32&7]
		values[bit+40] += table[codes>>40&7]
		values[bit+48] += table[codes>>48&7]
		values[bit+56] += table[codes>>56&7]
	}
}
