package audit

import (
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

// Blocks are dealt round-robin, so the pieces of a trained update are statistically alike. A holder that
// compares a piece with the same update's other pieces therefore needs no other lab's piece of that stripe.
// Without this check, an update that is honest on a quarter of the audit stripes could hold anything elsewhere.
const (
	// minPieceSampleBlocks is the number of nonzero blocks below which a piece is too small to judge.
	minPieceSampleBlocks = 8
	// maxPieceNormRatio bounds a piece's norm, relative to the median of the update's pieces.
	maxPieceNormRatio = 6
	// The cosines of a piece may differ from their median over the update's pieces by minCosineGap, plus
	// cosineGapNoise divided by the square root of the piece sample's block count.
	minCosineGap   = 0.3
	cosineGapNoise = 1.2
	// A piece whose cosine to an earlier piece of its lab exceeds staleRepetition is stale if another piece's is below freshRepetition.
	staleRepetition = 0.93
	freshRepetition = 0.6
	// A piece that repeats an earlier one exactly is stale unless all pieces nearly do.
	exactRepetition = 0.999
	// suspiciousDirection is the cosine to the outer momentum below which endorsements wait for the approval.
	suspiciousDirection = -0.2

	pieceSketchWords = 4
	// pieceHistoryLength is the number of earlier pieces that a node remembers per lab and stripe.
	pieceHistoryLength = 3
)

type pieceKey struct {
	participant genesis.Participant
	stripe      uint8
}

type pieceSketch [pieceSketchWords]uint64

// pieceStatistics describes one piece that is large enough to judge.
type pieceStatistics struct {
	stripe, blockCount uint8
	// blockNorm is the root mean square of the norms of all its blocks.
	blockNorm float32
	// direction is the cosine to the outer momentum.
	direction float32
	// repetition is the largest cosine to an earlier piece of the same lab and stripe, or NaN.
	repetition float32
	sketch     pieceSketch
}

// computePieceSample returns the weighted piece sample of a stripe's sample, and its number of nonzero blocks.
func (s sample) computePieceSample() (sample, int) {
	pieceSample := s[:min(len(s), sampleBlocks)]
	return pieceSample, pieceSample.setWeights()
}

func (r *Round) measurePiece(participant genesis.Participant, stripe int, values sample, norm uint64) (_ pieceStatistics, canJudge bool) {
	pieceSample, blockCount := values.computePieceSample()
	if blockCount < minPieceSampleBlocks || r.layout.StripeCount == 1 {
		return pieceStatistics{}, false
	}
	statistics := pieceStatistics{
		stripe: uint8(stripe), blockCount: uint8(blockCount), repetition: float32(math.NaN()),
		blockNorm: float32(float64(norm) / math.Sqrt(float64(r.layout.GetBlockCount(stripe)))),
		direction: float32(pieceSample.computeCosine(r.momentumSamples[stripe]())),
	}
	r.sampler.projectSigns(pieceSample, statistics.sketch[:])
	for _, earlier := range r.history.pieces[pieceKey{participant, statistics.stripe}] {
		if cosine := float32(estimateCosine(statistics.sketch[:], earlier[:])); !(cosine < statistics.repetition) {
			statistics.repetition = cosine
		}
	}
	return statistics, true
}

// isSuspicious reports whether the piece may belong to an update that is forged on all of this node's stripes.
func (p pieceStatistics) isSuspicious() bool {
	return p.repetition > staleRepetition || p.direction < suspiciousDirection
}

// computePieceMedian returns the lower median of a statistic over the pieces that have it, or NaN.
func computePieceMedian(pieces []pieceStatistics, getValue func(*pieceStatistics) float32) float32 {
	values := make([]float32, 0, genesis.MaxStripes)
	for index := range pieces {
		if value := getValue(&pieces[index]); !math.IsNaN(float64(value)) {
			values = append(values, value)
		}
	}
	if len(values) == 0 {
		return float32(math.NaN())
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// checkEvenness compares the pieces of one update with each other. Every comparison with NaN is false.
func checkEvenness(pieces []pieceStatistics, checksBehavior bool) *Refusal {
	blockNorm := computePieceMedian(pieces, func(p *pieceStatistics) float32 { return p.blockNorm })
	direction := computePieceMedian(pieces, func(p *pieceStatistics) float32 { return p.direction })
	// The median over the pieces that are not stale, because those may be the majority.
	repetition := computePieceMedian(pieces, func(p *pieceStatistics) float32 {
		if p.repetition > staleRepetition {
			return float32(math.NaN())
		}
		return p.repetition
	})
	for _, piece := range pieces {
		gap := float32(minCosineGap + cosineGapNoise/math.Sqrt(float64(piece.blockCount)))
		limit := min(max(piece.direction, direction-gap), direction+gap)
		isNearRepeat := piece.repetition > staleRepetition && repetition < freshRepetition
		isExactRepeat := piece.repetition > exactRepetition && repetition < staleRepetition
		switch stripe := int(piece.stripe); {
		case piece.blockNorm > maxPieceNormRatio*blockNorm:
			return &Refusal{Reason: ReasonNormTooLarge, Stripe: stripe, Value: piece.blockNorm / blockNorm, Limit: maxPieceNormRatio}
		case isNearRepeat || isExactRepeat:
			return &Refusal{Reason: ReasonPartialReplay, Stripe: stripe, Value: piece.repetition, Limit: repetition}
		case checksBehavior && piece.direction != limit:
			return &Refusal{Reason: ReasonUnevenStripe, Stripe: stripe, Value: piece.direction, Limit: limit}
		}
	}
	return nil
}
