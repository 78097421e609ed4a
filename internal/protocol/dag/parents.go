package dag

import (
	"errors"
	"math/bits"

	"github.com/jinhollow/jinhollow/genesis"
)

// parentList is the encoded other-parents of an event. Bit c of bitmap (least
// significant bit of byte 0 first) says that creator c has one. increments
// holds, per set bit, how far that creator's sequence advances, as a gamma code
// in the same bit order: k zero bits, a one bit, and the k low bits of the
// increment, where k = floor(log2(increment)).
type parentList struct {
	bitmap, increments []byte
}

// maxIncrementBits keeps a gamma code within one refill of the decoder's buffer.
const maxIncrementBits = 24

type parentWriter struct {
	parentList
	bitCount int
}

func (w *parentWriter) add(creator genesis.Creator, increment uint32) {
	w.bitmap[creator/8] |= 1 << (creator % 8)
	exponent := bits.Len32(increment) - 1
	code := (uint64(increment)<<1 | 1) << exponent
	for index := range 2*exponent + 1 {
		if w.bitCount%8 == 0 {
			w.increments = append(w.increments, 0)
		}
		w.increments[w.bitCount/8] |= byte(code>>index&1) << (w.bitCount % 8)
		w.bitCount++
	}
}

// position is an event's coordinates. It identifies an event unless the creator has forked.
type position struct {
	creator  int32
	sequence uint32
}

var errParentList = errors.New("the bitmap and the increments of the other-parents do not match")

// decode appends to result one position per other-parent, with the increment as its sequence.
func (p parentList) decode(result []position, creatorCount int) ([]position, error) {
	var buffer uint64
	bitCount, input := 0, p.increments
	for index, bitmapByte := range p.bitmap {
		for ; bitmapByte != 0; bitmapByte &= bitmapByte - 1 {
			for bitCount <= 56 && len(input) > 0 {
				buffer |= uint64(input[0]) << (bitCount & 63)
				bitCount, input = bitCount+8, input[1:]
			}
			creator := index*8 + bits.TrailingZeros8(bitmapByte)
			exponent := bits.TrailingZeros64(buffer)
			codeLength := 2*exponent + 1
			if exponent >= maxIncrementBits || codeLength > bitCount || creator >= creatorCount {
				return nil, errParentList
			}
			leadingBit := uint32(1) << (exponent & 31)
			result = append(result, position{int32(creator), leadingBit | uint32(buffer>>((exponent+1)&63))&(leadingBit-1)})
			buffer >>= codeLength & 63
			bitCount -= codeLength
		}
	}
	if len(input) > 0 || bitCount >= 8 || buffer != 0 {
		return nil, errParentList
	}
	return result, nil
}
