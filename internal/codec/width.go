package codec

import (
	"encoding/binary"
	"math"
)

// Width is the number of bit planes that a group stores per block: 1, 2 or 3. The levels of a width are
// the odd integers below 2^Width in magnitude, so every block decodes to the Block that has the same levels.
type Width int

// MaxWidth is the width of a Block, and of every update before protocol version 3.
const MaxWidth Width = 3

// MaxLevel returns the largest level.
func (w Width) MaxLevel() int { return 1<<w - 1 }

// GroupBytes returns the encoded size of a group.
func (w Width) GroupBytes() int { return GroupBlocks + int(w)*planeBytes }

// ExtensionBytes returns the number of bytes of an averaged block that its group has no planes for.
func (w Width) ExtensionBytes() int { return 8 * int(MaxWidth-w) }

// locateBlock returns the scale code of the block at index, and the bytes from its first plane on.
func (w Width) locateBlock(groups []byte, index int) (scaleCode *byte, planes []byte) {
	group, lane := groups[uint(index)/GroupBlocks*uint(w.GroupBytes()):], uint(index)%GroupBlocks
	return &group[lane], group[GroupBlocks+8*lane:]
}

// GetBlock returns the block at index of a piece.
func (w Width) GetBlock(piece []byte, index int) Block {
	scaleCode, planes := w.locateBlock(piece, index)
	first, last := binary.LittleEndian.Uint64(planes), binary.LittleEndian.Uint64(planes[(w-1)*planeBytes:])
	switch w {
	case 1:
		return Block{*scaleCode, ^last, ^last, last}
	case 2:
		return Block{*scaleCode, first, ^last, last}
	}
	return Block{*scaleCode, first, binary.LittleEndian.Uint64(planes[planeBytes:]), last}
}

// SetBlock stores block at index of a piece. A level beyond MaxLevel keeps only its sign.
func (w Width) SetBlock(piece []byte, index int, block Block) {
	scaleCode, planes := w.locateBlock(piece, index)
	*scaleCode = block.ScaleCode
	binary.LittleEndian.PutUint64(planes, block.Plane0)
	if w == MaxWidth {
		binary.LittleEndian.PutUint64(planes[planeBytes:], block.Plane1)
	}
	binary.LittleEndian.PutUint64(planes[(w-1)*planeBytes:], block.Plane2)
}

// locateRawValue returns the bytes of value position of an averaged block: in its planes, or else in its extension.
func (w Width) locateRawValue(planes, extension []byte, position int) []byte {
	if position >= 2*int(w) {
		return extension[4*(position-2*int(w)):]
	}
	return planes[position/2*planeBytes+position%2*4:]
}

// DecodeRaw returns the values of the averaged block at index of groups. Infinities and NaNs decode to zero.
func (w Width) DecodeRaw(groups []byte, index int, extension []byte) (values [RawBlockSize]float32) {
	_, planes := w.locateBlock(groups, index)
	for position := range values {
		if value := math.Float32frombits(binary.LittleEndian.Uint32(w.locateRawValue(planes, extension, position))); IsFinite(value) {
			values[position] = value
		}
	}
	return values
}

func (w Width) encodeRaw(groups []byte, index int, extension []byte, values []float32) {
	_, planes := w.locateBlock(groups, index)
	for position, value := range values {
		binary.LittleEndian.PutUint32(w.locateRawValue(planes, extension, position), math.Float32bits(value))
	}
}
