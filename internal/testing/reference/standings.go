package reference

import (
	"maps"
	"slices"
	"sort"
)

// Standing is one member's.
type Standing struct{ Reputation, Harm int64 }

// GetStanding returns a member's standing after the last round.
func (m *Model) GetStanding(participant int) Standing {
	if participant < len(m.standings) {
		return m.standings[participant]
	}
	return Standing{Reputation: 255}
}

// getTrailer returns the bytes of an update's piece from its scores on.
func (r Round) getTrailer(update, stripe int) []byte {
	piece := r.Updates[update].Pieces[stripe]
	return piece[len(piece)-8-4*len(r.Weights):]
}

// repeatByWeight returns values in ascending order, with each repeated as often as its weight says.
func repeatByWeight(values map[int]int64, weights []int) (sorted []int64) {
	for participant, value := range values {
		sorted = append(sorted, slices.Repeat([]int64{value}, weights[participant])...)
	}
	slices.Sort(sorted)
	return sorted
}

// The ranks at which the scores of a lab are taken.
func getMedianRank(totalWeight, faultyWeight int64) int64 { return max(totalWeight/2, faultyWeight) }
func getHighRank(totalWeight, faultyWeight int64) int64   { return (totalWeight + faultyWeight) / 2 }
func getLowRank(totalWeight, faultyWeight int64) int64 {
	return min(faultyWeight, totalWeight-1-faultyWeight)
}

func getLowMedianRank(totalWeight, faultyWeight int64) int64 {
	return min(totalWeight/2, totalWeight-1-faultyWeight)
}

func findMedian(values map[int]int64, weights []int) int64 {
	if sorted := repeatByWeight(values, weights); len(sorted) > 0 {
		return sorted[len(sorted)/2]
	}
	return 0
}

// combineScores returns the byte of each member that has a combined score of one kind.
func (r Round) combineScores(stripe, kind int, getRank func(totalWeight, faultyWeight int64) int64) map[int]int64 {
	combined := map[int]int64{}
	if !r.Settings.Audit.BehaviorChecks {
		return nil
	}
	for participant, weight := range r.Weights {
		var scoreWeights [256]int64
		var totalWeight int64
		for update := range r.Updates {
			if score := r.getTrailer(update, stripe)[4*participant+kind]; score != 0 && r.Updates[update].Participant != participant {
				scoreWeights[score] += r.getWeight(update)
				totalWeight += r.getWeight(update)
			}
		}
		for score, reached := 1, int64(0); score < 256 && weight > 0 && totalWeight > r.getFaultyWeight(); score++ {
			if reached += scoreWeights[score]; reached > getRank(totalWeight, r.getFaultyWeight()) {
				combined[participant] = int64(score)
				break
			}
		}
	}
	return combined
}

func decodeScores(scores map[int]int64) map[int]int64 {
	values := map[int]int64{}
	for participant, score := range scores {
		values[participant] = (score - 128) * max(score-128, 128-score)
	}
	return values
}

// spread returns the round's part of a change per cycle.
func (r Round) spread(change int64) int64 {
	count := int64(r.Settings.GetFragmentCount())
	phase := (int64(r.Number) + int64(r.Number)/count) % count
	return change*(phase+1)/count - change*phase/count
}

// computeFactors returns the factor of each member that has an effect or an update.
func (r Round) computeFactors(stripe int) map[int]int64 {
	effects, lowEffects := decodeScores(r.combineScores(stripe, 0, getMedianRank)), decodeScores(r.combineScores(stripe, 0, getLowMedianRank))
	if len(effects) == 0 {
		return nil
	}
	typical := findMedian(lowEffects, r.Weights)
	for _, update := range r.Updates {
		if _, hasEffect := effects[update.Participant]; !hasEffect {
			effects[update.Participant], lowEffects[update.Participant] = typical, typical
		}
	}
	sorted := repeatByWeight(lowEffects, r.Weights)
	target := min(typical-64, sorted[len(sorted)/3])
	computeFactor := func(effect, cutoff int64) int64 { return 255 - 255*min(max(target-effect, 0), cutoff)/cutoff }
	cutoff := int64(max(256, sort.Search(1<<24, func(index int) bool {
		var sum int64
		for participant, effect := range effects {
			sum += int64(r.Weights[participant]) * computeFactor(effect, int64(index+1)) * (effect - target)
		}
		return sum < 0
	})))
	factors := map[int]int64{}
	for participant, effect := range effects {
		factors[participant] = computeFactor(effect, cutoff)
	}
	return factors
}

