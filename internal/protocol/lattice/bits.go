package lattice

import (
	"iter"
	"math/bits"
	"slices"
)

// Bits is a fixed-size set of slots. Operands of one operation have equal length.
type Bits []uint64

// NewBits returns an empty set with room for slotCount slots.
func NewBits(slotCount int) Bits { return make(Bits, (slotCount+63)/64) }

// Has reports whether slot is in the set. A nil set is empty.
func (b Bits) Has(slot int) bool { return b != nil && b[slot>>6]>>(slot&63)&1 != 0 }

// Word returns the slots from 64*index on. A nil set is empty.
func (b Bits) Word(index int) uint64 {
	if b == nil {
		return 0
	}
	return b[index]
}

// Add inserts slot.
func (b Bits) Add(slot int) { b[slot>>6] |= 1 << (slot & 63) }

// Remove deletes slot.
func (b Bits) Remove(slot int) { b[slot>>6] &^= 1 << (slot & 63) }

// AddAll inserts every slot of other, which may be nil.
func (b Bits) AddAll(other Bits) {
	for index, word := range other {
		b[index] |= word
	}
}

// Clone returns a copy.
func (b Bits) Clone() Bits { return slices.Clone(b) }

// RemoveAll deletes every slot of other, which may be nil.
func (b Bits) RemoveAll(other Bits) {
	for index, word := range other {
		b[index] &^= word
	}
}

// Intersect returns a new set of the slots that are also in other.
func (b Bits) Intersect(other Bits) Bits {
	result := make(Bits, len(b))
	for index, word := range other {
		result[index] = b[index] & word
	}
	return result
}

// AppendBitmap appends the first slotCount slots, rounded up to whole bytes. Slot i is bit i%8 of byte i/8.
func (b Bits) AppendBitmap(data []byte, slotCount int) []byte {
	for index := range (slotCount + 7) / 8 {
		data = append(data, byte(b[index/8]>>(index%8*8)))
	}
	return data
}

// ParseBitmap is the inverse of AppendBitmap. It reports false if bitmap has another length or a slot from slotCount on.
func (b Bits) ParseBitmap(bitmap []byte, slotCount int) bool {
	if len(bitmap) != (slotCount+7)/8 || slotCount%8 != 0 && bitmap[slotCount/8]>>(slotCount%8) != 0 {
		return false
	}
	clear(b)
	for index, value := range bitmap {
		b[index/8] |= uint64(value) << (index % 8 * 8)
	}
	return true
}

// Without returns a new set of the slots that are in none of others.
func (b Bits) Without(others ...Bits) Bits {
	result := b.Clone()
	for _, other := range others {
		result.RemoveAll(other)
	}
	return result
}

// IsSubset reports whether every slot of b is in other.
func (b Bits) IsSubset(other Bits) bool {
	for index, word := range b {
		if word&^other[index] != 0 {
			return false
		}
	}
	return true
}

// Count returns the number of slots in the set.
func (b Bits) Count() int {
	count := 0
	for _, word := range b {
		count += bits.OnesCount64(word)
	}
	return count
}

// IsEmpty reports whether the set has no slot.
func (b Bits) IsEmpty() bool {
	return !slices.ContainsFunc(b, func(word uint64) bool { return word != 0 })
}

// All iterates over the slots in ascending order.
func (b Bits) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for index, word := range b {
			for ; word != 0; word &= word - 1 {
				if !yield(index<<6 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

// Counter holds 64 bit-sliced counts of at most 8,191: word i has bit i of every count.
type Counter [13]uint64

// Add increments the counts that mask selects.
func (c *Counter) Add(mask uint64) {
	for level := 0; mask != 0; level++ {
		c[level], mask = c[level]^mask, c[level]&mask
	}
}

// Get returns the count at index.
func (c *Counter) Get(index int) int {
	count := 0
	for level, word := range c {
		count |= int(word>>index&1) << level
	}
	return count
}

// AtLeast returns the mask of the counts that are at least threshold.
func (c *Counter) AtLeast(threshold int) uint64 {
	result := ^uint64(0)
	for level, word := range c {
		if threshold>>level&1 != 0 {
			result &= word
		} else {
			result |= word
		}
	}
	return result
}
