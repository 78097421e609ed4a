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

// GetMaxLevel returns the largest level.
func (w Width) GetMaxLevel() int { return 1<<w - 1 }

// GroupBytes returns the encoded size of a group.
func (w Width) GroupBytes() int { return GroupBlocks + int(w)*planeBytes }

// GetExtensionBytes returns the number of bytes of an averaged block that its group has no planes for.
func (w Width) GetExtensionBytes() int { return 8 * int(MaxWidth-w) }

// locateBlock returns the scale code of the block at index, and the bytes from its first plane on.
func (w Width) locateBlock(groups []byte, index int) (scaleCode *byte, planes []byte) {
	group, lane := groups[uint(index)/GroupBlocks*uint(w.GroupBytes()):], uint(index)%GroupBlocks
	return &group[lane], group[GroupBlocks+8*lane:]
}

// GetBlock returns the block at index of a piece.
func (w Width) GetBlock(piece []byte, index int) Block {
	var group Group
	w.LoadGroup(&group, piece, int(uint(index)/GroupBlocks))
	return group.GetBlock(index)
}

// Group is a view of one group of a piece, for loops over all blocks.
type Group struct {
	scaleCodes            *[GroupBlocks]byte
	first, middle, last   *[planeBytes]byte
	firstMask, middleMask uint64 // A plane that the width lacks is the complement of the last one.
}

// LoadGroup sets group to the group at groupIndex of a piece.
func (w Width) LoadGroup(group *Group, piece []byte, groupIndex int) {
	data := piece[groupIndex*w.GroupBytes():]
	group.scaleCodes, group.first = (*[GroupBlocks]byte)(data), (*[planeBytes]byte)(data[GroupBlocks:])
	group.middle = (*[planeBytes]byte)(data[GroupBlocks+min(w-1, 1)*planeBytes:])
	group.last = (*[planeBytes]byte)(data[GroupBlocks+(w-1)*planeBytes:])
	group.firstMask, group.middleMask = uint64(int64(w-2)>>63), uint64(int64(w-MaxWidth)>>63)
}

// GetBlock returns the block whose index in the piece is index. It is small enough to be inlined.
func (g *Group) GetBlock(index int) Block {
	lane := uint(index) % GroupBlocks
	return Block{
		g.scaleCodes[lane], binary.LittleEndian.Uint64(g.first[8*lane:]) ^ g.firstMask,
		binary.LittleEndian.Uint64(g.middle[8*lane:]) ^ g.middleMask, binary.LittleEndian.Uint64(g.last[8*lane:]),
	}
}

// SetBlock stores block at index of a piece. A level beyond GetMaxLevel keeps only its sign.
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
