package model

import (
	"cmp"
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/internal/parallel"
)

// Training responds to the current model, and its batch noise is its own. So other labs' earlier updates predict an honest update
// no better than their current ones do. They do predict a mixture, a replayed aggregate, a negated mean or a subtraction.

const (
	// maxSourceCount is the number of earlier signatures on which an update is regressed.
	maxSourceCount = 4
	// controlCount is the number of current signatures that stand for the labs' common response. No attacker can choose them.
	controlCount = 3
	// A lab may exceed twice the typical reuse by reuseTolerance, or by chanceReuseBits of its signs if that is more.
	reuseTolerance, chanceReuseBits = 0.02, 64
	// The controls explain up to chanceFreshBits of an update's signs by chance.
	chanceFreshBits = 20
)

// source is an earlier signature of another lab, or of the majority.
type source struct {
	// current is the same lab's current signature, or nil.
	earlier, current *signature
	// advantage is how much more the compared update correlates with earlier than with current.
	advantage float64
	// mayPredict is true if the compared update resembles it more than the previous round's majority.
	mayPredict bool
}

// findSources returns the earlier signatures with the largest advantage.
func (c *comparison) findSources(lab *change) (sources []source) {
	currentCosines := make([]float64, len(c.current.labs))
	for participant, signs := range c.current.labs {
		currentCosines[participant] = lab.current.computeCosine(signs)
	}
	minPredictionCosine := max(lab.current.computeCosine(c.history[0].majority), 0)
	addSource := func(earlier, current *signature, currentCosine float64) {
		cosine := lab.current.computeCosine(earlier)
		advantage := math.Abs(cosine - currentCosine)
		if math.Abs(cosine) > math.Abs(currentCosine) && (len(sources) < maxSourceCount || advantage > sources[maxSourceCount-1].advantage) {
			index, _ := slices.BinarySearchFunc(sources, advantage, func(other source, advantage float64) int { return cmp.Compare(advantage, other.advantage) })
			sources = slices.Insert(sources, index, source{earlier, current, advantage, cosine > minPredictionCosine})[:min(len(sources)+1, maxSourceCount)]
		}
	}
	majorityCosine := lab.current.computeCosine(c.current.majority)
	for _, round := range c.history {
		// The current majority is no control, because it contains the lab's own update and its colluders'.
		addSource(round.majority, nil, majorityCosine)
		for participant, earlier := range round.labs[:min(len(round.labs), len(currentCosines))] {
			if participant != lab.participant {
				addSource(earlier, c.current.labs[participant], currentCosines[participant])
			}
		}
	}
	return sources
}

// setReuse sets the freshness of an update, and its reuse: the share of its variance that its sources explain, less that of current updates.
// Both regressions include the lab's own earlier updates, so an attacker cannot frame it by publishing a prediction from those.
func (c *comparison) setReuse(lab *change) {
	var own, earlier, unpredicted []*signature
	for _, round := range c.history {
		own = append(own, round.getSignature(lab.participant))
	}
	current := slices.Clone(lab.controls)
	for _, source := range c.findSources(lab) {
		if earlier, current = append(earlier, source.earlier), append(current, source.current); !source.mayPredict {
			unpredicted = append(unpredicted, source.earlier)
		}
	}
	computeShare := func(regressors ...*signature) float64 {
		_, share := fitSignature(lab.current, slices.Concat(own, regressors))
		return share
	}
	earlierShare, currentShare := computeShare(earlier...), computeShare(current...)
	lab.reuse, lab.unpredictedReuse = earlierShare-currentShare, computeShare(unpredicted...)-currentShare
	// The controls' previous updates and the majority take up the steady part that all labs share, of which a mixture has as much.
	earlier = slices.Concat(earlier, lab.previousControls, []*signature{c.history[0].majority})
	lab.freshness = computeShare(slices.Concat(earlier, lab.controls)...) - computeShare(earlier...)
}

// compareWithSources sets the reuse of each change.
func (c *comparison) compareWithSources() {
	parallel.ForEach(len(c.changes), func(index int) { c.setReuse(c.changes[index]) })
	c.typical.reuse = c.findQuantile(1, 2, func(lab *change) float64 { return lab.reuse })
	c.typical.freshness = c.findQuantile(2, 3, func(lab *change) float64 { return lab.freshness })
}

// measureReuse finds an update that is made of other labs' earlier ones, in part or negated.
func (c *comparison) measureReuse(lab *change) float64 {
	// The momentum of a lab with few steps lags behind the others, so it repeats up to the part that their updates have in common.
	// Where their data differ, only its own persistence shows that part. It is at least the typical one, unlike that of a noisy replay.
	common := max(c.typical.agreement, c.typical.response, min(lab.persistence, 2*lab.persistence-c.typical.persistence))
	tolerance := max(reuseTolerance, chanceReuseBits/c.countOwnBits(lab), common*common)
	reuse := lab.reuse
	// A lab with a part that only the current model explains has trained. An earlier update that resembles its own may be a prediction of it.
	if lab.freshness > max(c.typical.freshness/2, chanceFreshBits/c.bitCount) {
		reuse = min(reuse, lab.unpredictedReuse)
	}
	return clamp((reuse-2*max(c.typical.reuse, 0))/tolerance-1, -1, 1)
}
