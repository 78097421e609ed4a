package model

import (
	"math"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/weighted"
)

// An update's anomaly is the evidence, in the signatures and sketches of certified aggregates, that it is no result of training. Every lab
// computes the same value, so false scores cannot move it. It is at least -1, and a sum of 2 over the rounds stops a lab's
// credit. journal/reputation.md has the measurements behind each constant.
const (
	// HistoryCycles is the number of a fragment's earlier rounds in which a Scorer looks for the source of a replay.
	HistoryCycles = 8
	// peerCount is the number of labs, drawn by weight, with which each is compared.
	peerCount = 48
	// driftCycles is the lag at which honest updates are at least 1.26 times as far apart as consecutive ones.
	driftCycles = 3
	// maxSteadyRatio bounds the getChangeRatio of a lab with other data.
	maxSteadyRatio = 0.8
	// minSignatureBits is the size below which chance resembles every pattern.
	minSignatureBits = 512

	// Noise of a tenth of an update's norm changes up to 4.5% of its signs. Honest adapters have changed 6%.
	maxReplayDistance = 0.06
	// Rescaling and requantizing change no sign, except in blocks that become zero.
	maxIdenticalDistance = 0.005
	// A slow lab repeats most rows of a large vocabulary, but trains the other tensors anew. Noise rarely changes half of a byte's signs.
	maxRetrainedShare = 0.015
	// maxAnomaly raises the harm to its maximum.
	maxAnomaly = 4
)

// change compares a lab's update with its previous one of the same fragment.
type change struct {
	participant, weight int
	current, previous   signature
	// distance is the share of the signs that differ between the two.
	distance float64
	// drift is the distance to the update of driftCycles ago, as a multiple of distance. It is 0 without that update.
	drift float64
	// agreement is the median cosine of the update to the peers' updates, averaged with that of the previous ones.
	// spread is the median deviation of those cosines, and response the median cosine of the change to the peers' changes.
	agreement, spread, response float64
	// signal is the mean square of the latter cosines, in multiples of that of independent noise.
	signal float64
	// peerDistance is the distance of the update to the nearest peer's.
	peerDistance float64
	// currentAgreement is agreement without the previous updates. hiddenOpposition is how far the sketches fall short of it, or 0.
	currentAgreement, hiddenOpposition float64
}

// comparison holds the changes of one round, and the values that the typical lab has.
type comparison struct {
	changes []*change
	// newLabs have no update in history, so only their participant and current are set.
	newLabs []*change
	// history holds the earlier rounds that are comparable, newest first.
	history  []Signatures
	bitCount float64
	typical  change
}

// ComputeAnomalyScores returns the codec.Trailer.Scores of a lab that measures nothing itself. rounds is as the signatures of NewScorer,
// and sketches are those of rounds[0].
func ComputeAnomalyScores(sketches Sketches, rounds []Signatures) []byte {
	if len(rounds) == 0 {
		return nil
	}
	scores, c := make([]byte, codec.ScoreKindCount*len(rounds[0].roster)), compareSignatures(rounds)
	c.putAnomalies(scores, sketches)
	return scores
}

func compareSignatures(rounds []Signatures) (c comparison) {
	if len(rounds) == 0 {
		return c
	}
	current := rounds[0]
	c.bitCount = float64(current.bitCount)
	c.history = slices.DeleteFunc(slices.Clone(rounds[1:]), func(round Signatures) bool { return round.signatureShape != current.signatureShape })
	for participant, signs := range current.labs {
		// A lab that has missed a round is compared with its last update.
		index := slices.IndexFunc(c.history, func(round Signatures) bool { return round.getSignature(participant) != nil })
		switch {
		case signs == nil || current.roster[participant] == 0 || current.bitCount < minSignatureBits:
		case index < 0:
			c.newLabs = append(c.newLabs, &change{participant: participant, current: signs})
		default:
			previous := c.history[index].getSignature(participant)
			c.changes = append(c.changes, &change{
				participant: participant, weight: current.roster[participant], current: signs, previous: previous, distance: c.computeDistance(signs, previous, 1),
			})
		}
	}
	if len(c.changes) < certificate.MinFullStepUpdates {
		return comparison{}
	}
	peers := c.drawPeers()
	for _, lab := range c.changes {
		c.compareWithPeers(lab, peers)
		if len(c.history) >= driftCycles && lab.distance > 0 {
			if earlier := c.history[driftCycles-1].getSignature(lab.participant); earlier != nil && !slices.Equal(earlier, lab.previous) {
				lab.drift = c.computeDistance(lab.current, earlier, 1) / lab.distance
			}
		}
	}
	// Attackers lower the last four in the honest labs too, so their upper terciles are typical.
	c.typical = change{
		distance:     c.findQuantile(1, 2, func(lab *change) float64 { return lab.distance }),
		peerDistance: c.findQuantile(1, 2, func(lab *change) float64 { return lab.peerDistance }),
		spread:       c.findQuantile(1, 2, func(lab *change) float64 { return lab.spread }),
		drift:        c.findQuantile(2, 3, func(lab *change) float64 { return lab.drift }),
		agreement:    c.findQuantile(2, 3, func(lab *change) float64 { return lab.agreement }),
		response:     c.findQuantile(2, 3, func(lab *change) float64 { return lab.response }),
		signal:       c.findQuantile(2, 3, func(lab *change) float64 { return lab.signal }),
	}
	return c
}

