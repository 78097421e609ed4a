package codec

import (
	"math/big"
	"math/bits"
)

// NormKey is 256 times a norm in multiples of Unit, rounded down to its bit length
// and the 7 bits after the leading one. Keys are ordered as the norms are.
//
//	| bit length (6 bits) | mantissa (7 bits) |
type NormKey uint16

const (
	// KeyMantissaBits is the width of a NormKey's mantissa. Adding 1<<KeyMantissaBits to a key doubles the norm.
	KeyMantissaBits = 7
	// The key of every nonzero block is between minNormKey and maxNormKey.
	minNormKey NormKey = 15 << KeyMantissaBits
	maxNormKey NormKey = 50<<KeyMantissaBits - 1
)

// LevelNorms maps Block.GetLevelSquareSum()/8 to 256 times the norm of the levels, rounded down. It is read-only.
var LevelNorms = func() (table [512]uint16) {
	for index := int64(BlockSize / 8); index <= MaxLevelSquareSum/8; index++ {
		table[index] = uint16(new(big.Int).Sqrt(big.NewInt(8 * index << 16)).Uint64())
	}
	return table
}()

// GetNormKey returns the key of the block's norm.
func (b Block) GetNormKey() NormKey {
	return computeNormKey(DecodeScale(b.ScaleCode) * uint64(LevelNorms[b.GetLevelSquareSum()>>3&511]))
}

func computeNormKey(norm uint64) NormKey {
	length := bits.Len64(norm)
	return NormKey(length<<KeyMantissaBits) | NormKey(norm<<((65-length)&63)>>(64-KeyMantissaBits))
}

// normHistogram counts the blocks of an update by NormKey.
type normHistogram [maxNormKey + 1]uint32

// findTypicalNorm returns the median block norm, with each block weighted by its norm. Blocks
// that are zero or change only by weight decay then have no effect, however many there are.
func (h *normHistogram) findTypicalNorm() NormKey {
	// A block weighs less than 2^35, so the sum over 2^28 blocks fits.
	computeWeight := func(key NormKey) uint64 {
		mantissa := uint64(1<<KeyMantissaBits + key%(1<<KeyMantissaBits))
		return uint64(h[key]) * (mantissa << (key >> KeyMantissaBits) >> 22)
	}
	var total, sum uint64
	for key := minNormKey; key <= maxNormKey; key++ {
		total += computeWeight(key)
	}
	key := NormKey(0)
	for sum < (total+1)/2 {
		key++
		sum += computeWeight(key)
	}
	return key
}
