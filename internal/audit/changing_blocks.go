package audit

import (
	"cmp"
	"math"
	"slices"
)

// If most of a model is a vocabulary, most blocks are rows of absent tokens, whose update repeats in every round. The novelty
// of a whole sample then depends on how many tokens a lab has seen, so that of a lab with few steps is as low as a replay's.
// The two differ in where they are new: training changes the blocks that the other labs change, and noise changes all alike.
const (
	// changingBlockCount is the number of sampled blocks, those with the largest typical innovation, that count as changing.
	changingBlockCount = 8
	// minConcentration is the lower bound of the concentration of measureChangingBlocks for training. Noise has about 1.
	minConcentration = 4
	// maxRepetitiveResidual is the typical residual from which on no typical update can reach minConcentration.
	maxRepetitiveResidual = 1.0 / minConcentration
)

// computeResidualEnergy returns the squared norm of one block of the innovation, as a share of the whole sample's.
func (e *entry) computeResidualEnergy(slot int) float64 {
	block := e.innovation[slot]
	block.weight = block.scale
	return float64(block.computeEnergy())
}

// findChangingSlots returns the slots of the changing blocks.
func (r ranking) findChangingSlots(slotCount int) []int {
	slots, energies := make([]int, slotCount), make([]float64, slotCount)
	for slot := range slots {
		slots[slot], energies[slot] = slot, r.findLowerTypical(func(e *entry) float64 { return e.computeResidualEnergy(slot) })
	}
	slices.SortStableFunc(slots, func(first, second int) int { return cmp.Compare(energies[second], energies[first]) })
	return slots[:min(slotCount, changingBlockCount)]
}

// selectSlots returns a copy of s with only the blocks of slots.
func (s sample) selectSlots(slots []int) sample {
	selected := make(sample, len(s))
	for _, slot := range slots {
		selected[slot] = s[slot]
	}
	return selected
}

// measureChangingBlocks returns the residual of an update's changing blocks as a multiple of that of its sample, and their signal, or zeros.
// The signal is that of a fit of those blocks alone to replaySources. The fit of the whole sample follows the repeating rows,
// and so adds its sources' training to a replay's innovation.
func (p *population) measureChangingBlocks(e *entry) (concentration, signal float64) {
	slots := slices.DeleteFunc(slices.Clone(p.getChangingSlots()), e.repeatsBlock)
	values := e.sample.selectSlots(slots)
	if values.setWeights() == 0 {
		return 0, 0
	}
	var residualSum, energySum float64
	for _, slot := range slots {
		residualSum += e.computeResidualEnergy(slot)
		energySum += float64(e.sample[slot].computeEnergy())
	}
	fit := regressSample(values, e.replaySources, nil)
	return min(residualSum/energySum, 1) / e.residual, p.references.computeSignal(fit.innovation, e.header.Participant)
}

// trainsChangingBlocks reports whether an update is new where the other labs' mostly repeating updates are, and not by noise.
func (p *population) trainsChangingBlocks(e *entry) bool {
	if !(p.residual < maxRepetitiveResidual) {
		return false
	}
	concentration, signal := p.measureChangingBlocks(e)
	return concentration >= minConcentration && signal >= minUpperSignal
}

// repeatsBlock reports whether a sampled block is a multiple of that of one of replaySources. What a rescaled block adds to
// its source is a part of that source's gradient, so it has a signal.
func (e *entry) repeatsBlock(slot int) bool {
	block := &e.sample[slot]
	return slices.ContainsFunc(e.replaySources, func(source sample) bool {
		other := &source[slot]
		normProduct := float32(math.Sqrt(float64(multiplyLevels(block, block) * multiplyLevels(other, other))))
		return other.scale > 0 && multiplyLevels(block, other) > staleRepetition*normProduct
	})
}
