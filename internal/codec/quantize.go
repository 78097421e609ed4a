package codec

import "math"

const (
	magnitudeMask = 1<<31 - 1
	// scaleCodeBias converts between a scale code and the top 12 bits of the
	// same scale as a float32: both have 3 mantissa bits there.
	scaleCodeBias = 8 * (127 + 3 - ScaleBits)
	// outerLevelShare is the share of the largest magnitude from which a value gets level ±3 at width 2. That is
	// near the optimal threshold for normal and for Laplace values (journal/update-bits.md).
	outerLevelShare = 0.375
	// unreachableMagnitude is above the bits of every finite magnitude.
	unreachableMagnitude = magnitudeMask
)

// chooseScale returns the scale code of a block whose largest magnitude has the bits maxBits, and the bits of the
// least magnitudes of the levels 3, 5 and 7. The bits of non-negative floats are ordered as the floats are.
func (w Width) chooseScale(values *[BlockSize]float32, maxBits uint32) (code int, thresholds [3]uint32) {
	// The scale of width 3 is an eighth of the largest magnitude, rounded up, so that no value is further than one scale from its level.
	if code = int((maxBits+1<<20-1)>>20) - 3*8 - scaleCodeBias; code <= 0 {
		return 0, thresholds
	}
	if w == MaxWidth {
		scale := math.Float32frombits(uint32(code+scaleCodeBias) << 20)
		return code, [3]uint32{math.Float32bits(2 * scale), math.Float32bits(4 * scale), math.Float32bits(6 * scale)}
	}
	thresholds = [3]uint32{unreachableMagnitude, unreachableMagnitude, unreachableMagnitude}
	if w == 2 {
		thresholds[0] = math.Float32bits(outerLevelShare * math.Float32frombits(maxBits))
	}
	// With fewer levels, the scale makes the decoded block's projection on values equal to values. The
	// error then cancels across labs, and the width does not change the size of a step.
	var sums laneSums
	sumProducts(values, thresholds[0], &sums)
	scale := addLanes(&sums.squares) / addLanes(&sums.levelProducts)
	return min(max(int((math.Float32bits(scale)+1<<19)>>20)-scaleCodeBias, 1), math.MaxUint8), thresholds
}

// quantizeBlock encodes finite values. ditherSeed selects the signs of exact zeros.
func (w Width) quantizeBlock(values *[BlockSize]float32, maxBits uint32, ditherSeed int) Block {
	code, thresholds := w.chooseScale(values, maxBits)
	if code == 0 {
		return Block{}
	}
	negative, nonzero, atLeast3, atLeast5, atLeast7 := compareMagnitudes(values, &[4]uint32{1, thresholds[0], thresholds[1], thresholds[2]})
	// No level is zero. A pseudo-random sign for exact zeros makes their error
	// cancel across labs; a fixed sign would move frozen weights every round.
	dither := (uint64(maxBits) + uint64(ditherSeed)<<32) * 0x9e3779b97f4a7c15
	dither = (dither ^ dither>>32) * 0xd6e8feb86659fd93
	negative = negative&nonzero | (dither^dither>>32)&^nonzero
	return Block{ScaleCode: uint8(code), Plane0: atLeast3 ^ atLeast5 ^ atLeast7 ^ negative, Plane1: atLeast5 ^ negative, Plane2: ^negative}
}

// QuantizeBlock returns the block at blockIndex of a vector of width MaxWidth. No magnitude in values exceeds MaxValue.
func QuantizeBlock(values *[BlockSize]float32, blockIndex int) Block {
	if block := MaxWidth.quantizeBlock(values, findMaxMagnitude(values), blockIndex); block.ScaleCode != 0 {
		return block
	}
	return Block{}
}

// laneSums holds sums over every eighth value, so that the portable and the vector kernel round alike.
type laneSums struct{ squares, levelProducts [8]float32 }

func addLanes(lanes *[8]float32) float32 {
	return (lanes[0] + lanes[1]) + (lanes[2] + lanes[3]) + ((lanes[4] + lanes[5]) + (lanes[6] + lanes[7]))
}

// sumProductsPortable sums the squares of values, and their products with the level 1, or 3 from threshold on.
func sumProductsPortable(values *[BlockSize]float32, threshold uint32, sums *laneSums) {
	for index, value := range values {
		magnitudeBits := math.Float32bits(value) & magnitudeMask
		product := math.Float32frombits(magnitudeBits)
		if magnitudeBits >= threshold {
			product = float32(3 * product)
		}
		sums.squares[index%8] += float32(value * value)
		sums.levelProducts[index%8] += product
	}
}

// findMaxMagnitudePortable returns the float32 bits of the largest magnitude.
func findMaxMagnitudePortable(values *[BlockSize]float32) (maxBits uint32) {
	for _, value := range values {
		maxBits = max(maxBits, math.Float32bits(value)&magnitudeMask)
	}
	return maxBits
}

// compareMagnitudesPortable returns the sign bits of values and, for each threshold,
// the mask of the values whose magnitude's bits are at least that threshold.
func compareMagnitudesPortable(values *[BlockSize]float32, thresholds *[4]uint32) (signs, mask0, mask1, mask2, mask3 uint64) {
	for index := BlockSize - 1; index >= 0; index-- {
		valueBits := math.Float32bits(values[index])
		limit := valueBits&magnitudeMask + 1
		signs = signs<<1 | uint64(valueBits>>31)
		mask0 = mask0<<1 | uint64((thresholds[0]-limit)>>31)
		mask1 = mask1<<1 | uint64((thresholds[1]-limit)>>31)
		mask2 = mask2<<1 | uint64((thresholds[2]-limit)>>31)
		mask3 = mask3<<1 | uint64((thresholds[3]-limit)>>31)
	}
	return signs, mask0, mask1, mask2, mask3
}
