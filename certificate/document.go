package certificate

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/signing"
)

// The values of DecisionEntry.Outcome.
const (
	OutcomeAccept  = "accept"
	OutcomeExclude = "exclude"
)

// DecisionEntry is the JSON form of one participant's Value.
type DecisionEntry struct {
	Participant genesis.Participant `json:"participant"`
	Outcome     string              `json:"outcome"`
	PayloadHash signing.Hash        `json:"payload_hash,omitzero"`
	Reason      string              `json:"reason,omitempty"`
	IsRepeat    bool                `json:"repeat,omitempty"`
	Report
}

// NewDecisionEntry returns the JSON form of value.
func NewDecisionEntry(participant genesis.Participant, value Value) DecisionEntry {
	if value.Kind == Accept {
		return DecisionEntry{Participant: participant, Outcome: OutcomeAccept, PayloadHash: value.PayloadHash, IsRepeat: value.IsRepeat, Report: value.Report}
	}
	return DecisionEntry{Participant: participant, Outcome: OutcomeExclude, Reason: value.Kind.String()}
}

// Value is the inverse of NewDecisionEntry.
func (e DecisionEntry) Value() (Value, error) {
	value := Value{Kind: Accept, PayloadHash: e.PayloadHash, IsRepeat: e.IsRepeat, Report: e.Report}
	if index := slices.Index(kindNames[:], e.Reason); index >= 0 {
		value = Value{Kind: Kind(index)}
	}
	if NewDecisionEntry(e.Participant, value) != e || e.Report.Validate() != nil {
		return Value{}, fmt.Errorf("the decision about participant %d has an invalid combination of outcome %q, reason %q, payload_hash, repeat, tokens and training_loss", e.Participant, e.Outcome, e.Reason)
	}
	return value, nil
}

// Chain is the part of every document that leads from the genesis file to the Config of its round.
type Chain struct {
	FormatVersion int `json:"format_version"`
	// Transitions are those of all earlier rounds that agreed on a Change, in order.
	Transitions []Transition `json:"transitions,omitempty"`
}

// newChain returns the Chain of a document with the given statement. Its format version is the highest version of any statement.
func newChain(transitions []Transition, statement DecisionStatement) Chain {
	chain := Chain{FormatVersion: statement.Version(), Transitions: transitions}
	for _, transition := range transitions {
		chain.FormatVersion = max(chain.FormatVersion, transition.Statement.Version())
	}
	return chain
}

func (c Chain) follow(genesisConfig *genesis.Config, statement DecisionStatement) (*genesis.Config, error) {
	if expected := newChain(c.Transitions, statement).FormatVersion; c.FormatVersion != expected {
		return nil, fmt.Errorf("format_version is %d, expected %d", c.FormatVersion, expected)
	}
	return FollowTransitions(genesisConfig, c.Transitions)
}

// RoundDocument is the self-contained JSON record of a round. ModelHash,
// AggregateRoot and ModelCertificate are null until the model is certified.
type RoundDocument struct {
	DecisionStatement
	ModelHash     *signing.Hash `json:"model_hash"`
	AggregateRoot *signing.Hash `json:"aggregate_root"`
	// FragmentHashes give ModelHash. A model of one fragment has none.
	FragmentHashes genesis.FragmentHashes `json:"fragment_hashes,omitempty"`
	// Standings are certified with the model.
	Standings Standings `json:"standings,omitempty"`
	// Decisions has one entry per member that is not removed, in ascending order.
	Decisions        []DecisionEntry `json:"decisions"`
	Amendment        string          `json:"amendment,omitempty"`
	Certificate      Certificate     `json:"certificate"`
	ModelCertificate *Certificate    `json:"model_certificate"`
	Chain
}

// NewRoundDocument builds the document of a round. config is that round's
// Config, transitions lead to it, and model may be nil.
func NewRoundDocument(config *genesis.Config, transitions []Transition, decision Decision, model *Model) RoundDocument {
	document := RoundDocument{
		DecisionStatement: decision.Statement, Amendment: decision.Amendment, Certificate: decision.Certificate,
		Chain: newChain(transitions, decision.Statement),
	}
	for index, value := range decision.Table {
		if participant := genesis.Participant(index); config.IsActive(participant) {
			document.Decisions = append(document.Decisions, NewDecisionEntry(participant, value))
		}
	}
	if model != nil {
		document.ModelHash, document.AggregateRoot, document.ModelCertificate = &model.Statement.ModelHash, &model.Statement.AggregateRoot, &model.Certificate
		document.FragmentHashes, document.Standings = model.Statement.FragmentHashes, model.Statement.Standings
	}
	return document
}

