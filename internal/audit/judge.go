package audit

import (
	"cmp"
	"math"

	"github.com/jinhollow/jinhollow/internal/fingerprint"
)

const (
	// minNoveltyShare is the lower bound of an update's novelty, relative to the square of the typical one: honest
	// updates spread further the more of them is public.
	minNoveltyShare = 0.72
	// minResidualShare replaces it for a lab without own sources, whose data similar labs' updates explain instead.
	minResidualShare = 0.2
	// At a low learning rate, two epochs on the same data differ by little more than their rounding, but not by noise alone.
	// So an update with a strong signal gets trainedOwnDiscount. The typical novelty does not, which would raise the bound.
	trainedOwnDiscount = 20
	// Where honest updates may repeat too, the angle of a replay must be below replayAngleShare of the typical one.
	replayAngleShare = 0.85

	// minSampleBlockCount is the number of nonzero blocks below which a sample is too small for statistics.
	minSampleBlockCount = 32

	// Noise has a signal of 1. The check needs most labs above minTypicalSignal, and a third of the members above minUpperSignal.
	minSignal        = 1.55
	minTypicalSignal = 2.1
	minUpperSignal   = 3.2

	// An update is opposed if its direction is below -minOpposition and below -oppositionShare times the typical one.
	minOpposition   = 0.08
	oppositionShare = 0.5
	// Below -strongOpposition it is opposed whatever the typical direction is, and even if the model follows it. A heavy lab takes
	// more steps than the typical one, so its flipped update mirrors only a part of theirs.
	strongOpposition = 0.45
	// Where the typical agreement is below minAgreement, the labs' data differ so much that each opposes some. The first
	// earlyRoundCount rounds of a history need minEarlyAgreement, because such labs overshoot after the first aggregate.
	earlyRoundCount   = 4
	minAgreement      = -0.015
	minEarlyAgreement = 0.08
	// Near convergence an accepted sign flipper follows the momentum, which holds its own updates. It still shrinks the
	// weights, with a cosine above maxShrinkage, while the typical update enlarges them, with one below -minGrowth.
	maxShrinkage = 0.015
	minGrowth    = 0.02
	// Where the weights have stopped growing, some honest labs shrink them as much as the others enlarge them. So the
	// mean cosine must reach minMeanGrowthShare of the typical one.
	minMeanGrowthShare = 0.2
	// With uneven data, most late sign flips look targeted or agree a little. No honest labs mirror the growth as a large group.
	minMirrorShare     = 0.5
	maxMirrorAgreement = 0.02
	// The bounds of isTargeted.
	minTargetedGap       = 0.05
	minTargetedAgreement = -0.05
	opposedRecordLength  = 3
	// maxSubtractionGap is how far the cosine to another lab's earlier update may be below 0 and below the typical lowest one.
	maxSubtractionGap = 0.2
)

// checkValues runs the checks for an approval that no number of labs can waive.
func (r *Round) checkValues(e *entry) *Refusal {
	if e.getFingerprint() == (fingerprint.Fingerprint{}) && e.auditStripeSquareSum == 0 && r.population.isMostlyNonzero {
		return &Refusal{Reason: ReasonNormTooSmall}
	}
	return r.checkIdentical(e)
}

// checkStatistics runs the other checks for an approval, and returns the first refusal that is not waived.
func (r *Round) checkStatistics(e *entry) *Refusal {
	p := r.population
	refusal := r.applyWaivers(r.checkNorm(e))
	if refusal != nil || e.isZero {
		return refusal
	}
	if e.blockCount < minSampleBlockCount {
		return r.applyWaivers(r.checkCopy(e))
	}
	if !e.isCompared {
		p.compareEntry(e)
	}
	e.hasShownCommonData = e.hasShownCommonData || p.showsCommonData(e)
	refusal = r.applyWaivers(p.checkReplay(e))
	if r.config.Settings.Audit.BehaviorChecks {
		opposition := r.applyWaivers(p.checkOpposition(e))
		e.isOpposed = opposition != nil
		refusal = cmp.Or(refusal, r.applyWaivers(p.checkSignal(e)), opposition, r.applyWaivers(p.checkSubtraction(e)), r.applyWaivers(r.checkConflict(e)))
	}
	return cmp.Or(refusal, r.applyWaivers(r.checkCopy(e)))
}

// checkNorm uses the exact norm of the audit pieces, so it also covers the blocks that the sample misses.
func (r *Round) checkNorm(e *entry) *Refusal {
	// Where updates are sparse, an honest one may be zero on the audit stripes only.
	if e.auditStripeSquareSum == 0 && r.population.isMostlyDense {
		return &Refusal{Reason: ReasonNormTooSmall}
	}
	return nil
}

func newMatchRefusal(reason Reason, other match, limit float64) *Refusal {
	refusal := &Refusal{
		Reason: reason, Value: float32(other.cosine), Limit: float32(limit),
		Other: other.source.participant, OtherRound: other.source.round,
	}
	if refusal.Other == momentumParticipant {
		refusal.Reason, refusal.Other, refusal.OtherRound = ReasonAggregateReplay, 0, other.source.round-1
	}
	return refusal
}

