//go:build !purego

package model

import "github.com/jinhollow/jinhollow/internal/codec"

const (
	// pairBytes is the size of the planes of two updates' groups of width 1.
	pairBytes = 2 * codec.GroupBlocks * codec.BlockSize / 8
	// maxBitSumUpdates keeps a sum of coefficient * 2^7 within 32 bits.
	maxBitSumUpdates = 1 << 10
)

// accumulateBits is accumulateLevels for width 1 and at most maxBitSumUpdates updates. It overwrites k.coefficients.
func (k *groupKernel) accumulateBits(data []byte, stride int, totalCoefficients *[codec.GroupBlocks]uint32) {
	pairCount := (len(k.keys) + 1) / 2
	k.interleavedPlanes = resizeSlice(k.interleavedPlanes, pairCount*pairBytes+1)
	interleavePairsAVX2(&k.interleavedPlanes[0], &data[codec.GroupBlocks], stride, len(k.keys), &k.coefficients[0])
	for lane := range k.sums {
		planes := &k.interleavedPlanes[lane/4*64+lane%2*32+lane/2%2*16]
		accumulateBitsAVX2(&k.sums[lane], planes, &k.coefficients[:2][lane/4][lane%4*2], pairCount, totalCoefficients[lane])
	}
}

// interleavePairsAVX2 interleaves the 16-bit words of each two updates: their coefficients in place, and their planes
// into pairBytes of interleaved, with the blocks in the order 0, 2, 1, 3, 4, 6, 5, 7.
//
//go:noescape
func interleavePairsAVX2(interleaved, plane *byte, stride, count int, coefficients *[codec.GroupBlocks]uint16)

// accumulateBitsAVX2 sets sums to 2 * the sum of coefficient * bit, minus totalCoefficient. It reads one byte beyond a block.
//
//go:noescape
func accumulateBitsAVX2(sums *[codec.BlockSize]int32, planes *byte, coefficients *uint16, pairCount int, totalCoefficient uint32)
