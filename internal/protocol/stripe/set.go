package stripe

import (
	"iter"
	"math/bits"
)

// MaxCount is the largest supported stripe count: a Set has one bit per stripe.
const MaxCount = 64

// Set is a set of stripe indexes. Bit s is stripe s. The bitwise operators are the set operations.
type Set uint64

// FullSet returns the set of stripes 0 to count-1.
func FullSet(count int) Set { return Set(1)<<count - 1 }

// Contains reports whether stripe is in the set.
func (s Set) Contains(stripe int) bool { return s>>stripe&1 != 0 }

// With returns the set with stripe added.
func (s Set) With(stripe int) Set { return s | 1<<stripe }

// Count returns the number of stripes in the set.
func (s Set) Count() int { return bits.OnesCount64(uint64(s)) }

// All iterates over the stripes in ascending order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint64(s); rest != 0; rest &= rest - 1 {
			if !yield(bits.TrailingZeros64(rest)) {
				return
			}
		}
	}
}
