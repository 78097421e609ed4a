package genesis

import (
	"errors"
	"slices"
)

// ProtocolVersion is the newest version of the protocol, and the only one under which this release trains.
const ProtocolVersion = 6

// Rule is a change of the protocol. Its value is the first protocol version that has it.
type Rule int

// These are all differences between the protocol versions. A node keeps the code
// for earlier versions to read stored rounds, to finish the round that the upgrade interrupts, and to finalize the empty
// rounds in which a network votes for its upgrade.
const (
	// RuleStrictText refuses ambiguous TOML, names and addresses, and adds unban and rollback.
	RuleStrictText Rule = 2
	// RuleSeed adds a seed to the decision statement. It determines the ranks and the drawn holders, which replace holder_sampling.
	RuleSeed Rule = 2
	// RuleEscalatingBans makes a first ban short. Before it, every ban lasts ban_rounds.
	RuleEscalatingBans Rule = 2
	// RuleSealing encrypts payloads until the round closes.
	RuleSealing Rule = 2
	// RuleStripeResults derives the stripes from the tensors, and makes each stripe's result one part of the aggregate.
	RuleStripeResults Rule = 2
	// RuleClippedMean replaces the aggregate, the outer step and the checkpoint. Its first step migrates the model's state.
	RuleClippedMean Rule = 2
	// RuleApprovals makes an accept need the approvals of a majority, besides the endorsements.
	RuleApprovals Rule = 2

	// RuleWeights adds weight and capacity_mbit to the roster, scaled_step, and the contributions that end a result.
	// It refuses the settings that have had no effect since version 2.
	RuleWeights Rule = 3
	// RuleUpdateBits adds update_bits, and the step count of an update.
	RuleUpdateBits Rule = 3
	// RuleCapacities orders the fixed ring by capacity. A drawn ring gets exempt nodes, a tighter bound and earlier tickets.
	RuleCapacities Rule = 3
	// RuleLateIsMissing makes a vote count an unaccepted header as missing if at most f deadline events have it.
	RuleLateIsMissing Rule = 3

	// RuleClaims adds a digest of the update's values and a repeat flag to the header. A table accepts each digest once, and a
	// repeat without credit.
	RuleClaims Rule = 4
	// RuleInitialFormat lets a genesis file commit to a model 0 of format version 1.
	RuleInitialFormat Rule = 4

	// RuleStragglerTimeout adds straggler_timeout.
	RuleStragglerTimeout Rule = 5
	// RuleClaimFields gives the claims their own fields in the header. Version 4 packs them into the base model hash.
	RuleClaimFields Rule = 5
	// RuleDeclaredTensors adds the tensor kinds alias and local.
	RuleDeclaredTensors Rule = 5
	// RulePeriodExponent adds the next round's period to the decision statement.
	RulePeriodExponent Rule = 5
	// RuleSurvivingProposals keeps a proposal valid across the changes that it does not conflict with, and adds description and cancel.
	RuleSurvivingProposals Rule = 5
	// RuleFixedUpdateBits refuses a change of update_bits, after which an old update would have new bytes and be paid again.
	RuleFixedUpdateBits Rule = 5
	// RuleStandings adds scores to an update, sketches to a result, and the labs' standings to the model statement.
	RuleStandings Rule = 5
	// RuleFragments adds fragment_count and result_bits.
	RuleFragments Rule = 5
	// RuleAnyHolders makes any f+1 creators enough for a stripe of a fixed ring.
	RuleAnyHolders Rule = 5
	// RuleActivity adds the labs' activity to the decision statement, and min_active_weight. The thresholds of a step follow both.
	RuleActivity Rule = 5
	// RuleRecipeChanges adds recipe to an amendment, and raises its size from ShortAmendmentBytes to MaxAmendmentBytes.
	RuleRecipeChanges Rule = 5
	// RuleSessions lets events carry registrations, and adds the sessions of the next round to the decision.
	RuleSessions Rule = 5

	// RulePeriodRequests lets deadline events request a period exponent, on which the round votes. Before it, the tables give the exponent.
	RulePeriodRequests Rule = 6
	// RuleProvisionalLabs makes the admission of joining labs final only once half of their weight has an accepted update.
	RuleProvisionalLabs Rule = 6
	// RuleFinalExpiry ends a proposal by a conflict in the roster, or once later changes have overwritten all its effects, and never by its age.
	RuleFinalExpiry Rule = 6
	// RuleEndIsLast makes the vote prefer any other change to one that ends all proposals.
	RuleEndIsLast Rule = 6
	// RuleSignHashes adds a piece's sign hash and norm to its signature, and marks the untouched blocks there. It also replaces the arithmetic of the standings.
	RuleSignHashes Rule = 6
	// RuleExemptSubstitutes moves the exempt nodes of a drawn ring from the end of each order to the depths that mass failures need.
	RuleExemptSubstitutes Rule = 6
)

// AppliesTo reports whether protocolVersion has r.
func (r Rule) AppliesTo(protocolVersion int) bool { return protocolVersion >= int(r) }

// Has reports whether the protocol version of s has rule.
func (s Settings) Has(rule Rule) bool { return rule.AppliesTo(s.ProtocolVersion) }

// FormatVersion returns the version of the layouts of results and checkpoints.
// Later protocol versions keep those of version 2.
func (s Settings) FormatVersion() int { return GetFormatVersion(s.ProtocolVersion) }

// GetFormatVersion returns the Settings.FormatVersion of protocolVersion.
func GetFormatVersion(protocolVersion int) int { return min(protocolVersion, 2) }

// CheckpointFormat returns the format version of the checkpoint of a round in which c is in force. Round 0 has the first Config.
func (c *Config) CheckpointFormat(round uint64) int {
	if round == 0 && c.Model.InitialFormat != 0 {
		return c.Model.InitialFormat
	}
	return c.Settings.FormatVersion()
}

// checkVersionedKeys refuses the keys that c's protocol version lacks. named holds the settings that the text of c names.
func (c *Config) checkVersionedKeys(named Settings) error {
	if c.Settings.StragglerTimeout != 0 && !c.Settings.Has(RuleStragglerTimeout) {
		return errors.New("straggler_timeout needs protocol_version = 5")
	}
	if (c.Settings.FragmentCount != 0 || c.Settings.ResultBits != 0) && !c.Settings.Has(RuleFragments) {
		return errors.New("fragment_count and result_bits need protocol_version = 5")
	}
	if c.Settings.MinActiveWeight != 0 && !c.Settings.Has(RuleActivity) {
		return errors.New("min_active_weight needs protocol_version = 5")
	}
	if !c.Settings.Has(RuleWeights) {
		if slices.ContainsFunc(c.Members, func(member Member) bool { return member.Resources != Resources{} }) {
			return errors.New("weight and capacity_mbit need protocol_version = 3")
		}
		return nil
	}
	if named.HolderSampling || named.Audit.Version1Thresholds != (Version1Thresholds{}) {
		return errors.New("holder_sampling, audit.min_* and audit.max_* have no effect since protocol version 2: remove them")
	}
	return nil
}
