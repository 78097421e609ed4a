//go:build !purego

package model

import (
	"golang.org/x/sys/cpu"

	"github.com/jinhollow/jinhollow/internal/codec"
)

// keyBitCounts holds the significant bits of a key by width. At width 1 a norm is the scale times a power of two.
var keyBitCounts = [codec.MaxWidth + 1]int{1: 9, 2: 13, 3: 13}

func (k *groupKernel) sumGroup(data []byte, stride int) {
	if !cpu.X86.HasAVX2 {
		k.sumGroupPortable(data, stride)
		return
	}
	count := len(k.keys)
	groups := &data[:(count-1)*stride+k.width.GroupBytes()][0]
	// The kernels read several rows at a time. The weights and coefficients of padding rows are 0.
	clear(k.coefficients[count : count+paddingRows])
	var totalCoefficients [codec.GroupBlocks]uint32
	var referenceKeys, maxKeys keyRow
	computeKeysAVX2(groups, stride, count, k.width, &rootTable, &k.keys[0], &k.inverses[0], &maxKeys)
	selectReferencesAVX2(&k.keys[0], &k.weights[0], (count+3)/4, k.referenceRank, &referenceKeys, keyBitCounts[k.width])
	k.setBounds(referenceKeys, maxKeys)
	computeCoefficientsAVX2(groups, stride, count, &k.boundKeys, &k.inverses[0], &k.coefficients[0], &totalCoefficients, &k.masses[0], &k.shares[0])
	if k.width == 1 && count <= maxBitSumUpdates {
		k.accumulateBits(data, stride, &totalCoefficients)
		return
	}
	for firstLane := 0; firstLane < codec.GroupBlocks; firstLane += 4 {
		for firstBit := range 4 {
			var codeSums [2][4][8]uint32
			accumulateCodesAVX2(&data[codec.GroupBlocks+8*firstLane], stride, count, &k.coefficients[0][firstLane], firstBit, &codeSums, k.width)
			for block := range 4 {
				sums, offset := &k.sums[firstLane+block], uint32(k.width.GetMaxLevel())*totalCoefficients[firstLane+block]
				for nibble := range 4 {
					words, index := (*[4]uint32)(codeSums[block%2][nibble][block/2*4:]), (4*nibble+firstBit)&15
					sums[index], sums[index+16] = int32(2*words[0]-offset), int32(2*words[1]-offset)
					sums[index+32], sums[index+48] = int32(2*words[2]-offset), int32(2*words[3]-offset)
				}
			}
		}
	}
}

func stepBlock(weights, momenta *[blockBytes]byte, levels *[levelBytes]byte, unit, rate, decay float32) {
	if cpu.X86.HasAVX2 {
		stepBlockAVX2(weights, momenta, levels, unit, rate, decay, minMomentum)
	} else {
		stepBlockPortable(weights, momenta, levels, unit, rate, decay)
	}
}

func findMaxSum(sums *[codec.BlockSize]int32) int32 {
	if cpu.X86.HasAVX2 {
		return findMaxSumAVX2(sums)
	}
	return findMaxSumPortable(sums)
}

func quantizeSums(levels *[levelBytes]byte, sums *[codec.BlockSize]int32, limits *[maxResultLevel]int32) {
	if cpu.X86.HasAVX2 {
		quantizeSumsAVX2(levels, sums, limits)
	} else {
		quantizeSumsPortable(levels, sums, limits)
	}
}

func quantizeNarrow(codes *[codeBytes]byte, sums *[codec.BlockSize]int32, shift int, threshold, zeroParity int32) (squareSum, productSum uint64) {
	if cpu.X86.HasAVX2 {
		return quantizeNarrowAVX2(codes, sums, shift, threshold, zeroParity)
	}
	return quantizeNarrowPortable(codes, sums, shift, threshold, zeroParity)
}

func countDifferences(first, second []uint64, limit int) int {
	const batchWords = 16
	vectorWords := len(first) / batchWords * batchWords
	if !cpu.X86.HasAVX2 || vectorWords == 0 {
		return countDifferencesPortable(first, second, limit)
	}
	count := countDifferencesAVX2(&first[0], &second[:vectorWords][0], vectorWords, limit)
	return count + countDifferencesPortable(first[vectorWords:], second[vectorWords:], limit-count)
}

// countDifferencesAVX2 takes a positive multiple of 16 as wordCount.
//
//go:noescape
func countDifferencesAVX2(first, second *uint64, wordCount, limit int) int

//go:noescape
func quantizeNarrowAVX2(codes *[codeBytes]byte, sums *[codec.BlockSize]int32, shift int, threshold, zeroParity int32) (squareSum, productSum uint64)

//go:noescape
func findMaxSumAVX2(sums *[codec.BlockSize]int32) int32

//go:noescape
func quantizeSumsAVX2(levels *[levelBytes]byte, sums *[codec.BlockSize]int32, limits *[maxResultLevel]int32)

// The next three functions are the counterparts of the groupKernel methods of
// the same names. count and quadCount, the number of 4-row sets, are positive.

//go:noescape
func computeKeysAVX2(groups *byte, stride, count int, width codec.Width, table *[512]uint32, keys *keyRow, inverses *[codec.GroupBlocks]uint16,
	maxKeys *keyRow)

// selectReferencesAVX2 overwrites keys, which are 0 below the top bitCount of their 13 bits.
//
//go:noescape
func selectReferencesAVX2(keys *keyRow, weights *uint16, quadCount, rank int, references *keyRow, bitCount int)

//go:noescape
func computeCoefficientsAVX2(groups *byte, stride, count int, bounds *keyRow, inverses, coefficients *[codec.GroupBlocks]uint16,
	totals, masses *[codec.GroupBlocks]uint32, shares *uint16)

// accumulateCodesAVX2 sums coefficient * code over all updates, two per multiplication,
// for every fourth position of 4 blocks. The sum of position
// 16*word + 4*nibble + firstBit goes to sums[block%2][nibble][block/2*4+word].
//
//go:noescape
func accumulateCodesAVX2(plane0 *byte, stride, count int, coefficients *uint16, firstBit int, sums *[2][4][8]uint32, width codec.Width)

//go:noescape
func stepBlockAVX2(weights, momenta *[blockBytes]byte, levels *[levelBytes]byte, unit, rate, decay, minMomentum float32)
