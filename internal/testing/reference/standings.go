package reference

import (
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

// computeStandings returns the standings that one stripe gives, and the last six bytes of each member's record.
func (m *Model) computeStandings(round Round, stripe int) (standings []Standing, records [][]byte) {
	effectBytes, agreementBytes := round.combineScores(stripe, 0, getMedianRank), round.combineScores(stripe, 1, getMedianRank)
	responseBytes, effects := round.combineScores(stripe, 2, getMedianRank), decodeScores(effectBytes)
	highEffects, responses := decodeScores(round.combineScores(stripe, 0, getHighRank)), decodeScores(round.combineScores(stripe, 2, getHighRank))
	agreements := decodeScores(round.combineScores(stripe, 1, getLowRank))
	anomalyBytes, anomalies := round.combineScores(stripe, 3, getMedianRank), decodeScores(round.combineScores(stripe, 3, getLowRank))
	median := findMedian(decodeScores(round.combineScores(stripe, 0, getLowRank)), round.Weights)
	medianResponse := findMedian(decodeScores(round.combineScores(stripe, 2, getLowRank)), round.Weights)
	var target int64
	computeTolerance := func(median int64) int64 { return 128 - 96*min(max(median, 0), 256)/256 }
	if sorted := repeatByWeight(effects, round.Weights); len(sorted) > 0 {
		target = min(sorted[len(sorted)/2]-64, sorted[len(sorted)/3])
	}
	computeFactor := func(effect, cutoff int64) int64 { return 255 - 255*min(max(target-effect, 0), cutoff)/cutoff }
	cutoff := int64(max(256, sort.Search(1<<24, func(index int) bool {
		var sum int64
		for participant, effect := range effects {
			sum += int64(round.Weights[participant]) * computeFactor(effect, int64(index+1)) * (effect - target)
		}
		return sum < 0
	})))
	medianAgreements, medianResponses := decodeScores(agreementBytes), decodeScores(responseBytes)
	for participant := range round.Weights {
		standing := m.GetStanding(participant)
		effect, hasEffect := effects[participant]
		var shortfall, responseShortfall int64
		if agreement, hasAgreement := agreements[participant]; hasEffect && hasAgreement {
			shortfall = min(median, median*min(max(agreement, 0), 256)/256) - highEffects[participant]
		}
		if response, hasResponse := responses[participant]; hasResponse {
			responseShortfall = min(medianResponse, 0) - response
		}
		excess := max(shortfall-computeTolerance(median), responseShortfall-computeTolerance(medianResponse))
		if excess = min(excess, 256); excess <= 0 {
			var medianShortfall int64
			if agreement, hasAgreement := medianAgreements[participant]; hasEffect && hasAgreement {
				typical := findMedian(effects, round.Weights)
				medianShortfall = max(min(typical, typical*min(max(agreement, 0), 256)/256)-effect, 0)
			}
			if response, hasResponse := medianResponses[participant]; hasResponse {
				medianShortfall = max(medianShortfall, min(findMedian(medianResponses, round.Weights), 0)-response)
			}
			excess = min(2*medianShortfall-154, -16)
		} else {
			excess = int64(divideUp(int(excess), round.Settings.GetFragmentCount()))
		}
		if anomaly, hasAnomaly := anomalies[participant]; hasAnomaly {
			excess = max(excess, anomaly)
		} else if len(anomalies) > 0 {
			excess = max(excess, 0)
		}
		change, fragmentCount := excess/4, round.Settings.GetFragmentCount()
		if change < 0 {
			change = -int64(divideUp(int(-change), fragmentCount))
		}
		standing.Harm = min(max(standing.Harm+change, 0), 255)
		if standing.Reputation = min(standing.Reputation+int64(divideUp(8, fragmentCount)), 255); hasEffect {
			standing.Reputation = max(standing.Reputation*(255-int64(divideUp(255-int(computeFactor(effect, cutoff)), fragmentCount)))/255, 1)
		}
		standing.Reputation = min(standing.Reputation, max(383-2*standing.Harm, 12))
		standings = append(standings, standing)
		scores := []byte{byte(effectBytes[participant]), byte(agreementBytes[participant]), byte(responseBytes[participant]), byte(anomalyBytes[participant])}
		records = append(records, append([]byte{byte(standing.Reputation), byte(standing.Harm)}, scores...))
	}
	return standings, records
}
