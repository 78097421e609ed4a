package model

import (
	"math"
	"slices"
	"sort"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/weighted"
)

// Each update carries its lab's scores of the other labs' updates of the previous round (probe.go). This file turns them
// into standings, in integers. journal/reputation.md has the measurements behind each constant.
const (
	// reputationRecovery is what a reputation regains per cycle of the fragments.
	reputationRecovery = 8
	// minCutoff keeps a small deficit from costing a whole reputation. maxCutoff is so far above any that its factors are nearly full.
	minCutoff, maxCutoff = unitScore, 1 << 24

	// Harm above maxFreeHarm bounds the reputation, down to minHarmedReputation. With no weight at all, the model would never
	// learn an honest lab's data again, and its scores would not recover.
	maxFreeHarm, minHarmedReputation = 64, 12

	// A score may fall short by a tolerance. It is maxTolerance while the typical lab's is not positive, and the scores are
	// mostly noise, and minTolerance once that is a whole unit.
	minTolerance, maxTolerance = 32, 128
	// Harm recovers by maxRecovery per cycle while the median scores have no shortfall, and by minRecovery once that is a quarter of a unit.
	minRecovery, maxRecovery = 16, 154
	// Harm counts the shortfalls beyond it, each of at most one unit, so that two units reach certificate.MaxPaidHarm.
	scorePerHarm = 2 * unitScore / (certificate.MaxPaidHarm + 1)
)

// Score is a lab's score of one kind, after the median over the labs that measured it. The zero value is absent. Any
// other is 128 + k, and stands for k*|k|/unitScore times the typical magnitude of that round's scores.
type Score uint8

const (
	zeroScore = 128
	unitScore = 256
)

func (s Score) decode() int { return (int(s) - zeroScore) * max(int(s)-zeroScore, zeroScore-int(s)) }

// scoreTable holds the scores of one kind, by participant.
type scoreTable []Score

// scoreBounds holds each member's scores of one kind at three ranks among the labs that measured it. They are absent unless
// those have over a third of the weight. Faulty labs cannot lower high below the honest labs' median, nor raise low above all
// honest scores, or above their median if all labs have measured.
type scoreBounds struct{ low, median, high scoreTable }

func (j *stripeJob) combineScores(kind codec.ScoreKind) scoreBounds {
	scores := scoreBounds{make(scoreTable, len(j.Roster)), make(scoreTable, len(j.Roster)), make(scoreTable, len(j.Roster))}
	var voters []int
	for index, trailer := range j.trailers {
		if !j.IgnoresScores && trailer.HasScores() {
			voters = append(voters, index)
		}
	}
	for participant := range j.Roster {
		var histogram [256]uint32
		var totalWeight int
		for _, index := range voters {
			if score := j.trailers[index].GetScore(participant, kind); score != 0 && int(j.pieces[index].Participant) != participant {
				histogram[score] += uint32(j.weights[index])
				totalWeight += j.weights[index]
			}
		}
		if totalWeight > j.faultyWeight && j.Roster[participant] > 0 {
			selectScore := func(rank int) Score {
				score, _ := findBucket(&histogram, uint32(rank))
				return Score(score)
			}
			scores.low[participant] = selectScore(min(j.faultyWeight, totalWeight-1-j.faultyWeight))
			scores.high[participant] = selectScore((totalWeight + j.faultyWeight) / 2)
			scores.median[participant] = selectScore(max(totalWeight/2, j.faultyWeight))
		}
	}
	return scores
}

// sortPresent returns the decoded scores that are present, and the weight of their labs.
func (t scoreTable) sortPresent(roster Roster) (_ weighted.Values[int], totalWeight int) {
	var values, weights []int
	for participant, score := range t {
		if score != 0 {
			values, weights = append(values, score.decode()), append(weights, roster[participant])
		}
	}
	return weighted.Sort(values, weights), weighted.Sum(weights)
}

// computeFactors returns a factor for each lab's reputation, in units of 1/FullReputation. They are all full while the
// weighted mean score reaches a target that two thirds of the weight reach, so a minority with other data keeps its
// share. Otherwise they fall with each lab's deficit, just enough for the mean to reach the target.
func (t scoreTable) computeFactors(roster Roster) []int {
	var target int
	if sorted, totalWeight := t.sortPresent(roster); totalWeight > 0 {
		target = min(sorted.Select(totalWeight/2)-unitScore/4, sorted.Select(totalWeight/3))
	}
	factors := make([]int, len(t))
	// A lab whose deficit reaches cutoff has the factor 0.
	missesTarget := func(cutoff int) bool {
		var excess int64
		for participant, score := range t {
			factors[participant] = certificate.FullReputation
			if score != 0 {
				deficit := min(max(target-score.decode(), 0), cutoff)
				factors[participant] -= certificate.FullReputation * deficit / cutoff
				excess += int64(roster[participant]*factors[participant]) * int64(score.decode()-target)
			}
		}
		return excess < 0
	}
	missesTarget(max(sort.Search(maxCutoff, func(index int) bool { return missesTarget(index + 1) }), minCutoff))
	return factors
}

