package proposals

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

// maxExpiredCount bounds the expired proposals that a Pool remembers.
const maxExpiredCount = 32

// Expired is a proposal that another change has ended.
type Expired struct {
	certificate.Change
	// Round is the first in which that change was in force.
	Round  uint64
	Reason string
}

// SetConfig keeps the proposals that may amend config, with the approvals of the keys that are still those of full
// nodes. It returns the proposals that have expired.
func (p *Pool) SetConfig(config *genesis.Config) (expired []Expired) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous, earlier := p.config, p.listProposals()
	if previous == config {
		return nil
	}
	p.config, p.proposals, p.sponsorCounts = config, map[signing.Hash]*proposal{}, map[sponsor]int{}
	// If a sponsor's limit ends some, they are those with the fewest approvals.
	slices.SortStableFunc(earlier, func(a, b *proposal) int { return cmp.Compare(len(b.signers), len(a.signers)) })
	for _, known := range earlier {
		change := known.copyChange()
		err := change.CheckAmendment(config)
		if change.Approvals.Signatures = listValidApprovals(previous, config, change); err == nil {
			if err = p.mergeApprovals(change); err != nil {
				err = &genesis.ConflictError{Round: config.FirstRound, Reason: "has left it without a sponsor: " + err.Error()}
			} else {
				p.proposals[change.Digest(config.NetworkID)].hadQuorum = known.hadQuorum || len(known.signers) >= previous.Quorum()
			}
		}
		if entry, isExpired := p.recordExpiry(known.change, err); isExpired {
			expired = append(expired, entry)
		}
	}
	return expired
}

// listValidApprovals returns the approvals of change under previous whose keys are those of full nodes of next.
func listValidApprovals(previous, next *genesis.Config, change certificate.Change) []certificate.Signature {
	return slices.DeleteFunc(slices.Clone(change.Approvals.Signatures), func(approval certificate.Signature) bool {
		return !next.IsFull(approval.Signer) || next.Members[approval.Signer].PublicKey != previous.Members[approval.Signer].PublicKey
	})
}

// recordExpiry does nothing unless cause is a genesis.ConflictError. It requires p.mutex.
func (p *Pool) recordExpiry(change certificate.Change, cause error) (_ Expired, isExpired bool) {
	conflict, isExpired := errors.AsType[*genesis.ConflictError](cause)
	if !isExpired {
		return Expired{}, false
	}
	entry := Expired{change, conflict.Round, conflict.Error()}
	if p.expired[change.Digest(p.config.NetworkID)] = entry; len(p.expired) > maxExpiredCount {
		delete(p.expired, p.listExpired()[0].Digest(p.config.NetworkID))
	}
	return entry, true
}

// ListExpired returns the proposals that have expired most recently, oldest first.
func (p *Pool) ListExpired() []Expired {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.listExpired()
}

// listExpired requires p.mutex. Among those of one round, the ones with the fewest approvals come first, so that a
// faulty node cannot displace the others.
func (p *Pool) listExpired() []Expired {
	return slices.SortedFunc(maps.Values(p.expired), func(a, b Expired) int {
		return cmp.Or(cmp.Compare(a.Round, b.Round), cmp.Compare(len(a.Approvals.Signatures), len(b.Approvals.Signatures)),
			cmp.Compare(a.Amendment, b.Amendment), slices.Compare(a.ConfigDigest[:], b.ConfigDigest[:]))
	})
}
