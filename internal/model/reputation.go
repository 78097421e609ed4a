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
// into standings, in integers. journal/reputation.md and honest-credit.md have the measurements behind each constant.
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
	// Effects add harm only while the typical one reaches minJudgedEffect.
	minJudgedEffect = unitScore / 2
	// A score of exactAnomaly or more rests on an exact comparison. A lower one counts in full with up to fullAnomalyFragments.
	exactAnomaly, fullAnomalyFragments = 2 * unitScore, 4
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

// scoreBounds holds each member's scores of one kind at four ranks among the labs that measured it. They are absent unless
// those have over a third of the weight. Faulty labs cannot lower high below the honest labs' median, nor median below all honest
// scores. They cannot raise low or lowMedian above all honest scores, nor low above their median if all labs have measured.
// The two medians differ only where the scorers have at most twice the faulty weight, as those of a heavy lab do.
type scoreBounds struct{ low, lowMedian, median, high scoreTable }

func (j *stripeJob) combineScores(kind codec.ScoreKind) scoreBounds {
	newTable := func() scoreTable { return make(scoreTable, len(j.Roster)) }
	scores := scoreBounds{newTable(), newTable(), newTable(), newTable()}
	var voters []int
	for index, trailer := range j.trailers {
		if !j.IgnoresScores && trailer.HasScores() {
			voters = append(voters, index)
		}
	}
	for participant := range j.Roster {
		var histogram [256]uint32
		var totalWeight, positiveWeight, maxWeight int
		for _, index := range voters {
			if score := j.trailers[index].GetScore(participant, kind); score != 0 && int(j.pieces[index].Participant) != participant {
				histogram[score] += uint32(j.weights[index])
				totalWeight, maxWeight = totalWeight+j.weights[index], max(maxWeight, j.weights[index])
				if score > zeroScore {
					positiveWeight += j.weights[index]
				}
			}
		}
		if totalWeight > j.faultyWeight && j.Roster[participant] > 0 {
			selectScore := func(rank int) Score {
				score, _ := findBucket(&histogram, uint32(rank))
				return Score(score)
			}
			scores.low[participant] = selectScore(min(j.faultyWeight, totalWeight-1-j.faultyWeight))
			scores.lowMedian[participant] = selectScore(min(totalWeight/2, totalWeight-1-j.faultyWeight))
			highRank := (totalWeight + j.faultyWeight) / 2
			scores.high[participant] = selectScore(highRank)
			// One heavy scorer can be every bound, and its single measurement is often negative by chance. Most of the others can contradict it.
			if maxWeight > highRank && 2*positiveWeight > totalWeight-maxWeight {
				scores.high[participant] = max(scores.high[participant], zeroScore)
			}
			scores.median[participant] = selectScore(max(totalWeight/2, j.faultyWeight))
		}
	}
	return scores
}

// selectScore returns the score that 1/divisor of the weight of the scored labs does not exceed. It is absent if all are.
func (t scoreTable) selectScore(roster Roster, divisor int) Score {
	var scores []Score
	var weights []int
	for participant, score := range t {
		if score != 0 && roster[participant] > 0 {
			scores, weights = append(scores, score), append(weights, roster[participant])
		}
	}
	if len(scores) == 0 {
		return 0
	}
	return weighted.Sort(scores, weights).Select(weighted.Sum(weights) / divisor)
}

