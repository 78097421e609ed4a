package proposals

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

// ListAgreed returns the proposals that have a quorum.
func (p *Pool) ListAgreed() []certificate.Change {
	return p.selectChanges(func(known *proposal) bool { return len(known.signers) >= p.config.Quorum() })
}

// FindConflict returns why later would expire if the change that makes next took effect first, or nil.
func FindConflict(next *genesis.Config, later certificate.Change) *genesis.ConflictError {
	conflict, _ := errors.AsType[*genesis.ConflictError](later.CheckAmendment(next))
	return conflict
}

// CheckAgreed returns an error unless change and the proposals that have a quorum all take effect, with one result, in whichever order
// the rounds agree on them. The open round may have agreed on any of those already, so none can be cancelled.
func (p *Pool) CheckAgreed(change certificate.Change) error {
	config, agreed := p.getConfig(), p.ListAgreed()
	next, err := config.Preview(change.Amendment)
	var amendment genesis.Amendment
	isSameText := func(other certificate.Change) bool { return other.Amendment == change.Amendment }
	if err != nil || genesis.DecodeTOML([]byte(change.Amendment), &amendment) != nil || slices.ContainsFunc(agreed, isSameText) {
		return nil // Add reports an invalid amendment.
	}
	for _, other := range p.selectChanges(func(known *proposal) bool { return known.hadQuorum && len(known.signers) < p.config.Quorum() }) {
		if digest := other.Digest(config.NetworkID); next.EndsAllProposals() && !isSameText(other) && !slices.Contains(amendment.Cancel, digest) {
			return fmt.Errorf("this proposal would end proposal %s, which has lost its quorum by a change of the full nodes; approve or cancel that one first", digest)
		}
	}
	for _, other := range agreed {
		digest := other.Digest(config.NetworkID)
		if slices.Contains(amendment.Cancel, digest) {
			return fmt.Errorf("proposal %s has its quorum, so it can no longer be cancelled; reverse it once it has taken effect", digest)
		}
		if err := CheckIndependent(config, change, other); err != nil {
			return fmt.Errorf("proposal %s has its quorum, and %w; propose this one again once that has taken effect", digest, err)
		}
		if certificate.IsRankedLast(config, next) {
			if err := checkQuorumSurvives(config, other, agreed); err != nil {
				return err
			}
		}
	}
	return checkWeightRemains(config, change, agreed)
}

// checkWeightRemains returns an error if change is invalid after those of agreed that add no weight. Three changes can take the
// weight of all labs, although no two do.
func checkWeightRemains(config *genesis.Config, change certificate.Change, agreed []certificate.Change) error {
	for _, other := range agreed {
		if next, err := config.Preview(other.Amendment); err == nil && next.TotalWeight() <= config.TotalWeight() {
			config = next
		}
	}
	if _, err := config.Preview(change.Amendment); err != nil {
		return fmt.Errorf("the proposals that have their quorum would together make this one invalid: %w", err)
	}
	return nil
}

// CheckIndependent returns an error if one of two proposals can end the other or overwrite a value of it. The subject of its text is other.
// It assumes that other has its quorum first, so that it precedes a change that ranks last.
func CheckIndependent(config *genesis.Config, change, other certificate.Change) error {
	next, err := config.Preview(change.Amendment)
	otherNext, otherErr := config.Preview(other.Amendment)
	if err := cmp.Or(err, otherErr); err != nil {
		return err
	}
	if conflict := FindConflict(otherNext, change); conflict != nil {
		return fmt.Errorf("would end this one: it %s", conflict.Reason)
	}
	if certificate.IsRankedLast(config, next) {
		return nil
	}
	if conflict := FindConflict(next, other); conflict != nil {
		return fmt.Errorf("this one could end it: it %s", conflict.Reason)
	}
	if dependsOnOrder(config, change.Amendment, other.Amendment) {
		return errors.New("gives another value to something that this one sets")
	}
	return nil
}

// checkQuorumSurvives returns an error if change would lose its quorum if another of agreed took effect first.
func checkQuorumSurvives(config *genesis.Config, change certificate.Change, agreed []certificate.Change) error {
	for _, earlier := range agreed {
		next, err := config.Preview(earlier.Amendment)
		if err != nil || change.CheckAmendment(next) != nil {
			continue
		}
		if len(listValidApprovals(config, next, change)) < next.Quorum() {
			return fmt.Errorf("this proposal could end proposal %s, which has its quorum, but loses it if proposal %s takes effect first; propose this one again once both have taken effect",
				change.Digest(config.NetworkID), earlier.Digest(config.NetworkID))
		}
	}
	return nil
}

// dependsOnOrder reports whether two amendments of config can both take effect, and the later one overwrites a value of the earlier one.
// The participant numbers of added members do not count.
func dependsOnOrder(config *genesis.Config, first, second string) bool {
	previewBoth := func(earlier, later string) (final *genesis.Config) {
		if next, err := config.Preview(earlier); err == nil && !next.EndsAllProposals() {
			final, _ = next.Preview(later)
		}
		return final
	}
	forward, backward := previewBoth(first, second), previewBoth(second, first)
	if forward == nil || backward == nil {
		return false
	}
	memberCount := len(config.Members)
	return forward.Settings != backward.Settings || !reflect.DeepEqual(forward.Members[:memberCount], backward.Members[:memberCount]) ||
		forward.RecipeChange != nil && backward.RecipeChange != nil && *forward.RecipeChange != *backward.RecipeChange
}
