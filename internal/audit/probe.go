package audit

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/signing"
)

// A node that takes over a stripe for one update has no population for that stripe. It can still
// compare the piece with the outer momentum, and that with the same update's home stripes. Without
// this check, poison in a single stripe passes: the first holders refuse it, and takeover endorses it.
const (
	maxProbeBlocks = 32
	// minProbeBlocks is the size below which the cosine of a piece is too noisy to judge.
	minProbeBlocks = 8
	// wholeCosineWeight is the typical ratio of the mean cosine of the blocks to the cosine of the piece.
	wholeCosineWeight = 0.55
	// A piece is refused if its cosine is MaxStripeGap above that of the update's home stripes. It is
	// also refused if its cosine is below minPieceCosine, and MaxStripeGap below both that of the home
	// stripes and, where the node knows it, the stripe's median. The upper bound hinders colluders from
	// taking over a stripe's momentum, against which the honest pieces would then point.
	minPieceCosine = -0.18
)

// probe is a private sample of one stripe of the outer momentum.
type probe struct {
	blocks   []int  // Indexes into the piece.
	momentum []byte // Encoded as a piece, or nil if the stripe cannot be judged.
}

func newProbes(secret [32]byte, layout codec.Layout, base *model.State) []probe {
	random := rand.New(rand.NewChaCha8(signing.Sum(append(secret[:], "probe"...))))
	probes := make([]probe, layout.StripeCount)
	for index := range probes {
		blocks := chooseBlocks(random, layout.BlockCount(index), maxProbeBlocks)
		momentum := make(vector, len(blocks)*codec.BlockSize)
		for slot, block := range blocks {
			base.DecodeMomentum(layout.GlobalBlock(index, block), momentum.getBlock(slot))
		}
		if layout.StripeCount > 1 && len(blocks) >= minProbeBlocks && momentum.normalize() > 0 {
			// The values have norm 1, so they are encodable.
			pieces, _ := codec.NewVectorLayout(len(momentum), 1).Encode(momentum)
			probes[index] = probe{blocks, pieces[0]}
		}
	}
	return probes
}

// computeCosine compares a valid piece with the momentum, or returns NaN. Of the mean cosine of the
// blocks and the weighted cosine of the whole piece it returns the one nearer to zero: one large block
// can decide the second, and many small ones the first.
func (p probe) computeCosine(piece []byte) float32 {
	if p.momentum == nil {
		return float32(math.NaN())
	}
	var blockMean, product, pieceSquares, momentumSquares float64
	for slot, index := range p.blocks {
		block, momentum := codec.GetBlock(piece, index), codec.GetBlock(p.momentum, slot)
		scale, momentumScale := float64(codec.DecodeScale(block.ScaleCode)), float64(codec.DecodeScale(momentum.ScaleCode))
		squares, otherSquares := float64(block.LevelSquareSum()), float64(momentum.LevelSquareSum())
		pieceSquares += scale * scale * squares
		momentumSquares += momentumScale * momentumScale * otherSquares
		if scale > 0 && momentumScale > 0 {
			levelProduct := float64(multiplyLevels(block, momentum))
			blockMean += levelProduct / math.Sqrt(squares*otherSquares) / float64(len(p.blocks))
			product += scale * momentumScale * levelProduct
		}
	}
	if whole := wholeCosineWeight * product / math.Sqrt(pieceSquares*momentumSquares); math.Abs(whole) < math.Abs(blockMean) {
		return float32(whole)
	}
	return float32(blockMean)
}

// multiplyLevels returns the inner product of two blocks' levels. With each plane read as ±1, a
// level is s0 + 2 s1 + 4 s2, so the product depends only on which planes differ.
func multiplyLevels(first, second codec.Block) int {
	countDifferences := func(plane uint64) int {
		return bits.OnesCount64(plane^second.Plane0) + 2*bits.OnesCount64(plane^second.Plane1) + 4*bits.OnesCount64(plane^second.Plane2)
	}
	return codec.MaxLevelSquareSum - 2*(countDifferences(first.Plane0)+2*countDifferences(first.Plane1)+4*countDifferences(first.Plane2))
}

// computeHomeCosine returns the median of the home pieces' cosines, or NaN.
func (r *Round) computeHomeCosine(e *entry) float64 {
	cosines := make([]float32, 0, availability.MaxStripeCount)
	for index := range r.homeStripes.All() {
		if cosine := e.pieceCosines[index]; !math.IsNaN(float64(cosine)) {
			cosines = append(cosines, cosine)
		}
	}
	if len(cosines) == 0 {
		return math.NaN()
	}
	slices.Sort(cosines)
	return float64(cosines[(len(cosines)-1)/2]+cosines[len(cosines)/2]) / 2
}

func (r *Round) checkStripeBalance(e *entry, stripes availability.StripeSet) *Refusal {
	if !r.config.Settings.Audit.BehaviorChecks {
		return nil
	}
	home, gap := r.computeHomeCosine(e), r.config.Settings.Audit.MaxStripeGap
	for index := range stripes.All() {
		lower, upper := min(minPieceCosine, home-gap), home+gap
		if median, isKnown := r.view.population.pieceCosines[index]; isKnown {
			lower = min(lower, median-gap)
		}
		// Every comparison with NaN is false.
		if cosine := float64(e.pieceCosines[index]); cosine < lower || cosine > upper {
			return &Refusal{Reason: ReasonUnevenStripe, Stripe: index, Value: float32(cosine), Limit: float32(min(max(cosine, lower), upper))}
		}
	}
	return nil
}

// computeStripeMedians returns the median cosine of each stripe whose pieces the node has from more than two-thirds of the members.
func (r *Round) computeStripeMedians(labs []*entry) map[int]float64 {
	medians := map[int]float64{}
	for index, probe := range r.probes {
		senders := slices.DeleteFunc(slices.Clone(labs), func(e *entry) bool { return !e.received.Contains(index) })
		if probe.momentum != nil && 3*len(senders) > 2*r.memberCount {
			medians[index] = computeMedian(senders, func(e *entry) float64 { return float64(e.pieceCosines[index]) })
		}
	}
	return medians
}
