package certificate

import (
	"cmp"
	"fmt"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// DecisionStatement is what full nodes sign about a round's table.
type DecisionStatement struct {
	NetworkID signing.Hash `json:"network_id"`
	Round     uint64       `json:"round"`
	// PreviousDigest is the digest of the previous round's DecisionStatement, or the network id in round 1.
	PreviousDigest signing.Hash `json:"previous_digest"`
	TableRoot      signing.Hash `json:"table_root"`
	// BansDigest commits to the Bans after this round, so that a joining node needs no earlier table.
	BansDigest signing.Hash `json:"bans_digest"`
	// ConfigDigest and NextConfigDigest identify the Config of this round and
	// of the next. They differ if the round agreed on a Change.
	ConfigDigest     signing.Hash `json:"config_digest"`
	NextConfigDigest signing.Hash `json:"next_config_digest"`
	// NextSeed is the seed of the next round. It is zero in, and only in, a statement of protocol version 1.
	NextSeed signing.Hash `json:"next_seed,omitzero"`
	// SessionsDigest commits to the Sessions of the next round. It is zero before genesis.RuleSessions.
	SessionsDigest signing.Hash `json:"sessions_digest,omitzero"`
	// NextPeriodState is that of the next round. It is present from genesis.RulePeriodExponent on.
	NextPeriodState Optional[PeriodState] `json:"next_period_state,omitzero"`
	// Activity is that of this round, after its table. It is empty before genesis.RuleActivity.
	Activity Activity `json:"activity,omitempty"`
}

// statementDomains is indexed by DecisionStatement.Version.
var statementDomains = [...]string{1: "decision", 2: "decision-v2", 3: "decision-v3"}

// Version returns the version of the layout of s.
func (s DecisionStatement) Version() int {
	switch {
	case s.NextPeriodState.IsPresent:
		return 3
	case !s.NextSeed.IsZero():
		return 2
	}
	return 1
}

// getStatementVersion returns the DecisionStatement.Version of the rounds in which settings are in force.
func getStatementVersion(settings genesis.Settings) int {
	switch {
	case settings.Has(genesis.RulePeriodExponent):
		return 3
	case settings.Has(genesis.RuleSeed):
		return 2
	}
	return 1
}

func (s DecisionStatement) appendFields(message signing.Message) signing.Message {
	message = message.Uint64(s.Round).Hash(s.PreviousDigest).Hash(s.TableRoot).Hash(s.BansDigest).Hash(s.ConfigDigest).Hash(s.NextConfigDigest)
	if s.Version() >= 2 {
		message = message.Hash(s.NextSeed)
	}
	if s.Version() >= 3 {
		message = s.NextPeriodState.Value.appendFields(message.Hash(s.SessionsDigest)).Bytes([]byte(s.Activity))
	}
	return message
}

// Message returns the signed bytes.
func (s DecisionStatement) Message() signing.Message {
	return s.appendFields(signing.NewMessage(statementDomains[s.Version()], s.NetworkID))
}

// Digest identifies the statement, whichever quorum signed it.
func (s DecisionStatement) Digest() signing.Hash { return s.Message().Digest() }

// Verify checks that certificate certifies s under config.
func (s DecisionStatement) Verify(config *genesis.Config, certificate Certificate) error {
	if s.NetworkID != config.NetworkID {
		return fmt.Errorf("the statement is for network %s, expected %s", s.NetworkID, config.NetworkID)
	}
	if s.ConfigDigest != config.Digest || s.Round < config.FirstRound {
		return fmt.Errorf("the statement of round %d names config %s, expected config %s, in force from round %d", s.Round, s.ConfigDigest, config.Digest, config.FirstRound)
	}
	if expected := getStatementVersion(config.Settings); s.Version() != expected || s.SessionsDigest.IsZero() != (expected < 3) {
		return fmt.Errorf("the statement of round %d has the fields of format version %d, expected %d", s.Round, s.Version(), expected)
	}
	if err := cmp.Or(s.NextPeriodState.Value.validate(), s.Activity.validate(config)); err != nil {
		return fmt.Errorf("the statement of round %d: %w", s.Round, err)
	}
	if err := certificate.Verify(config, s.Message()); err != nil {
		return fmt.Errorf("decision certificate of round %d: %w", s.Round, err)
	}
	return nil
}

// Append appends the encoding of s to data.
func (s DecisionStatement) Append(data []byte) []byte {
	return s.appendFields(signing.Message(data).Uint8(uint8(s.Version())).Hash(s.NetworkID))
}

// ReadDecisionStatement decodes what DecisionStatement.Append wrote.
func ReadDecisionStatement(reader *wire.Reader) DecisionStatement {
	var statement DecisionStatement
	version := int(reader.Uint8())
	reader.Fill(statement.NetworkID[:])
	statement.Round = reader.Uint64()
	for _, field := range []*signing.Hash{&statement.PreviousDigest, &statement.TableRoot, &statement.BansDigest, &statement.ConfigDigest, &statement.NextConfigDigest} {
		reader.Fill(field[:])
	}
	if version >= 2 {
		reader.Fill(statement.NextSeed[:])
	}
	if version >= 3 {
		reader.Fill(statement.SessionsDigest[:])
		statement.NextPeriodState = NewOptional(readPeriodState(reader))
		statement.Activity = Activity(reader.Bytes(reader.Count(1)))
	}
	if version != statement.Version() {
		reader.Fail("unsupported format version %d, expected %d", version, statement.Version())
	}
	return statement
}

// Decision is a round's certified table. A node can adopt it without the DAG.
type Decision struct {
	Statement DecisionStatement
	Table     Table
	// Sessions are those of the next round.
	Sessions Sessions
	// Amendment is the text of the Change that the round agreed on, or empty.
	Amendment   string
	Certificate Certificate
}

// Verify checks the certificate, the table, the sessions and the amendment under the Config of the round.
func (d Decision) Verify(config *genesis.Config) error {
	if digest := d.Sessions.Digest(config.NetworkID); d.Statement.Version() >= 3 && digest != d.Statement.SessionsDigest {
		return fmt.Errorf("the sessions have digest %s, but the statement has sessions_digest %s", digest, d.Statement.SessionsDigest)
	}
	return d.verifyTable(config)
}

// verifyTable is Verify for a document, which omits the sessions.
func (d Decision) verifyTable(config *genesis.Config) error {
	if len(d.Table) != len(config.Members) {
		return fmt.Errorf("the table has %d entries, expected %d", len(d.Table), len(config.Members))
	}
	if root := d.Table.Root(); root != d.Statement.TableRoot {
		return fmt.Errorf("the decisions have root %s, but the statement has table_root %s", root, d.Statement.TableRoot)
	}
	_, err := d.Transition().Verify(config)
	return err
}

// NextConfig returns the Config of the round after a verified Decision.
func (d Decision) NextConfig(config *genesis.Config) *genesis.Config {
	return must(amendConfig(config, d.Statement.Round, d.Amendment))
}

// Transition returns the Decision without its table.
func (d Decision) Transition() Transition {
	return Transition{Statement: d.Statement, Amendment: d.Amendment, Certificate: d.Certificate}
}

// Append appends the encoding of d to data.
func (d Decision) Append(data []byte) []byte {
	if data = d.Table.Append(d.Transition().Append(data)); d.Statement.Version() >= 3 {
		return d.Sessions.Append(data)
	}
	return data
}

// ReadDecision decodes what Decision.Append wrote.
func ReadDecision(reader *wire.Reader) Decision {
	transition := ReadTransition(reader)
	decision := Decision{Statement: transition.Statement, Amendment: transition.Amendment, Certificate: transition.Certificate, Table: ReadTable(reader)}
	if decision.Statement.Version() >= 3 {
		decision.Sessions = ReadSessions(reader)
	}
	return decision
}
