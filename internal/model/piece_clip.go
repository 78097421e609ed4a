package model

import (
	"math"

	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/weighted"
)

const (
	scaleCodesPerDoubling = 8
	keysPerScaleCode      = 1 << codec.KeyMantissaBits / scaleCodesPerDoubling
	// A piece may have about 1.2 times the reference norm.
	pieceNormMargin = 2 * keysPerScaleCode
	// A piece above that bound ends as far below it, by at most maxPenalty: just below the reference norm. Clipped
	// to the bound itself, an update that is scaled up would outweigh every honest one (journal/aggregate.md).
	maxPenalty = pieceNormMargin + keysPerScaleCode
)

// pieceClip is the clipping of one stripe's whole pieces.
type pieceClip struct {
	// codeReductions holds the argument of reduceScales for each piece.
	codeReductions []uint8
	// normSum is the weighted sum of the clipped pieces' norms, and maxNormSum its bound. Both are in the unit of toRelativeNorm.
	normSum, maxNormSum uint64
}

func newPieceClip(norms []codec.NormKey, weights, meanWeights []int, referenceRank int) (c pieceClip) {
	sorted, acceptedWeight := weighted.Sort(norms, weights), weighted.Sum(weights)
	reference, median := int(sorted.Select(referenceRank)), int(sorted.Select(min(acceptedWeight/2, referenceRank)))
	var totalWeight uint64
	for index, norm := range norms {
		totalWeight += uint64(meanWeights[index])
		excess := max(int(norm)-reference-pieceNormMargin, 0)
		reduction := (excess + min(excess, maxPenalty)) / keysPerScaleCode
		c.codeReductions = append(c.codeReductions, uint8(min(reduction, math.MaxUint8)))
		c.normSum += uint64(meanWeights[index]) * toRelativeNorm(max(int(norm)-reduction*keysPerScaleCode, 0), reference)
		c.maxNormSum += uint64(meanWeights[index]) * toRelativeNorm(min(int(norm), reference), reference)
	}
	c.maxNormSum = max(c.maxNormSum, totalWeight*toRelativeNorm(median, reference))
	return c
}

// toRelativeNorm decodes a norm key of at most twice the reference, in a unit that puts the reference at 2^15 to 2^16.
func toRelativeNorm(key, reference int) uint64 {
	mantissa := uint64(1<<codec.KeyMantissaBits | key&mantissaMask)
	return mantissa << 9 >> (reference>>codec.KeyMantissaBits + 1 - key>>codec.KeyMantissaBits)
}

// limitGain lets pieces above the reference norm weigh more than the others, but not raise the mean norm above the median.
func (c pieceClip) limitGain(gain uint64) uint64 {
	return gain * min(c.maxNormSum, c.normSum) / c.normSum
}

// reduceScales subtracts reduction from the scale codes of groups, which divides their values by about 2^(reduction/8).
func reduceScales(groups []byte, groupBytes int, reduction uint8) {
	for start := 0; reduction > 0 && start < len(groups); start += groupBytes {
		codes := (*[codec.GroupBlocks]byte)(groups[start:])
		for lane, code := range codes {
			codes[lane] = byte(max(int(code)-int(reduction), 0))
		}
	}
}