// isHeavyScorerContradicted reports whether one scorer of a member exceeds the high rank, and most of the others give a positive score.
func (r Round) isHeavyScorerContradicted(stripe, kind, participant int) bool {
	scores := map[int]int64{}
	for update := range r.Updates {
		if score := r.getTrailer(update, stripe)[4*participant+kind]; score != 0 && r.Updates[update].Participant != participant {
			scores[r.Updates[update].Participant] = int64(score)
		}
	}
	totalWeight := int64(len(repeatByWeight(scores, r.Weights)))
	for scorer := range scores {
		if int64(r.Weights[scorer]) > getHighRank(totalWeight, r.getFaultyWeight()) {
			delete(scores, scorer)
			others := repeatByWeight(scores, r.Weights)
			return len(others) > 0 && others[(len(others)-1)/2] > 128
		}
	}
	return false
}

// computeExcesses returns each member's excess for one kind of score, and the typical low score.
func (r Round) computeExcesses(stripe, kind int) (excesses []int64, lowTypical int64) {
	highs, medians := decodeScores(r.combineScores(stripe, kind, getHighRank)), decodeScores(r.combineScores(stripe, kind, getMedianRank))
	lows := decodeScores(r.combineScores(stripe, kind, getLowRank))
	maps.DeleteFunc(lows, func(participant int, _ int64) bool { return int64(r.Weights[participant]) > r.getFaultyWeight() })
	lowTypical, medianTypical := findMedian(lows, r.Weights), findMedian(medians, r.Weights)
	for participant := range r.Weights {
		var highShortfall, medianShortfall int64
		if high, isScored := highs[participant]; isScored {
			if r.isHeavyScorerContradicted(stripe, kind, participant) {
				high = max(high, 0)
			}
			highShortfall, medianShortfall = min(lowTypical, 0)-high, min(medianTypical, 0)-medians[participant]
		}
		excess := min(highShortfall-128+96*min(max(lowTypical, 0), 256)/256, 256)
		if excess <= 0 {
			excess = min(2*max(medianShortfall, 0)-154, -16)
		}
		excesses = append(excesses, excess)
	}
	return excesses, lowTypical
}

// computeStandings returns the standings that one stripe gives, and the last six bytes of each member's record.
func (m *Model) computeStandings(round Round, stripe int) (standings []Standing, records [][]byte) {
	var medians [4]map[int]int64
	for kind := range medians {
		medians[kind] = round.combineScores(stripe, kind, getMedianRank)
	}
	effectExcesses, typicalEffect := round.computeExcesses(stripe, 0)
	responseExcesses, _ := round.computeExcesses(stripe, 2)
	hasHeavyLab := slices.ContainsFunc(round.Updates, func(update Update) bool { return int64(round.Weights[update.Participant]) > round.getFaultyWeight() })
	factors, anomalies := round.computeFactors(stripe), decodeScores(round.combineScores(stripe, 3, getLowRank))
	fragmentCount := int64(round.Settings.GetFragmentCount())
	for participant, excess := range responseExcesses {
		if typicalEffect >= 128 && !hasHeavyLab {
			excess = max(excess, effectExcesses[participant])
		}
		switch anomaly, hasAnomaly := anomalies[participant]; {
		case anomaly >= 512:
			excess = max(excess, anomaly*fragmentCount)
		case anomaly > 0:
			excess = max(excess, anomaly*min(fragmentCount, 4))
		case hasAnomaly || len(anomalies) > 0:
			excess = max(excess, anomaly)
		}
		standing := m.GetStanding(participant)
		standing.Harm = min(max(standing.Harm+round.spread(excess/4), 0), 255)
		standing.Reputation = min(standing.Reputation+round.spread(8), 255)
		if factor, hasFactor := factors[participant]; hasFactor {
			standing.Reputation -= round.spread(standing.Reputation - standing.Reputation*factor/255)
		}
		standing.Reputation = max(min(standing.Reputation, max(383-2*standing.Harm, 12)), 1)
		standings = append(standings, standing)
		record := []byte{byte(standing.Reputation), byte(standing.Harm)}
		for _, scores := range medians {
			record = append(record, byte(scores[participant]))
		}
		records = append(records, record)
	}
	return standings, records
}
