package certificate

import (
	"cmp"
	"fmt"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// ModelStatement is what full nodes sign about the model that a round produced.
type ModelStatement struct {
	NetworkID      signing.Hash
	Round          uint64
	DecisionDigest signing.Hash
	// ModelHash covers the weights and the optimizer state.
	ModelHash signing.Hash
	// FragmentHashes is empty for a model of one fragment. It is not signed, because ModelHash commits to it.
	FragmentHashes genesis.FragmentHashes
	// AggregateRoot is the Merkle root of the aggregate, against which a light node verifies each chunk.
	AggregateRoot signing.Hash
	// Standings are those after the round. One without an aggregate or a step keeps those of the previous round.
	Standings Standings
}

// GetFragmentHashes returns the hash of each fragment, also for a model of one.
func (s ModelStatement) GetFragmentHashes() genesis.FragmentHashes {
	return cmp.Or(s.FragmentHashes, genesis.NewFragmentHashes(s.ModelHash))
}

// SetFragmentHashes sets ModelHash and FragmentHashes from the hash of each fragment.
func (s *ModelStatement) SetFragmentHashes(hashes genesis.FragmentHashes) {
	s.ModelHash, s.FragmentHashes = hashes.ModelHash(), hashes.Listed()
}

// Validate checks the fields of a statement of a round under config.
func (s ModelStatement) Validate(config *genesis.Config) error {
	return cmp.Or(s.Standings.validate(config), s.FragmentHashes.CheckListed(s.ModelHash, config.Settings.GetFragmentCount()))
}

func (s ModelStatement) appendFields(message signing.Message) signing.Message {
	return appendUnlessEmpty(message.Uint64(s.Round).Hash(s.DecisionDigest).Hash(s.ModelHash).Hash(s.AggregateRoot), string(s.Standings))
}

func appendUnlessEmpty(message signing.Message, field string) signing.Message {
	if field == "" {
		return message
	}
	return append(message.Uint32(uint32(len(field))), field...)
}

// These flags say which optional fields an encoded Model has. Its first byte is formatVersion plus their sum.
const (
	standingsFlag = 1 << iota
	fragmentHashesFlag
)

// getEncodingVersion returns the first byte of the encoding of a Model.
func (s ModelStatement) getEncodingVersion() uint8 {
	version := uint8(formatVersion)
	if s.Standings != "" {
		version += standingsFlag
	}
	if s.FragmentHashes != "" {
		version += fragmentHashesFlag
	}
	return version
}

// Message returns the signed bytes.
func (s ModelStatement) Message() signing.Message {
	return s.appendFields(signing.NewMessage("model", s.NetworkID))
}

// Model is a certified ModelStatement.
type Model struct {
	Statement   ModelStatement
	Certificate Certificate
}

// Verify checks that m certifies the model of the verified statement decision, under that round's Config.
func (m Model) Verify(config *genesis.Config, decision DecisionStatement) error {
	if m.Statement.NetworkID != decision.NetworkID || m.Statement.Round != decision.Round || m.Statement.DecisionDigest != decision.Digest() {
		return fmt.Errorf("the model statement of round %d does not follow decision %s of round %d", m.Statement.Round, decision.Digest(), decision.Round)
	}
	if err := cmp.Or(m.Statement.Validate(config), m.Certificate.Verify(config, m.Statement.Message())); err != nil {
		return fmt.Errorf("model certificate of round %d: %w", m.Statement.Round, err)
	}
	return nil
}

// Append appends the encoding of m to data.
func (m Model) Append(data []byte) []byte {
	message := m.Statement.appendFields(signing.Message(data).Uint8(m.Statement.getEncodingVersion()).Hash(m.Statement.NetworkID))
	return m.Certificate.Append(appendUnlessEmpty(message, string(m.Statement.FragmentHashes)))
}

// ReadModel decodes what Model.Append wrote.
func ReadModel(reader *wire.Reader) Model {
	var statement ModelStatement
	version := reader.Uint8()
	reader.Fill(statement.NetworkID[:])
	statement.Round = reader.Uint64()
	reader.Fill(statement.DecisionDigest[:])
	reader.Fill(statement.ModelHash[:])
	reader.Fill(statement.AggregateRoot[:])
	if (version-formatVersion)&standingsFlag != 0 {
		statement.Standings = Standings(reader.Bytes(reader.Count(1)))
	}
	if (version-formatVersion)&fragmentHashesFlag != 0 {
		statement.FragmentHashes = genesis.FragmentHashes(reader.Bytes(reader.Count(1)))
	}
	if version != statement.getEncodingVersion() {
		reader.Fail("unsupported format version %d, expected %d", version, statement.getEncodingVersion())
	}
	return Model{Statement: statement, Certificate: ReadCertificate(reader)}
}
