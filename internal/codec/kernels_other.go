//go:build !amd64 || purego

package codec

func (w Width) sumSquares(groups []byte) squareSum { return w.sumSquaresPortable(groups) }

func sumProducts(values *[BlockSize]float32, threshold uint32, sums *laneSums) {
	sumProductsPortable(values, threshold, sums)
}

func findMaxMagnitude(values *[BlockSize]float32) uint32 { return findMaxMagnitudePortable(values) }

func compareMagnitudes(values *[BlockSize]float32, thresholds *[4]uint32) (signs, mask0, mask1, mask2, mask3 uint64) {
	return compareMagnitudesPortable(values, thresholds)
}
