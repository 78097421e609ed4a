package model

import (
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/weighted"
)

// An update's anomaly is the evidence, in the signatures and sketches of certified aggregates, that it is no result of training. Every lab
// computes the same value, so false scores cannot move it. It is at least -1, and a sum of 2 over the rounds stops a lab's
// credit. journal/reputation.md has the measurements behind each constant.
const (
	// HistoryCycles is the number of a fragment's earlier rounds in which ComputeAnomalies looks for the source of a replay.
	HistoryCycles = 8
	// maxSteadyRatio bounds the getChangeRatio of a lab with other data.
	maxSteadyRatio = 0.8
	// maxAnomaly raises the harm to its maximum.
	maxAnomaly = 4
	// maxNormRatio bounds an update's norm, as a multiple of one that most honest labs do not exceed.
	maxNormRatio = 32
)

// Anomalies holds what the aggregates show of one round's updates. The zero value is empty. It is immutable.
type Anomalies struct {
	scores []byte
	// profiles has an entry for each lab with an earlier update.
	profiles map[int]profile
}

// profile says how far a lab's updates are those of a lab with other data. Both values are from 0 to 1.
type profile struct {
	// steadiness is positive if they change less than the typical lab's.
	steadiness float64
	// foreignness is positive if they agree with most labs under half as much as the typical lab does with its nearest one, and change hardly more.
	foreignness float64
}

// GetScores returns the codec.Trailer.Scores of a lab that measures nothing itself.
func (a Anomalies) GetScores() []byte { return slices.Clone(a.scores) }

func (a Anomalies) putScore(lab *change, anomaly float64) {
	a.scores[codec.ScoreKindCount*lab.participant+int(codec.Anomaly)] = byte(encodeScore(anomaly))
}

// ComputeAnomalies takes the sketches of a round. rounds holds its signatures and those of its fragment's earlier rounds, newest first.
func ComputeAnomalies(sketches Sketches, rounds []Signatures) Anomalies {
	if len(rounds) == 0 {
		return Anomalies{}
	}
	a, c := Anomalies{make([]byte, codec.ScoreKindCount*len(rounds[0].roster)), map[int]profile{}}, compareSignatures(rounds)
	labs := slices.Concat(c.changes, c.newLabs)
	if len(labs) == 0 || c.current.bitCount < minSignatureBits {
		return a
	}
	replays, sizes := c.measureReplays(labs), c.measureSizes(labs)
	for _, lab := range labs {
		a.putScore(lab, max(replays[lab], sizes[lab]))
	}
	if c.bitCount < minSignatureBits {
		return a
	}
	c.compareSketches(sketches)
	c.compareWithSources()
	// Where the labs have no common response, being unlike the others is no evidence.
	maxUnlikeness := max(3*(c.typical.response/c.getChanceResponse(&c.typical)-0.35), -0.6)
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
		unlikeness := min(max(c.measureInversion(lab), c.measureHiddenOpposition(lab), noise), maxUnlikeness)
		a.putScore(lab, max(unlikeness, c.measureReversal(lab), replays[lab], sizes[lab], c.measureCopy(index), c.measureReuse(lab)))
		ratio, agreement := c.getChangeRatio(lab), lab.agreement/max(1-2*c.typical.peerDistance, 4*c.getNoise())
		a.profiles[lab.participant] = profile{clamp(5*(1-ratio), 0, 1), clamp((0.5-agreement)/0.3, 0, 1) * clamp(5*(1.25-ratio), 0, 1)}
	}
	return a
}

// measureInversion finds an update that responds to the model's steps in the opposite way to most others, as a flipped one does.
// Training on other data may oppose them, but responds in the same way or not measurably.
func (c *comparison) measureInversion(lab *change) float64 {
	inversion := -max(lab.response, lab.innovationResponse) / max(c.typical.response, c.getChanceResponse(lab))
	// The momentum of a lab with very few steps responds so late that it opposes the others. It changes far less than a flip does.
	const minChangeRatio = 0.6
	return clamp(min(3*(inversion-0.2), 5*(c.getChangeRatio(lab)-minChangeRatio)), -0.6, 1.5)
}

// measureReversal finds an update that opposes the lab's own earlier ones, where the typical lab follows its own. Those are a lab's
// first flips, whose response is small while their baseline is honest.
func (c *comparison) measureReversal(lab *change) float64 {
	// While the model oscillates, all labs reverse, and some sooner than the typical one. They agree with the others, and respond as they do.
	if lab.agreement > max(c.typical.agreement/2, c.getNoise()) && lab.response > max(c.typical.response/2, c.getNoise()) {
		return -1
	}
	return min(min(2*min(c.typical.persistence, 0)-lab.persistence, 1-2*c.typical.distance)*math.Sqrt(c.countOwnBits(lab))/4-1.5, 1)
}

// getChanceResponse returns about four deviations of the response of a lab that has none. The noise of a tiny model has a low rank,
// so its labs' changes correlate strongly by chance.
func (c *comparison) getChanceResponse(lab *change) float64 {
	// Where few signs change, those are the same few in all labs.
	noise := 1 / math.Sqrt(max(2*lab.distance*c.bitCount, 1))
	// Labs whose updates agree far more than they differ have no such noise, and their responses differ with their step counts.
	spread := c.typical.responseSpread * clamp(2.5-c.typical.agreement/max(c.typical.spread, c.getNoise()), 0, 1)
	return max(1.7*noise, 1.5*spread) / math.Sqrt(c.getPeerShare())
}

