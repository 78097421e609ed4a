//go:build !amd64 || purego

package model

import "github.com/jinhollow/jinhollow/internal/codec"

func (k *groupKernel) sumGroup(data []byte, stride int) { k.sumGroupPortable(data, stride) }

func stepBlock(weights, momenta *[blockBytes]byte, levels *[levelBytes]byte, unit, rate, decay float32) {
	stepBlockPortable(weights, momenta, levels, unit, rate, decay)
}

func findMaxSum(sums *[codec.BlockSize]int32) int32 { return findMaxSumPortable(sums) }

func quantizeSums(levels *[levelBytes]byte, sums *[codec.BlockSize]int32, limits *[maxResultLevel]int32) {
	quantizeSumsPortable(levels, sums, limits)
}

func quantizeNarrow(codes *[codeBytes]byte, sums *[codec.BlockSize]int32, shift int, threshold, zeroParity int32) (squareSum, productSum uint64) {
	return quantizeNarrowPortable(codes, sums, shift, threshold, zeroParity)
}

func countDifferences(first, second []uint64, limit int) int {
	return countDifferencesPortable(first, second, limit)
}
