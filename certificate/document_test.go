package certificate_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func encodeJSON(t testing.TB, value any) []byte {
	t.Helper()
	data, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestRoundDocument(t *testing.T) {
	type document = certificate.RoundDocument
	network := testnetwork.New(9, 7)
	for name, test := range map[string]struct {
		edit     func(*document)
		expected string
	}{
		"unchanged":              {func(*document) {}, ""},
		"no model":               {func(d *document) { d.ModelHash, d.AggregateRoot, d.ModelCertificate = nil, nil, nil }, ""},
		"changed payload hash":   {func(d *document) { d.Decisions[0].PayloadHash[0]++ }, "table_root"},
		"changed reason":         {func(d *document) { d.Decisions[1].Reason = "missing" }, "table_root"},
		"accept with a reason":   {func(d *document) { d.Decisions[1].Outcome = "accept" }, "invalid combination"},
		"dropped decision":       {func(d *document) { d.Decisions = d.Decisions[:8] }, "participant 8"},
		"surplus decision":       {func(d *document) { d.Decisions = append(d.Decisions, d.Decisions[0]) }, "surplus"},
		"changed round":          {func(d *document) { d.Round++ }, "is invalid"},
		"one signature short":    {func(d *document) { d.Certificate.Signatures = d.Certificate.Signatures[1:] }, "fewer than the quorum of 5"},
		"repeated signer":        {func(d *document) { d.Certificate.Signatures[1] = d.Certificate.Signatures[0] }, "repeated"},
		"light node as signer":   {func(d *document) { d.Certificate.Signatures[1].Signer = 8 }, "not a full node"},
		"changed model hash":     {func(d *document) { d.ModelHash[0]++ }, "model certificate"},
		"uncertified model hash": {func(d *document) { d.ModelCertificate = nil }, "all null or all set"},
		"uncertified amendment":  {func(d *document) { d.Amendment = "remove = [8]" }, "next_config_digest"},
		"other network":          {func(d *document) { d.NetworkID[0]++ }, "is for network"},
		"future version":         {func(d *document) { d.FormatVersion++ }, "format_version"},
	} {
		t.Run(name, func(t *testing.T) {
			decision, model := certifyRound(network, 3, newTable(9), "")
			document := certificate.NewRoundDocument(network.Config, nil, decision, &model)
			test.edit(&document)
			_, err := certificate.CheckDocuments(network.Config, encodeJSON(t, document))
			expectError(t, err, test.expected)
		})
	}
}

func TestOriginDocumentForEveryTableLength(t *testing.T) {
	for labCount := 4; labCount <= 18; labCount++ {
		network := testnetwork.New(labCount, 4)
		decision, _ := certifyRound(network, 1, newTable(labCount), "")
		for participant := range genesis.Participant(labCount) {
			document := certificate.NewOriginDocument(nil, decision, participant)
			results, err := certificate.CheckDocuments(network.Config, encodeJSON(t, document))
			if err != nil || results[0].Kind != "origin" || len(results[0].UnverifiedFields) > 0 {
				t.Fatalf("participant %d of %d: %+v, %v", participant, labCount, results, err)
			}
			document.Participant = (participant + 5) % genesis.Participant(labCount+6)
			expectError(t, document.Verify(network.Config), "does not link")
		}
	}
}

func TestDocumentFollowsRosterChanges(t *testing.T) {
	network := testnetwork.New(5, 4)
	amendment, err := genesis.Amendment{
		Remove: []genesis.Participant{0},
		Add:    []genesis.Member{{Name: "new", PublicKey: testnetwork.NewKey(5).Public(), Full: true, Address: "localhost:1"}},
	}.Encode()
	expectError(t, err, "")
	changing, _ := certifyRound(network, 2, newTable(5), string(amendment))
	expectError(t, changing.Verify(network.Config), "")

	amended := testnetwork.Network{Config: changing.NextConfig(network.Config), Keys: append(network.Keys, testnetwork.NewKey(5))}
	table := newTable(6)
	table[0] = certificate.Value{}
	decision, model := certifyRound(amended, 3, table, "")
	document := certificate.NewRoundDocument(amended.Config, []certificate.Transition{changing.Transition()}, decision, &model)
	if len(document.Decisions) != 5 || document.Decisions[4].Participant != 5 {
		t.Fatalf("decisions are %+v, expected participants 1 to 5", document.Decisions)
	}
	expectError(t, document.Verify(network.Config), "")

	document.Transitions[0].Amendment += "# edited\n"
	expectError(t, document.Verify(network.Config), "next_config_digest")
	expectError(t, decision.Statement.Verify(network.Config, network.Certify(decision.Statement.Message())), "names config")
	early, _ := certifyRound(amended, 2, table, "")
	expectError(t, early.Verify(amended.Config), "in force from round 3")
}

func TestCheckDocumentsInput(t *testing.T) {
	network := testnetwork.New(4, 4)
	decision, model := certifyRound(network, 1, newTable(4), "")
	text := string(encodeJSON(t, certificate.NewRoundDocument(network.Config, nil, decision, &model)))
	insertField := func(field string) string { return "{" + field + "," + text[1:] }

	annotated := strings.ReplaceAll(insertField(`"loss": 1, "equivocators": [], "note": null`), `"outcome"`, `"name": "x", "outcome"`)
	results, err := certificate.CheckDocuments(network.Config, []byte("\ufeff"+strings.ReplaceAll(annotated, "\n", "\r\n")))
	expectError(t, err, "")
	if expected := []string{"decisions[].name", "equivocators", "loss", "note"}; !slices.Equal(results[0].UnverifiedFields, expected) {
		t.Fatalf("unverified fields are %q, expected %q", results[0].UnverifiedFields, expected)
	}
	for input, expected := range map[string]string{
		insertField(`"round": 9`):      "repeated",
		insertField(`"deciſions": []`): "repeated",
		"[" + text + "," + text + "]":  "",
		"[" + text + ", {}]":           "document 1",
		"[]":                           "list is empty",
		text[:100]:                     "not a round",
		strings.Repeat("[", 40) + strings.Repeat("]", 40):                           "expected a JSON object",
		insertField(`"note": ` + strings.Repeat("[", 40) + strings.Repeat("]", 40)): "nesting",
	} {
		_, err := certificate.CheckDocuments(network.Config, []byte(input))
		expectError(t, err, expected)
	}
}

func FuzzCheckDocuments(f *testing.F) {
	network := testnetwork.New(4, 4)
	decision, model := certifyRound(network, 1, newTable(4), "")
	f.Add(encodeJSON(f, certificate.NewRoundDocument(network.Config, nil, decision, &model)))
	f.Add(encodeJSON(f, certificate.NewOriginDocument(nil, decision, 2)))
	f.Add(encodeJSON(f, certificate.NewEvidenceDocument(nil, certificate.NewHeaderEvidence(signHeader(network, 1, 1, 1), signHeader(network, 1, 1, 2)))))
	f.Add(encodeJSON(f, certificate.NewEvidenceDocument(newAmendedDocument(f, network, listAmendments(2)...).Transitions,
		certificate.NewHeaderEvidence(signHeader(network, 1, 1, 1), signHeader(network, 1, 1, 2)))))
	f.Fuzz(func(t *testing.T, data []byte) {
		results, _ := certificate.CheckDocuments(network.Config, data)
		if len(results) > 0 && !json.Valid(genesis.NormalizeText(data)) {
			t.Fatal("accepted malformed JSON")
		}
		for _, result := range results {
			if result.Round != 1 {
				t.Fatalf("accepted %+v, which nobody signed", result)
			}
		}
	})
}
