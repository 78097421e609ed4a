package genesis

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/jinhollow/jinhollow/signing"
)

// MaxSurvivedChanges is the number of changes that a proposal can survive before RuleFinalExpiry.
const MaxSurvivedChanges = 32

var (
	// ErrUnknownBase reports a proposal whose Config is neither the one in force nor a predecessor.
	ErrUnknownBase = errors.New("unknown base config")
	// ErrApplied reports a proposal whose amendment has taken effect since it was made.
	ErrApplied = errors.New("the amendment has taken effect")
)

// ConflictError says why a change has ended a proposal that was made before it.
type ConflictError struct {
	// Round is the first in which that change was in force.
	Round  uint64
	Reason string
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("the change that took effect in round %d %s", e.Round, e.Reason)
}

// appliedChange is what later proposals need to know of an amendment that has taken effect.
type appliedChange struct {
	baseDigest, textHash signing.Hash
	firstRound           uint64
	// One shared subject ends a proposal. Effects end it once they include all of its own. Before RuleFinalExpiry there are none.
	subjects, effects  []string
	cancelledProposals []signing.Hash
	// previous is the change that has made the Config with baseDigest, or nil.
	previous *appliedChange
	// endsAllProposals is false only under RuleSurvivingProposals.
	endsAllProposals bool
}

// recordChange notes that amendment, with the given text, has made c of previous.
func (c *Config) recordChange(previous *Config, amendment Amendment, text []byte) {
	c.lastChange = &appliedChange{
		baseDigest: previous.Digest, textHash: signing.Sum(text), firstRound: c.FirstRound, previous: previous.lastChange,
		subjects: listSubjects(amendment, previous, c), cancelledProposals: amendment.Cancel,
		endsAllProposals: !c.Settings.Has(RuleSurvivingProposals) || c.Settings.ProtocolVersion != previous.Settings.ProtocolVersion || c.Settings.State == Ended,
	}
	if previous.Settings.Has(RuleFinalExpiry) {
		c.lastChange.effects = listEffects(amendment, previous, c)
	}
}

// listSubjects returns the sorted names of what amendment, which makes next of previous, claims exclusively.
func listSubjects(amendment Amendment, previous, next *Config) (subjects []string) {
	participants := slices.Concat(amendment.Remove, amendment.Demote)
	for _, promotion := range amendment.Promote {
		participants = append(participants, promotion.Participant)
	}
	for _, replacement := range amendment.ReplaceKey {
		participants, subjects = append(participants, replacement.Participant), append(subjects, "key "+replacement.PublicKey.String())
	}
	for _, member := range amendment.Add {
		subjects = append(subjects, "key "+member.PublicKey.String())
	}
	if amendment.Rollback != nil {
		subjects = append(subjects, "a rollback")
	}
	if previous.Settings.Has(RuleFinalExpiry) {
		subjects = append(subjects, listUniqueValues(amendment)...)
	} else {
		subjects, participants = append(subjects, listActions(amendment)...), append(participants, amendment.Unban...)
		for _, edit := range amendment.SetMember {
			participants = append(participants, edit.Participant)
		}
		for key := range amendment.Settings {
			subjects = append(subjects, "setting "+key)
		}
	}
	for _, participant := range participants {
		subjects = append(subjects, fmt.Sprint("participant ", participant))
	}
	// Two removals together can cost more fault tolerance than the approvers of either have accepted.
	if slices.ContainsFunc(previous.FullNodes, func(participant Participant) bool { return !next.IsFull(participant) }) {
		subjects = append(subjects, "the departure of full nodes")
	}
	slices.Sort(subjects)
	return slices.Compact(subjects)
}

// listUniqueValues returns the names and addresses that amendment takes. A proposal that has lost one must not return when it is free again.
func listUniqueValues(amendment Amendment) (values []string) {
	for _, member := range amendment.Add {
		if values = append(values, "name "+normalizeName(member.Name)); member.Full {
			values = append(values, "address "+normalizeAddress(member.Address))
		}
	}
	for _, promotion := range amendment.Promote {
		values = append(values, "address "+normalizeAddress(promotion.Address))
	}
	return values
}

func listActions(amendment Amendment) (actions []string) {
	for _, digest := range amendment.Cancel {
		actions = append(actions, "proposal "+digest.String())
	}
	if amendment.Recipe != nil {
		actions = append(actions, "the recipe")
	}
	return actions
}

