package certificate

import (
	"fmt"
	"unicode/utf8"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// Change is a proposed genesis.Amendment with the full nodes' approvals so far.
// It applies to the Config with ConfigDigest, and to later ones until a conflicting Change takes effect.
type Change struct {
	ConfigDigest signing.Hash `json:"config_digest"`
	Amendment    string       `json:"amendment"`
	Approvals    Certificate  `json:"approvals"`
}

// Message returns the bytes that an approval signs.
func (c Change) Message(networkID signing.Hash) signing.Message {
	return signing.NewMessage("change", networkID).Hash(c.ConfigDigest).Bytes([]byte(c.Amendment))
}

// Digest identifies the proposal, whoever approved it.
func (c Change) Digest(networkID signing.Hash) signing.Hash { return c.Message(networkID).Digest() }

// Rank orders the approved changes of config, of which a round agrees on the lowest. One that ends all proposals follows the others.
func (c Change) Rank(config *genesis.Config) string {
	digest, class := c.Digest(config.NetworkID), "0"
	if next, err := config.Preview(c.Amendment); err == nil && IsRankedLast(config, next) {
		class = "1"
	}
	return class + string(digest[:])
}

// IsRankedLast reports whether the change that makes next of config follows the other approved changes.
func IsRankedLast(config, next *genesis.Config) bool {
	return config.Settings.Has(genesis.RuleEndIsLast) && next.EndsAllProposals()
}

// CheckAmendment is genesis.Config.CheckProposal for c.
func (c Change) CheckAmendment(config *genesis.Config) error {
	return config.CheckProposal(c.ConfigDigest, c.Digest(config.NetworkID), c.Amendment)
}

// VerifyProposal checks that the amendment applies to config and that the approvals so far are those of its full nodes.
func (c Change) VerifyProposal(config *genesis.Config) error {
	if !utf8.ValidString(c.Amendment) {
		return fmt.Errorf("the amendment %.40q is not UTF-8", c.Amendment)
	}
	if err := c.Approvals.VerifySignatures(config, c.Message(config.NetworkID)); err != nil {
		return fmt.Errorf("approvals: %w", err)
	}
	return c.CheckAmendment(config)
}

// Verify is VerifyProposal, and also requires a quorum of approvals.
func (c Change) Verify(config *genesis.Config) error {
	if count := len(c.Approvals.Signatures); count < config.Quorum() {
		return fmt.Errorf("%d approvals are fewer than the quorum of %d", count, config.Quorum())
	}
	return c.VerifyProposal(config)
}

// Append appends the encoding of c to data.
func (c Change) Append(data []byte) []byte {
	return c.Approvals.Append(signing.Message(data).Uint8(formatVersion).Hash(c.ConfigDigest).Bytes([]byte(c.Amendment)))
}

// ReadChange decodes what Change.Append wrote.
func ReadChange(reader *wire.Reader) Change {
	var change Change
	reader.Version(formatVersion)
	reader.Fill(change.ConfigDigest[:])
	change.Amendment = string(reader.Bytes(reader.Count(1)))
	change.Approvals = ReadCertificate(reader)
	return change
}
