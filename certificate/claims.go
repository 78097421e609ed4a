package certificate

import (
	"bytes"
	"encoding/hex"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// ValueDigest identifies the values of an update within a round. It is zero if all values are zero. Its text form is hex.
type ValueDigest [16]byte

// MarshalText implements encoding.TextMarshaler.
func (d ValueDigest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *ValueDigest) UnmarshalText(text []byte) error {
	return signing.DecodeHex("value_digest", d[:], text)
}

// Claims are what a header states about its update. The holders of the update verify all but the Report before it is accepted.
type Claims struct {
	ValueDigest ValueDigest `json:"value_digest"`
	// IsRepeat states that the same values of this lab were accepted on the same base model before. It waives the credit.
	IsRepeat bool `json:"repeat"`
	Report
}

func (c Claims) appendFields(message signing.Message) signing.Message {
	if message = append(message, c.ValueDigest[:]...); c.IsRepeat {
		return c.appendAfter(message, 1)
	}
	return c.appendAfter(message, 0)
}

func readClaims(reader *wire.Reader) (claims Claims) {
	reader.Fill(claims.ValueDigest[:])
	flag, report := readCodeAndReport(reader)
	if claims.IsRepeat, claims.Report = flag == 1, report; flag > 1 {
		reader.Fail("the repeat flag is %d, expected 0 or 1", flag)
	}
	return claims
}

// Under protocol version 4, the 32 bytes of a legacy header's BaseModelHash are
//
//	prefix of the base model's hash (15) | repeat flag (1) | ValueDigest (16)
const packedRepeatOffset = 15

func (h Header) hasPackedClaims(config *genesis.Config) bool {
	return h.IsLegacy && config.Settings.Has(genesis.RuleClaims) && !config.Settings.Has(genesis.RuleClaimFields)
}

// unpackClaims returns the claims of h, whose round has config.
func (h Header) unpackClaims(config *genesis.Config) Claims {
	if h.hasPackedClaims(config) {
		return Claims{ValueDigest: ValueDigest(h.BaseModelHash[packedRepeatOffset+1:]), IsRepeat: h.BaseModelHash[packedRepeatOffset] == 1}
	}
	return h.Claims
}

// HasBaseModel reports whether h, whose round has config, is of an update of the model with modelHash.
func (h Header) HasBaseModel(config *genesis.Config, modelHash signing.Hash) bool {
	if h.hasPackedClaims(config) {
		return bytes.HasPrefix(h.BaseModelHash[:], modelHash[:packedRepeatOffset]) && h.BaseModelHash[packedRepeatOffset] <= 1
	}
	return h.BaseModelHash == modelHash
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
		participant, claims := header.Participant, header.unpackClaims(c.Config)
		table[participant] = Value{Kind: Accept, PayloadHash: header.PayloadHash, IsRepeat: claims.IsRepeat, Report: claims.Report}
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
