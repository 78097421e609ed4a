package proposals

import (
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

// CheckAgreed returns an error if change and a proposal that has a quorum may not both take effect, or overwrite each other. A cancellation is exempt
// unless it ranks last.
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
		otherNext, err := config.Preview(other.Amendment)
		isCancelled := slices.Contains(amendment.Cancel, digest)
		if err == nil && isCancelled && certificate.IsRankedLast(config, next) && !certificate.IsRankedLast(config, otherNext) {
			return fmt.Errorf("proposal %s has its quorum, and would take effect before this one could cancel it; cancel it in a separate proposal first", digest)
		}
		if err != nil || isCancelled {
			continue
		}
		if conflict := FindConflict(otherNext, change); conflict != nil {
			return fmt.Errorf("proposal %s has its quorum, and would end this one: it %s; propose this one again once that has taken effect", digest, conflict.Reason)
		}
		if certificate.IsRankedLast(config, next) {
			if err := checkQuorumSurvives(config, other, agreed); err != nil {
				return err
			}
		} else if conflict := FindConflict(next, other); conflict != nil {
			return fmt.Errorf("this proposal could end proposal %s, which has its quorum: it %s; propose it again once that has taken effect", digest, conflict.Reason)
		}
		if DependsOnOrder(config, change.Amendment, other.Amendment) {
			return fmt.Errorf("proposal %s has its quorum, and gives another value to something that this one sets; propose this one again once that has taken effect", digest)
		}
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

// DependsOnOrder reports whether two amendments of config can both take effect, and the later one overwrites a value of the earlier one.
// The participant numbers of added members do not count.
func DependsOnOrder(config *genesis.Config, first, second string) bool {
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
