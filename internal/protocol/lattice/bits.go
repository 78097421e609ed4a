package lattice

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

// Slot is a position in a Vector: a participant's number, or one of the ordered slots that follow the last participant.
type Slot int

// Set is a bitmap of a fixed size. Operands of one operation have equal length.
type Set[T ~int] []uint64

// The sets of slots and of creators.
type (
	Bits       = Set[Slot]
	CreatorSet = Set[genesis.Creator]
)

// NewSet returns an empty set for elements below size.
func NewSet[T ~int](size int) Set[T] { return make(Set[T], (size+63)/64) }

// NewBits returns an empty set for slotCount slots.
func NewBits(slotCount int) Bits { return NewSet[Slot](slotCount) }

// NewCreatorSet returns an empty set for creatorCount creators.
func NewCreatorSet(creatorCount int) CreatorSet { return NewSet[genesis.Creator](creatorCount) }

// Has reports whether element is in the set. A nil set is empty.
func (b Set[T]) Has(element T) bool { return b != nil && b[element>>6]>>(element&63)&1 != 0 }

// Word returns the elements from 64*index on. A nil set is empty.
func (b Set[T]) Word(index int) uint64 {
	if b == nil {
		return 0
	}
	return b[index]
}

// Add inserts element.
func (b Set[T]) Add(element T) { b[element>>6] |= 1 << (element & 63) }

// Remove deletes element.
func (b Set[T]) Remove(element T) { b[element>>6] &^= 1 << (element & 63) }

// AddAll inserts every element of other, which may be nil.
func (b Set[T]) AddAll(other Set[T]) {
	for index, word := range other {
		b[index] |= word
	}
}

// Clone returns a copy.
func (b Set[T]) Clone() Set[T] { return slices.Clone(b) }

// RemoveAll deletes every element of other, which may be nil.
func (b Set[T]) RemoveAll(other Set[T]) {
	for index, word := range other {
		b[index] &^= word
	}
}

// Intersect returns a new set of the elements that are also in other.
func (b Set[T]) Intersect(other Set[T]) Set[T] {
	result := make(Set[T], len(b))
	for index, word := range other {
		result[index] = b[index] & word
	}
	return result
}

// AppendBitmap appends the first size elements, rounded up to whole bytes. Element i is bit i%8 of byte i/8.
func (b Set[T]) AppendBitmap(data []byte, size int) []byte {
	for index := range (size + 7) / 8 {
		data = append(data, byte(b[index/8]>>(index%8*8)))
	}
	return data
}

// ParseBitmap is the inverse of AppendBitmap. It reports false if bitmap has another length or an element from size on.
func (b Set[T]) ParseBitmap(bitmap []byte, size int) bool {
	if len(bitmap) != (size+7)/8 || size%8 != 0 && bitmap[size/8]>>(size%8) != 0 {
		return false
	}
	clear(b)
	for index, value := range bitmap {
		b[index/8] |= uint64(value) << (index % 8 * 8)
	}
	return true
}

// Without returns a new set of the elements that are in none of others.
func (b Set[T]) Without(others ...Set[T]) Set[T] {
	result := b.Clone()
	for _, other := range others {
		result.RemoveAll(other)
	}
	return result
}

// IsSubset reports whether every element of b is in other.
func (b Set[T]) IsSubset(other Set[T]) bool {
	for index, word := range b {
		if word&^other[index] != 0 {
			return false
		}
	}
	return true
}

// Count returns the number of elements in the set.
func (b Set[T]) Count() int {
	count := 0
	for _, word := range b {
		count += bits.OnesCount64(word)
	}
	return count
}

// IsEmpty reports whether the set has no element.
func (b Set[T]) IsEmpty() bool {
	return !slices.ContainsFunc(b, func(word uint64) bool { return word != 0 })
}

// All iterates over the elements in ascending order.
func (b Set[T]) All() iter.Seq[T] {
	return func(yield func(T) bool) {
		for index, word := range b {
			for ; word != 0; word &= word - 1 {
				if !yield(T(index<<6 + bits.TrailingZeros64(word))) {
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

// Subtract decrements the counts that mask selects, which are positive.
func (c *Counter) Subtract(mask uint64) {
	for level := 0; mask != 0; level++ {
		c[level], mask = c[level]^mask, ^c[level]&mask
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
