package audit

import (
	"cmp"
	"slices"
)

// If most of a model is a vocabulary, most blocks are rows of absent tokens, whose update repeats in every round. The novelty
// of a whole sample then depends on how many tokens a lab has seen, so that of a lab with few steps is as low as a replay's.
// The two differ in where they are new: training changes the blocks that the other labs change, and noise changes all alike.
const (
	// changingBlockCount is the number of sampled blocks, those with the largest typical innovation, that count as changing.
	changingBlockCount = 4
	// minConcentration is the lower bound of computeConcentration for training. Noise has about 1.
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

// computeConcentration returns the residual of an update's changing blocks as a multiple of that of its sample. It is 0 if they are zero.
func (p *population) computeConcentration(e *entry) float64 {
	var residualSum, energySum float64
	for _, slot := range p.getChangingSlots() {
		residualSum += e.computeResidualEnergy(slot)
		energySum += float64(e.sample[slot].computeEnergy())
	}
	if energySum == 0 {
		return 0
	}
	return min(residualSum/energySum, 1) / e.residual
}

// computeChangingSignal returns the signal of the innovation's changing blocks. That of a whole innovation can come from
// the rounding of the repeated rows, which all labs share.
func (p *population) computeChangingSignal(e *entry) float64 {
	changing := make(sample, len(e.innovation))
	for _, slot := range p.getChangingSlots() {
		changing[slot] = e.innovation[slot]
	}
	return p.references.computeSignal(changing, e.header.Participant)
}

// trainsChangingBlocks reports whether an update is new where the other labs' mostly repeating updates are, and not by noise.
func (p *population) trainsChangingBlocks(e *entry) bool {
	return p.residual < maxRepetitiveResidual && p.computeConcentration(e) >= minConcentration && p.computeChangingSignal(e) >= minUpperSignal
}
