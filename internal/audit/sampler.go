package audit

import (
	"math/rand/v2"
	"slices"

	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// maxSampleBlocks gives 16,384 values: the cosine of unrelated samples has a deviation near 0.01.
	maxSampleBlocks = 256
	minSampleBlocks = availability.MaxStripeCount
	// probeBlocks is the size of the sample of a single piece.
	probeBlocks = 32
	// maxScanLength bounds the search for a nonzero block of a slot.
	maxScanLength = 64
)

// sampler is a node's private choice of blocks.
//
// The blocks of a stripe are dealt round-robin to its slots. A slot supplies its first nonzero block from
// a private start on, so that the sample of a model whose parameters are mostly constant is not mostly empty.
type sampler struct {
	layout      codec.Layout
	homeStripes availability.StripeSet
	// id is equal for two samplers exactly if their samples and sketches are comparable.
	id uint64
	// starts holds, per stripe, the first block of each slot, in random order.
	starts [][]int
	// The home sample consists of the first homeSlotCount slots of each home stripe.
	homeSlotCount int
	// signs holds a random sign for each value of a sample.
	signs [maxSampleBlocks]uint64
}

func newSampler(secret [32]byte, layout codec.Layout, homeStripes availability.StripeSet) *sampler {
	seed := signing.Message(secret[:]).Uint32(uint32(layout.TotalBlockCount())).Uint32(uint32(layout.StripeCount))
	random := rand.New(rand.NewChaCha8(signing.Sum(seed.Uint64(uint64(homeStripes)))))
	// A node that holds every stripe of a small model samples no more than one that holds a third.
	blockLimit := min(max(layout.TotalBlockCount()*2/5, minSampleBlocks), maxSampleBlocks)
	s := &sampler{
		layout: layout, homeStripes: homeStripes, id: random.Uint64(), starts: make([][]int, layout.StripeCount),
		homeSlotCount: min(blockLimit/homeStripes.Count(), layout.BlockCount(0)),
	}
	for stripe := range s.starts {
		blockCount := layout.BlockCount(stripe)
		slotCount := min(max(s.homeSlotCount, probeBlocks), blockCount)
		s.starts[stripe] = random.Perm(slotCount)
		for slot, first := range s.starts[stripe] {
			s.starts[stripe][slot] += slotCount * random.IntN((blockCount-first+slotCount-1)/slotCount)
		}
	}
	for index := range s.signs {
		s.signs[index] = random.Uint64()
	}
	return s
}

// countSlots returns the number of slots of a stripe that the node reads.
func (s *sampler) countSlots(stripe int) int {
	if s.homeStripes.Contains(stripe) {
		return len(s.starts[stripe])
	}
	return min(len(s.starts[stripe]), probeBlocks)
}

// scanSlots calls readBlock for the blocks of each slot until it reports a nonzero one.
func (s *sampler) scanSlots(stripe int, readBlock func(slot, block int) bool) {
	stride, blockCount := len(s.starts[stripe]), s.layout.BlockCount(stripe)
	for slot, start := range s.starts[stripe][:s.countSlots(stripe)] {
		for block, length := start, 1; !readBlock(slot, block) && length < maxScanLength; length++ {
			if block += stride; block >= blockCount {
				block %= stride
			}
			if block == start {
				break
			}
		}
	}
}

// readPiece samples a valid piece. The result has no weights.
func (s *sampler) readPiece(stripe int, piece []byte) sample {
	result := make(sample, s.countSlots(stripe))
	s.scanSlots(stripe, func(slot, block int) bool {
		result[slot] = convertBlock(s.layout.GetBlock(piece, block))
		return result[slot].scale > 0
	})
	return result
}

// blockDecoder reads a vector of the model state, as (*model.State).DecodeWeights does.
type blockDecoder func(block int, values *[codec.BlockSize]float32)

// readState returns the values of a stripe's slots in a vector of the model state.
func (s *sampler) readState(stripe int, decode blockDecoder) []float32 {
	values := make([]float32, s.countSlots(stripe)*codec.BlockSize)
	s.scanSlots(stripe, func(slot, block int) bool {
		decoded := (*[codec.BlockSize]float32)(values[slot*codec.BlockSize:])
		decode(s.layout.GlobalBlock(stripe, block), decoded)
		return *decoded != [codec.BlockSize]float32{}
	})
	return values
}

func (s *sampler) newHomeSample() sample { return make(sample, s.homeStripes.Count()*s.homeSlotCount) }

// copyToHomeSample copies the share of a home stripe from its sample.
func (s *sampler) copyToHomeSample(homeSample sample, stripe int, stripeSample sample) {
	position := (s.homeStripes & availability.GetAllStripes(stripe)).Count()
	copy(homeSample[position*s.homeSlotCount:][:s.homeSlotCount], stripeSample)
}

// readHomeState returns the weighted home sample of a vector of the model state, and the sample of its rounding error.
func (s *sampler) readHomeState(decode blockDecoder) (rounded, roundingError sample) {
	var values []float32
	for stripe := range s.homeStripes.All() {
		share := make([]float32, s.homeSlotCount*codec.BlockSize)
		copy(share, s.readState(stripe, decode))
		values = append(values, share...)
	}
	rounded = quantizeBlocks(slices.Clone(values))
	for slot := range rounded {
		rounded[slot].addLevels(-rounded[slot].scale, (*[codec.BlockSize]float32)(values[slot*codec.BlockSize:]))
	}
	rounded.setWeights()
	return rounded, quantizeBlocks(values)
}
