package blackbox

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// modelState is immutable. The model is one tensor, so each fragment is a range of 64 * blockCount parameters.
type modelState struct{ weights, momenta []float32 }

func newInitialModel() *modelState {
	m := &modelState{momenta: make([]float32, 64**blockCount**fragmentCount)}
	for index := range m.momenta {
		m.weights = append(m.weights, float32(index%201-100)/1024)
	}
	return m
}

func (m *modelState) computeHash() hexBytes {
	var hashes hexBytes
	for index := range *fragmentCount {
		fragment := m.getFragment(index)
		checkpoint := encodeFields(binary.LittleEndian, "JHMS", uint32(2), uint64(len(fragment.weights)), [48]byte{}, fragment.weights, fragment.momenta)
		hashes += computeBlobRoot([]byte("jinhollow/checkpoint/v2"), checkpoint)
	}
	if *fragmentCount == 1 {
		return hashes
	}
	return hashFields("jinhollow/fragments/v1", hashes)
}

// getFragment shares its values with m.
func (m *modelState) getFragment(index int) modelState {
	size := 64 * *blockCount
	return modelState{m.weights[index*size:][:size], m.momenta[index*size:][:size]}
}

// aggregator holds the accepted pieces of one stripe.
type aggregator struct {
	pieces      []piece
	activeCount int
}

func (a aggregator) getFaultBound() int { return (a.activeCount - 1) / 3 }

func (a aggregator) getMinCount() int { return max(3, (a.activeCount+1)/2) }

// findReference returns the reference and the largest of getValue over the indexes of the pieces.
func (a aggregator) findReference(getValue func(index int) int64) (reference, largest int64) {
	var values []int64
	for index := range a.pieces {
		values = append(values, getValue(index))
	}
	slices.Sort(values)
	return values[len(values)-1-a.getFaultBound()], values[len(values)-1]
}

// clipPieces returns the sum of the clipped pieces' sizes, and its bound.
func (a aggregator) clipPieces() (sizeSum, maxSizeSum int64) {
	referenceKey, _ := a.findReference(func(index int) int64 { return a.pieces[index].key })
	computeSize := func(key int64) int64 { return (128 + key%128) << 16 >> (8 + referenceKey/128 - key/128) }
	var boundedSizes []int64
	for pieceIndex, p := range a.pieces {
		excess := max(p.key-referenceKey-32, 0)
		reduction, boundedSize := min(2*excess, excess+48)/16, computeSize(min(p.key, referenceKey))
		a.pieces[pieceIndex].reduction = reduction
		for index := range p.blocks {
			p.blocks[index].code = max(p.blocks[index].code-int(reduction), 0)
		}
		sizeSum += computeSize(max(p.key-16*reduction, 0))
		maxSizeSum, boundedSizes = maxSizeSum+boundedSize, append(boundedSizes, boundedSize)
	}
	slices.Sort(boundedSizes)
	return sizeSum, max(maxSizeSum, int64(len(boundedSizes))*boundedSizes[len(boundedSizes)/2])
}

// aggregateBlock returns the clipped mean of one block, and adds each piece's weight to masses.
// It requires a clipping norm of at least 25 bits.
func (a aggregator) aggregateBlock(blockIndex int, floorKey int64, masses []int64) block {
	referenceKey, largestKey := a.findReference(func(index int) int64 { return a.pieces[index].blocks[blockIndex].computeKey() })
	key := min(max(referenceKey, floorKey), largestKey)
	shift := key/128 - 25
	var sums [64]int64
	for index, p := range a.pieces {
		b := p.blocks[blockIndex]
		weight := min(decodeScale(b.code)>>shift, (key%128+129)*(1<<25/b.computeRoot())>>8)
		masses[index] += weight
		p.blocks[blockIndex].clippedScale = weight << shift
		for offset, level := range b.levels {
			sums[offset] += weight * level << shift
		}
	}
	return encodeMeans(sums, int64(len(a.pieces)))
}

