package codec

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// Block is 64 encoded values.
type Block struct {
	ScaleCode              uint8
	Plane0, Plane1, Plane2 uint64
}

// GetBlock returns the block at index of a piece.
func GetBlock(piece []byte, index int) Block {
	group, lane := (*[GroupBytes]byte)(piece[uint(index)/GroupBlocks*GroupBytes:]), uint(index)%GroupBlocks
	return Block{
		ScaleCode: group[lane],
		Plane0:    binary.LittleEndian.Uint64(group[GroupBlocks+8*lane:]),
		Plane1:    binary.LittleEndian.Uint64(group[GroupBlocks+planeBytes+8*lane:]),
		Plane2:    binary.LittleEndian.Uint64(group[GroupBlocks+2*planeBytes+8*lane:]),
	}
}

// SetBlock stores block at index of a piece.
func SetBlock(piece []byte, index int, block Block) {
	group, lane := (*[GroupBytes]byte)(piece[uint(index)/GroupBlocks*GroupBytes:]), uint(index)%GroupBlocks
	group[lane] = block.ScaleCode
	binary.LittleEndian.PutUint64(group[GroupBlocks+8*lane:], block.Plane0)
	binary.LittleEndian.PutUint64(group[GroupBlocks+planeBytes+8*lane:], block.Plane1)
	binary.LittleEndian.PutUint64(group[GroupBlocks+2*planeBytes+8*lane:], block.Plane2)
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

// DecodeRaw returns the values of a block of an averaged tensor. Infinities and NaNs decode to zero.
func (b Block) DecodeRaw() (values [RawBlockSize]float32) {
	planes := [...]uint64{b.Plane0, b.Plane1, b.Plane2}
	for index := range values {
		if value := math.Float32frombits(uint32(planes[index/2] >> (index % 2 * 32))); IsFinite(value) {
			values[index] = value
		}
	}
	return values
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

// MaxLevelSquareSum is the LevelSquareSum of a block whose levels are all ±7.
const MaxLevelSquareSum = 49 * BlockSize

// LevelSquareSum returns the sum of the squared levels: a multiple of 8 from
// 64 to MaxLevelSquareSum. With each plane read as ±1, a level is
// s0 + 2 s1 + 4 s2, so its square depends only on which planes differ.
func (b Block) LevelSquareSum() int {
	return MaxLevelSquareSum - 8*(bits.OnesCount64(b.Plane0^b.Plane1)+
		2*bits.OnesCount64(b.Plane0^b.Plane2)+4*bits.OnesCount64(b.Plane1^b.Plane2))
}
