package audit

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/signing"
)

// Scaling an update, or encoding it again, keeps its signs, and noise of a tenth of its norm changes about 4% of them.
// The distance of two updates is the share of the sampled signs in which they differ. journal/reputation.md has that of honest ones.
const (
	sampleWords = 16
	sampleSize  = 64 * sampleWords
	// minNonzeroCount is the number of nonzero values below which a sample is not compared.
	minNonzeroCount = 128
	// maxNearDistance bounds the distance of near-identical updates, and farDistance stands for any that is irrelevant.
	maxNearDistance = 0.07
	farDistance     = 2 * maxNearDistance
	// The first 128 signs of two updates at farDistance differ in 18 on average, with a deviation of 4.
	maxPrefixDifferences = 32
)

// signs holds the sample of one update: a set bit for each negative value.
type signs struct {
	negative     [sampleWords]uint64
	nonzeroCount uint16
}

func (s *signs) computeDistance(other *signs) float32 {
	if min(s.nonzeroCount, other.nonzeroCount) < minNonzeroCount {
		return farDistance
	}
	var count int
	for index, word := range &s.negative {
		count += bits.OnesCount64(word ^ other.negative[index])
	}
	return min(float32(count)/float32(max(s.nonzeroCount, other.nonzeroCount)), farDistance)
}

// sample is a node's private choice of values in its audit stripes. It has about as many of each trained tensor, because
// honest updates nearly repeat in most rows of a large vocabulary.
type sample struct {
	// id is equal for two samples exactly if their signs are comparable.
	id uint64
	// values is indexed by stripe.
	values [][]sampledValue
}

type sampledValue struct {
	// bit is the value's index in signs.
	bit, block, position int
}

func drawSample(secret [32]byte, layout codec.Layout, auditStripes availability.StripeSet) sample {
	seed := signing.Sum(signing.Message(secret[:]).Uint32(uint32(layout.StripeCount)).Uint64(uint64(auditStripes)))
	s := sample{id: binary.BigEndian.Uint64(seed[:]), values: make([][]sampledValue, layout.StripeCount)}
	ranges := layout.ListTrainedRanges(slices.Collect(auditStripes.All()))
	random, cursor, isSampled := rand.New(rand.NewChaCha8(seed)), layout.NewBlockCursor(), map[int]bool{}
	for attempt := 0; len(ranges) > 0 && len(isSampled) < sampleSize && attempt < 8*sampleSize; attempt++ {
		tensorRanges := ranges[random.IntN(len(ranges))]
		blocks := tensorRanges[random.IntN(len(tensorRanges))]
		block := blocks.Start + random.IntN(blocks.End-blocks.Start)
		span := cursor.GetSpan(layout.GetGlobalBlock(blocks.Stripe, block))
		if position := random.IntN(span.End - span.Start); !isSampled[span.Start+position] {
			s.values[blocks.Stripe] = append(s.values[blocks.Stripe], sampledValue{len(isSampled), block, position})
			isSampled[span.Start+position] = true
		}
	}
	return s
}

// readPiece adds the sampled values of a valid piece to target.
func (s sample) readPiece(layout codec.Layout, stripe int, piece []byte, target *signs) {
	for _, value := range s.values[stripe] {
		if block := layout.GetBlock(piece, value.block); block.ScaleCode != 0 {
			target.negative[value.bit/64] |= ^block.Plane2 >> value.position & 1 << (value.bit % 64)
			target.nonzeroCount++
		}
	}
}

// match is the update that is nearest to another.
type match struct {
	distance    float32
	participant genesis.Participant
	round       uint64
}

// roundSigns holds the signs of updates of one round.
type roundSigns struct {
	round, sampleID uint64
	baseHash        signing.Hash
	participants    []genesis.Participant
	signs           []signs
	// prefixes holds the first two words of each of signs, so that a search reads an eighth of the memory.
	prefixes [][2]uint64
}

func (r *roundSigns) addUpdate(participant genesis.Participant, values signs) {
	r.participants, r.signs, r.prefixes = append(r.participants, participant), append(r.signs, values), append(r.prefixes, [2]uint64(values.negative[:]))
}

// findNearer returns the nearer of nearest and the updates of r. It skips the lab's own update of the same base model,
// which the model does not contain, and which the lab may compute again.
func (r *roundSigns) findNearer(nearest match, e *entry) match {
	first, second := e.signs.negative[0], e.signs.negative[1]
	for index, prefix := range r.prefixes {
		if bits.OnesCount64(first^prefix[0])+bits.OnesCount64(second^prefix[1]) > maxPrefixDifferences ||
			r.participants[index] == e.header.Participant && r.baseHash == e.header.BaseModelHash {
			continue
		}
		if distance := e.signs.computeDistance(&r.signs[index]); distance < nearest.distance {
			nearest = match{distance, r.participants[index], r.round}
		}
	}
	return nearest
}
