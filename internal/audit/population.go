package audit

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/weighted"
)

// maxPeerCount bounds the updates of the same round with which each update is compared.
const maxPeerCount = 48

// comparison holds the statistics that compare an update with the other labs' updates of its round. Those
// were sealed when it was published.
type comparison struct {
	isCompared bool
	// agreement is the median cosine to the peers, and lowAgreement the cosine that a sixth of their weight is below.
	agreement, lowAgreement float64
	// signal and earlierSignal are those of the innovation against the two sets of references.
	signal, earlierSignal float64
	// isInConflict is set if the update belongs to a group that pulls against all other labs.
	isInConflict bool
}

// getDirection returns how far the update follows the model's recent steps and the other labs, and enlarges the weights.
func (m *measurement) getDirection() float64 {
	return m.momentumCosine + 2*m.agreement - m.weightCosine
}

// population holds one round's peers, and its typical value of each statistic. A typical value is NaN
// if too few labs have published, and every comparison with NaN is false, so the check then passes.
type population struct {
	entryCount    int
	peers         []*entry
	minPeerWeight int
	// An update needs a signal against both sets. Forged updates of one round resemble each other, and a mixture
	// resembles its sources. Few labs make one joint set, and earlierReferences is then empty.
	references, earlierReferences references

	norm, novelty, residual, direction, agreement float64
	weightCosine, oppositeCosine                  float64
	nearestAngle                                  float64
	// isMostlyNonzero reports that the typical update is not zero, and isMostlyDense that its sample is large enough for statistics.
	isMostlyNonzero, isMostlyDense bool
	// hasSignal and hasEarlierSignal report that each set of references can tell training from noise.
	hasSignal, hasEarlierSignal bool
	// isRewindRare reports that no more labs repeat an old source than can be attackers.
	isRewindRare bool
	// hasDirection reports that training has a direction to oppose.
	hasDirection bool
	// hasGrowth reports that training enlarges the weights.
	hasGrowth bool
	// conflictLimit is the agreement below which an update belongs to a group that contradicts all others, or NaN.
	conflictLimit float64
	// hasMirroringGroup reports that the updates that mirror the growth are a large group.
	hasMirroringGroup bool
	// hasOpposedGroup reports that the opposed updates which look like rare data are a large group.
	hasOpposedGroup bool
	// hasNoisyGroup reports that the updates without a signal are a large group.
	hasNoisyGroup bool
	// getChangingSlots is findChangingSlots. It is lazy, because only updates with a low novelty need it.
	getChangingSlots func() []int
}

// ranking picks typical values of the statistics of a round's labs. It counts weight, not labs.
type ranking struct {
	labs []*entry
	// attackerBound is the largest weight that is under a third of the roster's.
	attackerBound int
}

func listWeights(labs []*entry) []int {
	weights := make([]int, len(labs))
	for index, e := range labs {
		weights[index] = e.weight
	}
	return weights
}

func sumWeights(labs []*entry) int { return weighted.Sum(listWeights(labs)) }

// findLowerTypical returns the median of getValue, or a lower value if that is needed for an honest lab to
// reach it. So attackers cannot raise it beyond every honest lab's value, however many of those are absent.
func (r ranking) findLowerTypical(getValue func(*entry) float64) float64 {
	return r.findByRank(max(r.attackerBound, sumWeights(r.labs)/2), getValue)
}

// findByRank returns the largest value that labs with more weight than rank reach, or NaN.
func (r ranking) findByRank(rank int, getValue func(*entry) float64) float64 {
	totalWeight := sumWeights(r.labs)
	if rank >= totalWeight {
		return math.NaN()
	}
	values := make([]float64, len(r.labs))
	for index, e := range r.labs {
		values[index] = getValue(e)
	}
	return weighted.Sort(values, listWeights(r.labs)).Select(totalWeight - 1 - rank)
}

// findUpperTypical is findLowerTypical for a value that attackers must not be able to lower.
func (r ranking) findUpperTypical(getValue func(*entry) float64) float64 {
	return -r.findLowerTypical(func(e *entry) float64 { return -getValue(e) })
}

// exceedsNoise reports whether the labs' signals can tell training from noise.
func (r ranking) exceedsNoise(getSignal func(*entry) float64) bool {
	return r.findLowerTypical(getSignal) >= minTypicalSignal && r.findByRank(r.attackerBound, getSignal) >= minUpperSignal
}

// drawPeers returns up to maxPeerCount of labs in random order, by priority sampling (Duffield, Lund and Thorup): a
// lab is drawn in proportion to its weight, and then stands for at least minWeight. So many light labs cannot fill the sample.
func (r *Round) drawPeers(labs []*entry) (peers []*entry, minWeight int) {
	random, priorities := rand.New(rand.NewPCG(r.sampler.id, r.number)), map[*entry]float64{}
	for _, e := range labs {
		priorities[e] = float64(e.weight) / (1 - random.Float64())
	}
	peers = slices.SortedFunc(slices.Values(labs), func(first, second *entry) int { return cmp.Compare(priorities[second], priorities[first]) })
	if len(peers) <= maxPeerCount {
		return peers, 0
	}
	return peers[:maxPeerCount], int(priorities[peers[maxPeerCount]])
}