// computeDistance returns the share of the signs that differ, or any value above limit.
func (c *comparison) computeDistance(first, second signature, limit float64) float64 {
	return float64(first.countDifferences(second, int(limit*c.bitCount))) / c.bitCount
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

// drawPeers samples at equal intervals of the weight, from an offset that depends on every update.
func (c *comparison) drawPeers() (peers []peer) {
	var totalWeight int
	var seed uint64
	for _, lab := range c.changes {
		totalWeight, seed = totalWeight+lab.weight, seed+lab.current[0]
	}
	position := int(seed % uint64(totalWeight))
	for _, lab := range c.changes {
		if position += peerCount * lab.weight; position >= totalWeight {
			peers, position = append(peers, peer{lab, position / totalWeight}), position%totalWeight
		}
	}
	return peers
}

func (c *comparison) compareWithPeers(lab *change, peers []peer) {
	// No single peer gives a lab a signal.
	const maxSignal = 9
	var agreements, previousAgreements, responses []float64
	var drawCounts []int
	lab.peerDistance = 1
	for _, other := range peers {
		if other.change == lab {
			continue
		}
		distance, previousDistance, response := c.computeDistance(lab.current, other.current, 1), c.computeDistance(lab.previous, other.previous, 1), 0.0
		if lab.distance*other.distance > 0 {
			product := c.computeDistance(lab.current, other.previous, 1) + c.computeDistance(lab.previous, other.current, 1) - previousDistance - distance
			response = product / 2 / math.Sqrt(lab.distance*other.distance)
		}
		agreements, previousAgreements = append(agreements, 1-2*distance), append(previousAgreements, 1-2*previousDistance)
		responses, drawCounts = append(responses, response), append(drawCounts, other.drawCount)
		lab.signal += float64(other.drawCount) * min(response*response*c.bitCount, maxSignal)
		lab.peerDistance = min(lab.peerDistance, distance)
	}
	drawCount := weighted.Sum(drawCounts)
	if drawCount == 0 {
		return
	}
	findMedian := func(values []float64) float64 { return weighted.Sort(values, drawCounts).Select(drawCount / 2) }
	agreement := findMedian(agreements)
	lab.currentAgreement = agreement
	for index, value := range agreements {
		agreements[index] = math.Abs(value - agreement)
	}
	lab.agreement, lab.spread = (agreement+findMedian(previousAgreements))/2, findMedian(agreements)
	lab.response, lab.signal = findMedian(responses), lab.signal/float64(drawCount)
}

// getNoise returns the deviation of the cosine of two independent signatures.
func (c *comparison) getNoise() float64 { return 1 / math.Sqrt(c.bitCount) }

// getChangeRatio is about 1 for a lab like most. One with other data pulls in a steady direction, and has at most 0.75.
func (c *comparison) getChangeRatio(lab *change) float64 {
	return lab.distance / max(c.typical.distance, 1/c.bitCount)
}

func (c *comparison) putAnomalies(scores []byte, sketches Sketches) {
	c.compareSketches(sketches)
	putAnomaly := func(lab *change, anomaly float64) {
		scores[codec.ScoreKindCount*lab.participant+int(codec.Anomaly)] = byte(encodeScore(anomaly))
	}
	for _, lab := range c.newLabs {
		putAnomaly(lab, c.measureReplay(lab))
	}
	getPrevious := sync.OnceValue(func() comparison { return compareSignatures(c.history) })
	for index, lab := range c.changes {
		noise := c.measureNoise(lab)
		if noise > 0 && c.getChangeRatio(lab) > maxSteadyRatio {
			// In a small model one round's signal is often that low by chance.
			previous := getPrevious()
			if index := slices.IndexFunc(previous.changes, func(other *change) bool { return other.participant == lab.participant }); index >= 0 {
				noise = min(noise, 2*previous.measureNoise(previous.changes[index]))
			}
		}
		putAnomaly(lab, max(c.measureOpposition(lab), c.measureHiddenOpposition(lab), noise, c.measureReplay(lab), c.measureCopy(index)))
	}
}

// getPeerShare is below 1 where so few labs are compared that a statistic over them is much noisier.
func (c *comparison) getPeerShare() float64 { return min(float64(len(c.changes)-1)/9, 1) }

// getOppositionUnit returns the magnitude of the typical agreement, or what chance gives if that is more. The noise of a tiny model
// has a low rank, so its labs oppose each other strongly by chance.
func (c *comparison) getOppositionUnit() float64 {
	return max(math.Abs(c.typical.agreement), max(4*c.getNoise(), 3.5*c.typical.spread)/math.Sqrt(c.getPeerShare()))
}

// measureOpposition finds an update that opposes most others, but not as other data does: it is not steady, or it responds
// to the model's steps in the opposite way. That is a flipped update, or the negation of earlier ones.
func (c *comparison) measureOpposition(lab *change) float64 {
	const recovery = 0.4
	opposition := (min(c.typical.agreement, 0) - lab.agreement) / c.getOppositionUnit()
	inversion := -lab.response / max(c.typical.response, 2*c.getNoise())
	// A lab that takes more steps than most is less steady too. Late in training it opposes the others a little, as they correct its steps.
	unsteadiness := clamp(3*(c.getChangeRatio(lab)-0.65), -1, clamp(3*(opposition-0.37), 0.45, 1))
	evidence := min(1.5*clamp(inversion, -0.2, 1)+unsteadiness, 1.5)
	return clamp(2*(opposition-0.2), 0, 1)*(evidence+recovery) - recovery
}

// measureNoise finds an update that changes by noise alone, where those of the other labs have a signal. A steady lab may have too
// little signal to measure, but it drifts at least as far as most. Noisy replays of one update are all equally far apart.
func (c *comparison) measureNoise(lab *change) float64 {
	ratio := c.getChangeRatio(lab)
	minSignal := min(c.typical.signal/2-0.3, 2.2) + clamp(2*(ratio-1.2), 0, 0.5)*clamp(c.typical.signal-2, 0, 1)
	limit := 5 * (ratio - maxSteadyRatio)
	if lab.drift > 0 {
		limit = max(limit, 10*(min(1.15, (1+c.typical.drift)/2)-max(lab.drift, 1.05)))
	}
	anomaly := clamp(min(minSignal-lab.signal, limit), -1, 1)
	return min(anomaly, anomaly*c.getPeerShare())
}

// measureReplay finds an update that nearly repeats an earlier one of any lab, where the typical update does not.
func (c *comparison) measureReplay(lab *change) float64 {
	const fullEvidence = 0.015
	limit := min(maxReplayDistance, c.typical.distance/4)
	// On a model that hardly moves, an honest lab with a fixed batch order repeats its earlier epochs.
	isUnresponsive := c.typical.response > c.getNoise() && lab.response < c.typical.response/2
	anomaly := -1.0
	for age, round := range c.history {
		if age > 0 && !isUnresponsive {
			limit = min(limit, maxIdenticalDistance)
		}
		for _, earlier := range round.labs {
			if earlier != nil {
				distance := c.computeDistance(lab.current, earlier, limit)
				if distance >= limit || float64(lab.current.countRetrainedBytes(earlier)) > maxRetrainedShare*c.bitCount/8 {
					continue
				}
				if distance < maxIdenticalDistance {
					return maxAnomaly
				}
				anomaly = max(anomaly, min((limit-distance)/fullEvidence, 1))
			}
		}
	}
	return anomaly
}

// measureCopy finds an update that is far nearer to that of a lab with a lower index than to its own previous one.
func (c *comparison) measureCopy(index int) float64 {
	lab, anomaly := c.changes[index], -1.0
	limit := min(lab.distance, c.typical.peerDistance) / 2.5
	for _, other := range c.changes[:index] {
		if distance := c.computeDistance(lab.current, other.current, limit); distance < limit {
			anomaly = max(anomaly, min(4*(1-distance/limit), 1))
		}
	}
	return anomaly
}

func clamp(value, low, high float64) float64 { return min(max(value, low), high) }
