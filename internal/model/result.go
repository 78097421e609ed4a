package model

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model/legacy"
)

// A stripe's result is the clipped mean of its pieces at 4.125 bits per
// parameter, or at 2.125 as in narrow_result.go. Numbers are little-endian. Byte j of a block's levels holds levels
// j and j+32 as signed nibbles, the first in its low half. A value is level * scale * gain,
// and the gain is 0 exactly if the round does not move the model.
//
//	| version u32 | update count u32 | gain u32 | 4 zero bytes | blocks | contributions | sketches |
//	block of a trained tensor:   | scale code | 32 bytes of levels |
//	block of an averaged tensor: | 0 | 6 x float32 | 8 zero bytes |
const (
	resultHeaderSize = 16
	levelBytes       = codec.BlockSize / 2
	resultBlockSize  = 1 + levelBytes
	maxResultLevel   = 7
	// unitGain is the encoding of a gain of 1.
	unitGain = 1 << 16
)

// GetResultSize returns the length in bytes of a stripe's result.
func (r Rules) GetResultSize(stripe int) int {
	if !genesis.RuleClippedMean.AppliesTo(r.ProtocolVersion) {
		return legacy.GetResultSize(r.Layout, stripe)
	}
	return r.locateResultBlock(stripe, r.Layout.GetBlockCount(stripe)) + r.countContributionBytes(stripe) + r.countSketchBytes(stripe)
}

func putResultHeader(result []byte, version, updateCount int, gain uint32) {
	binary.LittleEndian.PutUint32(result, uint32(version))
	binary.LittleEndian.PutUint32(result[4:], uint32(updateCount))
	binary.LittleEndian.PutUint32(result[8:], gain)
}

func getUpdateCount(result []byte) int { return int(binary.LittleEndian.Uint32(result[4:])) }

func getGain(result []byte) float32 {
	return float32(binary.LittleEndian.Uint32(result[8:])) / unitGain
}

// getResultBlockSize returns the length in bytes of a block of a tensor of the given kind.
func (r *Rules) getResultBlockSize(kind genesis.TensorKind) int {
	switch {
	case r.ResultBits != narrowResultBits:
		return resultBlockSize
	case kind == genesis.Averaged:
		return narrowRawSize
	}
	return narrowBlockSize
}

// locateResultBlock returns the offset in a stripe's result of its block at index. Its cost is linear in the averaged tensors.
func (r Rules) locateResultBlock(stripe, index int) int {
	averagedCount := r.Layout.CountAveragedBlocks(stripe, index)
	return resultHeaderSize + (index-averagedCount)*r.getResultBlockSize(genesis.Trained) + averagedCount*r.getResultBlockSize(genesis.Averaged)
}

func getResultLevel(levels *[levelBytes]byte, index int) int8 {
	return int8(levels[index%levelBytes]<<(4-index/levelBytes*4)) >> 4
}

// ValidateResult checks the length and the version of a stripe's result.
func (r Rules) ValidateResult(stripe int, result []byte) error {
	if len(result) != r.GetResultSize(stripe) {
		return fmt.Errorf("result of stripe %d has %d bytes, expected %d", stripe, len(result), r.GetResultSize(stripe))
	}
	if version := binary.LittleEndian.Uint32(result); version != uint32(r.ProtocolVersion) {
		return fmt.Errorf("result of stripe %d has format version %d, expected %d", stripe, version, r.ProtocolVersion)
	}
	return nil
}

func encodeRawResultBlock(block []byte, means [codec.RawBlockSize]float32) {
	for index, mean := range means {
		putFloat32(block[1:], index, mean)
	}
}

func getFloat32(values []byte, index int) float32 {
	return math.Float32frombits(binary.LittleEndian.Uint32(values[4*index:]))
}

func putFloat32(values []byte, index int, value float32) {
	binary.LittleEndian.PutUint32(values[4*index:], math.Float32bits(value))
}

// encodeResultBlock encodes the means sums[j] * 2^exponent / divisor, which
// are in multiples of codec.Unit, into a zeroed block.
func encodeResultBlock(block *[resultBlockSize]byte, sums *[codec.BlockSize]int32, exponent, divisor int) {
	maxSum := findMaxSum(sums)
	if maxSum == 0 {
		return
	}
	numerator := uint64(maxSum) << max(exponent, 0)
	denominator := uint64(maxResultLevel*divisor) << max(-exponent, 0)
	code := findScaleCode((numerator + denominator - 1) / denominator)
	block[0] = code

	// level = sum * 2^exponent / (divisor * scale), rounded half away from zero.
	exponent -= int(code >> 3)
	shift := max(exponent, 0) + 1
	levelDivisor := uint64(divisor) * uint64(8+code&7) << max(-exponent, 0)
	// The magnitude of a level is the number of limits that the magnitude of its sum exceeds.
	var limits [maxResultLevel]int32
	for level := range limits {
		limits[level] = int32(min((uint64(2*level+1)*levelDivisor-1)>>shift, math.MaxInt32))
	}
	quantizeSums((*[levelBytes]byte)(block[1:]), sums, &limits)
}

func findMaxSumPortable(sums *[codec.BlockSize]int32) (maxSum int32) {
	for _, sum := range sums {
		maxSum = max(maxSum, sum, -sum)
	}
	return maxSum
}

func quantizeSumsPortable(levels *[levelBytes]byte, sums *[codec.BlockSize]int32, limits *[maxResultLevel]int32) {
	computeLevel := func(sum int32) byte {
		sign, magnitude := sum>>31, max(sum, -sum)
		level := (limits[3] - magnitude) >> 31 & 4
		level += (limits[level+1] - magnitude) >> 31 & 2
		level += (limits[level] - magnitude) >> 31 & 1
		return byte((level ^ sign) - sign)
	}
	for index := range levels {
		levels[index] = computeLevel(sums[index])&15 | computeLevel(sums[index+levelBytes])<<4
	}
}

// findScaleCode returns the smallest nonzero code whose scale is at least minimum.
func findScaleCode(minimum uint64) uint8 {
	below := max(minimum, 9) - 1
	exponent := bits.Len64(below) - 4
	return uint8(8*exponent + int(below>>exponent) - 7)
}
