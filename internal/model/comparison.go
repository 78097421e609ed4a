package model

import (
	"cmp"
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/weighted"
)

// This file computes the statistics of one round's signatures, which anomaly.go judges.
const (
	// peerCount is the number of labs, drawn by weight, with which each is compared.
	peerCount = 48
	// driftCycles is the lag at which honest updates are at least 1.26 times as far apart as consecutive ones.
	driftCycles = 3
	// baselineCycles is the number of a lab's earlier updates from whose mean its change is taken. That halves the noise of one.
	baselineCycles = 3
	// minSignatureBits is the size below which chance resembles every pattern.
	minSignatureBits = 512
)

// change compares a lab's update with its earlier ones of the same fragment, and with its peers'.
type change struct {
	participant, weight int
	current             *signature
	// recent holds current and up to baselineCycles earlier signatures, newest first.
	recent []*signature
	// difference is current less the mean of the earlier ones. It has no steady part, so other data does not bias it.
	// innovation is current less their least squares fit. They do not predict it, so an attacker cannot oppose it.
	// step is current less the previous one.
	difference, innovation, step combination
	// distance is the share of the signs that differ from the previous update's, and nearestDistance the lowest for any of its updates in history.
	distance, nearestDistance float64
	// persistence is the lowest cosine of current to the earlier ones.
	persistence float64
	// drift is the distance to the update of driftCycles ago or of the first round, as a multiple of distance. It is 0 without that update.
	drift float64
	// agreement and spread are the results of findMedianAndDeviation for the cosines of current to the peers'.
	agreement, spread float64
	// response and responseSpread are those for difference, and innovationResponse is the median for innovation.
	response, responseSpread, innovationResponse float64
	// signal is the mean square of the cosines of difference, in multiples of that of independent noise.
	// stepSignal is that of step. It is noisier, but does not depend on the updates before a replay's source.
	signal, stepSignal float64
	// peerDistance is the distance of the update to the nearest peer's.
	peerDistance float64
	// controls holds the current signatures of the peers with the median cosines to current, and previousControls their previous ones.
	controls, previousControls []*signature
	// reuse is described at setReuse, and unpredictedReuse is that of the sources that cannot be predictions.
	// freshness is the share of the variance that the controls explain, and no earlier update.
	reuse, unpredictedReuse, freshness float64
	// hiddenOpposition is how far the sketches fall short of agreement, or 0.
	hiddenOpposition float64
}

// comparison holds the changes of one round, and the values that the typical lab has.
type comparison struct {
	changes []*change
	// newLabs have no update in history, or too few labs have one. They are not compared with peers.
	newLabs []*change
	current Signatures
	// history holds the earlier rounds that are comparable, newest first.
	history []Signatures
	// bitCount is the number of sampled values that the typical lab has touched.
	bitCount float64
	typical  change
	// typicalSquaredNorm is the median signature.squaredNorm.
	typicalSquaredNorm float64
}

func compareSignatures(rounds []Signatures) (c comparison) {
	if len(rounds) == 0 {
		return c
	}
	current := rounds[0]
	c.current = current
	c.history = slices.DeleteFunc(slices.Clone(rounds[1:]), func(round Signatures) bool { return round.signatureShape != current.signatureShape })
	for _, participant := range current.listPresent() {
		signs := current.labs[participant]
		lab := &change{participant: participant, weight: current.roster[participant], current: signs, recent: []*signature{signs}, nearestDistance: 1}
		// A lab that has missed a round is compared with its last updates.
		for _, round := range c.history {
			if earlier := round.getSignature(participant); earlier != nil && len(lab.recent) <= baselineCycles {
				lab.recent = append(lab.recent, earlier)
			}
		}
		if len(lab.recent) == 1 {
			c.newLabs = append(c.newLabs, lab)
			continue
		}
		baseline, cosines := lab.recent[1:], computeCosines(lab, lab)
		lab.distance = signs.computeDistance(baseline[0], 1)
		for _, round := range c.history {
			if earlier := round.getSignature(participant); earlier != nil {
				lab.nearestDistance = min(lab.nearestDistance, signs.computeDistance(earlier, lab.nearestDistance))
			}
		}
		lab.persistence = slices.Min(cosines[0][1:len(lab.recent)])
		coefficients, _ := fitSignature(signs, baseline)
		lab.innovation = newResidual(coefficients, cosines)
		lab.difference = newResidual(slices.Repeat([]float64{1 / float64(len(baseline))}, len(baseline)), cosines)
		lab.step = newResidual([]float64{1}, cosines)
		c.changes = append(c.changes, lab)
	}
	if len(c.changes) < certificate.MinFullStepUpdates {
		c.changes, c.newLabs = nil, append(c.newLabs, c.changes...)
		return c
	}
	c.bitCount = max(c.findQuantile(1, 2, func(lab *change) float64 { return float64(lab.current.touchedCount) }), 1)
	c.typicalSquaredNorm = c.findQuantile(1, 2, func(lab *change) float64 { return lab.current.squaredNorm })
	peers := c.drawPeers()
	for _, lab := range c.changes {
		c.compareWithPeers(lab, peers)
		if lab.distance > 0 {
			if earlier := c.history[min(driftCycles, len(c.history))-1].getSignature(lab.participant); earlier != nil && earlier != lab.recent[1] {
				lab.drift = lab.current.computeDistance(earlier, 1) / lab.distance
			}
		}
	}
	// Attackers lower the last four in the honest labs too, so their upper terciles are typical.
	c.typical = change{
		distance:       c.findQuantile(1, 2, func(lab *change) float64 { return lab.distance }),
		persistence:    c.findQuantile(1, 2, func(lab *change) float64 { return lab.persistence }),
		peerDistance:   c.findQuantile(1, 2, func(lab *change) float64 { return lab.peerDistance }),
		spread:         c.findQuantile(1, 2, func(lab *change) float64 { return lab.spread }),
		responseSpread: c.findQuantile(1, 2, func(lab *change) float64 { return lab.responseSpread }),
		drift:          c.findQuantile(2, 3, func(lab *change) float64 { return lab.drift }),
		agreement:      c.findQuantile(2, 3, func(lab *change) float64 { return lab.agreement }),
		response:       c.findQuantile(2, 3, func(lab *change) float64 { return lab.response }),
		signal:         c.findQuantile(2, 3, func(lab *change) float64 { return lab.signal }),
	}
	return c
}

