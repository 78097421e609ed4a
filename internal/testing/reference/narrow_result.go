package reference

import (
	"math/bits"
	"slices"
)

func (r Round) getResultBlockSize(block block) int {
	if r.Settings.GetResultBits() == 4 {
		return 33
	}
	return map[bool]int{false: 17, true: 25}[block.isAveraged]
}

func (r Round) decodeResultLevel(encoded []byte, position int) int {
	if r.Settings.GetResultBits() == 2 {
		return 2*(int(encoded[1+position%16])>>(2*(position/16))&3) - 3
	}
	nibble := int(encoded[1+position%32]) >> (4 * (position / 32)) & 15
	return (nibble+8)%16 - 8
}

// encodeNarrowMeans is encodeMeans for result_bits = 2.
func encodeNarrowMeans(encoded []byte, sums [64]int64, exponent, divisor int64) {
	largest := max(slices.Max(sums[:]), -slices.Min(sums[:]))
	if largest == 0 {
		return
	}
	shift := int64(max(bits.Len64(uint64(largest))-15, 0))
	var squareSum, productSum int64
	for position, sum := range sums {
		magnitude, level := max(sum, -sum)>>shift, int64(1)
		if 8*magnitude >= 3*(largest>>shift) {
			level = 3
		}
		squareSum, productSum = squareSum+magnitude*magnitude, productSum+magnitude*level
		if sum < 0 || sum == 0 && (position+bits.OnesCount64(uint64(largest)))%2 == 1 {
			level = -level
		}
		encoded[1+position%16] += byte((level+3)/2) << (2 * (position / 16))
	}
	exponent += shift - 16
	scale := (squareSum << 16 / productSum) << max(exponent, 0) / (divisor << max(-exponent, 0))
	for encoded[0] = 1; encoded[0] < 255 && 2*scale >= decodeScale(encoded[0])+decodeScale(encoded[0]+1); {
		encoded[0]++
	}
}
