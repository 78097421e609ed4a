package reference

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

func divideUp(numerator, denominator int) int { return (numerator + denominator - 1) / denominator }

// getSketchShape returns the number of a stripe's sampled groups, and of the blocks of one sketch.
func (m *Model) getSketchShape(round Round, stripeBlockCount int) (groupCount, blockCount int) {
	groupCount = min(divideUp(stripeBlockCount, 8), divideUp(512, round.StripeCount))
	updateBlocks := max(max(len(m.blocks)/16, min(len(m.blocks), 8192))/len(round.Weights), 64)
	return groupCount, min(divideUp(updateBlocks, round.StripeCount), 8*groupCount)
}

// encodeSketches returns the end of a result. scales holds the clipped scale of each trained block of the stripe, by update.
func (m *Model) encodeSketches(round Round, stripe int, scales [][]int64) []byte {
	var trailers []byte
	for participant := range round.Weights {
		if update := slices.IndexFunc(round.Updates, func(update Update) bool { return update.Participant == participant }); update >= 0 {
			trailers = append(trailers, round.getTrailer(update, stripe)...)
		}
	}
	seed := sha256.Sum256(append(trailers, byte(stripe)))
	sampleSize, blockCount := m.getSketchShape(round, len(scales))
	sketches := make([]byte, len(round.Weights)*blockCount*33)
	for update, accepted := range round.Updates {
		sums := make([][64]int64, blockCount)
		for position := range sampleSize {
			random := sha256.Sum256(binary.LittleEndian.AppendUint32(seed[:], uint32(position)))
			start, end := position*divideUp(len(scales), 8)/sampleSize, (position+1)*divideUp(len(scales), 8)/sampleSize
			group := start + int(binary.LittleEndian.Uint64(random[:])%uint64(end-start))
			for lane := range 8 {
				if index := 8*group + lane; index < len(scales) && scales[index] != nil {
					_, levels, _ := decodeBlock(round, accepted.Pieces[stripe], index)
					for value, level := range levels {
						sums[(8*position+lane)%blockCount][value] += []int64{1, -1}[random[8]>>lane&1] * scales[index][update] * level
					}
				}
			}
		}
		for index, block := range sums {
			shift := max(bits.Len64(uint64(max(slices.Max(block[:]), -slices.Min(block[:]))))-24, 0)
			for value := range block {
				block[value] >>= shift
			}
			encodeMeans(sketches[(accepted.Participant*blockCount+index)*33:], block, int64(shift), int64(divideUp(8*sampleSize, blockCount)))
		}
	}
	return append(seed[:], sketches...)
}

func getSignatureSize(round Round, stripeBlockCount int) int {
	return countSignatureSlots(round, stripeBlockCount) + 6
}

func countSignatureSlots(round Round, stripeBlockCount int) int {
	updateBytes := 2048
	for _, memberCount := range []int{128, 256} {
		if len(round.Weights) > memberCount {
			updateBytes /= 2
		}
	}
	return min(divideUp(updateBytes, round.StripeCount), 8*stripeBlockCount)
}

// putSignatures takes the blocks of one stripe.
func putSignatures(signatures []byte, round Round, stripe int, blocks []block) {
	// units has one element per unit of a trained tensor's weight.
	type unit struct{ firstBlock, blockCount, firstUnit, weight int }
	var units []unit
	for first, end := 0, 0; first < len(blocks); first = end {
		for end < len(blocks) && blocks[end].tensor == blocks[first].tensor {
			end++
		}
		if weight := int(math.Sqrt(float64(end - first))); !blocks[first].isAveraged {
			units = append(units, slices.Repeat([]unit{{first, end - first, len(units), weight}}, weight)...)
		}
	}
	size, previous, used := getSignatureSize(round, len(blocks)), -1, 0
	for slot, slotCount := 0, (size-6)*round.StripeCount; slot < size-6 && len(units) > 0; slot++ {
		offset := (slot*round.StripeCount + stripe) * len(units)
		u := units[offset/slotCount]
		position := 8*u.firstBlock + 8*u.blockCount*(offset-u.firstUnit*slotCount)/(u.weight*slotCount)
		if position == previous {
			continue
		}
		for _, update := range round.Updates {
			if signs, isTouched := readSigns(round, update.Pieces[stripe], blocks, position/8); isTouched {
				signatures[update.Participant*size+used] = max(byte(signs>>(8*(position%8))), 1)
			}
		}
		previous, used = position, used+1
	}
	for _, update := range round.Updates {
		var signHash uint32
		piece := update.Pieces[stripe]
		for index := range blocks {
			if signs, isTouched := readSigns(round, piece, blocks, index); isTouched {
				high, low := bits.Mul64(signs^0xa0761d6478bd642f, uint64(index+1)*0x9e3779b97f4a7c15)
				signHash += uint32(high ^ low)
			}
		}
		copy(signatures[(update.Participant+1)*size-6:], append(binary.LittleEndian.AppendUint32(nil, signHash), piece[len(piece)-2:]...))
	}
}

// readSigns returns a set bit for each positive value of a block, and whether its scale is not 0.
func readSigns(round Round, piece []byte, blocks []block, index int) (signs uint64, isTouched bool) {
	scale, levels, _ := decodeBlock(round, piece, index)
	for position, level := range levels[:blocks[index].length] {
		if level > 0 {
			signs |= 1 << position
		}
	}
	return signs, scale != 0
}
