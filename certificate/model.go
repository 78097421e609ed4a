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
	// AggregateRoot is the Merkle root of the aggregate, against which a light node verifies each chunk.
	AggregateRoot signing.Hash
	// Standings are those after the round. One without an aggregate or a step keeps those of the previous round.
	Standings Standings
}

func (s ModelStatement) appendFields(message signing.Message) signing.Message {
	message = message.Uint64(s.Round).Hash(s.DecisionDigest).Hash(s.ModelHash).Hash(s.AggregateRoot)
	if s.Standings == "" {
		return message
	}
	return append(message.Uint32(uint32(len(s.Standings))), s.Standings...)
}

// getEncodingVersion returns the first byte of the encoding of a Model.
func (s ModelStatement) getEncodingVersion() uint8 {
	if s.Standings == "" {
		return formatVersion
	}
	return formatVersion + 1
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
	if err := cmp.Or(m.Statement.Standings.validate(config), m.Certificate.Verify(config, m.Statement.Message())); err != nil {
		return fmt.Errorf("model certificate of round %d: %w", m.Statement.Round, err)
	}
	return nil
}

// Append appends the encoding of m to data.
func (m Model) Append(data []byte) []byte {
	return m.Certificate.Append(m.Statement.appendFields(signing.Message(data).Uint8(m.Statement.getEncodingVersion()).Hash(m.Statement.NetworkID)))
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
	if version > formatVersion {
		statement.Standings = Standings(reader.Bytes(reader.Count(1)))
	}
	if version != statement.getEncodingVersion() {
		reader.Fail("unsupported format version %d, expected %d", version, statement.getEncodingVersion())
	}
	return Model{Statement: statement, Certificate: ReadCertificate(reader)}
}
