package model

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
)

// A result holds a signature of each lab's piece: the signs of some of its values. A sketch has another sample in each round,
// so that no lab can foresee it. A signature has the same one, so that it compares updates of different rounds (anomaly.go).
// Before protocol version 6 it has only the sampled signs.
//
//	| sampled signs | sign hash u32 | piece norm key u16 |
const (
	// maxSignatureBytes is the size of a whole update's signature. It halves above signatureRosterSize members, and again above twice as many.
	maxSignatureBytes   = 2048
	signatureRosterSize = 128
	blockSignBytes      = codec.BlockSize / 8
	// untouchedSigns is the byte of a block that is zero. Eight negative values have negativeSigns instead, which has one sign wrong.
	untouchedSigns, negativeSigns = 0, 1
	signHashBytes, normKeyBytes   = 4, 2
)

// countSignatureBytes returns the size of one lab's signature of a stripe.
func (r Rules) countSignatureBytes(stripe int) int {
	if !genesis.RuleSignHashes.AppliesTo(r.ProtocolVersion) {
		return r.countSignatureSlots(stripe)
	}
	return r.countSignatureSlots(stripe) + signHashBytes + normKeyBytes
}

// countSignatureSlots returns the number of bytes of sampled signs in it.
func (r Rules) countSignatureSlots(stripe int) int {
	updateBytes := maxSignatureBytes >> min(bits.Len(uint((len(r.Roster)-1)/signatureRosterSize)), 2)
	return min((updateBytes+r.Layout.StripeCount-1)/r.Layout.StripeCount, blockSignBytes*r.Layout.GetBlockCount(stripe))
}

// listSignaturePositions returns, in ascending order, the bytes of a stripe's signs that a signature has. Position p is byte
// p mod 8 of the signs of block p/8. A tensor counts with the square root of its size, because most rows of a large vocabulary
// have the same signs in all updates.
func (r Rules) listSignaturePositions(stripe int) (positions []int) {
	ranges := r.Layout.ListTrainedBlocks(stripe)
	getWeight := func(blocks codec.BlockRange) int { return int(math.Sqrt(float64(blocks.End - blocks.Start))) }
	var totalWeight int
	for _, blocks := range ranges {
		totalWeight += getWeight(blocks)
	}
	// Slot i is at (i*S + stripe) / slotCount of the total weight.
	slotCount := r.countSignatureSlots(stripe) * r.Layout.StripeCount
	offset := stripe * totalWeight
	for _, blocks := range ranges {
		length := getWeight(blocks) * slotCount
		for ; offset < length; offset += r.Layout.StripeCount * totalWeight {
			positions = append(positions, blockSignBytes*blocks.Start+offset*blockSignBytes*(blocks.End-blocks.Start)/length)
		}
		offset -= length
	}
	return slices.Compact(positions)
}

// ListSignatureSpans returns the parameters whose signs a signature has.
func (r Rules) ListSignatureSpans() (spans []codec.Span) {
	for stripe := range r.Layout.StripeCount {
		spans = append(spans, r.listSlotSpans(stripe)...)
	}
	return spans
}

// listSlotSpans returns the parameters of each of listSignaturePositions. A position in the padding of a block has none.
func (r Rules) listSlotSpans(stripe int) (spans []codec.Span) {
	cursor := r.Layout.NewBlockCursor()
	for _, position := range r.listSignaturePositions(stripe) {
		block := cursor.GetSpan(r.Layout.GetGlobalBlock(stripe, position/blockSignBytes))
		start := min(block.Start+8*(position%blockSignBytes), block.End)
		spans = append(spans, codec.Span{Start: start, End: min(start+8, block.End)})
	}
	return spans
}

// sliceSignature returns the bytes of j.result that hold a member's signature.
func (j *stripeJob) sliceSignature(participant genesis.Participant) []byte {
	return j.result[len(j.result)-(len(j.Roster)-int(participant))*j.signatureSize:][:j.signatureSize]
}

// blockMasks has, for each block of a tile's groups, a set bit for each of its values that is no padding. The signs of the padding
// are arbitrary, so they would hide a repetition.
type blockMasks [][codec.GroupBlocks]uint64

// listBlockMasks returns those of the blocks [start, end), in the capacity of masks.
func (j *stripeJob) listBlockMasks(masks blockMasks, start, end int) blockMasks {
	masks, cursor := resizeSlice(masks, (end-start+codec.GroupBlocks-1)/codec.GroupBlocks), j.Layout.NewBlockCursor()
	clear(masks)
	for index := range end - start {
		span := cursor.GetSpan(j.Layout.GetGlobalBlock(j.stripe, start+index))
		masks[index/codec.GroupBlocks][index%codec.GroupBlocks] = math.MaxUint64 >> (codec.BlockSize - (span.End - span.Start))
	}
	return masks
}

// putSampledSigns writes those bytes of a lab's signature that lie in the blocks from start on, whose groups are in data.
func (j *stripeJob) putSampledSigns(participant genesis.Participant, data []byte, start int, masks blockMasks) {
	encoded, end := j.sliceSignature(participant), start+codec.GroupBlocks*len(masks)
	slot, _ := slices.BinarySearch(j.signaturePositions, blockSignBytes*start)
	for ; slot < len(j.signaturePositions) && j.signaturePositions[slot] < blockSignBytes*end; slot++ {
		position := j.signaturePositions[slot]
		index := position/blockSignBytes - start
		if block := j.Layout.GetBlock(data, index); block.ScaleCode != 0 {
			signs := block.Plane2 & masks[index/codec.GroupBlocks][index%codec.GroupBlocks]
			encoded[slot] = max(byte(signs>>(8*(position%blockSignBytes))), negativeSigns)
		}
	}
}

// hashSigns returns the sum of one term for each nonzero block from start on, whose groups are in data. A scale changes no term.
// It need not resist collisions: a lab gains nothing from one, and changes its hash with a single sign anyway.
func hashSigns(width codec.Width, data []byte, start int, masks blockMasks) (sum uint32) {
	const signOffset, indexFactor, signBytes = 0xa0761d6478bd642f, 0x9e3779b97f4a7c15, codec.GroupBlocks * blockSignBytes
	factor, groupBytes := uint64(start)*indexFactor, width.GroupBytes()
	for group := range masks {
		codes, signs := (*[codec.GroupBlocks]byte)(data[group*groupBytes:]), (*[signBytes]byte)(data[(group+1)*groupBytes-signBytes:])
		for lane, mask := range &masks[group] {
			if factor += indexFactor; codes[lane] != 0 {
				high, low := bits.Mul64(binary.LittleEndian.Uint64(signs[blockSignBytes*lane:])&mask^signOffset, factor)
				sum += uint32(high ^ low)
			}
		}
	}
	return sum
}

// finishSignatures writes what follows the sampled signs. signHashes is indexed as j.pieces is.
func (j *stripeJob) finishSignatures(signHashes []uint32) {
	for index, piece := range j.pieces {
		encoded := j.sliceSignature(piece.Participant)[j.signatureSize-signHashBytes-normKeyBytes:]
		binary.LittleEndian.PutUint32(encoded, signHashes[index])
		binary.LittleEndian.PutUint16(encoded[signHashBytes:], uint16(j.trailers[index].PieceNorm))
	}
}
