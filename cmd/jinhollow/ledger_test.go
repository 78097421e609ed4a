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

func TestOfflineLedgerCountsOnlyCertifiedRounds(t *testing.T) {
	var file *genesis.File
	network, directory := testnetwork.New(4, 4, func(edited *genesis.File) { file = edited }), t.TempDir()
	writeFile := func(name string, data []byte, err error) string {
		if err == nil {
			err = os.WriteFile(filepath.Join(directory, name), data, 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
		return filepath.Join(directory, name)
	}
	writeDocument := func(name string, document any) string {
		data, err := json.Marshal(document)
		return writeFile(name, data, err)
	}
	text, err := file.Encode()
	genesisPath, outputPath := writeFile("genesis.toml", text, err), filepath.Join(directory, "ledger.csv")

	accept := certificate.Value{Kind: certificate.Accept, PayloadHash: signing.Hash{1}}
	var documents []certificate.RoundDocument
	for round := uint64(1); round <= 3; round++ {
		table := certificate.Table{accept, {Kind: certificate.Rejected}, {}, accept}
		decision := certificate.RoundContext{Config: network.Config, Round: round}.NewDecision(table, "", signing.Hash{})
		decision.Certificate = network.Certify(decision.Statement.Message())
		documents = append(documents, certificate.NewRoundDocument(network.Config, nil, decision, nil))
	}
	first, third, later := writeDocument("1.json", documents[0]), writeDocument("3.json", documents[2]), writeDocument("later.json", documents[1:])
	documents[0].Decisions[1] = certificate.NewDecisionEntry(1, accept)
	forged := writeDocument("forged.json", documents[0])

	for _, test := range []struct {
		paths    []string
		expected string
	}{
		{[]string{later, first, first}, fmt.Sprintf("0,lab-0,%s,3,3\n1,lab-1,%s,3,0\n", network.Keys[0].Public(), network.Keys[1].Public())},
		{[]string{first, third}, "no document covers round 2"},
		{[]string{forged, later}, "forged.json is invalid"},
	} {
		err := runCommand(append([]string{"ledger", "export", "--totals", "--genesis", genesisPath, "-o", outputPath}, test.paths...))
		output, _ := os.ReadFile(outputPath)
		if err != nil {
			output = []byte(err.Error())
		}
		if !strings.Contains(string(output), test.expected) {
			t.Errorf("documents %v gave %q, expected %q", test.paths, output, test.expected)
		}
	}
}
