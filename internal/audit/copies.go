package audit

import "math"

const (
	// Two updates are near-identical if their cosine is above identicalCosine, or above minCopyCosine while their
	// difference has a signal below maxCopySignal. Honest updates of a transformer's first round reach 0.9.
	identicalCosine = 0.995
	minCopyCosine   = 0.8
	maxCopySignal   = 2.5
	// Rounding leaves part of a transformer's strong signal in the difference. So the bound is maxSharedSignal if the
	// cosine of the innovations, which labs with the same kind of data do not share, is above minSharedCosine too.
	minSharedCosine = 0.65
	maxSharedSignal = 7
	// Down to minNoisyCopyCosine, the bound is maxNoisyCopySignal.
	minNoisyCopyCosine = 0.4
	maxNoisyCopySignal = 1.4
	// Labs with the same kind of data may all differ by little more than noise, so the angle must also be below
	// copyAngleShare of the typical one.
	copyAngleShare = 0.75
	// Labs that train carry their optimizer's state and their data from round to round. So two updates are distinct
	// if their difference has a cosine above minDistinctCosine to that of the same labs' previous updates.
	minDistinctCosine = 0.1
	// Above a typical agreement of maxDistinctAgreement, a term that all labs share, such as weight decay or a penalty,
	// fills the sample. It then cannot tell a copy from an independent update.
	maxDistinctAgreement = 0.95
)

// checkIdentical refuses an update with the values of an approved one. Equal fingerprints do not prove that: a lab can give
// its own update the fingerprint of a header that it has seen. The digests depend on sealed values.
func (r *Round) checkIdentical(e *entry) *Refusal {
	if e.digest == 0 {
		return nil // The table accepts one update per value digest in any case.
	}
	for _, other := range r.approved {
		if other.digest == e.digest && other.getFingerprint() == e.getFingerprint() && other.header.Participant != e.header.Participant {
			return &Refusal{Reason: ReasonCopy, Value: 1, Limit: identicalCosine, Other: other.header.Participant, OtherRound: r.number}
		}
	}
	return nil
}

// checkCopy refuses an update that is near-identical to the most similar approved one.
func (r *Round) checkCopy(e *entry) *Refusal {
	if r.population.agreement > maxDistinctAgreement {
		return nil
	}
	var nearest *entry
	minDifferences := math.MaxInt
	for _, other := range r.approved {
		differences := e.sketch.countDifferences(&other.sketch)
		if differences < minDifferences && !other.isZero && other.header.Participant != e.header.Participant {
			nearest, minDifferences = other, differences
		}
	}
	if nearest == nil {
		return nil
	}
	cosine := e.sample.computeCosine(nearest.sample)
	if limit := r.findCopyLimit(e, nearest, cosine); cosine > limit {
		other := match{&source{participant: nearest.header.Participant, round: r.number}, cosine}
		return newMatchRefusal(ReasonCopy, other, limit)
	}
	return nil
}

// findCopyLimit returns the cosine above which two updates are near-identical. The less signal their difference has, the lower it is.
func (r *Round) findCopyLimit(first, second *entry, cosine float64) float64 {
	isUnusual := toAngle(cosine) < copyAngleShare*toAngle(r.population.agreement)
	if cosine <= minNoisyCopyCosine || !isUnusual || !r.history.hasRegressedRound() {
		return identicalCosine
	}
	// A third copy among this round's references would share the noise of one of the two.
	signal, isPersistent := r.history.innovations.computeDifferenceSignal(first, second), r.history.continuesDifference(first, second)
	switch {
	case isPersistent && signal < maxNoisyCopySignal:
		return minCopyCosine // Each lab adds its own constant noise.
	case isPersistent:
		return identicalCosine
	case signal < maxNoisyCopySignal && r.population.hasSignal && r.config.Settings.Audit.BehaviorChecks:
		return minNoisyCopyCosine
	case signal < maxCopySignal:
		return minCopyCosine
	case signal < maxSharedSignal && first.hasOwnSource && first.innovation.computeCosine(second.innovation) > minSharedCosine:
		return minCopyCosine
	}
	return identicalCosine
}

// continuesDifference reports whether two labs' updates differ as their previous ones did.
func (h history) continuesDifference(first, second *entry) bool {
	firstPrevious, secondPrevious := h.findPrevious(first.header.Participant), h.findPrevious(second.header.Participant)
	if firstPrevious == nil || secondPrevious == nil {
		return false
	}
	difference := subtractSamples(first.sample, []sample{second.sample}, []float64{1})
	return difference.computeCosine(subtractSamples(firstPrevious, []sample{secondPrevious}, []float64{1})) > minDistinctCosine
}