// computeFactors returns a factor for each lab's reputation, in units of 1/FullReputation. They are all full while the
// weighted mean effect reaches a target that two thirds of the weight reach, so a minority with other data keeps its
// share. Otherwise they fall with each lab's deficit, just enough for the mean to reach the target.
func (j *stripeJob) computeFactors(effects scoreBounds) []int {
	t, roster := slices.Clone(effects.median), j.Roster
	var target int
	if typical := effects.lowMedian.selectScore(roster, 2); typical != 0 {
		// A lab with over two thirds of the weight has no score. Without it in the mean, the chance deficits of the others would count in full.
		references := slices.Clone(effects.lowMedian)
		for _, piece := range j.pieces {
			if t[piece.Participant] == 0 {
				t[piece.Participant], references[piece.Participant] = typical, typical
			}
		}
		target = min(typical.decode()-unitScore/4, references.selectScore(roster, 3).decode())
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
	factors, harms := j.computeFactors(bounds[codec.Effect]), j.computeHarms(bounds)
	for participant := range j.Roster {
		standing := previous.Get(genesis.Participant(participant))
		harm := min(max(int(standing.Harm)+harms[participant], 0), math.MaxUint8)
		reputation := min(int(standing.Reputation)+j.spreadOverCycle(reputationRecovery), certificate.FullReputation)
		reputation -= j.spreadOverCycle(reputation - reputation*factors[participant]/certificate.FullReputation)
		reputation = min(reputation, max(certificate.FullReputation-2*(harm-maxFreeHarm), minHarmedReputation))
		// A reputation of 0 for all accepted updates would leave no mean.
		standing.Reputation = uint8(max(reputation, 1))
		standing.Harm = uint8(harm)
		j.standings = append(j.standings, standing)
	}
}

// spreadOverCycle returns this round's part of a change per cycle. The parts of the rounds kC to kC+C-1 add up to change exactly.
// The rounds that get the remainder move on by one in each cycle, so that no fragment is always left out.
func (r Rules) spreadOverCycle(change int) int {
	fragmentCount := uint64(max(r.FragmentCount, 1))
	phase := int((r.Round%fragmentCount + r.Round/fragmentCount) % fragmentCount)
	return change*(phase+1)/int(fragmentCount) - change*phase/int(fragmentCount)
}

// findMedian returns the decoded score of the typical lab, or 0.
func (t scoreTable) findMedian(roster Roster) int {
	if score := t.selectScore(roster, 2); score != 0 {
		return score.decode()
	}
	return 0
}

// computeShortfall returns how far a member's score is below 0, or below typical if that is lower. An absent score has none.
func (t scoreTable) computeShortfall(participant, typical int) int {
	if t[participant] == 0 {
		return 0
	}
	return min(typical, 0) - t[participant].decode()
}

// computeHarms returns the change of each lab's harm, which depends on its own scores and not on how many labs attack. It grows
// by the bounds that favour the lab, so false scores hardly raise it. It recovers by the medians, so they hardly lower it either.
// An anomaly is a change of the harm already. A lab that alone lacks one had no update, and a pause must not recover its credit.
func (j *stripeJob) computeHarms(bounds [codec.ScoreKindCount]scoreBounds) []int {
	harms := slices.Repeat([]int{-maxRecovery}, len(j.Roster))
	// A heavy lab has few scorers, so a faulty one can choose its low score. As the typical one, that would excuse every shortfall.
	lightWeights := slices.Clone(j.Roster)
	for participant, weight := range lightWeights {
		if weight > j.faultyWeight {
			lightWeights[participant] = 0
		}
	}
	for _, kind := range []codec.ScoreKind{codec.Effect, codec.Response} {
		scores := bounds[kind]
		lowTypical, medianTypical := scores.low.findMedian(lightWeights), scores.median.findMedian(j.Roster)
		// Honest updates raise other labs' loss for many rounds where most hardly lower it, and where one heavy lab measures it or makes the step.
		if kind == codec.Effect && (lowTypical < minJudgedEffect || slices.Max(j.weights) > j.faultyWeight) {
			continue
		}
		tolerance := maxTolerance - (maxTolerance-minTolerance)*min(max(lowTypical, 0), unitScore)/unitScore
		for participant := range harms {
			excess := min(scores.high.computeShortfall(participant, lowTypical)-tolerance, unitScore)
			if excess <= 0 {
				excess = min(2*scores.median.computeShortfall(participant, medianTypical)-maxRecovery, -minRecovery)
			}
			harms[participant] = max(harms[participant], excess)
		}
	}
	anomalies := bounds[codec.Anomaly].low
	hasAnomalies := slices.Max(anomalies) != 0
	for participant, excess := range harms {
		if anomaly := anomalies[participant]; anomaly != 0 {
			excess = max(excess, j.scaleAnomaly(anomaly.decode()))
		} else if hasAnomalies {
			excess = max(excess, 0)
		}
		harms[participant] = j.spreadOverCycle(excess / scorePerHarm)
	}
	return harms
}

// scaleAnomaly returns an anomaly as a change per cycle. A positive one counts for several rounds of the cycle, so that honest updates of
// the other fragments do not offset the poison in one. If a statistical one counted for all of many, chance ones would outweigh the recovery.
func (r Rules) scaleAnomaly(anomaly int) int {
	fragmentCount := max(r.FragmentCount, 1)
	if anomaly < exactAnomaly {
		fragmentCount = min(fragmentCount, fullAnomalyFragments)
	}
	return max(anomaly, anomaly*fragmentCount)
}
