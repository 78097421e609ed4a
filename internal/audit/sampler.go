package audit

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// maxSampleBlocks gives 16,384 values: the cosine of unrelated samples has a deviation near 0.01.
	maxSampleBlocks = 256
	minSampleBlocks = availability.MaxStripeCount
	// sampleBlocks is the size of the sample of a single piece.
	sampleBlocks = 32
	// maxScanLength bounds the search for a nonzero block of a slot.
	maxScanLength = 64
)

// sampler is a node's private choice of blocks.
//
// The blocks of a stripe are dealt round-robin to its slots. A slot supplies its first nonzero block from
// a private start on, so that the sample of a model whose parameters are mostly constant is not mostly empty.
type sampler struct {
	layout       codec.Layout
	auditStripes availability.StripeSet
	// id is equal for two samplers exactly if their samples and sketches are comparable.
	id uint64
	// starts holds, per stripe, the first block of each slot, in random order.
	starts [][]int
	// The audit-stripe sample consists of the first auditStripeSlotCount slots of each audit stripe.
	auditStripeSlotCount int
	// signs holds a random sign for each value of a sample.
	signs [maxSampleBlocks]uint64
}

func newSampler(secret [32]byte, layout codec.Layout, auditStripes availability.StripeSet) *sampler {
	seed := signing.Message(secret[:]).Uint32(uint32(layout.GetTotalBlockCount())).Uint32(uint32(layout.StripeCount))
	random := rand.New(rand.NewChaCha8(signing.Sum(seed.Uint64(uint64(auditStripes)))))
	// A node that holds every stripe of a small model samples no more than one that holds a third.
	blockLimit := min(max(layout.GetTotalBlockCount()*2/5, minSampleBlocks), maxSampleBlocks)
	s := &sampler{
		layout: layout, auditStripes: auditStripes, id: random.Uint64(), starts: make([][]int, layout.StripeCount),
		auditStripeSlotCount: min(blockLimit/auditStripes.Count(), layout.GetBlockCount(0)),
	}
	for stripe := range s.starts {
		blockCount := layout.GetBlockCount(stripe)
		slotCount := min(max(s.auditStripeSlotCount, sampleBlocks), blockCount)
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
	if s.auditStripes.Contains(stripe) {
		return len(s.starts[stripe])
	}
	return min(len(s.starts[stripe]), sampleBlocks)
}

// scanSlots calls readBlock for the blocks of each slot until it reports a nonzero one.
func (s *sampler) scanSlots(stripe int, readBlock func(slot, block int) bool) {
	stride, blockCount := len(s.starts[stripe]), s.layout.GetBlockCount(stripe)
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
		decode(s.layout.GetGlobalBlock(stripe, block), decoded)
		return *decoded != [codec.BlockSize]float32{}
	})
	return values
}

// readPieceState reads a vector of the model state at once, and returns a function that computes its piece sample on the first call.
func (s *sampler) readPieceState(stripe int, decode blockDecoder) func() sample {
	values := s.readState(stripe, decode)
	return sync.OnceValue(func() sample {
		pieceSample, _ := quantizeBlocks(values).computePieceSample()
		return pieceSample
	})
}

func (s *sampler) newAuditStripeSample() sample {
	return make(sample, s.auditStripes.Count()*s.auditStripeSlotCount)
}

// copyToAuditStripeSample copies the share of an audit stripe from its sample.
func (s *sampler) copyToAuditStripeSample(auditStripeSample sample, stripe int, stripeSample sample) {
	position := (s.auditStripes & availability.GetAllStripes(stripe)).Count()
	copy(auditStripeSample[position*s.auditStripeSlotCount:][:s.auditStripeSlotCount], stripeSample)
}

// readAuditStripeState returns the weighted audit-stripe sample of a vector of the model state, and the sample of its rounding error.
func (s *sampler) readAuditStripeState(decode blockDecoder) (rounded, roundingError sample) {
	var values []float32
	for stripe := range s.auditStripes.All() {
		share := make([]float32, s.auditStripeSlotCount*codec.BlockSize)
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
