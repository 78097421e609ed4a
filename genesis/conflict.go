package genesis

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/signing"
)

// MaxSurvivedChanges is the number of changes that a proposal can survive.
const MaxSurvivedChanges = 32

var (
	// ErrUnknownBase reports a proposal whose Config is neither the one in force nor a recent predecessor.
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
	subjects             []string
	cancelledProposals   []signing.Hash
	// endsAllProposals is false only under RuleSurvivingProposals.
	endsAllProposals bool
}

// recordChange notes that amendment, with the given text, has made c of previous.
func (c *Config) recordChange(previous *Config, amendment Amendment, text []byte) {
	change := &appliedChange{
		baseDigest: previous.Digest, textHash: signing.Sum(text), firstRound: c.FirstRound,
		subjects: listSubjects(amendment, previous, c), cancelledProposals: amendment.Cancel,
		endsAllProposals: !c.Settings.Has(RuleSurvivingProposals) || c.Settings.ProtocolVersion != previous.Settings.ProtocolVersion || c.Settings.State == Ended,
	}
	// One more change is kept, so that the end of a proposal can be explained.
	earlier := previous.recentChanges[max(len(previous.recentChanges)-MaxSurvivedChanges, 0):]
	c.recentChanges = append(slices.Clone(earlier), change)
}

// listSubjects returns the sorted names of all that amendment, which makes next of previous, concerns. Every valid
// amendment has a subject, and so conflicts with itself: its approvals cannot be replayed.
func listSubjects(amendment Amendment, previous, next *Config) (subjects []string) {
	participants := slices.Concat(amendment.Remove, amendment.Demote, amendment.Unban)
	for _, promotion := range amendment.Promote {
		participants = append(participants, promotion.Participant)
	}
	for _, replacement := range amendment.ReplaceKey {
		participants, subjects = append(participants, replacement.Participant), append(subjects, "key "+replacement.PublicKey.String())
	}
	for _, edit := range amendment.SetMember {
		participants = append(participants, edit.Participant)
	}
	for _, participant := range participants {
		subjects = append(subjects, fmt.Sprint("participant ", participant))
	}
	for _, member := range amendment.Add {
		subjects = append(subjects, "key "+member.PublicKey.String())
	}
	for key := range amendment.Settings {
		subjects = append(subjects, "setting "+key)
	}
	for _, digest := range amendment.Cancel {
		subjects = append(subjects, "proposal "+digest.String())
	}
	if amendment.Rollback != nil {
		subjects = append(subjects, "a rollback")
	}
	if amendment.Recipe != nil {
		subjects = append(subjects, "the recipe")
	}
	// Two removals together can cost more fault tolerance than the approvers of either have accepted.
	if slices.ContainsFunc(previous.FullNodes, func(participant Participant) bool { return !next.IsFull(participant) }) {
		subjects = append(subjects, "the departure of full nodes")
	}
	slices.Sort(subjects)
	return slices.Compact(subjects)
}

// CheckProposal returns nil if amendment, which was proposed under the Config with baseDigest and is identified by
// proposalDigest, may amend c. For another baseDigest than c.Digest, every error is ErrUnknownBase, ErrApplied or a *ConflictError.
func (c *Config) CheckProposal(baseDigest, proposalDigest signing.Hash, amendment string) error {
	if baseDigest == c.Digest {
		_, err := c.Preview(amendment)
		return err
	}
	index := slices.IndexFunc(c.recentChanges, func(change *appliedChange) bool { return change.baseDigest == baseDigest })
	if index < 0 {
		return fmt.Errorf("%w: the change amends config %s, but config %s is in force", ErrUnknownBase, baseDigest, c.Digest)
	}
	var subjects []string
	next, previewError := c.Preview(amendment)
	if previewError == nil {
		subjects = next.recentChanges[len(next.recentChanges)-1].subjects
	}
	textHash := signing.Sum([]byte(amendment))
	for _, change := range c.recentChanges[index:] {
		if change.textHash == textHash {
			return fmt.Errorf("%w in round %d", ErrApplied, change.firstRound)
		}
		if reason := change.explainConflict(proposalDigest, subjects); reason != "" {
			return &ConflictError{change.firstRound, reason}
		}
	}
	switch {
	case previewError != nil:
		return &ConflictError{c.FirstRound, "or an earlier one has made it invalid: " + previewError.Error()}
	case len(c.recentChanges)-index > MaxSurvivedChanges:
		return &ConflictError{c.FirstRound, fmt.Sprintf("follows the %d that a proposal can survive", MaxSurvivedChanges)}
	}
	return nil
}

// explainConflict returns "" if the proposal with digest and subjects survives a.
func (a *appliedChange) explainConflict(digest signing.Hash, subjects []string) string {
	if a.endsAllProposals {
		return "has ended all proposals, as does a new protocol version, the end of the run, or any change before version 5"
	}
	if slices.Contains(a.cancelledProposals, digest) {
		return "has cancelled it"
	}
	for _, subject := range subjects {
		if _, isShared := slices.BinarySearch(a.subjects, subject); isShared {
			return "also concerns " + subject
		}
	}
	return ""
}