// Verify checks every field against the Config of the genesis file.
func (d RoundDocument) Verify(genesisConfig *genesis.Config) error {
	config, err := d.follow(genesisConfig, d.DecisionStatement)
	if err != nil {
		return err
	}
	table, err := buildTable(config, d.Decisions)
	if err != nil {
		return err
	}
	if err := (Decision{Statement: d.DecisionStatement, Table: table, Amendment: d.Amendment, Certificate: d.Certificate}).verifyTable(config); err != nil {
		return err
	}
	if d.ModelHash == nil && d.AggregateRoot == nil && d.FragmentHashes == "" && d.Standings == "" && (d.ModelCertificate == nil || len(d.ModelCertificate.Signatures) == 0) {
		return nil
	}
	if d.ModelHash == nil || d.AggregateRoot == nil || d.ModelCertificate == nil {
		return errors.New("model_hash, aggregate_root and model_certificate must be all null or all set, and fragment_hashes and standings need them")
	}
	statement := ModelStatement{NetworkID: d.NetworkID, Round: d.Round, DecisionDigest: d.Digest(), ModelHash: *d.ModelHash, AggregateRoot: *d.AggregateRoot}
	statement.FragmentHashes, statement.Standings = d.FragmentHashes, d.Standings
	return Model{Statement: statement, Certificate: *d.ModelCertificate}.Verify(config, d.DecisionStatement)
}

func buildTable(config *genesis.Config, entries []DecisionEntry) (Table, error) {
	table := make(Table, len(config.Members))
	for index, member := range config.Members {
		if member.Removed {
			continue
		}
		if len(entries) == 0 || entries[0].Participant != genesis.Participant(index) {
			return nil, fmt.Errorf("decisions lacks the entry of participant %d, or is not in roster order", index)
		}
		var err error
		if table[index], err = entries[0].Value(); err != nil {
			return nil, err
		}
		entries = entries[1:]
	}
	if len(entries) > 0 {
		return nil, fmt.Errorf("decisions has a surplus entry for participant %d", entries[0].Participant)
	}
	return table, nil
}

// OriginDocument is the self-contained JSON record of one participant's decision.
type OriginDocument struct {
	DecisionEntry
	DecisionStatement
	// Proof is the RFC 6962 inclusion proof of the entry in the table.
	Proof       []signing.Hash `json:"proof"`
	Certificate Certificate    `json:"certificate"`
	Chain
}

// NewOriginDocument builds the document of participant, which must be an index of decision.Table.
func NewOriginDocument(transitions []Transition, decision Decision, participant genesis.Participant) OriginDocument {
	return OriginDocument{
		DecisionEntry: NewDecisionEntry(participant, decision.Table[participant]), DecisionStatement: decision.Statement,
		Proof: decision.Table.Prove(participant), Certificate: decision.Certificate, Chain: newChain(transitions, decision.Statement),
	}
}

// Verify checks every field against the Config of the genesis file.
func (d OriginDocument) Verify(genesisConfig *genesis.Config) error {
	config, err := d.follow(genesisConfig, d.DecisionStatement)
	if err != nil {
		return err
	}
	value, err := d.Value()
	if err != nil {
		return err
	}
	if err := d.DecisionStatement.Verify(config, d.Certificate); err != nil {
		return err
	}
	if merkle.VerifyProof(d.TableRoot, value.hashLeaf(d.Participant), int(d.Participant), len(config.Members), d.Proof) != nil {
		return fmt.Errorf("the proof does not link the decision about participant %d to table root %s", d.Participant, d.TableRoot)
	}
	return nil
}

// EvidenceDocument is the self-contained JSON record of an equivocation.
type EvidenceDocument struct {
	Evidence
	Chain
}

// NewEvidenceDocument builds the document of evidence. transitions lead to a Config under which it verifies.
func NewEvidenceDocument(transitions []Transition, evidence Evidence) EvidenceDocument {
	return EvidenceDocument{Evidence: evidence, Chain: newChain(transitions, DecisionStatement{})}
}

// Verify checks every field against the Config of the genesis file.
func (d EvidenceDocument) Verify(genesisConfig *genesis.Config) error {
	config, err := d.follow(genesisConfig, DecisionStatement{})
	if err != nil {
		return err
	}
	return d.Evidence.Verify(config)
}