func encodeMeans(sums [64]int64, count int64) (result block) {
	largest := max(slices.Max(sums[:]), -slices.Min(sums[:]))
	if largest == 0 {
		return result
	}
	for 7*decodeScale(result.code)*count < largest {
		result.code++
	}
	for offset, sum := range sums {
		result.levels[offset] = int64(math.Round(float64(sum) / float64(decodeScale(result.code)*count)))
	}
	return result
}

// aggregateStripe returns a gain of 0 if the round does not move the model.
func (a aggregator) aggregateStripe(stripeBlockCount int) (blocks []block, gain int64) {
	blocks, count := make([]block, stripeBlockCount), len(a.pieces)
	if count < a.getMinCount() {
		return blocks, 0
	}
	sizeSum, maxSizeSum := a.clipPieces()
	var floorKey, countSum int64
	if typicalKey, _ := a.findReference(func(index int) int64 { return a.pieces[index].typicalKey }); typicalKey >= 1920 {
		floorKey = min(typicalKey, 6399) + 256
	}
	masses := make([]int64, count)
	for index := range blocks {
		blocks[index] = a.aggregateBlock(index, floorKey, masses)
	}
	referenceMass, _ := a.findReference(func(index int) int64 { return masses[index] })
	for _, mass := range masses {
		countSum += min(1<<16, mass<<17/referenceMass)
	}
	gain = int64(count) << 32 / max(countSum, int64(max(count-a.getFaultBound(), a.getMinCount()))<<16)
	return blocks, gain * min(sizeSum, maxSizeSum) / sizeSum
}

// encodeSketches returns the sketches in the result of a stripe of stripeBlockCount blocks. pieces is empty if the round takes no step.
func (c config) encodeSketches(stripe, stripeBlockCount int, updates []updateID, pieces []piece) []byte {
	divideUp := func(numerator, denominator int) int { return (numerator + denominator - 1) / denominator }
	groupCount, memberCount := divideUp(stripeBlockCount, 8), len(c.Members)
	sampleSize := min(groupCount, divideUp(512, c.Settings.Stripes))
	sketchSize := min(divideUp(max(max(*blockCount/16, min(*blockCount, 8192))/memberCount, 64), c.Settings.Stripes), 8*sampleSize)
	seed, sketches := zeroHash, make([]block, memberCount*sketchSize)
	var trailers []byte
	for _, p := range pieces {
		trailers = append(trailers, p.encodeTrailer(memberCount)...)
		seed = hashFields(trailers, uint8(stripe))
	}
	for index, p := range pieces {
		sums := make([][64]int64, sketchSize)
		for position := range sampleSize {
			random := []byte(hashFields(seed, encodeFields(binary.LittleEndian, uint32(position))))
			start, end := position*groupCount/sampleSize, (position+1)*groupCount/sampleSize
			group := start + int(binary.LittleEndian.Uint64(random)%uint64(end-start))
			for lane, b := range p.blocks[8*group : min(8*group+8, len(p.blocks))] {
				for offset, level := range b.levels {
					sums[(8*position+lane)%sketchSize][offset] += level * b.clippedScale * (1 - 2*int64(random[8]>>lane&1))
				}
			}
		}
		for number, blockSums := range sums {
			shift := max(bits.Len64(uint64(max(slices.Max(blockSums[:]), -slices.Min(blockSums[:]))))-24, 0)
			for offset := range blockSums {
				blockSums[offset] &^= 1<<shift - 1
			}
			sketches[updates[index].lab*sketchSize+number] = encodeMeans(blockSums, int64(divideUp(8*sampleSize, sketchSize)))
		}
	}
	return appendBlocks([]byte(seed), sketches)
}