func (c *comparison) findQuantile(numerator, denominator int, getValue func(*change) float64) float64 {
	var values []float64
	var weights []int
	for _, lab := range c.changes {
		values, weights = append(values, getValue(lab)), append(weights, lab.weight)
	}
	return weighted.Sort(values, weights).Select(weighted.Sum(weights) * numerator / denominator)
}

// peer is a lab with the number of the peerCount draws that chose it.
type peer struct {
	*change
	drawCount int
}

// drawPeers samples at equal intervals of the weight, from an offset that depends on every update. It omits the labs whose harm
// has lowered their reputation, so that they neither vouch for each other nor shift an honest lab's medians.
func (c *comparison) drawPeers() (peers []peer) {
	var witnesses []*change
	var totalWeight, omittedWeight int
	var seed uint64
	for _, lab := range c.changes {
		if seed += uint64(lab.current.pieces[0].signHash); c.current.standings.Get(genesis.Participant(lab.participant)).Harm > maxFreeHarm {
			omittedWeight += lab.weight
		} else {
			witnesses, totalWeight = append(witnesses, lab), totalWeight+lab.weight
		}
	}
	if omittedWeight >= totalWeight {
		witnesses, totalWeight = c.changes, totalWeight+omittedWeight
	}
	position := int(seed % uint64(totalWeight))
	for _, lab := range witnesses {
		if position += peerCount * lab.weight; position >= totalWeight {
			peers, position = append(peers, peer{lab, position / totalWeight}), position%totalWeight
		}
	}
	return peers
}

func (c *comparison) compareWithPeers(lab *change, peers []peer) {
	// No single peer gives a lab a signal.
	const maxSignal = 9
	peers = slices.DeleteFunc(slices.Clone(peers), func(other peer) bool { return other.change == lab })
	var agreements, responses, innovations []float64
	var drawCounts []int
	for _, other := range peers {
		drawCounts = append(drawCounts, other.drawCount)
	}
	drawCount := weighted.Sum(drawCounts)
	for _, other := range peers {
		cosines := computeCosines(lab, other.change)
		response := cosines.multiply(lab.difference, other.difference)
		agreements, responses = append(agreements, cosines[0][0]), append(responses, response)
		innovations = append(innovations, cosines.multiply(lab.innovation, other.innovation))
		share, stepResponse := float64(other.drawCount)/float64(drawCount), cosines.multiply(lab.step, other.step)
		lab.signal += share * min(response*response*c.bitCount, maxSignal)
		lab.stepSignal += share * min(stepResponse*stepResponse*c.bitCount, maxSignal)
	}
	if lab.peerDistance = 1; len(peers) == 0 {
		return
	}
	lab.peerDistance = (1 - slices.Max(agreements)) / 2
	lab.agreement, lab.spread = findMedianAndDeviation(agreements, drawCounts)
	lab.response, lab.responseSpread = findMedianAndDeviation(responses, drawCounts)
	lab.innovationResponse, _ = findMedianAndDeviation(innovations, drawCounts)
	// Colluders have the highest cosines, so the controls are those up to the median.
	indexes := make([]int, 0, len(peers))
	for index, agreement := range agreements {
		if agreement <= lab.agreement {
			indexes = append(indexes, index)
		}
	}
	slices.SortFunc(indexes, func(first, second int) int { return cmp.Compare(agreements[second], agreements[first]) })
	for _, index := range indexes[:min(len(indexes), controlCount)] {
		lab.controls, lab.previousControls = append(lab.controls, peers[index].current), append(lab.previousControls, peers[index].recent[1])
	}
}

// findMedianAndDeviation returns the weighted median of values, and the distance from it that three fifths of the weight reach. That
// is large if the values form two groups of similar weight, and a third of the weight cannot choose it.
func findMedianAndDeviation(values []float64, weights []int) (median, deviation float64) {
	deviations := make([]float64, len(values))
	median = weighted.Sort(values, weights).Select(weighted.Sum(weights) / 2)
	for index, value := range values {
		deviations[index] = math.Abs(value - median)
	}
	return median, weighted.Sort(deviations, weights).Select(weighted.Sum(weights) * 3 / 5)
}

// getNoise returns the deviation of the cosine of two independent signatures.
func (c *comparison) getNoise() float64 { return 1 / math.Sqrt(c.bitCount) }

// countOwnBits replaces bitCount for a statistic of one lab's values. Chance is greater in those of a sparse lab.
func (c *comparison) countOwnBits(lab *change) float64 {
	return clamp(float64(lab.current.touchedCount), 1, c.bitCount)
}

// getChangeRatio is about 1 for a lab like most. One with other data pulls in a steady direction, and has at most 0.75.
func (c *comparison) getChangeRatio(lab *change) float64 {
	return lab.distance / max(c.typical.distance, 1/c.bitCount)
}

// getPeerShare is below 1 where so few labs are compared that a statistic over them is much noisier.
func (c *comparison) getPeerShare() float64 { return min(float64(len(c.changes)-1)/9, 1) }
