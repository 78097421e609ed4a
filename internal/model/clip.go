package model

import "github.com/jinhollow/jinhollow/internal/codec"

const (
	// weightBits sets the unit of a weight, the clipped scale of a block:
	// 2^(the bound's bit length - weightBits). A weight is at most 2^14.
	weightBits   = 25
	mantissaMask = 1<<codec.KeyMantissaBits - 1
)

// rootTable holds codec.LevelNorms in its low halves, and 2^weightBits divided by them in its high halves.
var rootTable = func() (table [len(codec.LevelNorms)]uint32) {
	for index, root := range codec.LevelNorms {
		if root != 0 {
			table[index] = uint32(root) | (1<<weightBits/uint32(root))<<16
		}
	}
	return table
}()

// keyRow holds one key per block of a group.
type keyRow = [codec.GroupBlocks]codec.NormKey

// groupKernel clips and sums one group over all updates.
type groupKernel struct {
	referenceRank int
	minBound      codec.NormKey

	// One row per update and one column per block of the group.
	keys     []keyRow
	inverses [][codec.GroupBlocks]uint16 // high halves of rootTable
	weights  [][codec.GroupBlocks]uint16
	masses   [][codec.GroupBlocks]uint32 // sums of weights since reset

	boundKeys keyRow
	// sums holds the sum over all updates of weight * level.
	sums [codec.GroupBlocks][codec.BlockSize]int32
}

// paddingRows is the spare capacity of keys and weights, for kernels that read up to 4 rows at a time.
const paddingRows = 3

func (k *groupKernel) reset(updateCount, referenceRank int, minBound codec.NormKey) {
	k.referenceRank, k.minBound = referenceRank, minBound
	k.keys = resizeSlice(k.keys, updateCount+paddingRows)[:updateCount]
	k.inverses = resizeSlice(k.inverses, updateCount)
	k.weights = resizeSlice(k.weights, updateCount+paddingRows)[:updateCount]
	k.masses = resizeSlice(k.masses, updateCount)
	clear(k.masses)
}

// sumGroupPortable fills k.sums from one group per update, stride bytes apart in data.
func (k *groupKernel) sumGroupPortable(data []byte, stride int) {
	maxKeys := k.computeKeys(data, stride)
	k.setBounds(k.selectReferences(), maxKeys)
	k.computeWeights(data, stride)
	k.accumulateLevels(data, stride)
}

// setBounds sets the norm to which each block is clipped. k.minBound lets a block train that few labs
// touch. A bound above the largest norm would clip nothing, and only make the weights coarser.
func (k *groupKernel) setBounds(referenceKeys, maxKeys keyRow) {
	for lane, reference := range referenceKeys {
		k.boundKeys[lane] = min(max(reference, k.minBound), maxKeys[lane])
	}
}

// getExponent returns the binary logarithm of the unit of k.sums[lane], in multiples of codec.Unit.
func (k *groupKernel) getExponent(lane int) int {
	return int(k.boundKeys[lane]>>codec.KeyMantissaBits) - weightBits
}

func (k *groupKernel) computeKeys(data []byte, stride int) (maxKeys keyRow) {
	for update := range k.keys {
		group := data[update*stride:][:codec.GroupBytes]
		keys, inverses := &k.keys[update], &k.inverses[update]
		for lane := range codec.GroupBlocks {
			block := codec.GetBlock(group, lane)
			keys[lane], inverses[lane] = block.NormKey(), uint16(rootTable[block.LevelSquareSum()>>3&511]>>16)
			maxKeys[lane] = max(maxKeys[lane], keys[lane])
		}
	}
	return maxKeys
}

// selectReferences finds each column's key of k.referenceRank with two histograms:
// one of the keys' bit lengths, and one of the mantissas at that key's bit length.
func (k *groupKernel) selectReferences() (references keyRow) {
	var lengthCounts, mantissaCounts [codec.GroupBlocks][256]uint16
	for update := range k.keys {
		for lane, key := range &k.keys[update] {
			lengthCounts[lane][uint8(key>>codec.KeyMantissaBits)]++
		}
	}
	var ranks [codec.GroupBlocks]uint16
	for lane := range ranks {
		var length uint16
		length, ranks[lane] = findBucket(&lengthCounts[lane], uint16(k.referenceRank))
		references[lane] = codec.NormKey(length << codec.KeyMantissaBits)
	}
	for update := range k.keys {
		for lane, key := range &k.keys[update] {
			// Keys of any other bit length fall into buckets above 127.
			mantissaCounts[lane][min(key-references[lane], 255)]++
		}
	}
	for lane, rank := range ranks {
		mantissa, _ := findBucket(&mantissaCounts[lane], rank)
		references[lane] |= codec.NormKey(mantissa)
	}
	return references
}

// findBucket returns the bucket that holds the element of a rank, and its rank in that bucket.
func findBucket(counts *[256]uint16, rank uint16) (bucket, remainder uint16) {
	for ; rank >= counts[bucket]; bucket++ {
		rank -= counts[bucket]
	}
	return bucket, rank
}

func (k *groupKernel) computeWeights(data []byte, stride int) {
	// A bound is its key's mantissa, rounded up.
	var bounds [codec.GroupBlocks]uint64
	for lane, key := range k.boundKeys {
		if key != 0 {
			bounds[lane] = uint64(key&mantissaMask) + 1<<codec.KeyMantissaBits + 1
		}
	}
	for update := range k.weights {
		codes, inverses, weights := (*[codec.GroupBlocks]byte)(data[update*stride:]), &k.inverses[update], &k.weights[update]
		for lane, key := range &k.boundKeys {
			scale := codec.DecodeScale(codes[lane]) << weightBits >> (key >> codec.KeyMantissaBits & 63)
			weights[lane] = uint16(min(scale, bounds[lane]*uint64(inverses[lane])>>8))
			k.masses[update][lane] += uint32(weights[lane])
		}
	}
}

// accumulateLevels replaces the 64 multiplications per block by additions of
// the weight to one bucket per byte of each plane. A bucket's total later goes
// to each of the 8 positions whose bit is set in the bucket's index.
func (k *groupKernel) accumulateLevels(data []byte, stride int) {
	for lane := range k.sums {
		var buckets [codec.BlockSize / 8][256]uint32
		var totalWeight uint32
		for update := range k.weights {
			block, weight := codec.GetBlock(data[update*stride:], lane), uint32(k.weights[update][lane])
			totalWeight += weight
			addToBuckets(&buckets, block.Plane0, weight)
			addToBuckets(&buckets, block.Plane1, 2*weight)
			addToBuckets(&buckets, block.Plane2, 4*weight)
		}
		for byteIndex := range buckets {
			for bit := 7; bit >= 0; bit-- {
				low, high := buckets[byteIndex][:1<<bit], buckets[byteIndex][1<<bit:2<<bit]
				var codeSum uint32
				for index, value := range high {
					codeSum += value
					low[index] += value
				}
				k.sums[lane][8*byteIndex+bit] = int32(2*codeSum - 7*totalWeight)
			}
		}
	}
}

func addToBuckets(buckets *[codec.BlockSize / 8][256]uint32, plane uint64, weight uint32) {
	buckets[0][byte(plane)] += weight
	buckets[1][byte(plane>>8)] += weight
	buckets[2][byte(plane>>16)] += weight
	buckets[3][byte(plane>>24)] += weight
	buckets[4][byte(plane>>32)] += weight
	buckets[5][byte(plane>>40)] += weight
	buckets[6][byte(plane>>48)] += weight
	buckets[7][byte(plane>>56)] += weight
}
