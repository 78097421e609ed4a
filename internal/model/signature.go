package model

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/bits"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
)

// A result holds a signature of each lab's piece: the signs of some of its values. A sketch has another sample in each round,
// so that no lab can foresee it. A signature has the same one, so that it compares updates of different rounds (anomaly.go).
const (
	// maxSignatureBytes is the size of a whole update's signature. It halves above signatureRosterSize members, and again above twice as many.
	maxSignatureBytes   = 2048
	signatureRosterSize = 128
	blockSignBytes      = codec.BlockSize / 8
)

// countSignatureBytes returns the size of one lab's signature of a stripe.
func (r Rules) countSignatureBytes(stripe int) int {
	if !genesis.RuleStandings.AppliesTo(r.ProtocolVersion) {
		return 0
	}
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
	slotCount := r.countSignatureBytes(stripe) * r.Layout.StripeCount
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
	cursor := r.Layout.NewBlockCursor()
	for stripe := range r.Layout.StripeCount {
		for _, position := range r.listSignaturePositions(stripe) {
			block := cursor.GetSpan(r.Layout.GetGlobalBlock(stripe, position/blockSignBytes))
			start := min(block.Start+8*(position%blockSignBytes), block.End)
			spans = append(spans, codec.Span{Start: start, End: min(start+8, block.End)})
		}
	}
	return spans
}

// putSignature writes those bytes of a lab's signature that lie in the blocks [start, end), whose groups are in data.
func (j *stripeJob) putSignature(participant genesis.Participant, data []byte, start, end int) {
	encoded := j.result[len(j.result)-(len(j.Roster)-int(participant))*j.signatureSize:]
	slot, _ := slices.BinarySearch(j.signaturePositions, blockSignBytes*start)
	for ; slot < len(j.signaturePositions) && j.signaturePositions[slot] < blockSignBytes*end; slot++ {
		position := j.signaturePositions[slot]
		if block := j.Layout.GetBlock(data, position/blockSignBytes-start); block.ScaleCode != 0 {
			encoded[slot] = byte(block.Plane2 >> (8 * (position % blockSignBytes)))
		}
	}
}

// signature has a set bit for each positive value. That of a lab without an update, or without a positive value, is nil.
type signature []uint64

// countDifferences returns the number of signs in which s differs from other, or any number above limit.
func (s signature) countDifferences(other signature, limit int) (count int) {
	for index := 0; index < len(s) && count <= limit; index++ {
		count += bits.OnesCount64(s[index] ^ other[index])
	}
	return count
}

// countAllDifferences is countDifferences without a limit, and three times as fast.
func (s signature) countAllDifferences(other signature) (count int) {
	for other = other[:len(s)]; len(s) >= 4 && len(other) >= 4; s, other = s[4:], other[4:] {
		count += bits.OnesCount64(s[0]^other[0]) + bits.OnesCount64(s[1]^other[1]) + bits.OnesCount64(s[2]^other[2]) + bits.OnesCount64(s[3]^other[3])
	}
	return count + s.countDifferences(other, math.MaxInt)
}

// countRetrainedBytes returns the number of bytes in which s differs from other by at least half of the signs.
func (s signature) countRetrainedBytes(other signature) (count int) {
	for index, word := range s {
		for differences := word ^ other[index]; differences != 0; differences >>= 8 {
			count += min(bits.OnesCount8(uint8(differences))/4, 1)
		}
	}
	return count
}

// Signatures holds those of one aggregate, over all its stripes. The zero value is empty.
type Signatures struct {
	roster Roster
	// labs is indexed by participant.
	labs []signature
	// majority has the sign that most of the weight has.
	majority signature
	// standings are those after the round.
	standings certificate.Standings
	signatureShape
}

// signatureShape is equal for two rounds of a fragment if their signatures have the same sample.
type signatureShape struct{ stripeCount, slotCount, bitCount int }

// ReadSignatures takes an aggregate, which is the concatenated results. Those of an earlier protocol version are empty.
func (r Rules) ReadSignatures(aggregate io.ReaderAt) (Signatures, error) {
	if !genesis.RuleStandings.AppliesTo(r.ProtocolVersion) {
		return Signatures{}, nil
	}
	s, encoded := Signatures{roster: r.Roster, labs: make([]signature, len(r.Roster))}, make([][]byte, len(r.Roster))
	s.stripeCount = r.Layout.StripeCount
	var resultEnd int64
	for stripe := range r.Layout.StripeCount {
		resultEnd += int64(r.GetResultSize(stripe))
		size, usedSize := r.countSignatureBytes(stripe), len(r.listSignaturePositions(stripe))
		section := make([]byte, len(r.Roster)*size)
		if err := readFullAt(aggregate, section, resultEnd-int64(len(section))); err != nil {
			return Signatures{}, fmt.Errorf("read the signatures of stripe %d: %w", stripe, err)
		}
		for participant := range encoded {
			encoded[participant] = append(encoded[participant], section[participant*size:][:usedSize]...)
		}
		s.slotCount, s.bitCount = s.slotCount+size, s.bitCount+8*usedSize
	}
	for participant, data := range encoded {
		if slices.ContainsFunc(data, func(signs byte) bool { return signs != 0 }) {
			for word := range slices.Chunk(append(data, make([]byte, -len(data)&7)...), 8) {
				s.labs[participant] = append(s.labs[participant], binary.LittleEndian.Uint64(word))
			}
		}
	}
	standings, err := r.ReadStandings(aggregate)
	s.majority, s.standings = s.computeMajority(), standings.Value
	return s, err
}

func (s Signatures) computeMajority() (majority signature) {
	weights, totalWeight := make([]int32, (s.bitCount+63)&^63), int32(0)
	for participant, signs := range s.labs {
		weight := int32(s.roster[participant])
		for index, word := range signs {
			for ; word != 0; word &= word - 1 {
				weights[64*index+bits.TrailingZeros64(word)] += weight
			}
		}
		if signs != nil {
			totalWeight += weight
		}
	}
	majority = make(signature, len(weights)/64)
	for index, weight := range weights {
		if 2*weight > totalWeight {
			majority[index/64] |= 1 << (index % 64)
		}
	}
	return majority
}

func (s Signatures) getSignature(participant int) signature {
	if participant >= len(s.labs) {
		return nil
	}
	return s.labs[participant]
}
