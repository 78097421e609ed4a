package proposals

import (
	"errors"
	"fmt"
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

// CheckAgreed returns an error if change and a proposal that has a quorum may not both take effect. A cancellation is exempt.
func (p *Pool) CheckAgreed(change certificate.Change) error {
	config, agreed := p.getConfig(), p.ListAgreed()
	next, err := config.Preview(change.Amendment)
	var amendment genesis.Amendment
	isSameText := func(other certificate.Change) bool { return other.Amendment == change.Amendment }
	if err != nil || genesis.DecodeTOML([]byte(change.Amendment), &amendment) != nil || slices.ContainsFunc(agreed, isSameText) {
		return nil // Add reports an invalid amendment.
	}
	for _, other := range agreed {
		digest := other.Digest(config.NetworkID)
		otherNext, err := config.Preview(other.Amendment)
		if err != nil || slices.Contains(amendment.Cancel, digest) {
			continue
		}
		if conflict := FindConflict(otherNext, change); conflict != nil {
			return fmt.Errorf("proposal %s has its quorum, and would end this one: it %s; propose this one again once that has taken effect", digest, conflict.Reason)
		}
		// A change that ends all proposals waits for the others.
		if conflict := FindConflict(next, other); conflict != nil && !next.EndsAllProposals() {
			return fmt.Errorf("this proposal could end proposal %s, which has its quorum: it %s; propose it again once that has taken effect", digest, conflict.Reason)
		}
	}
	return nil
}
