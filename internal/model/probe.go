package model

import (
	"fmt"
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/weighted"
)

// These are multiples of a round's typical magnitude. journal/averaged-scores.md and journal/allowances.md have the measurements behind them.
const (
	// maxSteadyCost bounds the cost that an update's effect disregards. Honest labs with another language have reached 2.3.
	maxSteadyCost = 4
	// foreignAllowance is added to the effect of a lab with other data, which cannot lower the scorer's loss as a like one does.
	foreignAllowance = 2
	// maxHeavyRatio bounds one measurement of a lab with over a third of the weight. No median over the scorers removes its outliers,
	// and its unit is a median of few labs, which can be near 0 by chance.
	maxHeavyRatio = 4
)

// scoreMemory is the share of its previous effect and response that a scorer keeps. That divides their noise by 2.4, and with it
// the distance by which false scores move a median.
const scoreMemory = 0.7

// Scorer lets one lab score the updates of a round. Its arithmetic is the lab's own, and no part of consensus.
//
// A lab with other data pulls against the majority in every round, as a poisoner does. Both scores that can cost a lab
// something therefore compare its update with its previous one:
//
//   - By the trapezoid rule, an update's part of the decrease of the scorer's loss, curvature included, is its inner product
//     with the mean of the gradients before and after the step. The effect disregards the steady cost: what the previous update
//     would also have cost. Poison that follows the gradient or the model's steps has little of it.
//     That applies only to a lab with the profile of other data, and up to the median effect or 0.
//   - The response is the inner product of the two labs' changes from the previous update. Training on any data responds to a
//     step of the model in a similar way, and a flipped update in the opposite way.
type Scorer struct {
	current, previous ScoredRound
	anomalies         Anomalies
	// blocks holds those of both samples, in parameter order.
	blocks []probedBlock
	// offsets maps the Start of each of blocks to its index in a vector such as Probe.Before.
	offsets    map[int]int
	valueCount int
}

// ScoredRound is what the scoring lab has of one round.
type ScoredRound struct {
	Sketches
	// OwnPieces is its own update, or nil.
	OwnPieces [][]byte
}

// Probe holds a lab's gradients at the models before and after a round's step, on the parameters of Scorer.ListSpans.
// The zero value gives no effects.
type Probe struct{ Before, After []float32 }

// NewScorer takes a round, and the last earlier one of its fragment that took a step. Either may be empty. anomalies are those of current.
func NewScorer(current, previous ScoredRound, anomalies Anomalies) *Scorer {
	s := &Scorer{current: current, previous: previous, anomalies: anomalies, offsets: map[int]int{}}
	if current.IsEmpty() {
		return s
	}
	s.blocks = slices.Concat(current.blocks, previous.blocks)
	slices.SortFunc(s.blocks, func(first, second probedBlock) int { return first.Start - second.Start })
	s.blocks = slices.CompactFunc(s.blocks, func(first, second probedBlock) bool { return first.Start == second.Start })
	for _, block := range s.blocks {
		s.offsets[block.Start] = s.valueCount
		s.valueCount += block.End - block.Start
	}
	return s
}

// ListSpans returns the parameters that a Probe covers, in ascending order.
func (s *Scorer) ListSpans() (spans []codec.Span) {
	for _, block := range s.blocks {
		spans = append(spans, block.Span)
	}
	return spans
}

// CountProbeValues returns the length of each gradient of a Probe.
func (s *Scorer) CountProbeValues() int { return s.valueCount }