func (r *Round) measurePopulation() *population {
	published := ranking{r.listLabs(), r.getAttackerBound()}
	nonzero := ranking{published.selectLabs(func(e *entry) bool { return e.auditStripeSquareSum > 0 }).labs, published.attackerBound}
	labs := ranking{published.selectLabs(func(e *entry) bool { return !e.isZero }).labs, published.attackerBound}
	p := &population{entryCount: len(r.measured)}
	p.isMostlyNonzero = published.findLowerTypical(func(e *entry) float64 { return e.auditStripeSquareSum + float64(e.getFingerprint().Uint64()) }) > 0
	p.isMostlyDense = published.findLowerTypical(func(e *entry) float64 { return float64(e.blockCount) }) >= minSampleBlockCount

	p.peers, p.minPeerWeight = r.drawPeers(labs.labs)
	p.references = r.newReferences(p.peers, p.minPeerWeight)
	p.chooseReferences(r.history)
	parallel.ForEach(len(labs.labs), func(index int) { p.compareEntry(labs.labs[index]) })

	p.norm = nonzero.findUpperTypical(func(e *entry) float64 { return math.Sqrt(e.auditStripeSquareSum) })
	// A lab whose language no other has needs many references to find one that it resembles.
	hasEnoughReferences := len(p.peers) >= 2*minReferenceCount || len(p.references) >= maxPeerCount*3/4
	p.hasSignal = hasEnoughReferences && labs.exceedsNoise(func(e *entry) float64 { return e.signal })
	p.hasEarlierSignal = labs.exceedsNoise(func(e *entry) float64 { return e.earlierSignal })
	p.novelty = labs.findLowerTypical(p.getNovelty)
	p.residual = labs.findLowerTypical(func(e *entry) float64 { return e.residual })
	p.getChangingSlots = sync.OnceValue(func() []int { return labs.findChangingSlots(len(r.weights)) })
	p.direction = labs.findLowerTypical((*entry).getDirection)
	p.agreement = labs.findLowerTypical(func(e *entry) float64 { return e.agreement })
	p.weightCosine = labs.findUpperTypical(func(e *entry) float64 { return e.weightCosine })
	p.oppositeCosine = labs.findLowerTypical(func(e *entry) float64 { return e.opposite.cosine })
	p.nearestAngle = labs.findLowerTypical(func(e *entry) float64 { return toAngle(e.nearest.cosine) })
	p.isRewindRare = labs.findByRank(labs.attackerBound, func(e *entry) float64 { return e.rewound.cosine }) == 0
	isCoherent := p.agreement >= minEarlyAgreement || (p.agreement >= minAgreement && len(r.history.rounds) >= earlyRoundCount)
	// If more labs oppose the others than can be attackers, honest ones do.
	isSplit := labs.findByRank(labs.attackerBound, func(e *entry) float64 { return -e.getDirection() }) > minOpposition
	p.hasDirection = p.direction > minOpposition && isCoherent && !isSplit
	var weightCosineSum float64
	for _, e := range labs.labs {
		weightCosineSum += float64(e.weight) * e.weightCosine
	}
	isGrowing := p.weightCosine < -minGrowth && weightCosineSum/float64(sumWeights(labs.labs)) < minMeanGrowthShare*p.weightCosine
	p.hasGrowth = isGrowing && len(r.history.rounds) >= earlyRoundCount
	p.hasMirroringGroup = labs.isLargeGroup(labs.selectLabs(p.mirrorsGrowth))
	p.detectLargeGroups(labs)
	p.conflictLimit = p.findConflictLimit(labs)
	return p
}

func (p *population) chooseReferences(h history) {
	// The innovations of a history's first round are whole updates, which the regression has removed.
	if min(len(p.references), len(h.innovations)) < 2*minReferenceCount || !h.hasRegressedRound() {
		p.references.fillFrom(h.innovations)
		return
	}
	p.earlierReferences = h.innovations
	// Noise among the references would dilute the signal of honest updates.
	withSignal := slices.DeleteFunc(slices.Clone(p.references), func(peer reference) bool {
		return p.earlierReferences.computeSignal(peer.innovation, peer.participant) < minSignal
	})
	if 2*withSignal.sumWeights() > p.references.sumWeights() {
		p.references = withSignal
	}
}

func toAngle(cosine float64) float64 { return math.Acos(min(max(cosine, -1), 1)) }

// compareEntry sets the comparison of a nonzero update.
func (p *population) compareEntry(e *entry) {
	e.comparison = comparison{isCompared: true, signal: p.references.computeSignal(e.innovation, e.header.Participant)}
	e.earlierSignal = p.earlierReferences.computeSignal(e.innovation, e.header.Participant)
	cosines, weights := make([]float64, 0, maxPeerCount), make([]int, 0, maxPeerCount)
	for _, peer := range p.peers {
		if peer.header.Participant != e.header.Participant {
			cosines, weights = append(cosines, e.sample.computeCosine(peer.sample)), append(weights, max(peer.weight, p.minPeerWeight))
		}
	}
	if sorted, totalWeight := weighted.Sort(cosines, weights), weighted.Sum(weights); totalWeight > 0 {
		e.agreement, e.lowAgreement = sorted.Select(totalWeight/2), sorted.Select(totalWeight/6)
	}
}

func (p *population) getNormRatio(e *entry) float64 {
	return math.Sqrt(e.auditStripeSquareSum) / p.norm
}

// getNovelty returns the share of an update that is not public. A lab with little data or a large batch
// repeats most of its own updates, so those count far less unless the rest is noise.
func (p *population) getNovelty(e *entry) float64 {
	ownDiscount := 10.0
	if e.signal < minSignal && p.needsSignal(e) {
		ownDiscount = 3
	}
	return min(e.residual/e.ownResidual, ownDiscount*e.residual)
}
