package model

import (
	"fmt"
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/weighted"
)

// maxSteadyCost bounds the cost that an update's effect disregards, in multiples of the typical magnitude. Honest labs with
// another language have reached 2.3.
const maxSteadyCost = 4

// Scorer lets one lab score the updates of a round. Its arithmetic is the lab's own, and no part of consensus.
//
// By the trapezoid rule, an update's part of the decrease of the lab's loss, curvature included, is its inner product with the
// mean of the gradients before and after the step. That is negative for poison, but also for a lab with other data, which pulls
// the same way in every round. So the effect disregards the steady cost: what the lab's previous update would also have cost,
// at both ends of the step. Poison that follows the gradient or the model's steps has little of it.
type Scorer struct {
	// current is of the scored round, and previous of the last one before it that took a step.
	current, previous *Sketches
	spans             []codec.Span
	// offsets maps the Start of each of spans to its index in a gradient of a Probe.
	offsets    map[int]int
	valueCount int
}

// Probe holds a lab's gradients at the models before and after a round's step, on the parameters of Scorer.ListSpans.
type Probe struct{ Before, After []float32 }

// NewScorer takes the sketches of a round, and those of the last earlier round that took a step. Either may be empty.
func NewScorer(current, previous *Sketches) *Scorer {
	s := &Scorer{current: current, previous: previous, offsets: map[int]int{}}
	if current.IsEmpty() {
		return s
	}
	for _, block := range slices.Concat(current.blocks, previous.blocks) {
		s.spans = append(s.spans, block.Span)
	}
	slices.SortFunc(s.spans, func(first, second codec.Span) int { return first.Start - second.Start })
	s.spans = slices.Compact(s.spans)
	for _, span := range s.spans {
		s.offsets[span.Start] = s.valueCount
		s.valueCount += span.End - span.Start
	}
	return s
}

// ListSpans returns the parameters that a Probe covers, in ascending order.
func (s *Scorer) ListSpans() []codec.Span { return s.spans }

// CountProbeValues returns the length of each gradient of a Probe.
func (s *Scorer) CountProbeValues() int { return s.valueCount }

// ComputeScores returns the codec.Trailer.Scores of the next update of the lab self.
func (s *Scorer) ComputeScores(self genesis.Participant, probe Probe) ([]byte, error) {
	for _, gradient := range [][]float32{probe.Before, probe.After} {
		if len(gradient) != s.valueCount {
			return nil, fmt.Errorf("a gradient of the probe has %d values, expected %d", len(gradient), s.valueCount)
		}
		if index := codec.FindNonFinite(gradient); index >= 0 {
			return nil, fmt.Errorf("value %d of a gradient of the probe is %v, expected a finite value", index, gradient[index])
		}
	}
	if s.current.IsEmpty() {
		return nil, nil
	}
	before, after := s.sketchGradient(s.current, probe.Before), s.sketchGradient(s.current, probe.After)
	previousBefore, previousAfter := s.sketchGradient(s.previous, probe.Before), s.sketchGradient(s.previous, probe.After)
	own := s.current.decodeSketch(self)
	var others []genesis.Participant
	var weights []int
	var effects, steadyCosts, agreements []float64
	for participant := range genesis.Participant(len(s.current.roster)) {
		update, previous := s.current.decodeSketch(participant), s.previous.decodeSketch(participant)
		if participant == self || update.isZero() {
			continue
		}
		var steadyCost float64
		if !previous.isZero() {
			steadyCost = max(-max(previousBefore.multiply(previous), previousAfter.multiply(previous)), 0)
			steadyCost *= math.Sqrt(update.multiply(update) / previous.multiply(previous))
		}
		others, weights, steadyCosts = append(others, participant), append(weights, s.current.roster[participant]), append(steadyCosts, steadyCost)
		effects, agreements = append(effects, (before.multiply(update)+after.multiply(update))/2), append(agreements, own.multiply(update))
	}
	limit := maxSteadyCost * findTypicalMagnitude(effects, weights)
	for index, steadyCost := range steadyCosts {
		effects[index] += min(steadyCost, limit)
	}
	scores := make([]byte, codec.ScoreKindCount*len(s.current.roster))
	for kind, values := range [...][]float64{codec.Effect: effects, codec.Agreement: agreements} {
		for index, typical := 0, findTypicalMagnitude(values, weights); typical > 0 && index < len(values); index++ {
			scores[codec.ScoreKindCount*int(others[index])+kind] = byte(encodeScore(values[index] / typical))
		}
	}
	return scores, nil
}

// sketchGradient sums one gradient of a Probe as sketches sum the updates.
func (s *Scorer) sketchGradient(sketches *Sketches, gradient []float32) sketch {
	sums := make(sketch, len(sketches.divisors)*codec.BlockSize)
	for _, block := range sketches.blocks {
		for position, value := range gradient[s.offsets[block.Start]:][:block.End-block.Start] {
			sums[block.sketchBlock*codec.BlockSize+position] += float64(block.sign * value)
		}
	}
	return sums
}

func findTypicalMagnitude(values []float64, weights []int) float64 {
	if len(values) == 0 {
		return 0
	}
	magnitudes := make([]float64, len(values))
	for index, value := range values {
		magnitudes[index] = math.Abs(value)
	}
	return weighted.Sort(magnitudes, weights).Select(weighted.Sum(weights) / 2)
}

// encodeScore takes a multiple of the typical magnitude.
func encodeScore(ratio float64) Score {
	return Score(zeroScore + math.Copysign(min(math.Round(math.Sqrt(unitScore*math.Abs(ratio))), zeroScore-1), ratio))
}
