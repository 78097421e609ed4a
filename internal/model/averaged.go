package model

import (
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/weighted"
)

// averageRawBlocks returns the winsorized, weighted means of one block of an averaged tensor, given by update. Each lies between
// zero and some honest lab's change, so the new value lies between the old one and that lab's: a variance stays non-negative.
func (j *stripeJob) averageRawBlocks(blocks [][codec.RawBlockSize]float32) (means [codec.RawBlockSize]float32) {
	values := make([]float32, len(blocks))
	for position := range means {
		for update := range blocks {
			values[update] = blocks[update][position]
		}
		// Sorting also fixes the order of the additions. Each product is exact.
		sorted := weighted.Sort(values, j.weights)
		low, high := min(sorted.Select(j.faultyWeight), 0), max(sorted.Select(j.getReferenceRank()), 0)
		var sum float64
		for _, change := range sorted {
			sum += float64(change.Weight) * float64(min(max(change.Value, low), high))
		}
		means[position] = float32(sum / float64(j.acceptedWeight))
	}
	return means
}
