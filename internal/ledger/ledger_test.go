package ledger

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"iter"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

func iterateRows(entries []Entry, finalError error) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for _, entry := range entries {
			if !yield(entry, nil) {
				return
			}
		}
		if finalError != nil {
			yield(Entry{}, finalError)
		}
	}
}

func TestOnlyAcceptedUpdatesEarnTheirWeight(t *testing.T) {
	config, totals := testnetwork.New(4, 4, func(file *genesis.File) { file.Members[0].Weight = new(8) }).Config, Totals{}
	accept := certificate.Value{Kind: certificate.Accept, PayloadHash: signing.Hash{1}}
	var entries []Entry
	for _, table := range []certificate.Table{
		{accept, accept, {Kind: certificate.Rejected}, {Kind: certificate.Equivocation}},
		{accept, {Kind: certificate.Missing}, {Kind: certificate.Rejected}, {Kind: certificate.Banned}},
	} {
		entries = append(entries, ListEntries(config, certificate.NewRoundDocument(config, nil, certificate.Decision{Table: table}, nil))...)
	}
	for _, entry := range entries {
		totals.Add(entry)
	}
	if credits := []uint64{totals[0].Credit, totals[1].Credit, totals[2].Credit, totals[3].Credit, totals[3].RoundCount}; !slices.Equal(credits, []uint64{16, 1, 0, 0, 2}) {
		t.Errorf("credits and round count are %v, expected [16 1 0 0 2]", credits)
	}
	for _, rows := range [][]Entry{entries, nil} {
		var encoded bytes.Buffer
		var decoded []Entry
		if err := errors.Join(WriteJSON(&encoded, iterateRows(rows, nil)), json.Unmarshal(encoded.Bytes(), &decoded)); err != nil || !slices.Equal(decoded, rows) {
			t.Errorf("JSON %s decoded to %v, %v", &encoded, decoded, err)
		}
	}
}

func TestCSVKeepsNamesAsText(t *testing.T) {
	for name, expected := range map[string]string{
		"Zürich lab": "Zürich lab", `a,"b"`: `a,"b"`, "=1+1": "'=1+1", "+1": "'+1", "-1": "'-1", "@SUM(A1)": "'@SUM(A1)",
		" =1": "' =1", "＝1": "'＝1", "a;=1": "a;'=1", "a\n=1": "a\n'=1", "\t=1": "'\t'=1",
	} {
		var encoded bytes.Buffer
		if err := WriteCSV(&encoded, iterateRows([]Entry{{Name: name}}, nil)); err != nil {
			t.Fatal(err)
		}
		if rows, err := csv.NewReader(&encoded).ReadAll(); err != nil || len(rows) != 2 || rows[1][2] != expected {
			t.Errorf("name %q gave rows %q and error %v, expected the cell %q", name, rows, err, expected)
		}
	}
}

func TestWritersReportTheSourceError(t *testing.T) {
	expected := errors.New("connection lost")
	if csvError, jsonError := WriteCSV(new(bytes.Buffer), iterateRows(nil, expected)), WriteJSON(new(bytes.Buffer), iterateRows(nil, expected)); csvError != expected || jsonError != expected {
		t.Errorf("errors are %v and %v, expected %v", csvError, jsonError, expected)
	}
}
