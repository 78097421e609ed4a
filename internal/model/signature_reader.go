package model

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/bits"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
)

// signature is that of one update, over all its stripes. A sampled value is 1, -1, or 0 in a block that the lab has not touched.
type signature struct {
	// isPositive and isTouched have a bit for each sampled value.
	isPositive, isTouched []uint64
	touchedCount          int
	// isDense is true if all are touched.
	isDense bool
	// pieces is indexed by stripe.
	pieces []pieceSignature
	// squaredNorm is that of the whole update before the clipping, in the unit of getRootMeanSquare.
	squaredNorm float64
}

type pieceSignature struct {
	signHash     uint32
	touchedCount int
}

// countDifferencesPortable returns the number of signs in which two dense signatures differ, or any number above limit.
func countDifferencesPortable(first, second []uint64, limit int) (count int) {
	for index := 0; index < len(first) && count <= limit; index++ {
		count += bits.OnesCount64(first[index] ^ second[index])
	}
	return count
}

// computeCosine returns 0 if other is nil, or if either has no touched value.
func (s *signature) computeCosine(other *signature) float64 {
	if other == nil || s.touchedCount == 0 || other.touchedCount == 0 {
		return 0
	}
	if s.isDense && other.isDense {
		return 1 - 2*float64(countDifferences(s.isPositive, other.isPositive, math.MaxInt))/float64(s.touchedCount)
	}
	var product int
	for index, isTouched := range s.isTouched {
		isShared := isTouched & other.isTouched[index]
		product += bits.OnesCount64(isShared) - 2*bits.OnesCount64(isShared&(s.isPositive[index]^other.isPositive[index]))
	}
	return float64(product) / math.Sqrt(float64(s.touchedCount*other.touchedCount))
}

// computeDistance returns the share of the signs that differ, or any value above limit. Updates of different blocks have 1/2, as unrelated ones do.
func (s *signature) computeDistance(other *signature, limit float64) float64 {
	if s.isDense && other.isDense {
		return float64(countDifferences(s.isPositive, other.isPositive, int(limit*float64(s.touchedCount)))) / float64(s.touchedCount)
	}
	return (1 - s.computeCosine(other)) / 2
}

// countRetrainedBytes returns the number of bytes in which s differs from other by at least half of the signs.
func (s *signature) countRetrainedBytes(other *signature) (count int) {
	for index, word := range s.isPositive {
		for differences := word ^ other.isPositive[index]; differences != 0; differences >>= 8 {
			count += min(bits.OnesCount8(uint8(differences))/4, 1)
		}
	}
	return count
}

// Signatures holds those of one aggregate, over all its stripes. The zero value is empty.
type Signatures struct {
	roster Roster
	// labs is indexed by participant. That of a lab without an update is nil.
	labs []*signature
	// majority has the sign that most of the weight has.
	majority *signature
	// standings are those after the round.
	standings certificate.Standings
	// valueCount is the number of encoded values in an update.
	valueCount int
	signatureShape
}

// signatureShape is equal for two rounds of a fragment if their signatures have the same sample.
type signatureShape struct{ stripeCount, slotCount, bitCount int }

// ReadSignatures takes an aggregate, which is the concatenated results. Those of an earlier protocol version are empty.
func (r Rules) ReadSignatures(aggregate io.ReaderAt) (Signatures, error) {
	if !genesis.RuleSignHashes.AppliesTo(r.ProtocolVersion) {
		return Signatures{}, nil
	}
	contributions, err := r.ReadContributions(aggregate)
	if err != nil {
		return Signatures{}, err
	}
	s := Signatures{roster: r.Roster, labs: make([]*signature, len(r.Roster))}
	s.stripeCount, s.valueCount = r.Layout.StripeCount, r.Layout.GetTotalBlockCount()*codec.BlockSize
	for _, contribution := range contributions {
		s.labs[contribution.Participant] = new(signature)
	}
	var resultEnd int64
	for stripe := range r.Layout.StripeCount {
		resultEnd += int64(r.GetResultSize(stripe))
		section := make([]byte, len(r.Roster)*r.countSignatureBytes(stripe))
		if err := readFullAt(aggregate, section, resultEnd-int64(len(section))); err != nil {
			return Signatures{}, fmt.Errorf("read the signatures of stripe %d: %w", stripe, err)
		}
		s.addStripe(section, r.listSlotSpans(stripe))
		s.slotCount += r.countSignatureSlots(stripe)
	}
	standings, err := r.ReadStandings(aggregate)
	s.majority, s.standings = s.computeMajority(), standings.Value
	return s, err
}