// listEffects returns the names of all in which next, which amendment makes of previous, differs from it. A change can thus
// supersede only a proposal that does no more than itself, which confines a delegate to the proposals within its scope.
func listEffects(amendment Amendment, previous, next *Config) []string {
	effects := listActions(amendment)
	addIf := func(condition bool, format string, arguments ...any) {
		if condition {
			effects = append(effects, fmt.Sprintf(format, arguments...))
		}
	}
	addIf(amendment.Rollback != nil, "a rollback")
	addIf(next.Settings.State == Ended, "the end of the run")
	for _, participant := range amendment.Unban {
		effects = append(effects, fmt.Sprint("the ban of participant ", participant))
	}
	for index, before := range previous.Members {
		if after := next.Members[index]; after != before {
			addIf(after.GetWeight() != before.GetWeight(), "the weight of participant %d", index)
			addIf(after.CapacityMbit != before.CapacityMbit, "the capacity of participant %d", index)
			after.Resources = before.Resources
			addIf(after != before, "participant %d", index)
		}
	}
	for _, member := range amendment.Add {
		effects = append(effects, "key "+member.PublicKey.String())
	}
	before, after := reflect.ValueOf(previous.Settings), reflect.ValueOf(next.Settings)
	for index := range before.NumField() {
		key, _, _ := strings.Cut(before.Type().Field(index).Tag.Get("toml"), ",")
		addIf(!before.Field(index).Equal(after.Field(index)), "setting %s", key)
	}
	return effects
}

// EndsAllProposals reports whether the change that has made c leaves no earlier proposal valid.
func (c *Config) EndsAllProposals() bool { return c.lastChange != nil && c.lastChange.endsAllProposals }

// CheckProposal returns nil if amendment, which was proposed under the Config with baseDigest and is identified by
// proposalDigest, may amend c. For another baseDigest than c.Digest, every error is ErrUnknownBase, ErrApplied or a *ConflictError.
func (c *Config) CheckProposal(baseDigest, proposalDigest signing.Hash, amendment string) error {
	if baseDigest == c.Digest {
		_, err := c.Preview(amendment)
		return err
	}
	changes := c.listChangesSince(baseDigest)
	if changes == nil {
		return fmt.Errorf("%w: the change amends config %s, but config %s is in force", ErrUnknownBase, baseDigest, c.Digest)
	}
	subjects, remainingEffects := map[string]bool{}, map[string]bool{}
	next, previewError := c.Preview(amendment)
	if previewError == nil {
		subjects, remainingEffects = newSet(next.lastChange.subjects), newSet(next.lastChange.effects)
	}
	textHash := signing.Sum([]byte(amendment))
	for _, change := range changes {
		if change.textHash == textHash {
			return fmt.Errorf("%w in round %d", ErrApplied, change.firstRound)
		}
		if reason := change.explainConflict(proposalDigest, subjects); reason != "" {
			return &ConflictError{change.firstRound, reason}
		}
		for _, effect := range change.effects {
			if remainingEffects[effect] && len(remainingEffects) == 1 {
				return &ConflictError{change.firstRound, "has superseded it, and also concerns " + effect}
			}
			delete(remainingEffects, effect)
		}
	}
	switch {
	case previewError != nil:
		return &ConflictError{c.FirstRound, "or an earlier one has made it invalid: " + previewError.Error()}
	case len(changes) > MaxSurvivedChanges && !c.Settings.Has(RuleFinalExpiry):
		return &ConflictError{c.FirstRound, fmt.Sprintf("follows the %d that a proposal can survive", MaxSurvivedChanges)}
	}
	return nil
}

func newSet(values []string) map[string]bool {
	set := make(map[string]bool, len(values))
	for _, value := range values {
		set[value] = true
	}
	return set
}

// listChangesSince returns the changes that have made c of the Config with baseDigest, oldest first, or nil if that is no predecessor.
func (c *Config) listChangesSince(baseDigest signing.Hash) (changes []*appliedChange) {
	for change := c.lastChange; change != nil; change = change.previous {
		if changes = append(changes, change); change.baseDigest == baseDigest {
			slices.Reverse(changes)
			return changes
		}
	}
	return nil
}

// explainConflict returns "" if the proposal with digest and subjects survives a.
func (a *appliedChange) explainConflict(digest signing.Hash, subjects map[string]bool) string {
	if a.endsAllProposals {
		return "has ended all proposals, as does a new protocol version, the end of the run, or any change before version 5"
	}
	if slices.Contains(a.cancelledProposals, digest) {
		return "has cancelled it"
	}
	for _, subject := range a.subjects {
		if subjects[subject] {
			return "also concerns " + subject
		}
	}
	return ""
}
