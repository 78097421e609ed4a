// Package weighted computes order statistics in which each value counts as often as its weight says.
package weighted

import (
	"cmp"
	"slices"
)

// Value is one lab's value of a statistic, with the lab's weight.
type Value[T cmp.Ordered] struct {
	Value  T
	Weight int
}

// Values is in ascending order.
type Values[T cmp.Ordered] []Value[T]

// Sort pairs values with weights, in an order that does not depend on that of the arguments. NaN is first.
func Sort[T cmp.Ordered](values []T, weights []int) Values[T] {
	sorted := make(Values[T], len(values))
	for index, value := range values {
		sorted[index] = Value[T]{value, weights[index]}
	}
	slices.SortFunc(sorted, func(first, second Value[T]) int {
		return cmp.Or(cmp.Compare(first.Value, second.Value), first.Weight-second.Weight)
	})
	return sorted
}

// Select returns the value at index rank, which is below the sum of the weights.
func (v Values[T]) Select(rank int) T {
	for ; rank >= v[0].Weight; v = v[1:] {
		rank -= v[0].Weight
	}
	return v[0].Value
}

// Sum returns the sum of weights.
func Sum(weights []int) (sum int) {
	for _, weight := range weights {
		sum += weight
	}
	return sum
}