// addStripe takes all members' signatures of a stripe. It omits the slots in a block's padding, whose signs never change.
func (s *Signatures) addStripe(section []byte, spans []codec.Span) {
	var slots []int
	for slot, span := range spans {
		if span.End > span.Start {
			slots = append(slots, slot)
		}
	}
	size, firstBit := len(section)/len(s.labs), s.bitCount
	s.bitCount += 8 * len(slots)
	for participant, lab := range s.labs {
		if lab == nil {
			continue
		}
		encoded, newWords := section[participant*size:][:size], make([]uint64, (s.bitCount+63)/64-len(lab.isTouched))
		lab.isPositive, lab.isTouched = append(lab.isPositive, newWords...), append(lab.isTouched, newWords...)
		piece := pieceSignature{signHash: binary.LittleEndian.Uint32(encoded[size-signHashBytes-normKeyBytes:])}
		for index, slot := range slots {
			if bit := firstBit + 8*index; encoded[slot] != untouchedSigns {
				lab.isPositive[bit/64] |= uint64(encoded[slot]) << (bit % 64)
				lab.isTouched[bit/64] |= math.MaxUint8 << (bit % 64)
				piece.touchedCount += 8
			}
		}
		lab.pieces, lab.touchedCount = append(lab.pieces, piece), lab.touchedCount+piece.touchedCount
		lab.isDense = lab.touchedCount == s.bitCount && s.bitCount > 0
		// A norm key is nearly a logarithm.
		lab.squaredNorm += math.Exp2(float64(binary.LittleEndian.Uint16(encoded[size-normKeyBytes:])) * 2 / (1 << codec.KeyMantissaBits))
	}
}

func (s Signatures) computeMajority() *signature {
	wordCount := (s.bitCount + 63) / 64
	majority := &signature{isPositive: make([]uint64, wordCount), isTouched: make([]uint64, wordCount)}
	// Eight values are touched together.
	positiveWeights, touchedWeights := make([]int32, 64*wordCount), make([]int32, 8*wordCount)
	for participant, lab := range s.labs {
		for index := 0; lab != nil && index < wordCount; index++ {
			weight := int32(s.roster[participant])
			for word := lab.isPositive[index]; word != 0; word &= word - 1 {
				positiveWeights[64*index+bits.TrailingZeros64(word)] += weight
			}
			for position := range 8 {
				touchedWeights[8*index+position] += weight * int32(lab.isTouched[index]>>(8*position)&1)
			}
			majority.isTouched[index] |= lab.isTouched[index]
		}
	}
	for index, weight := range positiveWeights {
		if 2*weight > touchedWeights[index/8] {
			majority.isPositive[index/64] |= 1 << (index % 64)
		}
	}
	majority.touchedCount = countDifferences(majority.isTouched, make([]uint64, wordCount), math.MaxInt)
	majority.isDense = majority.touchedCount == s.bitCount && s.bitCount > 0
	return majority
}

// getRootMeanSquare returns that of the values of an update with the given signature.squaredNorm.
func (s Signatures) getRootMeanSquare(squaredNorm float64) float64 {
	const keyUnit = codec.Unit / 512 // A norm key has the bit length of 256 times the norm.
	return keyUnit * math.Sqrt(squaredNorm/float64(s.valueCount))
}

func (s Signatures) getSignature(participant int) *signature {
	if participant >= len(s.labs) {
		return nil
	}
	return s.labs[participant]
}

// listPresent returns the participants that have an update and a weight.
func (s Signatures) listPresent() (participants []int) {
	for participant, lab := range s.labs {
		if lab != nil && s.roster[participant] > 0 {
			participants = append(participants, participant)
		}
	}
	return participants
}