// encodeSignatures is encodeSketches for the end of the result. The model has one tensor, the roster at most 128 members, and no block is zero.
func (c config) encodeSignatures(stripe, stripeBlockCount int, updates []updateID, pieces []piece) []byte {
	stripeCount := c.Settings.Stripes
	size := min((2048+stripeCount-1)/stripeCount, 8*stripeBlockCount)
	var positions []int
	for slot := range size {
		positions = append(positions, 8*stripeBlockCount*(slot*stripeCount+stripe)/(size*stripeCount))
	}
	positions = slices.Compact(positions)
	signatures := make([]byte, len(c.Members)*(size+6))
	for index, p := range pieces {
		signature, signs, signHash := signatures[updates[index].lab*(size+6):], make([]uint64, len(p.blocks)), uint32(0)
		for blockIndex, b := range p.blocks {
			for bit, level := range b.levels {
				if level > 0 {
					signs[blockIndex] |= 1 << bit
				}
			}
			high, low := bits.Mul64(signs[blockIndex]^0xa0761d6478bd642f, uint64(blockIndex+1)*0x9e3779b97f4a7c15)
			signHash += uint32(high ^ low)
		}
		for offset, position := range positions {
			signature[offset] = max(byte(signs[position/8]>>(8*(position%8))), 1)
		}
		copy(signature[size:], encodeFields(binary.LittleEndian, signHash, uint16(p.key)))
	}
	return signatures
}

func appendBlocks(data []byte, blocks []block) []byte {
	for _, b := range blocks {
		data = append(data, byte(b.code))
		for offset := range 32 {
			data = append(data, byte(b.levels[offset]&15|b.levels[offset+32]<<4))
		}
	}
	return data
}

// stepParameter relies on explicit conversions, which prevent fused multiplications and additions.
func (c config) stepParameter(weight, momentum *float32, gradient float32) {
	rate, decay := float32(c.Settings.Rate), float32(c.Settings.Momentum)
	if *momentum = float32(decay**momentum) + gradient; math.Abs(float64(*momentum)) < 0x1p-60 {
		*momentum = 0
	}
	*weight -= float32(rate * (float32(decay**momentum) + gradient))
}

// applyRound returns the next model and the result of each stripe.
func (m *modelState) applyRound(c config, round int, updates []updateID, activeCount int) (next *modelState, results [][]byte) {
	stripeCount := c.Settings.Stripes
	next = &modelState{slices.Clone(m.weights), slices.Clone(m.momenta)}
	fragment := next.getFragment(round % *fragmentCount)
	piecesByStripe := make([][]piece, stripeCount)
	for _, id := range updates {
		for stripe, p := range id.generatePieces(stripeCount) {
			piecesByStripe[stripe] = append(piecesByStripe[stripe], p)
		}
	}
	for stripe, pieces := range piecesByStripe {
		blocks, gain := aggregator{pieces, activeCount}.aggregateStripe((*blockCount - stripe + stripeCount - 1) / stripeCount)
		result := appendBlocks(encodeFields(binary.LittleEndian, uint32(6), uint32(len(pieces)), uint32(gain), uint32(0)), blocks)
		for lab := stripe; lab < len(c.Members); lab += stripeCount {
			var contribution [11]byte
			if gain != 0 {
				contribution[5] = 255 // No lab scores another, so each keeps its reputation.
			}
			if index := slices.IndexFunc(updates, func(id updateID) bool { return id.lab == lab }); index >= 0 && gain != 0 {
				contribution[4] = byte(min(1+pieces[index].reduction, 255))
			}
			result = append(result, contribution[:]...)
		}
		if gain == 0 {
			pieces = nil
		}
		result = slices.Concat(result, c.encodeSketches(stripe, len(blocks), updates, pieces), c.encodeSignatures(stripe, len(blocks), updates, pieces))
		if results = append(results, result); gain == 0 {
			continue
		}
		for index, b := range blocks {
			unit := float32(float64(decodeScale(b.code)*gain) / (1 << 47))
			for offset, level := range b.levels {
				parameter := 64*(index*stripeCount+stripe) + offset
				c.stepParameter(&fragment.weights[parameter], &fragment.momenta[parameter], float32(float32(level)*unit))
			}
		}
	}
	return next, results
}

func (c config) computeAggregateRoot(round int, results [][]byte) hexBytes {
	if len(results) == 1 {
		return computeBlobRoot(c.encodeMessage("aggregate", uint64(round)), results[0])
	}
	var manifest []byte
	for stripe, result := range results {
		manifest = append(manifest, computeBlobRoot(c.encodeMessage("stripe-result", uint64(round), uint32(stripe)), result)...)
	}
	return computeBlobRoot(c.encodeMessage("aggregate-manifest", uint64(round)), manifest)
}
