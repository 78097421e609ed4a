package codec

import (
	"math"
	"math/bits"
)

// Block is 64 encoded values. Bit j of its planes forms a code c in [0, 7], and value j is the level 2c-7 times its scale.
type Block struct {
	ScaleCode              uint8
	Plane0, Plane1, Plane2 uint64
}

// DecodeScale returns a scale in multiples of Unit. A code has 5 exponent bits
// and 3 mantissa bits, and code 0 means zero. Adding 8 to a code doubles it.
func DecodeScale(code uint8) uint64 {
	if code == 0 {
		return 0
	}
	return uint64(8+code&7) << (code >> 3)
}

// Decode writes the block's values, which float32 represents exactly.
func (b Block) Decode(values *[BlockSize]float32) {
	scale := float32(DecodeScale(b.ScaleCode)) * Unit
	table := [8]float32{-7 * scale, -5 * scale, -3 * scale, -scale, scale, 3 * scale, 5 * scale, 7 * scale}
	for start := 0; start < BlockSize; start += 8 {
		codes := spreadBits[byte(b.Plane0>>start)] | spreadBits[byte(b.Plane1>>start)]<<1 | spreadBits[byte(b.Plane2>>start)]<<2
		for offset := range 8 {
			values[start+offset] = table[codes&7]
			codes >>= 8
		}
	}
}

// AddLevels adds the block's levels, multiplied by factor, to sums.
func (b Block) AddLevels(factor int64, sums *[BlockSize]int64) {
	table := [8]int64{-7 * factor, -5 * factor, -3 * factor, -factor, factor, 3 * factor, 5 * factor, 7 * factor}
	for start := 0; start < BlockSize; start += 8 {
		codes := spreadBits[byte(b.Plane0>>start)] | spreadBits[byte(b.Plane1>>start)]<<1 | spreadBits[byte(b.Plane2>>start)]<<2
		part := (*[8]int64)(sums[start:])
		part[0] += table[codes&7]
		part[1] += table[codes>>8&7]
		part[2] += table[codes>>16&7]
		part[3] += table[codes>>24&7]
		part[4] += table[codes>>32&7]
		part[5] += table[codes>>40&7]
		part[6] += table[codes>>48&7]
		part[7] += table[codes>>56&7]
	}
}

// IsFinite reports whether value is neither an infinity nor NaN.
func IsFinite(value float32) bool { return value >= -math.MaxFloat32 && value <= math.MaxFloat32 }

// spreadBits moves bit j of its index to bit 0 of byte j.
var spreadBits = func() (table [256]uint64) {
	for value := range table {
		for bit := range 8 {
			table[value] |= uint64(value>>bit&1) << (8 * bit)
		}
	}
	return table
}()

// MaxLevelSquareSum is the GetLevelSquareSum of a block whose levels are all ±7.
const MaxLevelSquareSum = 49 * BlockSize

// GetLevelSquareSum returns the sum of the squared levels: a multiple of 8 from
// 64 to MaxLevelSquareSum. With each plane read as ±1, a level is
// s0 + 2 s1 + 4 s2, so its square depends only on which planes differ.
func (b Block) GetLevelSquareSum() int {
	return MaxLevelSquareSum - 8*(bits.OnesCount64(b.Plane0^b.Plane1)+
		2*bits.OnesCount64(b.Plane0^b.Plane2)+4*bits.OnesCount64(b.Plane1^b.Plane2))
}