// ComputeScores returns the codec.Trailer.Scores of the next update of the lab self.
func (s *Scorer) ComputeScores(self genesis.Participant, probe Probe) ([]byte, error) {
	for _, gradient := range [][]float32{probe.Before, probe.After} {
		if len(gradient) != s.valueCount && len(probe.Before)+len(probe.After) > 0 {
			return nil, fmt.Errorf("a gradient of the probe has %d values, expected %d", len(gradient), s.valueCount)
		}
		if index := codec.FindNonFinite(gradient); index >= 0 {
			return nil, fmt.Errorf("value %d of a gradient of the probe is %v, expected a finite value", index, gradient[index])
		}
	}
	before, after, change := s.sketchVector(probe.Before), s.sketchVector(probe.After), s.sketchVector(s.computeOwnChange())
	own := s.current.decodeSketch(self)
	var measurements []measurement
	for participant := range genesis.Participant(len(s.current.roster)) {
		update, previous := s.current.decodeSketch(participant), s.previous.decodeSketch(participant)
		norm, previousNorm := math.Sqrt(update.multiply(update)), math.Sqrt(previous.multiply(previous))
		if participant == self || norm == 0 {
			continue
		}
		m := measurement{participant: int(participant), wasAbsent: previousNorm == 0 && !s.previous.IsEmpty()}
		m.values[codec.Effect] = (before.current.multiply(update) + after.current.multiply(update)) / 2
		m.values[codec.Agreement], m.values[codec.Response] = own.multiply(update), change.current.multiply(update)/norm
		// Without a previous update, the whole cost may be steady.
		m.steadyCost = max(-m.values[codec.Effect], 0)
		if previousNorm > 0 {
			m.steadyCost = max(-(before.previous.multiply(previous)+after.previous.multiply(previous))/2, 0) * norm / previousNorm
			m.values[codec.Response] -= change.previous.multiply(previous) / previousNorm
		}
		measurements = append(measurements, m)
	}
	scores := make([]byte, codec.ScoreKindCount*len(s.current.roster))
	copy(scores, s.anomalies.scores)
	if len(measurements) > 0 {
		maxRatio := math.Inf(1)
		if roster := s.current.roster; int(self) < len(roster) && 3*roster[self] > weighted.Sum(roster) {
			maxRatio = maxHeavyRatio
		}
		for _, kind := range []codec.ScoreKind{codec.Agreement, codec.Response, codec.Effect} {
			median, magnitude := s.findTypical(measurements, kind)
			if kind == codec.Effect {
				s.addAllowances(measurements, scores)
			}
			s.putScores(scores, measurements, kind, median, magnitude, maxRatio)
		}
	}
	return scores, nil
}

// measurement holds a scorer's inner products with one lab's update, in any unit.
type measurement struct {
	participant int
	values      [codec.ScoreKindCount]float64
	steadyCost  float64
	// wasAbsent is true if the previous round has no update of the lab.
	wasAbsent bool
}

// findTypical returns the weighted median of one kind of value, and that of its magnitudes. Faulty labs with values near 0 can lower the
// latter to the smallest honest one, which would inflate the honest labs' noise. So it is at least half of the magnitude that over a third of the weight reaches.
func (s *Scorer) findTypical(measurements []measurement, kind codec.ScoreKind) (median, magnitude float64) {
	var values, magnitudes []float64
	var weights []int
	for _, m := range measurements {
		values, magnitudes = append(values, m.values[kind]), append(magnitudes, math.Abs(m.values[kind]))
		weights = append(weights, s.current.roster[m.participant])
	}
	totalWeight := weighted.Sum(weights)
	if totalWeight == 0 {
		return 0, 0
	}
	sorted, faultyWeight := weighted.Sort(magnitudes, weights), (weighted.Sum(s.current.roster)-1)/3
	referenceMagnitude := sorted.Select(max(totalWeight-1-faultyWeight, 0))
	return weighted.Sort(values, weights).Select(totalWeight / 2), max(sorted.Select(totalWeight/2), referenceMagnitude/2)
}

// addAllowances raises the effects of the labs with the profile of other data, by the responses in scores. A lab that has no profile
// yet counts as steady, so its first effect is raised to at most 0.
func (s *Scorer) addAllowances(measurements []measurement, scores []byte) {
	median, magnitude := s.findTypical(measurements, codec.Effect)
	// A response of minResponse ends the allowance. No lab can forge it, as it can its profile. It is far lower where responses are noise.
	medianResponse, responseMagnitude := s.findTypical(measurements, codec.Response)
	minResponse := 2.7*clamp(medianResponse/max(responseMagnitude, math.SmallestNonzeroFloat64), 0, 1) - 3
	for index, m := range measurements {
		lab, hasProfile := s.anomalies.profiles[m.participant]
		if !hasProfile {
			lab.steadiness = 1
		}
		allowance := max(lab.steadiness, lab.foreignness)*min(m.steadyCost, maxSteadyCost*magnitude) + lab.foreignness*foreignAllowance*magnitude
		if response := Score(scores[codec.ScoreKindCount*m.participant+int(codec.Response)]).toRatio(); response != nil {
			allowance *= clamp(1-*response/minResponse, 0, 1)
		}
		measurements[index].values[codec.Effect] += clamp(max(median, 0)-m.values[codec.Effect], 0, allowance)
	}
}

