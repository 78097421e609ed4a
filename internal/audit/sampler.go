package audit

import (
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/blas/blas32"

	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// maxSampleBlocks gives 16,384 values: the cosine of unrelated samples has a deviation near 0.01.
	maxSampleBlocks = 256
	minSampleBlocks = availability.MaxStripeCount
	// sketchWords gives 1,024 bits: an angle of 30 degrees is estimated with a deviation of 2 degrees.
	sketchWords = 16
)

// sampler is a node's private choice of blocks from its home stripes.
type sampler struct {
	layout  codec.Layout
	stripes availability.StripeSet
	// id is equal for two samplers exactly if their samples and sketches are comparable.
	id uint64
	// blocks lists the sampled blocks as indexes into the parameter vector's blocks, ascending.
	blocks []int
	// slots lists, per stripe, the indexes into blocks that the stripe's piece supplies.
	slots [][]int
	// words and signs give, per sampled block, the sketch word that it is added to and a sign per value.
	words []uint8
	signs []float32
}

func newSampler(secret [32]byte, layout codec.Layout, stripes availability.StripeSet) *sampler {
	seed := signing.Sum(signing.Message(secret[:]).Uint64(uint64(layout.ParameterCount())).Uint32(uint32(layout.StripeCount)).Uint64(uint64(stripes)))
	random := rand.New(rand.NewChaCha8(seed))
	s := &sampler{layout: layout, stripes: stripes, id: random.Uint64(), slots: make([][]int, layout.StripeCount)}
	// A node that holds every stripe of a small model samples no more than one that holds a third.
	blockLimit := min(max(layout.TotalBlockCount()*2/5, minSampleBlocks), maxSampleBlocks)
	for index := range stripes.All() {
		for _, block := range chooseBlocks(random, layout.BlockCount(index), blockLimit/stripes.Count()) {
			s.blocks = append(s.blocks, layout.GlobalBlock(index, block))
		}
	}
	slices.Sort(s.blocks)
	for slot, position := range random.Perm(len(s.blocks)) {
		index := s.blocks[slot] % layout.StripeCount
		s.slots[index] = append(s.slots[index], slot)
		s.words = append(s.words, uint8(position%sketchWords))
		for range codec.BlockSize {
			s.signs = append(s.signs, float32(2*random.IntN(2)-1))
		}
	}
	return s
}

// chooseBlocks returns up to limit indexes below blockCount: one from each of as many equal ranges,
// so that every part of the model is represented.
func chooseBlocks(random *rand.Rand, blockCount, limit int) []int {
	blocks := make([]int, min(blockCount, limit))
	for part := range blocks {
		start, end := part*blockCount/len(blocks), (part+1)*blockCount/len(blocks)
		blocks[part] = start + random.IntN(end-start)
	}
	return blocks
}

// vector holds the values of the sampled blocks.
type vector []float32

func (s *sampler) newVector() vector { return make(vector, len(s.blocks)*codec.BlockSize) }

func (v vector) getBlock(slot int) *[codec.BlockSize]float32 {
	return (*[codec.BlockSize]float32)(v[slot*codec.BlockSize:])
}

func (v vector) toBLAS() blas32.Vector { return blas32.Vector{N: len(v), Inc: 1, Data: v} }

func (v vector) dot(other vector) float64 { return float64(blas32.Dot(v.toBLAS(), other.toBLAS())) }

// addScaled adds factor times other to v.
func (v vector) addScaled(factor float64, other vector) {
	blas32.Axpy(float32(factor), other.toBLAS(), v.toBLAS())
}

// normalize scales v to norm 1, unless it is zero, and returns its earlier norm.
func (v vector) normalize() float64 {
	norm := math.Sqrt(v.dot(v))
	if norm > 0 {
		blas32.Scal(float32(1/norm), v.toBLAS())
	}
	return norm
}

// readModel samples a part of the model state, such as (*model.State).DecodeWeights.
func (s *sampler) readModel(decode func(block int, values *[codec.BlockSize]float32)) vector {
	values := s.newVector()
	for slot, block := range s.blocks {
		decode(block, values.getBlock(slot))
	}
	return values
}

// copyBlocks copies the sampled blocks of a valid piece into sample.
func (s *sampler) copyBlocks(sample []codec.Block, stripe int, piece []byte) {
	for _, slot := range s.slots[stripe] {
		sample[slot] = codec.GetBlock(piece, s.blocks[slot]/s.layout.StripeCount)
	}
}

// sketch holds the signs of random projections. The share of differing bits of two sketches
// estimates the angle between their vectors, as a share of 180 degrees.
type sketch [sketchWords]uint64

func (s *sampler) computeSketch(values vector) (result sketch) {
	var sums [sketchWords][codec.BlockSize]float32
	for slot, word := range s.words {
		sum, signs := &sums[word], vector(s.signs).getBlock(slot)
		for index, value := range values.getBlock(slot) {
			sum[index] += signs[index] * value
		}
	}
	for word := range result {
		for index, sum := range &sums[word] {
			result[word] |= uint64(math.Float32bits(sum)>>31) << index
		}
	}
	return result
}

func (s *sketch) countDifferences(other *sketch) (count int) {
	for word := range s {
		count += bits.OnesCount64(s[word] ^ other[word])
	}
	return count
}

// mayBeNear rejects most unrelated pairs on 128 bits. A pair within 32 degrees differs in 23 of
// them on average, and in more than 48 with a probability below 1e-7.
func (s *sketch) mayBeNear(other *sketch) bool {
	return bits.OnesCount64(s[0]^other[0])+bits.OnesCount64(s[1]^other[1]) <= 48
}

// computeAngle returns the estimated angle between two sketched vectors, in radians.
func (s *sampler) computeAngle(first, second *sketch) float64 {
	return s.convertToAngle(first.countDifferences(second))
}

func (s *sampler) convertToAngle(differenceCount int) float64 {
	return math.Pi * float64(differenceCount) / float64(codec.BlockSize*min(len(s.blocks), sketchWords))
}

// computeMedianAngle returns the angle of the lower median of a non-empty list of difference counts.
func (s *sampler) computeMedianAngle(differenceCounts []int) float64 {
	var frequencies [sketchWords*codec.BlockSize + 1]uint16
	for _, count := range differenceCounts {
		frequencies[count]++
	}
	median := slices.Min(differenceCounts)
	for remaining := (len(differenceCounts) - 1) / 2; remaining >= int(frequencies[median]); median++ {
		remaining -= int(frequencies[median])
	}
	return s.convertToAngle(median)
}

func (s *sketch) appendTo(data []byte) []byte {
	for _, word := range s {
		data = binary.BigEndian.AppendUint64(data, word)
	}
	return data
}
