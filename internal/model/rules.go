package model

import (
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model/legacy"
	"github.com/jinhollow/jinhollow/internal/weighted"
)

// Roster holds the weight of each member, by participant. That of a removed or joining member is 0.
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

// Rules holds what the aggregate takes from a config. It is immutable.
type Rules struct {
	Layout          codec.Layout
	ProtocolVersion int
	Roster          Roster
	// Round is the number of the round. Only the standings depend on it.
	Round uint64
	// InactiveWeight is the part of Roster's weight that the thresholds omit.
	InactiveWeight int
	// ResultBits is genesis.Settings.ResultBits.
	ResultBits int
	// ScaledStep is genesis.Settings.ScaledStep.
	ScaledStep bool
	// FragmentCount is genesis.Settings.FragmentCount. 0 counts as 1.
	FragmentCount int
	// IgnoresScores is the negation of genesis.AuditSettings.BehaviorChecks.
	IgnoresScores bool
}

// NewRules returns the Rules of a round that config governs, and in which every lab is active. No size depends on the activity.
func NewRules(config *genesis.Config, round uint64, stripeCount int) Rules {
	rules := newRulesWithoutLayout(config)
	rules.Round, rules.Layout = round, codec.NewConfigLayout(config, round, stripeCount)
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

// WithActivity returns r for a round that config governs, and whose activity after its table is activity.
func (r Rules) WithActivity(config *genesis.Config, activity certificate.Activity) Rules {
	r.Roster = make(Roster, len(config.Members))
	for participant := range r.Roster {
		r.Roster[participant] = activity.Weight(config, genesis.Participant(participant))
	}
	r.InactiveWeight = weighted.Sum(r.Roster) - activity.Thresholds(config).Weight
	return r
}

func (r Rules) getThresholds() certificate.Thresholds {
	return certificate.Thresholds{Weight: weighted.Sum(r.Roster) - r.InactiveWeight, LabCount: r.Roster.countLabs(), ScaledStep: r.ScaledStep}
}

func (r Rules) movesModel(updateCount, acceptedWeight int) bool {
	if !genesis.RuleClippedMean.AppliesTo(r.ProtocolVersion) {
		return updateCount >= legacy.MinUpdateCount
	}
	return r.getThresholds().MovesModel(updateCount, acceptedWeight)
}

// MovesModel reports whether the round that config governs and table decides takes an outer step. activity is that of its statement.
func MovesModel(config *genesis.Config, activity certificate.Activity, table certificate.Table) bool {
	return newRulesWithoutLayout(config).WithActivity(config, activity).movesModel(activity.CountEntries(config, table, certificate.Accept))
}

// GetMinWeight returns the least weight of the accepted updates of a round that moves the model.
func GetMinWeight(config *genesis.Config, activity certificate.Activity) int {
	thresholds := activity.Thresholds(config)
	if !config.Settings.Has(genesis.RuleClippedMean) {
		return legacy.MinUpdateCount
	}
	if thresholds.ScaledStep {
		return thresholds.MaxFaultyWeight() + 1
	}
	return thresholds.FullStepWeight()
}

// GetMinUpdateCount returns the smallest number of accepted updates that can move the model: those of the heaviest labs.
func GetMinUpdateCount(config *genesis.Config, activity certificate.Activity) (count int) {
	rules := newRulesWithoutLayout(config).WithActivity(config, activity)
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
