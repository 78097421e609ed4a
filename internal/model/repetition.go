package model

import (
	"cmp"
	"math"
)

// This file finds the updates that repeat an earlier one: exactly by the sign hashes of their pieces, or nearly by their sampled signs.
const (
	// Noise of a tenth of an update's norm changes up to 4.5% of its signs. Honest adapters have changed 6%.
	maxReplayDistance = 0.06
	// Within maxEpochDistance of an update of an earlier epoch, a lab must drift even if the labs have no common response.
	maxEpochDistance = 0.005
	// A slow lab repeats most rows of a large vocabulary, but trains the other tensors anew. Noise rarely changes half of a byte's signs.
	maxRetrainedShare = 0.015
	// Training moves ever further from its earlier updates. Noisy replays of one update are all equally far apart.
	minDrift = 1.2
	// After a change of up to maxChanceSigns, the next update may have the same signs by chance.
	maxChanceSigns = 16
	// Updates whose values have a root mean square of up to maxStillValue can move the model too little to change a sampled sign.
	maxStillValue = 2e-4
)

// isModelStill reports whether the steps are tiny, and the labs show no response to them. The same batches then give the same signs.
func (c *comparison) isModelStill() bool {
	return len(c.changes) > 0 && c.current.getRootMeanSquare(c.typicalSquaredNorm) <= maxStillValue && c.typical.response < 2*c.getNoise()
}

// earlierUpdate identifies a signature in comparison.history.
type earlierUpdate struct{ age, participant int }

// pieceKey identifies the signs of a piece.
type pieceKey struct {
	stripe   int
	signHash uint32
}

// measureReplays returns the anomaly of each of labs. Where the typical lab repeats its own signs, a repetition is no evidence.
func (c *comparison) measureReplays(labs []*change) map[*change]float64 {
	// owners omits the untouched pieces, which many labs may have.
	owners := map[pieceKey][]*change{}
	for _, lab := range labs {
		for stripe, piece := range lab.current.pieces {
			if key := (pieceKey{stripe, piece.signHash}); piece.signHash != 0 {
				owners[key] = append(owners[key], lab)
			}
		}
	}
	anomalies := map[*change]float64{}
	for _, lab := range labs {
		anomalies[lab] = c.measureNearReplay(lab)
	}
	for age := 0; age < len(c.history) && c.typical.distance > maxEpochDistance; age++ {
		for _, participant := range c.history[age].listPresent() {
			isCompared := map[*change]bool{}
			for stripe, piece := range c.history[age].labs[participant].pieces {
				for _, lab := range owners[pieceKey{stripe, piece.signHash}] {
					if !isCompared[lab] && c.isExactReplay(lab, earlierUpdate{age, participant}) {
						anomalies[lab] = maxAnomaly
					}
					isCompared[lab] = true
				}
			}
		}
	}
	return anomalies
}

// isExactReplay reports whether an update has all signs of an earlier one, or those of some pieces while it differs much in the others.
// Stripes are alike, so training changes all or hardly any.
func (c *comparison) isExactReplay(lab *change, source earlierUpdate) bool {
	earlier, repeatedBits, isWhole := c.history[source.age].labs[source.participant], 0, true
	for stripe, piece := range lab.current.pieces {
		if piece == earlier.pieces[stripe] {
			repeatedBits += piece.touchedCount
		} else {
			isWhole = false
		}
	}
	if isWhole {
		drift := c.measureDrift(lab, source.age)
		isChance := c.isModelStill() || drift.isSteady() && drift.lastStep*float64(lab.current.touchedCount) <= maxChanceSigns
		return source.participant != lab.participant || !isChance
	}
	changedBits := lab.current.computeDistance(earlier, 1) * float64(lab.current.touchedCount)
	return repeatedBits >= minSignatureBits && changedBits > max(maxReplayDistance*float64(lab.current.touchedCount-repeatedBits), maxChanceSigns)
}

// drift describes the run of a lab's updates, at equal intervals, in which each nearly repeats the one before.
type drift struct {
	stepCount int
	// stepSum is the sum of the distances between consecutive updates, and lastStep the newest that is not 0.
	stepSum, lastStep float64
	// distance is that between the first update and the last.
	distance float64
}

// isSteady reports whether the run has moved nearly as far as a random walk would.
func (d drift) isSteady() bool {
	const randomWalkShare = 0.7
	stepCount := float64(d.stepCount)
	return d.stepCount > 1 && d.distance > 0 && d.distance >= max(minDrift, randomWalkShare*math.Sqrt(stepCount))*d.stepSum/stepCount
}

// measureDrift follows the run that ends with a lab's update of history[age] and its current one.
func (c *comparison) measureDrift(lab *change, age int) (d drift) {
	later := lab.current
	for index := age; index < len(c.history); index += age + 1 {
		earlier := c.history[index].getSignature(lab.participant)
		if earlier == nil {
			continue
		}
		step := later.computeDistance(earlier, maxReplayDistance)
		if step >= maxReplayDistance {
			break
		}
		d.stepCount, d.stepSum, d.lastStep, later = d.stepCount+1, d.stepSum+step, cmp.Or(d.lastStep, step), earlier
	}
	d.distance = lab.current.computeDistance(later, 1)
	return d
}

// measureNearReplay finds an update that nearly repeats an earlier one of any lab, where the typical update does not.
func (c *comparison) measureNearReplay(lab *change) float64 {
	const fullEvidence, maxSteadyDrift = 0.015, 1.5 * driftCycles
	if lab.current.touchedCount < minSignatureBits {
		return -1
	}
	limit := min(maxReplayDistance, c.typical.distance/4)
	// On a model that hardly moves, an honest lab with a fixed batch order repeats its earlier epochs.
	isUnresponsive := c.typical.response > c.getNoise() && lab.response < c.typical.response/2
	// A slow lab whose language the model ignores changes as little, but drifts steadily. A replay stays near its source, or has just begun.
	// The drift exceeds driftCycles while the lab slows down.
	isDrifting := lab.distance > maxEpochDistance && lab.drift >= minDrift && lab.drift <= maxSteadyDrift
	// A replay can fake a drift with a few signs per cycle. But steps to which most labs clearly respond change more of them.
	var minResponseDistance float64
	if isUnresponsive && c.typical.response > 2*c.getNoise() {
		minResponseDistance = maxEpochDistance
	}
	anomaly := -1.0
	for age, round := range c.history {
		for participant, earlier := range round.labs {
			if earlier == nil {
				continue
			}
			distance := lab.current.computeDistance(earlier, limit)
			if distance >= limit || float64(lab.current.countRetrainedBytes(earlier)) > maxRetrainedShare*float64(lab.current.touchedCount)/8 {
				continue
			}
			if participant == lab.participant {
				// Any other near update is then an earlier one of its run, or another lab's copy of one.
				drift := c.measureDrift(lab, age)
				if isDrifting || c.isModelStill() || drift.isSteady() && distance >= minResponseDistance {
					return -1
				}
				// One step shows no drift yet.
				if drift.stepCount == 1 && !isUnresponsive {
					continue
				}
			} else if distance >= lab.nearestDistance {
				// This may be a replay of the lab's own update of the previous epoch, by which it is judged anyway.
				continue
			}
			if age == 0 || isUnresponsive || distance < maxEpochDistance {
				anomaly = max(anomaly, min((limit-distance)/fullEvidence, 1))
			}
		}
	}
	return anomaly
}
