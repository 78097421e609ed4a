package certificate_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

// newAmendedDocument returns the document of the round after one round with each of amendments.
func newAmendedDocument(t testing.TB, network testnetwork.Network, amendments ...string) certificate.RoundDocument {
	var transitions []certificate.Transition
	for index, amendment := range amendments {
		decision, _ := certifyRound(network, uint64(index+1), newTable(len(network.Keys)), amendment)
		transition := certificate.Transition{Statement: decision.Statement, Amendment: amendment, Certificate: decision.Certificate}
		var err error
		if network.Config, err = transition.Verify(network.Config); err != nil {
			t.Fatal(err)
		}
		transitions = append(transitions, transition)
	}
	decision, model := certifyRound(network, uint64(len(amendments)+1), newTable(len(network.Keys)), "")
	return certificate.NewRoundDocument(network.Config, transitions, decision, &model)
}

func listAmendments(count int) (amendments []string) {
	for index := range count {
		amendments = append(amendments, fmt.Sprintf("[settings]\nlink_mbit = %d\n", index+1))
	}
	return amendments
}

// encodePadded gives each transition 1 MiB of whitespace, in place of the signatures of many changes at 600 full nodes.
func encodePadded(t *testing.T, document certificate.RoundDocument) []byte {
	return bytes.ReplaceAll(encodeJSON(t, document), []byte(`"statement":`), []byte(strings.Repeat(" ", 1<<20)+`"statement":`))
}

func TestDocumentAfterManyChangesIsWithinTheLimitOfTheCheckers(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const changeCount = certificate.MaxDocumentBytes>>20 + 2
	network := testnetwork.New(4, 4)
	document := newAmendedDocument(t, network, listAmendments(changeCount)...)
	data := encodePadded(t, document)
	var visited certificate.RoundDocument
	_, err := certificate.CheckStream(network.Config, bytes.NewReader(data), func(document certificate.RoundDocument) { visited = document })
	if expectError(t, err, ""); !bytes.Equal(encodeJSON(t, visited), encodeJSON(t, document)) {
		t.Errorf("the decoded document differs, and has %d of %d transitions", len(visited.Transitions), changeCount)
	}
	config, err := certificate.ReadLastConfig(network.Config, bytes.NewReader(data))
	if expectError(t, err, ""); config.Digest != document.ConfigDigest {
		t.Errorf("ReadLastConfig returns config %s, expected %s", config.Digest, document.ConfigDigest)
	}
}

func TestLastConfigFollowsTheAmendmentOfTheDocumentsOwnRound(t *testing.T) {
	network := testnetwork.New(4, 4)
	decision, model := certifyRound(network, 1, newTable(4), listAmendments(1)[0])
	document := certificate.NewRoundDocument(network.Config, nil, decision, &model)
	config, err := certificate.ReadLastConfig(network.Config, bytes.NewReader(encodeJSON(t, document)))
	if expectError(t, err, ""); config.Digest != document.NextConfigDigest {
		t.Errorf("ReadLastConfig returns config %s, expected %s", config.Digest, document.NextConfigDigest)
	}
	document.Amendment = listAmendments(2)[1]
	_, err = certificate.ReadLastConfig(network.Config, bytes.NewReader(encodeJSON(t, document)))
	expectError(t, err, "next_config_digest")
}

// A transition without an amendment is valid any number of times.
func TestTransitionsWithoutAnAmendmentCountTowardsTheLimit(t *testing.T) {
	network := testnetwork.New(4, 4)
	document := newAmendedDocument(t, network, make([]string, certificate.MaxDocumentBytes>>20+2)...)
	_, err := certificate.CheckDocuments(network.Config, encodePadded(t, document))
	if expectError(t, err, "exceeds"); !errors.Is(err, certificate.ErrNotDocument) {
		t.Errorf("error is %v, expected ErrNotDocument", err)
	}
}

func TestEveryTransitionOfAStreamIsChecked(t *testing.T) {
	network := testnetwork.New(4, 4)
	text := string(encodeJSON(t, newAmendedDocument(t, network, listAmendments(3)...)))
	results, err := certificate.CheckDocuments(network.Config, []byte(strings.Replace(text, `"statement":`, `"note": 1, "statement":`, 1)))
	if expectError(t, err, ""); !slices.Equal(results[0].UnverifiedFields, []string{"transitions[].note"}) {
		t.Errorf("unverified fields are %q, expected transitions[].note", results[0].UnverifiedFields)
	}
	for _, test := range []struct{ original, replacement, expected string }{
		{"link_mbit = 1", "link_mbit = 9", "transition 0"},
		{"link_mbit = 3", "link_mbit = 9", "transition 2"},
		{`"statement":`, `"Amendment": "", "statement":`, "repeated"},
		{`"transitions":`, `"transitions": [], "transitions":`, "repeated"},
		{`"transitions":`, `"Transitions": [], "transitions":`, "repeated"},
		{`"transitions":`, `"transitions": {}, "other":`, "expected a list"},
		{"\n}", "\n} {}", "data follows"},
		{"\n}", ",\n}", "not a round"},
	} {
		_, err := certificate.CheckDocuments(network.Config, []byte(strings.Replace(text, test.original, test.replacement, 1)))
		expectError(t, err, test.expected)
	}
}
