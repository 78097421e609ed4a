package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

// offlineLedger runs ledger export on documents of a network of four labs.
type offlineLedger struct {
	testnetwork.Network
	t                      *testing.T
	directory, genesisPath string
}

func newOfflineLedger(t *testing.T, edits ...func(*genesis.File)) *offlineLedger {
	var file *genesis.File
	edits = append(edits, func(edited *genesis.File) { file = edited })
	l := &offlineLedger{Network: testnetwork.New(4, 4, edits...), t: t, directory: t.TempDir()}
	text, err := file.Encode()
	l.genesisPath = l.writeFile("genesis.toml", text, err)
	return l
}

func (l *offlineLedger) writeFile(name string, data []byte, err error) string {
	if err == nil {
		err = os.WriteFile(filepath.Join(l.directory, name), data, 0o600)
	}
	if err != nil {
		l.t.Fatal(err)
	}
	return filepath.Join(l.directory, name)
}

func (l *offlineLedger) writeDocument(name string, document any) string {
	data, err := json.Marshal(document)
	return l.writeFile(name, data, err)
}

// requireOutput requires that the output or the error of the command contains expected.
func (l *offlineLedger) requireOutput(expected string, arguments ...string) {
	l.t.Helper()
	outputPath := filepath.Join(l.directory, "ledger.csv")
	err := runCommand(append([]string{"ledger", "export", "--genesis", l.genesisPath, "-o", outputPath}, arguments...))
	output, _ := os.ReadFile(outputPath)
	if err != nil {
		output = []byte(err.Error())
	}
	if !strings.Contains(string(output), expected) {
		l.t.Errorf("%v gave %q, expected %q", arguments, output, expected)
	}
}

func TestOfflineLedgerCountsOnlyCertifiedRounds(t *testing.T) {
	network := newOfflineLedger(t)
	writeDocument := network.writeDocument
	accept := certificate.Value{Kind: certificate.Accept, PayloadHash: signing.Hash{1}}
	var documents []certificate.RoundDocument
	for round := uint64(1); round <= 3; round++ {
		table := certificate.Table{accept, {Kind: certificate.Rejected}, {}, accept}
		decision := certificate.RoundContext{Config: network.Config, Round: round}.NewDecision(table, "", signing.Hash{})
		decision.Certificate = network.Certify(decision.Statement.Message())
		statement := certificate.ModelStatement{NetworkID: network.Config.NetworkID, Round: round, DecisionDigest: decision.Statement.Digest()}
		statement.Standings = certificate.NewStandings([]certificate.Standing{{Participant: 3, Reputation: 1, Harm: uint8(50 * round)}})
		model := certificate.Model{Statement: statement, Certificate: network.Certify(statement.Message())}
		documents = append(documents, certificate.NewRoundDocument(network.Config, nil, decision, &model))
	}
	pending := network.writeRound("pending.json", network.decideRound(network.Config, 4, ""), signing.Hash{}, signing.Hash{})
	first, third, later := writeDocument("1.json", documents[0]), writeDocument("3.json", documents[2]), writeDocument("later.json", documents[1:])
	documents[0].Decisions[1] = certificate.NewDecisionEntry(1, accept)
	forged := writeDocument("forged.json", documents[0])

	for _, test := range []struct {
		paths    []string
		expected string
	}{
		{[]string{later, first, first}, fmt.Sprintf("0,lab-0,%s,3,3,0\n1,lab-1,%s,3,0,0\n", network.Keys[0].Public(), network.Keys[1].Public())},
		{[]string{later, first, pending}, fmt.Sprintf("3,lab-3,%s,3,2,0\n", network.Keys[3].Public())},
		{[]string{later, first, pending, "--last-round=4"}, "the credit of round 4 needs a document that was saved after its model was certified"},
		{[]string{first, third}, "no document covers round 2"},
		{[]string{forged, later}, "forged.json is invalid"},
	} {
		network.requireOutput(test.expected, append(test.paths, "--totals")...)
	}
}

// decideRound returns a certified decision that accepts all labs.
func (l *offlineLedger) decideRound(config *genesis.Config, round uint64, amendment string) certificate.Decision {
	accept := certificate.Value{Kind: certificate.Accept, PayloadHash: signing.Hash{1}}
	table := certificate.Table{accept, accept, accept, accept}
	decision := certificate.RoundContext{Config: config, Round: round}.NewDecision(table, amendment, signing.Hash{})
	decision.Certificate = l.Certify(decision.Statement.Message())
	return decision
}