// measureNoise finds an update that changes by noise alone, where those of the other labs have a signal. A steady lab may have too
// little signal to measure, but it drifts at least as far as most. Noisy replays of one update are all equally far apart.
func (c *comparison) measureNoise(lab *change) float64 {
	// A lab under minTouchedShare may share too few values with its peers to show its signal.
	const minTouchedShare, maxSparseShare = 0.125, 0.5
	signalShare := min(float64(lab.current.touchedCount)/c.bitCount, 1)
	if signalShare < minTouchedShare {
		return -1
	}
	// Noisy data adds to the norm, and not to the signal. A dense lab has no such excuse, or noise would only need to be large.
	if signalShare < maxSparseShare && lab.current.squaredNorm > c.typicalSquaredNorm {
		// The square leaves a margin, because the noise of one tensor can be far above that of the whole update.
		varianceRatio := lab.current.squaredNorm / c.typicalSquaredNorm
		signalShare /= varianceRatio * varianceRatio
	}
	ratio := c.getChangeRatio(lab)
	// The signal beyond that of noise, which is 1, is proportional to signalShare. The response shows what maxSignal has cut off.
	expectedSignal := min(c.typical.signal, 1+signalShare*max(c.typical.signal-1, c.typical.response*c.typical.response*c.bitCount))
	minSignal := min(expectedSignal/2-0.3, 2.2) + clamp(2*(ratio-1.2), 0, 0.5)*clamp(expectedSignal-2, 0, 1)
	// A weak response shows sooner in the median over the peers than in their squares.
	minResponse := max(0.7*c.getNoise(), c.typical.response/8)
	anomaly := min(minSignal-lab.signal, 2*(minResponse-lab.response)/c.getNoise(), 5*(ratio-maxSteadyRatio))
	if lab.drift > 0 {
		// A lab that shuffles a small data set does not drift either, and a slow model gives it no stepSignal. But it responds as most do.
		signal := lab.signal
		if lab.response < c.typical.response/2 {
			signal = min(signal, lab.stepSignal)
		}
		anomaly = max(anomaly, min(minSignal-signal, 10*(min(1.15, (1+c.typical.drift)/2)-max(lab.drift, 1.05))))
	}
	anomaly = clamp(anomaly, -1, 1)
	return min(anomaly, anomaly*c.getPeerShare())
}

// measureSizes finds the oversized updates. One may be a spike of the loss, and costs no credit. Ordinary ones in between do not offset a second.
func (c *comparison) measureSizes(labs []*change) map[*change]float64 {
	isOversized, anomalies := c.current.findOversized(), map[*change]float64{}
	wasOversized := map[int]bool{}
	for index := 0; len(isOversized) > 0 && index < len(c.history); index++ {
		maps.Copy(wasOversized, c.history[index].findOversized())
	}
	for _, lab := range labs {
		switch {
		case !isOversized[lab.participant]:
			anomalies[lab] = -1
		case wasOversized[lab.participant]:
			anomalies[lab] = maxAnomaly
		default:
			anomalies[lab] = 1
		}
	}
	return anomalies
}

// findOversized returns the participants whose updates are far larger than most, beyond what their weights explain.
func (s Signatures) findOversized() map[int]bool {
	// The norm grows at most in proportion to the steps, for which the weight stands.
	const maxRatioPerWeight = 4
	participants, isOversized := s.listPresent(), map[int]bool{}
	if len(participants) == 0 {
		return isOversized
	}
	isAbove := func(ratio float64, getValue func(participant int) float64) func(participant int) bool {
		var values []float64
		var weights []int
		for _, participant := range participants {
			values, weights = append(values, getValue(participant)), append(weights, s.roster[participant])
		}
		// Faulty labs cannot lower the value of this rank below the honest labs' median, whoever is absent.
		totalWeight := weighted.Sum(weights)
		limit := ratio * weighted.Sort(values, weights).Select(min((totalWeight+(weighted.Sum(s.roster)-1)/3)/2, totalWeight-1))
		return func(participant int) bool { return getValue(participant) > limit }
	}
	getNorm := func(participant int) float64 { return math.Sqrt(s.labs[participant].squaredNorm) }
	isLarge := isAbove(maxNormRatio, getNorm)
	isLargeForWeight := isAbove(maxRatioPerWeight, func(participant int) float64 { return getNorm(participant) / float64(s.roster[participant]) })
	for _, participant := range participants {
		if isLarge(participant) && isLargeForWeight(participant) {
			isOversized[participant] = true
		}
	}
	return isOversized
}

// measureCopy finds an update that is far nearer to that of a lab with a lower index than to any of its own earlier ones.
// With a fixed batch order, another lab can publish one of those in the round in which the lab nearly repeats it.
func (c *comparison) measureCopy(index int) float64 {
	lab, anomaly := c.changes[index], -1.0
	if lab.current.touchedCount < minSignatureBits {
		return anomaly
	}
	limit := min(lab.nearestDistance, c.typical.peerDistance) / 2.5
	for _, other := range c.changes[:index] {
		if distance := lab.current.computeDistance(other.current, limit); distance < limit {
			anomaly = max(anomaly, min(4*(1-distance/limit), 1))
		}
	}
	return anomaly
}

func clamp(value, low, high float64) float64 { return min(max(value, low), high) }
