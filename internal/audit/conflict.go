package audit

import (
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

// Labs that train on wrong labels pull against all others, and so do labs that train on another language.
// The model can learn a second language, whose updates then enlarge the weights as the others' do. It cannot
// learn contradicting labels. This check is narrow because the two differ little: it needs a whole group,
// which is also what it takes to harm the model.
const (
	// A large group has at least the weight of minGroupSize average labs, and minGroupShare of the weight that published.
	minGroupSize  = 3
	minGroupShare = 0.2
	// The typical agreement is at least minMajorityAgreement. Each lab of the group has one below minus a third
	// of that, and the group's median is below minus minConflictShare of it.
	minConflictShare     = 0.7
	minMajorityAgreement = 0.08
	// The group's median cosine to the weights is less than maxGrowthShare of the typical one, which is negative.
	maxGrowthShare = 0.5
	// The model follows a group with nearly a third of the weight, whose updates then enlarge the weights too. Such a group
	// has a median agreement below -minStrongConflict. A minority language under LoRA reaches that with far more growth.
	minStrongConflict    = 0.12
	maxStrongGrowthShare = 1.2
	// On larger transformers, minority languages meet all those bounds at times, with a median signal above maxConflictSignal,
	// or twice that while the majority still agrees. Label flippers there do too, but cost no loss (journal/weights.md).
	maxConflictSignal = 10
	// A block that only one side trains has a median scale of over 100 times the other side's. Label flippers reach about 2.
	minExclusiveScaleRatio = 8
	// The conflict ends as soon as the group is excluded. So its labs stay excluded while their updates shrink
	// the weights, for at most maxExclusionRounds.
	maxExclusionRounds = 48
	// It takes minExclusionRounds for the model to recover that far.
	minExclusionRounds = 3
	// Once the model has recovered, the group is accepted again until the conflict shows. So each further exclusion within
	// repetitionRounds of a conflict lasts exclusionFactor times as long.
	exclusionFactor  = 4
	repetitionRounds = 2 * maxExclusionRounds
	// Labs that bring a new language to a running network conflict with it for up to newLabRounds.
	newLabRounds = 24
)

// exclusion is a sequence of a lab's rounds without an accepted update that began with a conflict.
type exclusion struct {
	// conflictRound is the last round in which the lab was refused as an outlier. It is excluded for at least minRounds after that.
	conflictRound, minRounds uint64
	// isActive reports that no update has been accepted since.
	isActive bool
}

// addConflict returns a lab's exclusion after a conflict in round. x is its last one, or zero.
func (x exclusion) addConflict(round uint64) exclusion {
	switch {
	case x.minRounds == 0 || round-x.conflictRound > repetitionRounds:
		x.minRounds = minExclusionRounds
	case !x.isActive:
		x.minRounds = min(exclusionFactor*x.minRounds, maxExclusionRounds)
	}
	return exclusion{conflictRound: round, minRounds: x.minRounds, isActive: true}
}

func (p *population) disagrees(e *entry) bool { return e.agreement < -p.agreement/3 && !e.isNewLab }

// agreesWithDissenters is false of labs that each have another language, and true of those with the same wrong labels.
func (p *population) agreesWithDissenters(e *entry) bool {
	dissenters := ranking{labs: p.peers}.selectLabs(func(peer *entry) bool { return peer != e && p.disagrees(peer) })
	// The median is NaN for a lab that disagrees alone.
	return !(dissenters.findUpperTypical(func(peer *entry) float64 { return e.sample.computeCosine(peer.sample) }) < p.agreement/3)
}

// isNewLab reports whether a lab has published in few rounds, and in less than half of those of the history.
func (h history) isNewLab(participant genesis.Participant) bool {
	count := len(h.listNewest(participant, newLabRounds))
	return count < newLabRounds && 2*count < len(h.rounds)
}

func (r ranking) selectLabs(isSelected func(*entry) bool) ranking {
	return ranking{labs: slices.DeleteFunc(slices.Clone(r.labs), func(e *entry) bool { return !isSelected(e) })}
}

func (r ranking) isLargeGroup(group ranking) bool {
	groupWeight, totalWeight := sumWeights(group.labs), sumWeights(r.labs)
	return groupWeight*len(r.labs) >= minGroupSize*totalWeight && float64(groupWeight) >= minGroupShare*float64(totalWeight)
}

// findRelativeScales returns each slot's median scale over the labs of r, as a multiple of the median scale of each lab's sample.
func (r ranking) findRelativeScales(slotCount int) []float64 {
	scales, medianScales := make([]float64, slotCount), map[*entry]float32{}
	for _, e := range r.labs {
		medianScales[e] = e.sample.computeMedianScale()
	}
	for slot := range scales {
		scales[slot] = r.findLowerTypical(func(e *entry) float64 { return float64(e.sample[slot].scale / medianScales[e]) })
	}
	return scales
}

// hasExclusiveBlock reports whether only a nonempty group or only the other peers train some sampled block, such as the
// embedding of a token that one language lacks. Labs with wrong labels have the majority's inputs, and train the same blocks.
func (p *population) hasExclusiveBlock(group ranking) bool {
	slotCount := len(group.labs[0].sample)
	majorityScales := ranking{labs: p.peers}.selectLabs(func(e *entry) bool { return !p.disagrees(e) }).findRelativeScales(slotCount)
	for slot, scale := range group.findRelativeScales(slotCount) {
		if max(scale, majorityScales[slot]) > minExclusiveScaleRatio*min(scale, majorityScales[slot]) {
			return true
		}
	}
	return false
}

// findConflictLimit returns the agreement below which labs belong to a group that contradicts all others, or NaN without such a group.
func (p *population) findConflictLimit(labs ranking) float64 {
	group := labs.selectLabs(func(e *entry) bool { return p.disagrees(e) && p.agreesWithDissenters(e) })
	// Otherwise the others could be mostly attackers.
	isMinority := 2*(sumWeights(labs.labs)-sumWeights(group.labs)) > 3*labs.attackerBound
	agreement := group.findUpperTypical(func(e *entry) float64 { return e.agreement })
	weightCosine := group.findLowerTypical(func(e *entry) float64 { return e.weightCosine })
	isUnlearned := p.agreement >= minMajorityAgreement && weightCosine > maxGrowthShare*p.weightCosine
	isStrong := p.agreement > 0 && agreement < -minStrongConflict &&
		p.weightCosine < -minGrowth && weightCosine > maxStrongGrowthShare*p.weightCosine
	signal := group.findLowerTypical(func(e *entry) float64 { return e.signal })
	isLanguage := signal >= 2*maxConflictSignal || (signal >= maxConflictSignal && p.agreement < minMajorityAgreement)
	switch contradicts := labs.isLargeGroup(group) && isMinority && !isLanguage && agreement < -minConflictShare*p.agreement; {
	case !contradicts || p.hasExclusiveBlock(group):
	case isUnlearned:
		return -p.agreement / 3
	case isStrong:
		// The typical agreement may be near 0 here, where some honest labs disagree a little.
		return -max(p.agreement/3, minStrongConflict/2)
	}
	return math.NaN()
}

func (r *Round) checkConflict(e *entry) *Refusal {
	if !r.config.Settings.Audit.ConflictCheck {
		return nil
	}
	p := r.population
	if e.isInConflict = e.agreement < p.conflictLimit && !e.isNewLab && !r.waivedChecks[ReasonOutlier]; e.isInConflict {
		return &Refusal{Reason: ReasonOutlier, Value: float32(e.agreement), Limit: float32(p.conflictLimit)}
	}
	last, limit := r.history.exclusions[e.header.Participant], maxGrowthShare*p.weightCosine
	if age := r.number - last.conflictRound; last.isActive && age <= maxExclusionRounds && (age <= last.minRounds || e.weightCosine > limit) {
		return &Refusal{Reason: ReasonStillOutlier, Value: float32(e.weightCosine), Limit: float32(limit), OtherRound: last.conflictRound}
	}
	return nil
}
