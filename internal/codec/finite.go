package codec

import "slices"

// FindNonFinite returns the index of the first infinity or NaN, or -1.
func FindNonFinite(values []float32) int {
	return slices.IndexFunc(values, func(value float32) bool { return !IsFinite(value) })
}
