package certificate

import "github.com/jinhollow/jinhollow/genesis"

// MinFullStepUpdates keeps one of equal labs from supplying half of a step.
const MinFullStepUpdates = 3

// Thresholds says which accepted updates move the model, from protocol version 2 on.
type Thresholds struct {
	// Weight is that of the active labs, and at least the share min_active_weight of the labs that are not joining.
	Weight int
	// LabCount is the number of members with weight that are not joining.
	LabCount int
	// ScaledStep is genesis.Settings.ScaledStep.
	ScaledStep bool
}

// MaxFaultyWeight returns the largest weight that is below a third of t.Weight.
func (t Thresholds) MaxFaultyWeight() int { return (t.Weight - 1) / 3 }

// FullStepWeight returns half of t.Weight, of which more than a third is honest.
func (t Thresholds) FullStepWeight() int { return (t.Weight + 1) / 2 }

// IsFullStep reports whether updateCount accepted updates with a total of acceptedWeight move the model by a whole step.
func (t Thresholds) IsFullStep(updateCount, acceptedWeight int) bool {
	return acceptedWeight >= t.FullStepWeight() && updateCount >= min(MinFullStepUpdates, t.LabCount)
}

// MovesModel reports whether the updates take an outer step. Even a scaled one needs an honest lab, which bounds its size.
func (t Thresholds) MovesModel(updateCount, acceptedWeight int) bool {
	return t.IsFullStep(updateCount, acceptedWeight) || t.ScaledStep && acceptedWeight > t.MaxFaultyWeight()
}

// Weight returns the weight with which an accepted update of participant enters the aggregate: 0 for a joining lab.
func (a Activity) Weight(config *genesis.Config, participant genesis.Participant) int {
	if a.Get(participant).IsJoining {
		return 0
	}
	return config.Weight(participant)
}

// SumWeight returns the weight in config of the labs with the given state.
func (a Activity) SumWeight(config *genesis.Config, state LabState) (weight int) {
	for participant := range genesis.Participant(len(config.Members)) {
		if a.Get(participant).State() == state {
			weight += config.Weight(participant)
		}
	}
	return weight
}

// Thresholds returns those of a round under config with the activity a.
func (a Activity) Thresholds(config *genesis.Config) Thresholds {
	activeWeight, settings := a.SumWeight(config, Active), config.Settings
	thresholds := Thresholds{
		Weight:     max(activeWeight, settings.ComputeMinActiveWeight(activeWeight+a.SumWeight(config, Inactive))),
		ScaledStep: settings.ScaledStep && settings.Has(genesis.RuleWeights),
	}
	for participant := range genesis.Participant(len(config.Members)) {
		thresholds.LabCount += min(a.Weight(config, participant), 1)
	}
	return thresholds
}

// CountEntries returns the number and the weight of table's entries of the given kind, without those of joining labs.
func (a Activity) CountEntries(config *genesis.Config, table Table, kind Kind) (count, weight int) {
	for index, value := range table {
		if participant := genesis.Participant(index); value.Kind == kind && !a.Get(participant).IsJoining {
			count, weight = count+1, weight+config.Weight(participant)
		}
	}
	return count, weight
}

// MovesModel reports whether the updates that table accepts reach the Thresholds of a round with the activity a.
func (a Activity) MovesModel(config *genesis.Config, table Table) bool {
	return a.Thresholds(config).MovesModel(a.CountEntries(config, table, Accept))
}
