package certificate

import (
	"bytes"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

// Under genesis.RuleClaims, the 32 bytes of Header.BaseModelHash are
//
//	prefix of the base model's hash (15) | repeat flag (1) | ValueDigest (16)
const (
	repeatFlagOffset  = 15
	valueDigestOffset = 16
)

// ValueDigest identifies the values of an update within a round. It is zero if all values are zero.
type ValueDigest [16]byte

// Claims are what a header states about its update. The holders of the update verify them before it is accepted.
type Claims struct {
	ValueDigest ValueDigest
	// IsRepeat states that the same values of this lab were accepted on the same base model before. It waives the credit.
	IsRepeat bool
}

// EncodeWithBase returns the Header.BaseModelHash of an update of the model with baseModelHash, in a round under config.
func (c Claims) EncodeWithBase(config *genesis.Config, baseModelHash signing.Hash) signing.Hash {
	if !config.Settings.Has(genesis.RuleClaims) {
		return baseModelHash
	}
	if baseModelHash[repeatFlagOffset] = 0; c.IsRepeat {
		baseModelHash[repeatFlagOffset] = 1
	}
	copy(baseModelHash[valueDigestOffset:], c.ValueDigest[:])
	return baseModelHash
}

// Claims returns the claims of h, whose round has config. They are zero before genesis.RuleClaims.
func (h Header) Claims(config *genesis.Config) Claims {
	if !config.Settings.Has(genesis.RuleClaims) {
		return Claims{}
	}
	return Claims{h.ValueDigest(), h.BaseModelHash[repeatFlagOffset] == 1}
}

// ValueDigest returns that of the Claims of h, whose round has genesis.RuleClaims.
func (h Header) ValueDigest() ValueDigest { return ValueDigest(h.BaseModelHash[valueDigestOffset:]) }

// HasBaseModel reports whether h, whose round has config, is of an update of the model with modelHash.
func (h Header) HasBaseModel(config *genesis.Config, modelHash signing.Hash) bool {
	return h.BaseModelHash == h.Claims(config).EncodeWithBase(config, modelHash)
}

// ComputePriority returns the value that orders the identical and near-identical updates of a round. The lowest is accepted.
func (c RoundContext) ComputePriority(participant genesis.Participant) signing.Hash {
	return signing.NewMessage("audit-priority", c.Config.NetworkID).Hash(c.Seed).Uint64(c.Round).Uint32(uint32(participant)).Digest()
}

// SetAccepts sets the entries of table for the headers that the vote has accepted. Of those with one nonzero ValueDigest,
// it rejects all but one: two majorities of approvals need not share an honest node.
func (c RoundContext) SetAccepts(table Table, headers []Header) {
	preferred := map[ValueDigest]genesis.Participant{}
	for _, header := range headers {
		participant, claims := header.Participant, header.Claims(c.Config)
		table[participant] = Value{Kind: Accept, PayloadHash: header.PayloadHash, IsRepeat: claims.IsRepeat}
		if claims.ValueDigest == (ValueDigest{}) {
			continue
		}
		if other, isDuplicate := preferred[claims.ValueDigest]; isDuplicate {
			if priority, otherPriority := c.ComputePriority(participant), c.ComputePriority(other); bytes.Compare(otherPriority[:], priority[:]) < 0 {
				participant, other = other, participant
			}
			table[other] = Value{Kind: Rejected}
		}
		preferred[claims.ValueDigest] = participant
	}
}
