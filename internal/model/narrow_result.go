package model

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/jinhollow/jinhollow/internal/codec"
)

// With result_bits = 2, a block has the levels ±1 and ±3. A level is 2c-3 for a code c of 2 bits, and byte j
// holds the codes of the positions j, j+16, j+32 and j+48, from its lowest bits on.
//
//	block of a trained tensor:   | scale code | 16 bytes of codes |
//	block of an averaged tensor: | 0 | 6 x float32 |
const (
	narrowResultBits = 2
	codeBytes        = codec.BlockSize / 4
	narrowBlockSize  = 1 + codeBytes
	narrowRawSize    = 1 + 4*codec.RawBlockSize
	// magnitudeBits is the precision of the magnitudes from which the levels and the scale follow.
	magnitudeBits = 15
)

// encodeNarrowBlock is encodeResultBlock for 2 bits. The scale makes the projection of the decoded block on the mean equal to the
// mean, so that the width does not change the size of a step.
func encodeNarrowBlock(block *[narrowBlockSize]byte, sums *[codec.BlockSize]int32, exponent, divisor int) {
	maxSum := findMaxSum(sums)
	if maxSum == 0 {
		return
	}
	shift := max(bits.Len32(uint32(maxSum))-magnitudeBits, 0)
	// A magnitude gets level 3 from 3/8 of the largest on. No level is 0, and a fixed sign for a sum of 0 would make the weights drift.
	threshold, zeroParity := (3*(maxSum>>shift)+7)/8, int32(bits.OnesCount32(uint32(maxSum))&1)
	squareSum, productSum := quantizeNarrow((*[codeBytes]byte)(block[1:]), sums, shift, threshold, zeroParity)

	exponent += shift - 16
	scale := min((squareSum<<16/productSum)<<max(exponent, 0)/(uint64(divisor)<<max(-exponent, 0)), codec.DecodeScale(math.MaxUint8))
	// The lower code is nearer for half of the blocks, so the sign of the difference replaces a branch.
	code := findScaleCode(scale)
	block[0] = max(code-uint8((2*scale-codec.DecodeScale(code)-codec.DecodeScale(code-1))>>63), 1)
}

// quantizeNarrowPortable sets the zeroed codes. It returns the sum of the squared magnitudes, and that of their products with the levels.
func quantizeNarrowPortable(codes *[codeBytes]byte, sums *[codec.BlockSize]int32, shift int, threshold, zeroParity int32) (squareSum, productSum uint64) {
	for position, sum := range sums {
		magnitude := max(sum, -sum) >> (shift & 31)
		outerMask, negativeMask := (threshold-1-magnitude)>>31, (sum-(zeroParity^int32(position)&1))>>31
		codes[position%codeBytes] |= byte(((2|outerMask&1)^negativeMask)&3) << (position / codeBytes * 2 & 7)
		squareSum += uint64(magnitude * magnitude)
		productSum += uint64(magnitude + 2*magnitude&outerMask)
	}
	return squareSum, productSum
}

// widenCodes writes the levels of codes as the signed nibbles of a block of 4 bits.
func widenCodes(levels *[levelBytes]byte, codes *[codeBytes]byte) {
	for word := range levelBytes / 8 {
		nibbles := binary.LittleEndian.Uint64(codes[word%2*8:]) >> (word / 2 * 2) & 0x3333333333333333
		// 2c+5 carries into no other nibble, and equals 2c-3 modulo 16 but for its top bit.
		binary.LittleEndian.PutUint64(levels[8*word:], (2*nibbles+0x5555555555555555)^0x8888888888888888)
	}
}