func (p *population) checkReplay(e *entry) *Refusal {
	// Labs that carry their work through many rounds also resemble each other's carried updates.
	if e.carriedCount > 0 {
		return nil
	}
	rewoundLimit := e.rewoundLimit
	if rewoundLimit == maxSketchCosine || !p.isRewindRare {
		rewoundLimit = max(rewoundLimit, math.Cos(replayAngleShare*p.nearestAngle))
	}
	// Two epochs on the same batches differ by training, which has a signal. A replay differs from its source by noise.
	isNewEpoch := e.hasExpiredSamples && e.signal >= minUpperSignal && !(e.earlierSignal < minSignal)
	if e.rewound.source != nil && e.rewound.cosine > rewoundLimit && !isNewEpoch {
		return newMatchRefusal(ReasonReplay, e.rewound, rewoundLimit)
	}
	novelty, limit := p.getNovelty(e), minNoveltyShare*p.novelty*p.novelty
	if e.signal >= minUpperSignal {
		novelty = min(e.residual/e.ownResidual, trainedOwnDiscount*e.residual)
	}
	// After a missed or unmoved round, an older own source still explains the update of a lab with little data.
	if !e.hasOwnSource && (!e.hasOwnSample || novelty < limit) {
		novelty, limit = e.residual, minResidualShare*p.residual
	}
	if !(novelty < limit && e.residual < p.residual) || p.trainsChangingBlocks(e) {
		return nil
	}
	if e.nearest.cosine > minCopyCosine {
		return newMatchRefusal(ReasonReplay, e.nearest, minCopyCosine)
	}
	return &Refusal{Reason: ReasonMixture, Value: float32(novelty), Limit: float32(limit)}
}

func (p *population) checkSignal(e *entry) *Refusal {
	if !p.needsSignal(e) {
		return nil
	}
	return p.findMissingSignal(e)
}

func (p *population) findMissingSignal(e *entry) *Refusal {
	if p.hasSignal && e.signal < minSignal {
		return &Refusal{Reason: ReasonNoSignal, Value: float32(e.signal), Limit: minSignal}
	}
	if p.hasEarlierSignal && e.earlierSignal < minSignal {
		return &Refusal{Reason: ReasonNoSignal, Value: float32(e.earlierSignal), Limit: minSignal}
	}
	return nil
}

func (p *population) findOpposition(e *entry) *Refusal {
	return cmp.Or(p.checkDirection(e), p.checkGrowth(e))
}

func (p *population) checkOpposition(e *entry) *Refusal {
	// A sign flipper that is excluded for long repeats itself too. If it also scales, no lab with rare data is like it.
	isScaledFlip := e.hasOpposedRecord && p.getNormRatio(e) > maxRareDataNormRatio
	if e.hasRareData() && !p.hasOpposedGroup && !isScaledFlip {
		return nil
	}
	return p.findOpposition(e)
}

func (p *population) checkDirection(e *entry) *Refusal {
	limit := -max(minOpposition, oppositionShare*p.direction)
	// A lab whose data differs from the others' disagrees with them, but the model follows it too.
	if e.momentumCosine > 0 || limit < -strongOpposition {
		limit = -strongOpposition
	}
	if p.hasDirection && e.getDirection() < limit && !e.isTargeted() {
		return &Refusal{Reason: ReasonOpposed, Value: float32(e.getDirection()), Limit: float32(limit)}
	}
	return nil
}

// isTargeted reports whether an update opposes some labs' updates, but not the others'. Labs that subtract one lab's
// updates from theirs turn the model against it in that way. A sign flipper looks the same once the others' agreement has
// faded, and after one accepted update the momentum follows it. So a lab that was opposed before is not taken as targeted.
func (m *measurement) isTargeted() bool {
	return m.lowAgreement < m.agreement-minTargetedGap && m.agreement > minTargetedAgreement && !m.hasOpposedRecord
}

// mirrorsGrowth reports whether an update shrinks the weights about as much as the typical one enlarges them.
func (p *population) mirrorsGrowth(e *entry) bool {
	return e.weightCosine > max(maxShrinkage, -minMirrorShare*p.weightCosine) && e.agreement < maxMirrorAgreement
}

func (p *population) checkGrowth(e *entry) *Refusal {
	isFlipped := e.weightCosine > maxShrinkage && e.agreement < 0 && !e.isTargeted()
	if p.hasGrowth && !e.isNewLab && (isFlipped || p.hasMirroringGroup && p.mirrorsGrowth(e)) {
		return &Refusal{Reason: ReasonOpposed, Value: float32(-e.weightCosine), Limit: -maxShrinkage}
	}
	return nil
}

func (p *population) checkSubtraction(e *entry) *Refusal {
	limit := p.oppositeCosine - maxSubtractionGap
	// Labs whose data conflict oppose each other in every round, so their own earlier updates explain that.
	isExplainedByOpposite := 1-e.residual/e.ownResidual > e.opposite.cosine*e.opposite.cosine/2
	if e.opposite.cosine < limit && isExplainedByOpposite {
		return newMatchRefusal(ReasonSubtraction, e.opposite, limit)
	}
	return nil
}