// putScores writes one kind of score in units of magnitude. The earlier scores are those in the scorer's own update of the round.
func (s *Scorer) putScores(scores []byte, measurements []measurement, kind codec.ScoreKind, median, magnitude, maxRatio float64) {
	var earlierScores []byte
	if s.current.OwnPieces != nil && kind != codec.Agreement {
		earlierScores = s.current.layout.ReadTrailer(s.current.OwnPieces[0]).Scores
	}
	for index := 0; magnitude > 0 && index < len(measurements); index++ {
		ratio, offset := clamp(measurements[index].values[kind]/magnitude, -maxRatio, maxRatio), codec.ScoreKindCount*measurements[index].participant+int(kind)
		if offset < len(earlierScores) && earlierScores[offset] != 0 {
			ratio += scoreMemory * (*Score(earlierScores[offset]).toRatio() - ratio)
		} else if measurements[index].wasAbsent && kind != codec.Agreement {
			// The average starts from the typical value. Otherwise one measurement, which lacks its steady part, would count in full for several rounds.
			ratio += scoreMemory * (max(median, 0)/magnitude - ratio)
		}
		scores[offset] = byte(encodeScore(ratio))
	}
}

// computeOwnChange returns the difference of the directions of the lab's two updates, or nil if it lacks one.
func (s *Scorer) computeOwnChange() []float32 {
	change, previous := s.decodeDirection(s.current), s.decodeDirection(s.previous)
	if change == nil || previous == nil {
		return nil
	}
	for index, value := range previous {
		change[index] -= value
	}
	return change
}

// decodeDirection returns the lab's own update of a round on s.blocks, scaled to a norm of 1, or nil.
func (s *Scorer) decodeDirection(round ScoredRound) (values []float32) {
	if round.OwnPieces == nil || round.IsEmpty() {
		return nil
	}
	var decoded [codec.BlockSize]float32
	for _, block := range s.blocks {
		round.layout.GetBlock(round.OwnPieces[block.index%len(round.OwnPieces)], block.index/len(round.OwnPieces)).Decode(&decoded)
		values = append(values, decoded[:block.End-block.Start]...)
	}
	var squareSum float64
	for _, value := range values {
		squareSum += float64(value) * float64(value)
	}
	if squareSum == 0 {
		return nil
	}
	for index := range values {
		values[index] /= float32(math.Sqrt(squareSum))
	}
	return values
}

// sketchedVector is a vector on the blocks of a Scorer, summed as the sketches of each of its rounds sum the updates.
type sketchedVector struct{ current, previous sketch }

// sketchVector takes no values as zeros.
func (s *Scorer) sketchVector(values []float32) sketchedVector {
	sumBlocks := func(sketches Sketches) sketch {
		sums := make(sketch, len(sketches.divisors)*codec.BlockSize)
		for index := 0; len(values) > 0 && index < len(sketches.blocks); index++ {
			block := sketches.blocks[index]
			for position, value := range values[s.offsets[block.Start]:][:block.End-block.Start] {
				sums[block.sketchBlock*codec.BlockSize+position] += float64(block.sign * value)
			}
		}
		return sums
	}
	return sketchedVector{sumBlocks(s.current.Sketches), sumBlocks(s.previous.Sketches)}
}

// encodeScore takes a multiple of the typical magnitude.
func encodeScore(ratio float64) Score {
	return Score(zeroScore + math.Copysign(min(math.Round(math.Sqrt(unitScore*math.Abs(ratio))), zeroScore-1), ratio))
}