// writeRound leaves the model uncertified if modelHash is zero.
func (l *offlineLedger) writeRound(name string, decision certificate.Decision, modelHash, aggregateRoot signing.Hash, transitions ...certificate.Transition) string {
	var model *certificate.Model
	if !modelHash.IsZero() {
		statement := certificate.ModelStatement{
			NetworkID: l.Config.NetworkID, Round: decision.Statement.Round, DecisionDigest: decision.Statement.Digest(), ModelHash: modelHash, AggregateRoot: aggregateRoot,
		}
		model = &certificate.Model{Statement: statement, Certificate: l.Certify(statement.Message())}
	}
	return l.writeDocument(name, certificate.NewRoundDocument(l.Config, transitions, decision, model))
}

func TestOfflineLedgerReportsRollbacksToFormatVersion1(t *testing.T) {
	l := newOfflineLedger(t, func(file *genesis.File) { file.Model.InitialFormat, file.Model.InitialHash = 1, signing.Hash{1} })
	agreed := l.decideRound(l.Config, 3, fmt.Sprintf("[rollback]\nround = 0\nmodel_hash = %q\n", l.Config.Model.InitialHash))
	second := l.writeRound("second.json", l.decideRound(l.Config, 2, ""), signing.Hash{2}, signing.Hash{9})
	restored, skipped := l.writeRound("restored.json", agreed, signing.Hash{3}, signing.Hash{}), l.writeRound("skipped.json", agreed, signing.Hash{2}, signing.Hash{})
	pending := l.writeRound("pending.json", agreed, signing.Hash{}, signing.Hash{})
	later := l.writeRound("later.json", l.decideRound(agreed.NextConfig(l.Config), 4, ""), signing.Hash{4}, signing.Hash{9}, agreed.Transition())

	const undone, kept = ",true,true,false,1,,0\n", ",true,false,false,1,,0\n"
	l.requireOutput(undone, second, restored, "--details", "--first-round=2", "--last-round=2")
	l.requireOutput(kept, second, skipped, "--details", "--first-round=2", "--last-round=2")
	l.requireOutput(kept, second, pending, "--details", "--first-round=2", "--last-round=2")
	l.requireOutput("needs a document of round 2", restored, "--details", "--first-round=3")
	l.requireOutput(kept, later, "--details", "--first-round=4")
}

func TestOfflineLedgerReportsOnlyCertifiedRollbacks(t *testing.T) {
	l, target := newOfflineLedger(t), signing.Hash{1}
	decide, writeRound := l.decideRound, l.writeRound
	trained, agreed := decide(l.Config, 2, ""), decide(l.Config, 3, fmt.Sprintf("[rollback]\nround = 1\nmodel_hash = %q\n", target))
	next := agreed.NextConfig(l.Config)
	second := writeRound("second.json", trained, signing.Hash{2}, signing.Hash{9})
	restored, skipped := writeRound("restored.json", agreed, target, signing.Hash{}), writeRound("skipped.json", agreed, signing.Hash{2}, signing.Hash{})
	pending := writeRound("pending.json", agreed, signing.Hash{}, signing.Hash{})
	// The second transition has no amendment, which the format allows.
	later := writeRound("later.json", decide(next, 5, ""), signing.Hash{5}, signing.Hash{9}, agreed.Transition(), decide(next, 4, "").Transition())

	const undone, kept = ",true,true,false,1,,0\n", ",true,false,false,1,,0\n"
	for _, test := range []struct {
		paths    []string
		expected string
	}{
		{[]string{restored}, undone},
		{[]string{restored, pending, later}, undone},
		{[]string{pending}, kept},
		{[]string{skipped}, kept},
		{[]string{skipped, later}, kept},
		{[]string{pending, later}, "needs a document of round 3"},
		{[]string{later}, "needs a document of round 3"},
	} {
		l.requireOutput(test.expected, append(test.paths, second, "--details", "--first-round=2", "--last-round=2")...)
	}
}

func TestZeroPaddedRoundsAreDecimal(t *testing.T) {
	l := newOfflineLedger(t)
	for _, round := range []uint64{8, 10} {
		path := l.writeRound("round.json", l.decideRound(l.Config, round, ""), signing.Hash{2}, signing.Hash{9})
		l.requireOutput(fmt.Sprintf("\n%d,0,lab-0,", round), path, fmt.Sprintf("--first-round=%03d", round), "--last-round", fmt.Sprintf("%04d", round))
	}
}
