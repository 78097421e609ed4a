package model

import (
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model/legacy"
	"github.com/jinhollow/jinhollow/internal/weighted"
)

// minFullStepUpdates keeps one of equal labs from supplying half of a step.
const minFullStepUpdates = 3

// Roster holds the weight of each member, by participant. That of a removed member is 0.
type Roster []int

// NewRoster returns the weights of config's members.
func NewRoster(config *genesis.Config) Roster {
	roster := make(Roster, len(config.Members))
	for participant := range roster {
		roster[participant] = config.Weight(genesis.Participant(participant))
	}
	return roster
}

// countLabs returns the number of members that train.
func (r Roster) countLabs() (count int) {
	for _, weight := range r {
		count += min(weight, 1)
	}
	return count
}

// GetMaxFaultyWeight returns the largest weight that is below a third of totalWeight.
func GetMaxFaultyWeight(totalWeight int) int { return (totalWeight - 1) / 3 }

func (r Roster) getMaxFaultyWeight() int { return GetMaxFaultyWeight(weighted.Sum(r)) }

// getFullStepWeight returns half of the weight, of which more than a third is honest.
func (r Roster) getFullStepWeight() int { return (weighted.Sum(r) + 1) / 2 }

// isFullStep reports whether updateCount accepted updates with a total of acceptedWeight move the model by a whole step.
func (r Roster) isFullStep(updateCount, acceptedWeight int) bool {
	return acceptedWeight >= r.getFullStepWeight() && updateCount >= min(minFullStepUpdates, r.countLabs())
}

// Rules holds what the aggregate takes from a config. It is immutable.
type Rules struct {
	Layout          codec.Layout
	ProtocolVersion int
	Roster          Roster
	// ResultBits is genesis.Settings.ResultBits.
	ResultBits int
	// ScaledStep is genesis.Settings.ScaledStep.
	ScaledStep bool
	// FragmentCount is genesis.Settings.FragmentCount. 0 counts as 1.
	FragmentCount int
	// IgnoresScores is the negation of genesis.AuditSettings.BehaviorChecks.
	IgnoresScores bool
}

// NewRules returns the Rules of a round that config governs.
func NewRules(config *genesis.Config, round uint64, stripeCount int) Rules {
	rules := newRulesWithoutLayout(config)
	rules.Layout = codec.NewConfigLayout(config, round, stripeCount)
	return rules
}

func newRulesWithoutLayout(config *genesis.Config) Rules {
	settings := config.Settings
	return Rules{
		ProtocolVersion: settings.ProtocolVersion, Roster: NewRoster(config), ResultBits: settings.ResultBits,
		ScaledStep: settings.ScaledStep && settings.Has(genesis.RuleWeights), IgnoresScores: !settings.Audit.BehaviorChecks,
		FragmentCount: settings.GetFragmentCount(),
	}
}

// movesModel reports whether the updates take an outer step. Even a scaled one needs an honest lab, which bounds its size.
func (r Rules) movesModel(updateCount, acceptedWeight int) bool {
	if !genesis.RuleClippedMean.AppliesTo(r.ProtocolVersion) {
		return updateCount >= legacy.MinUpdateCount
	}
	return r.Roster.isFullStep(updateCount, acceptedWeight) || (r.ScaledStep && acceptedWeight > r.Roster.getMaxFaultyWeight())
}

// MovesModel reports whether the round that config governs and table decides takes an outer step.
func MovesModel(config *genesis.Config, table certificate.Table) bool {
	return newRulesWithoutLayout(config).movesModel(countEntries(table, certificate.Accept), SumAcceptedWeight(config, table))
}

// SumAcceptedWeight returns the weight of the labs whose updates table accepts.
func SumAcceptedWeight(config *genesis.Config, table certificate.Table) (weight int) {
	for _, participant := range table.Accepted() {
		weight += config.Weight(participant)
	}
	return weight
}

// GetMinWeight returns the least weight of the accepted updates of a round that moves the model.
func GetMinWeight(config *genesis.Config) int {
	rules := newRulesWithoutLayout(config)
	if !config.Settings.Has(genesis.RuleClippedMean) {
		return legacy.MinUpdateCount
	}
	if rules.ScaledStep {
		return rules.Roster.getMaxFaultyWeight() + 1
	}
	return rules.Roster.getFullStepWeight()
}

// GetMinUpdateCount returns the smallest number of accepted updates that can move the model: those of the heaviest labs.
func GetMinUpdateCount(config *genesis.Config) (count int) {
	rules := newRulesWithoutLayout(config)
	ascending := slices.Sorted(slices.Values(rules.Roster))
	for weight := 0; !rules.movesModel(count, weight); count++ {
		weight += ascending[len(ascending)-1-count]
	}
	return count
}

func countEntries(table certificate.Table, kind certificate.Kind) (count int) {
	for _, value := range table {
		if value.Kind == kind {
			count++
		}
	}
	return count
}
