//go:build !purego

package codec

import "golang.org/x/sys/cpu"

// maxSumGroups keeps the 64-bit lanes of sumSquaresAVX2, which add terms
// below 2^50, from overflowing. It also bounds the time without preemption.
const maxSumGroups = 1 << 10

func (w Width) sumSquares(groups []byte) (sum squareSum) {
	if !cpu.X86.HasAVX2 {
		return w.sumSquaresPortable(groups)
	}
	for len(groups) >= w.GroupBytes() {
		groupCount := min(len(groups)/w.GroupBytes(), maxSumGroups)
		var low, high [4]uint64
		sumSquaresAVX2(&groups[0], groupCount, w, &low, &high)
		for lane := range low {
			sum.addShifted(low[lane], 0)
			sum.addShifted(high[lane], 32)
		}
		groups = groups[groupCount*w.GroupBytes():]
	}
	return sum
}

func sumProducts(values *[BlockSize]float32, threshold uint32, sums *laneSums) {
	if cpu.X86.HasAVX2 {
		sumProductsAVX2(values, threshold, sums)
	} else {
		sumProductsPortable(values, threshold, sums)
	}
}

func findMaxMagnitude(values *[BlockSize]float32) uint32 {
	if cpu.X86.HasAVX2 {
		return findMaxMagnitudeAVX2(values)
	}
	return findMaxMagnitudePortable(values)
}

func compareMagnitudes(values *[BlockSize]float32, thresholds *[4]uint32) (signs, mask0, mask1, mask2, mask3 uint64) {
	if !cpu.X86.HasAVX2 {
		return compareMagnitudesPortable(values, thresholds)
	}
	var masks [5]uint64
	compareMagnitudesAVX2(values, thresholds, &masks)
	return masks[0], masks[1], masks[2], masks[3], masks[4]
}

// sumSquaresAVX2 sums the squared values over the lanes of low + high<<32. groupCount is positive.
//
//go:noescape
func sumSquaresAVX2(groups *byte, groupCount int, width Width, low, high *[4]uint64)

//go:noescape
func sumProductsAVX2(values *[BlockSize]float32, threshold uint32, sums *laneSums)

//go:noescape
func findMaxMagnitudeAVX2(values *[BlockSize]float32) uint32

//go:noescape
func compareMagnitudesAVX2(values *[BlockSize]float32, thresholds *[4]uint32, masks *[5]uint64)
