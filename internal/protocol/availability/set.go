package availability

import (
	"iter"
	"math/bits"
)

// MaxStripeCount is the largest supported stripe count: a StripeSet has one bit per stripe.
const MaxStripeCount = 64

// StripeSet is a set of stripe indexes. Bit s is stripe s. The bitwise operators are the set operations.
type StripeSet uint64

// GetAllStripes returns the set of stripes 0 to count-1.
func GetAllStripes(count int) StripeSet { return StripeSet(1)<<count - 1 }

// Contains reports whether stripe is in the set.
func (s StripeSet) Contains(stripe int) bool { return s>>stripe&1 != 0 }

// With returns the set with stripe added.
func (s StripeSet) With(stripe int) StripeSet { return s | 1<<stripe }

// Count returns the number of stripes in the set.
func (s StripeSet) Count() int { return bits.OnesCount64(uint64(s)) }

// All iterates over the stripes in ascending order.
func (s StripeSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint64(s); rest != 0; rest &= rest - 1 {
			if !yield(bits.TrailingZeros64(rest)) {
				return
			}
		}
	}
}
