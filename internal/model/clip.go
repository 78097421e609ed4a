package model

import (
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
)

const (
	// coefficientBits sets the unit of a coefficient, the clipped scale of a block:
	// 2^(the bound's bit length - coefficientBits). A coefficient is at most 2^14.
	coefficientBits = 25
	mantissaMask    = 1<<codec.KeyMantissaBits - 1
	// A share is a lab's weight in the mean, relative to the largest accepted one, in units of 2^-shareBits.
	shareBits = 14
)

// The vector kernels multiply weights as int16.
const _ = uint(math.MaxInt16 - genesis.MaxWeight)

// rootTable holds codec.LevelNorms in its low halves, and 2^coefficientBits divided by them in its high halves.
var rootTable = func() (table [len(codec.LevelNorms)]uint32) {
	for index, root := range codec.LevelNorms {
		if root != 0 {
			table[index] = uint32(root) | (1<<coefficientBits/uint32(root))<<16
		}
	}
	return table
}()

// keyRow holds one key per block of a group.
type keyRow = [codec.GroupBlocks]codec.NormKey

// kernelInput is what the kernels need of all groups of a stripe. It is immutable.
type kernelInput struct {
	width codec.Width
	// weights and shares are indexed by update. weights has paddingRows zeros beyond its length.
	weights, shares []uint16
	referenceRank   int
	// No block is clipped below minBound.
	minBound codec.NormKey
	// The sums are divided by divisor, which is shareSum rounded up to whole shares. The gain corrects that rounding.
	shareSum uint64
	divisor  int
}

func newKernelInput(width codec.Width, weights, meanWeights []int, referenceRank int, minBound codec.NormKey) kernelInput {
	input := kernelInput{
		width: width, referenceRank: referenceRank, minBound: minBound,
		weights: make([]uint16, len(weights), len(weights)+paddingRows), shares: make([]uint16, len(weights)),
	}
	maxWeight := uint64(slices.Max(meanWeights))
	for update, weight := range weights {
		input.weights[update], input.shares[update] = uint16(weight), uint16((uint64(meanWeights[update])<<shareBits+maxWeight/2)/maxWeight)
		input.shareSum += uint64(input.shares[update])
	}
	input.divisor = int((input.shareSum + 1<<shareBits - 1) >> shareBits)
	return input
}

// groupKernel clips and sums one group over all updates.
type groupKernel struct {
	*kernelInput

	// One row per update and one column per block of the group.
	keys         []keyRow
	inverses     [][codec.GroupBlocks]uint16 // high halves of rootTable
	coefficients [][codec.GroupBlocks]uint16 // multiplied by the shares
	masses       [][codec.GroupBlocks]uint32 // sums of the coefficients since reset, without the shares
	// earlierMasses is the working memory of sumSampledGroup.
	earlierMasses [][codec.GroupBlocks]uint32
	// interleavedPlanes is the working memory of accumulateBits.
	interleavedPlanes []byte

	boundKeys keyRow
	// sums holds the sum over all updates of coefficient * level.
	sums [codec.GroupBlocks][codec.BlockSize]int32
}

// paddingRows is the spare capacity of keys and coefficients, for kernels that read up to 4 rows at a time.
const paddingRows = 3

func (k *groupKernel) reset(input *kernelInput) {
	updateCount := len(input.weights)
	k.kernelInput = input
	k.keys = resizeSlice(k.keys, updateCount+paddingRows)[:updateCount]
	k.inverses = resizeSlice(k.inverses, updateCount)
	k.coefficients = resizeSlice(k.coefficients, updateCount+paddingRows)[:updateCount]
	k.masses = resizeSlice(k.masses, updateCount)
	clear(k.masses)
}

// sumGroupPortable fills k.sums from one group per update, stride bytes apart in data.
func (k *groupKernel) sumGroupPortable(data []byte, stride int) {
	maxKeys := k.computeKeys(data, stride)
	k.setBounds(k.selectReferences(), maxKeys)
	k.computeCoefficients(data, stride)
	k.accumulateLevels(data, stride)
}

// setBounds sets the norm to which each block is clipped. k.minBound lets a block train that few labs
// touch. A bound above the largest norm would clip nothing, and only make the coefficients coarser.
func (k *groupKernel) setBounds(referenceKeys, maxKeys keyRow) {
	for lane, reference := range referenceKeys {
		k.boundKeys[lane] = min(max(reference, k.minBound), maxKeys[lane])
	}
}

// getExponent returns the binary logarithm of the unit of k.sums[lane], in multiples of codec.Unit.
func (k *groupKernel) getExponent(lane int) int {
	return int(k.boundKeys[lane]>>codec.KeyMantissaBits) - coefficientBits
}

