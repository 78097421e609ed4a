package audit

import (
	"maps"
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// Blocks are dealt round-robin, so the pieces of most trained updates are statistically alike, and a holder endorses them
// without any other lab's piece. Small tensors, columns that alias with the stripes, and blocks that only decay make honest
// updates uneven. So a holder refuses a deviation only if the other labs do not show it in the same stripe.
// Without these checks, an update that is honest on a quarter of the audit stripes could hold anything elsewhere.
const (
	// minPieceSampleBlocks is the number of nonzero blocks below which a piece is too small to judge.
	minPieceSampleBlocks = 8
	// maxPieceNormRatio bounds a piece's norm, relative to the median of the update's pieces.
	maxPieceNormRatio = 6
	// maxConcentratedNormRatio is the bound instead, if the piece sample's median block is at most maxConcentratedScaleRatio
	// times that of the other pieces. The excess then lies in few blocks, such as those of a bias, which the aggregate clips.
	maxConcentratedNormRatio  = 32
	maxConcentratedScaleRatio = 2
	// The cosines of a piece may differ from their median over the update's pieces by minCosineGap, plus
	// cosineGapNoise divided by the square root of the piece sample's block count.
	minCosineGap   = 0.3
	cosineGapNoise = 1.2
	// A piece whose cosine to an earlier piece of its lab exceeds staleRepetition is stale if another piece's is below freshRepetition.
	staleRepetition = 0.93
	freshRepetition = 0.6
	// A piece that repeats an earlier one exactly is stale unless all pieces nearly do.
	exactRepetition = 0.999
	// A piece sample with under minSampledNormShare of its piece's norm per block has missed the trained blocks. What it
	// has found, such as weight decay, may repeat.
	minSampledNormShare = 0.25
	// Above a cosine of minDecayCosine to the weights, weight decay is half of a piece sample's squared norm, and may repeat too.
	minDecayCosine = 0.7
	// A piece may have maxSharedNormRatio times the norm ratio that the other labs show in its stripe, and may
	// repeat an earlier one if their repetition there is above minSharedRepetition.
	maxSharedNormRatio  = 3
	minSharedRepetition = 0.75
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

type earlierPiece struct {
	round  uint64
	sketch pieceSketch
}

// pieceStatistics describes one piece. Of one that is too small to judge, it has only the norm.
type pieceStatistics struct {
	stripe, blockCount uint8
	// blockNorm is the root mean square of the norms of all its blocks, and medianScale the scale of its sample's median block.
	blockNorm, medianScale float32
	// direction is the cosine to the outer momentum.
	direction float32
	// repetition is the largest cosine to an earlier piece of the same lab and stripe, or NaN.
	repetition float32
	// previousRound is the round of the newest of those pieces, or 0.
	previousRound       uint64
	missesTrainedBlocks bool
	isMostlyDecay       bool
	sketch              pieceSketch
	// normRatio, scaleRatio and directionExcess compare the piece with the medians over the update's pieces.
	normRatio, scaleRatio, directionExcess float32
}

// computePieceSample returns the weighted piece sample of a stripe's sample, and its number of nonzero blocks.
func (s sample) computePieceSample() (sample, int) {
	pieceSample := s[:min(len(s), sampleBlocks)]
	return pieceSample, pieceSample.setWeights()
}

func (r *Round) measurePiece(participant genesis.Participant, stripe int, values sample, norm uint64) (_ pieceStatistics, canJudge bool) {
	pieceSample, blockCount := values.computePieceSample()
	statistics := pieceStatistics{
		stripe: uint8(stripe), blockCount: uint8(blockCount), repetition: float32(math.NaN()),
		blockNorm: float32(float64(norm) / math.Sqrt(float64(r.layout.GetBlockCount(stripe)))),
	}
	if blockCount < minPieceSampleBlocks || r.layout.StripeCount == 1 {
		return statistics, false
	}
	statistics.direction, statistics.medianScale = float32(pieceSample.computeCosine(r.momentumSamples[stripe]())), pieceSample.computeMedianScale()
	r.sampler.projectSigns(pieceSample, statistics.sketch[:])
	statistics.missesTrainedBlocks = pieceSample.computeBlockNorm() < minSampledNormShare*statistics.blockNorm*codec.Unit
	statistics.isMostlyDecay = pieceSample.computeCosine(r.weightSamples[stripe]()) > minDecayCosine
	for _, earlier := range r.history.pieces[pieceKey{participant, statistics.stripe}] {
		cosine := float32(estimateCosine(statistics.sketch[:], earlier.sketch[:]))
		if earlier.round >= r.history.firstUnappliedRound {
			continue
		}
		if statistics.previousRound = max(statistics.previousRound, earlier.round); !(cosine < statistics.repetition) {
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

// measureEvenness compares the pieces of an update with each other. If they differ, it adds the entry to r.uneven.
func (r *Round) measureEvenness(e *entry) {
	e.measureDeviations()
	if !e.isUneven && r.checkEvenness(e, func(uint8) stripeReference { return stripeReference{} }) != nil {
		e.isUneven, r.uneven = true, append(r.uneven, e)
	}
}

func (e *entry) measureDeviations() {
	blockNorm := computePieceMedian(e.pieces, func(p *pieceStatistics) float32 { return p.blockNorm })
	scale := computePieceMedian(e.pieces, func(p *pieceStatistics) float32 { return p.medianScale })
	direction := computePieceMedian(e.pieces, func(p *pieceStatistics) float32 { return p.direction })
	for index := range e.pieces {
		piece := &e.pieces[index]
		piece.normRatio, piece.scaleRatio, piece.directionExcess = piece.blockNorm/blockNorm, piece.medianScale/scale, piece.direction-direction
	}
	e.medianBlockNorm = computePieceMedian(slices.Concat(e.pieces, e.sparsePieces), func(p *pieceStatistics) float32 { return p.blockNorm })
}

// stripeReference holds the deviations that may be an honest lab's in one stripe. The zero value permits none.
type stripeReference struct{ normRatio, repetition, directionExcess, directionDeficit float32 }

// checkEvenness returns the first deviation of a piece from the update's other pieces that its stripe's reference
// does not explain. Every comparison with NaN is false.
func (r *Round) checkEvenness(e *entry, getReference func(stripe uint8) stripeReference) *Refusal {
	// The median over the pieces that are not stale, because those may be the majority.
	repetition := computePieceMedian(e.pieces, func(p *pieceStatistics) float32 {
		if p.repetition > staleRepetition {
			return float32(math.NaN())
		}
		return p.repetition
	})
	for _, piece := range e.pieces {
		reference, normLimit := getReference(piece.stripe), float32(maxPieceNormRatio)
		if piece.scaleRatio <= maxConcentratedScaleRatio {
			normLimit = maxConcentratedNormRatio
		}
		normLimit = max(normLimit, maxSharedNormRatio*reference.normRatio)
		gap := float32(minCosineGap + cosineGapNoise/math.Sqrt(float64(piece.blockCount)))
		excess := min(max(piece.directionExcess, -max(gap, reference.directionDeficit+gap/2)), max(gap, reference.directionExcess+gap/2))
		isNearRepeat := piece.repetition > staleRepetition && repetition < freshRepetition
		isExactRepeat := piece.repetition > exactRepetition && repetition < staleRepetition
		switch stripe := int(piece.stripe); {
		case piece.normRatio > normLimit:
			return &Refusal{Reason: ReasonNormTooLarge, Stripe: stripe, Value: piece.normRatio, Limit: normLimit}
		case (isNearRepeat || isExactRepeat) && !piece.missesTrainedBlocks && !piece.isMostlyDecay && reference.repetition <= minSharedRepetition:
			return &Refusal{Reason: ReasonPartialReplay, Stripe: stripe, Value: piece.repetition, Limit: repetition}
		case r.config.Settings.Audit.BehaviorChecks && piece.directionExcess != excess:
			return &Refusal{Reason: ReasonUnevenStripe, Stripe: stripe, Value: piece.direction, Limit: piece.direction - piece.directionExcess + excess}
		}
	}
	return nil
}

// getReferenceRank returns the largest weight that may exceed a stripe's reference.
func (r ranking) getReferenceRank() int {
	return max(min(r.attackerBound, sumWeights(r.labs)-r.attackerBound-1), 0)
}

// computeStripeReference returns the deviations that over a third of the weight reaches in a stripe. With honest labs
// absent, it suffices that at most a third does not reach them.
// A lab whose piece is absent counts with its largest value. A lab with a pending piece of expectedStripes counts with an infinite one.
// A piece counts as a repetition if the node has no earlier one, or only far older ones than of another lab.
func (r ranking) computeStripeReference(stripe uint8, expectedStripes availability.StripeSet) stripeReference {
	rank := r.getReferenceRank()
	findShared := func(getValue func(*entry, *pieceStatistics) float32) float32 {
		return float32(r.findByRank(rank, func(e *entry) float64 {
			if e.selectPendingStripes(expectedStripes) != 0 {
				return math.Inf(1)
			}
			var largest float32
			for _, pieces := range [][]pieceStatistics{e.pieces, e.sparsePieces} {
				for index := range pieces {
					piece := &pieces[index]
					if value := getValue(e, piece); value > largest && (piece.stripe == stripe || !e.received.Contains(int(stripe))) {
						largest = value
					}
				}
			}
			return float64(largest)
		}))
	}
	var newestRound uint64
	for _, e := range r.labs {
		for index := range e.pieces {
			if piece := &e.pieces[index]; piece.stripe == stripe {
				newestRound = max(newestRound, piece.previousRound)
			}
		}
	}
	getRepetition := func(_ *entry, p *pieceStatistics) float32 {
		if p.stripe == stripe && p.blockCount >= minPieceSampleBlocks && (p.previousRound == 0 || p.previousRound+pieceHistoryLength < newestRound) {
			return 1
		}
		return p.repetition
	}
	return stripeReference{
		normRatio:        findShared(func(e *entry, p *pieceStatistics) float32 { return p.blockNorm / e.medianBlockNorm }),
		repetition:       findShared(getRepetition),
		directionExcess:  findShared(func(_ *entry, p *pieceStatistics) float32 { return p.directionExcess }),
		directionDeficit: findShared(func(_ *entry, p *pieceStatistics) float32 { return -p.directionExcess }),
	}
}

// cacheStripeReferences returns computeStripeReference for one value of expectedStripes, and computes each stripe once.
func (r ranking) cacheStripeReferences(expectedStripes availability.StripeSet) func(stripe uint8) stripeReference {
	references := map[uint8]stripeReference{}
	return func(stripe uint8) stripeReference {
		if _, isComputed := references[stripe]; !isComputed {
			references[stripe] = r.computeStripeReference(stripe, expectedStripes)
		}
		return references[stripe]
	}
}

// judgeUnevenEntries implements FlushPieces.
func (r *Round) judgeUnevenEntries(isFinal bool) (verdicts []Verdict) {
	comparison := r.compareUnevenEntries()
	if comparison == nil {
		return nil
	}
	labs, refusals := comparison.ranking, comparison.refusals
	// Before Flush the labs at hand may be just the attackers, which would then be their own reference.
	hasReference := r.population != nil || sumWeights(labs.labs) > 2*labs.attackerBound
	isShared := r.exceedsAttackerBound(slices.Collect(maps.Keys(refusals)))
	for _, e := range machine.Take(&r.uneven) {
		switch mayRefuse := r.population != nil && !r.defersRefusals; {
		case refusals[e] == nil && hasReference || isShared:
			e.isUneven = false
			verdicts = append(verdicts, e.endorsePieces()...)
		case mayRefuse && comparison.deviatesOnCommonStripes(e, true):
			e.isRefusalWaivable = true
			verdicts = append(verdicts, e.refuse(refusals[e])...)
		default:
			if r.uneven = append(r.uneven, e); mayRefuse && isFinal {
				verdicts = append(verdicts, Verdict{Header: e.header, Refusal: refusals[e], IsProvisional: true})
			}
		}
	}
	return verdicts
}