// updateStandings sets j.scores, and j.standings to those that follow previous.
func (j *stripeJob) updateStandings(previous certificate.Standings) {
	var bounds [codec.ScoreKindCount]scoreBounds
	for kind := range j.scores {
		bounds[kind] = j.combineScores(codec.ScoreKind(kind))
		j.scores[kind] = bounds[kind].median
	}
	factors, harms := j.scores[codec.Effect].computeFactors(j.Roster), j.computeHarms(bounds)
	for participant := range j.Roster {
		standing := previous.Get(genesis.Participant(participant))
		if harms[participant] < 0 {
			harms[participant] = -j.spreadOverCycle(-harms[participant])
		}
		harm := min(max(int(standing.Harm)+harms[participant], 0), math.MaxUint8)
		factor := certificate.FullReputation - j.spreadOverCycle(certificate.FullReputation-factors[participant])
		reputation := min(int(standing.Reputation)+j.spreadOverCycle(reputationRecovery), certificate.FullReputation) * factor / certificate.FullReputation
		reputation = min(reputation, max(certificate.FullReputation-2*(harm-maxFreeHarm), minHarmedReputation))
		// A reputation of 0 for all accepted updates would leave no mean.
		standing.Reputation = uint8(max(reputation, 1))
		standing.Harm = uint8(harm)
		j.standings = append(j.standings, standing)
	}
}

// spreadOverCycle returns one round's part of a change per cycle. Only an anomaly counts in full in every round, so that honest
// updates of the other fragments do not offset the poison in one. Averaged scores are too persistent for that.
func (r Rules) spreadOverCycle(change int) int {
	fragmentCount := max(r.FragmentCount, 1)
	return (change + fragmentCount - 1) / fragmentCount
}

// findMedian returns the decoded score of the typical lab, or 0.
func (t scoreTable) findMedian(roster Roster) int {
	if sorted, totalWeight := t.sortPresent(roster); totalWeight > 0 {
		return sorted.Select(totalWeight / 2)
	}
	return 0
}

// expectation holds the scores from which each lab's shortfalls follow, and the typical ones.
type expectation struct {
	effects, agreements, responses scoreTable
	typicalEffect, typicalResponse int
}

// computeShortfalls returns 0 for a score that is absent. An update like the typical one should have the typical effect, and an
// unlike one at least none. Every response should be at least 0.
func (e expectation) computeShortfalls(participant int) (effectShortfall, responseShortfall int) {
	if effect, agreement := e.effects[participant], e.agreements[participant]; effect != 0 && agreement != 0 {
		effectShortfall = min(e.typicalEffect, scaleByScore(e.typicalEffect, agreement.decode())) - effect.decode()
	}
	if response := e.responses[participant]; response != 0 {
		responseShortfall = min(e.typicalResponse, 0) - response.decode()
	}
	return effectShortfall, responseShortfall
}

// computeHarms returns the change of each lab's harm, which depends on its own scores and not on how many labs attack. It grows
// by the bounds that favour the lab, so false scores hardly raise it. It recovers by the medians, so they hardly lower it either.
// An anomaly is a change of the harm already. A lab that alone lacks one had no update, and a pause must not recover its credit.
func (j *stripeJob) computeHarms(bounds [codec.ScoreKindCount]scoreBounds) []int {
	effects, agreements, responses := bounds[codec.Effect], bounds[codec.Agreement], bounds[codec.Response]
	favouring := expectation{effects.high, agreements.low, responses.high, effects.low.findMedian(j.Roster), responses.low.findMedian(j.Roster)}
	median := expectation{effects.median, agreements.median, responses.median, effects.median.findMedian(j.Roster), responses.median.findMedian(j.Roster)}
	computeExcess := func(shortfall, typical int) int {
		return shortfall - maxTolerance + scaleByScore(maxTolerance-minTolerance, typical)
	}
	harms, anomalies := make([]int, len(j.Roster)), bounds[codec.Anomaly].low
	hasAnomalies := slices.Max(anomalies) != 0
	for participant := range harms {
		effectShortfall, responseShortfall := favouring.computeShortfalls(participant)
		excess := min(max(computeExcess(effectShortfall, favouring.typicalEffect), computeExcess(responseShortfall, favouring.typicalResponse)), unitScore)
		if excess > 0 {
			excess = j.spreadOverCycle(excess)
		} else {
			effectShortfall, responseShortfall = median.computeShortfalls(participant)
			excess = min(2*max(effectShortfall, responseShortfall, 0)-maxRecovery, -minRecovery)
		}
		if anomaly := anomalies[participant]; anomaly != 0 {
			excess = max(excess, anomaly.decode())
		} else if hasAnomalies {
			excess = max(excess, 0)
		}
		harms[participant] = excess / scorePerHarm
	}
	return harms
}

// scaleByScore multiplies value by a decoded score that is clamped to the range from 0 to one unit.
func scaleByScore(value, score int) int { return value * min(max(score, 0), unitScore) / unitScore }