func (k *groupKernel) computeKeys(data []byte, stride int) (maxKeys keyRow) {
	for update := range k.keys {
		group := data[update*stride:]
		keys, inverses := &k.keys[update], &k.inverses[update]
		for lane := range codec.GroupBlocks {
			block := k.width.GetBlock(group, lane)
			keys[lane], inverses[lane] = block.GetNormKey(), uint16(rootTable[block.GetLevelSquareSum()>>3&511]>>16)
			maxKeys[lane] = max(maxKeys[lane], keys[lane])
		}
	}
	return maxKeys
}

// selectReferences finds each column's key of k.referenceRank with two weighted histograms:
// one of the keys' bit lengths, and one of the mantissas at that key's bit length.
func (k *groupKernel) selectReferences() (references keyRow) {
	var lengthCounts, mantissaCounts [codec.GroupBlocks][256]uint32
	for update := range k.keys {
		for lane, key := range &k.keys[update] {
			lengthCounts[lane][uint8(key>>codec.KeyMantissaBits)] += uint32(k.weights[update])
		}
	}
	var ranks [codec.GroupBlocks]uint32
	for lane := range ranks {
		var length uint32
		length, ranks[lane] = findBucket(&lengthCounts[lane], uint32(k.referenceRank))
		references[lane] = codec.NormKey(length << codec.KeyMantissaBits)
	}
	for update := range k.keys {
		for lane, key := range &k.keys[update] {
			// Keys of any other bit length fall into buckets above 127.
			mantissaCounts[lane][min(key-references[lane], 255)] += uint32(k.weights[update])
		}
	}
	for lane, rank := range ranks {
		mantissa, _ := findBucket(&mantissaCounts[lane], rank)
		references[lane] |= codec.NormKey(mantissa)
	}
	return references
}

// findBucket returns the bucket that holds the element of a rank, and its rank in that bucket.
func findBucket(counts *[256]uint32, rank uint32) (bucket, remainder uint32) {
	for ; rank >= counts[bucket]; bucket++ {
		rank -= counts[bucket]
	}
	return bucket, rank
}

func (k *groupKernel) computeCoefficients(data []byte, stride int) {
	// A bound is its key's mantissa, rounded up.
	var bounds [codec.GroupBlocks]uint64
	for lane, key := range k.boundKeys {
		if key != 0 {
			bounds[lane] = uint64(key&mantissaMask) + 1<<codec.KeyMantissaBits + 1
		}
	}
	for update := range k.coefficients {
		codes, inverses, coefficients := (*[codec.GroupBlocks]byte)(data[update*stride:]), &k.inverses[update], &k.coefficients[update]
		for lane, key := range &k.boundKeys {
			scale := codec.DecodeScale(codes[lane]) << coefficientBits >> (key >> codec.KeyMantissaBits & 63)
			coefficient := uint32(min(scale, bounds[lane]*uint64(inverses[lane])>>8))
			k.masses[update][lane] += coefficient
			coefficients[lane] = uint16((coefficient*uint32(k.shares[update]) + 1<<(shareBits-1)) >> shareBits)
		}
	}
}

// accumulateLevels replaces the 64 multiplications per block by additions of
// the coefficient to one bucket per byte of each plane. A bucket's total later goes
// to each of the 8 positions whose bit is set in the bucket's index.
func (k *groupKernel) accumulateLevels(data []byte, stride int) {
	for lane := range k.sums {
		var buckets [codec.BlockSize / 8][256]uint32
		var totalCoefficient uint32
		for update := range k.coefficients {
			block, coefficient := k.width.GetBlock(data[update*stride:], lane), uint32(k.coefficients[update][lane])
			totalCoefficient += coefficient
			addToBuckets(&buckets, block.Plane0, coefficient)
			addToBuckets(&buckets, block.Plane1, 2*coefficient)
			addToBuckets(&buckets, block.Plane2, 4*coefficient)
		}
		for byteIndex := range buckets {
			for bit := 7; bit >= 0; bit-- {
				low, high := buckets[byteIndex][:1<<bit], buckets[byteIndex][1<<bit:2<<bit]
				var codeSum uint32
				for index, value := range high {
					codeSum += value
					low[index] += value
				}
				k.sums[lane][8*byteIndex+bit] = int32(2*codeSum - 7*totalCoefficient)
			}
		}
	}
}

func addToBuckets(buckets *[codec.BlockSize / 8][256]uint32, plane uint64, coefficient uint32) {
	buckets[0][byte(plane)] += coefficient
	buckets[1][byte(plane>>8)] += coefficient
	buckets[2][byte(plane>>16)] += coefficient
	buckets[3][byte(plane>>24)] += coefficient
	buckets[4][byte(plane>>32)] += coefficient
	buckets[5][byte(plane>>40)] += coefficient
	buckets[6][byte(plane>>48)] += coefficient
	buckets[7][byte(plane>>56)] += coefficient
}
