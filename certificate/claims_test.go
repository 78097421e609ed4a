package certificate_test

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// Labs 0 to 2 have the same values, and lab 3 only their fingerprint. The updates of labs 4 and 5 are zero.
func TestTableAcceptsOneOfIdenticalUpdates(t *testing.T) {
	for seed := range 16 {
		version := 3 + seed%3
		config := testnetwork.New(6, 4, func(file *genesis.File) { file.Settings.ProtocolVersion = version }).Config
		context, table := certificate.RoundContext{Config: config, Round: 1, Seed: signing.Hash{byte(seed)}}, make(certificate.Table, 6)
		base := signing.Sum(nil)
		var headers []certificate.Header
		for lab, digest := range []certificate.ValueDigest{{1}, {1}, {1}, {2}, {}, {}} {
			header := certificate.Header{Participant: genesis.Participant(lab), BaseModelHash: base, PayloadHash: signing.Hash{byte(lab), 31: 1}, IsLegacy: version < 5}
			if version == 4 {
				copy(header.BaseModelHash[15:], append([]byte{0}, digest[:]...))
			} else if version == 5 {
				header.ValueDigest = digest
			}
			if headers = append(headers, header); !header.HasBaseModel(config, base) || header.HasBaseModel(config, signing.Hash{}) {
				t.Errorf("version %d: the header of lab %d does not have exactly its base model", version, lab)
			}
		}
		context.SetAccepts(table, headers)
		expected := []genesis.Participant{0, 1, 2, 3, 4, 5}
		if version >= 4 {
			preferred := slices.MinFunc(expected[:3], func(a, b genesis.Participant) int {
				first, second := context.ComputePriority(a), context.ComputePriority(b)
				return bytes.Compare(first[:], second[:])
			})
			expected = []genesis.Participant{preferred, 3, 4, 5}
		}
		if actual := table.Accepted(); !slices.Equal(actual, expected) {
			t.Errorf("version %d accepts the labs %v, expected %v", version, actual, expected)
		}
	}
}

func TestRepeatIsEncodedAndCoveredByTheTableRoot(t *testing.T) {
	paid := certificate.Value{Kind: certificate.Accept, PayloadHash: signing.Hash{1}}
	repeat := certificate.Value{Kind: certificate.Accept, PayloadHash: signing.Hash{1}, IsRepeat: true}
	table := certificate.Table{paid, repeat}
	if decoded := certificate.ReadTable(wire.NewReader(table.Append(nil))); !slices.Equal(decoded, table) {
		t.Errorf("the table decodes to %v, expected %v", decoded, table)
	}
	if value, err := certificate.NewDecisionEntry(1, repeat).Value(); err != nil || value != repeat {
		t.Errorf("the entry decodes to %v (error %v), expected %v", value, err, repeat)
	}
	if actual, expected := (certificate.Table{repeat}).Root(), signing.Sum(append([]byte{0, 0, 0, 0, 0, 5}, repeat.PayloadHash[:]...)); actual != expected {
		t.Errorf("the root of one repeat is %s, expected %s", actual, expected)
	}
	if _, err := (certificate.DecisionEntry{Outcome: certificate.OutcomeExclude, Reason: "missing", IsRepeat: true}).Value(); err == nil {
		t.Error("an excluded entry with repeat is valid, expected an error")
	}
}

func TestHeadersThatDifferOnlyInTheirClaimsAreEvidence(t *testing.T) {
	network := testnetwork.New(4, 4)
	signHeader := func(claims certificate.Claims) certificate.Header {
		header := certificate.Header{Round: 1, Claims: claims, PayloadHash: signing.Hash{1}}
		return header.Sign(network.Config.NetworkID, network.Keys[0])
	}
	for _, claims := range []certificate.Claims{{IsRepeat: true}, {ValueDigest: certificate.ValueDigest{15: 1}}, {Report: certificate.Report{TokenCount: 1}}} {
		if err := certificate.NewHeaderEvidence(signHeader(certificate.Claims{}), signHeader(claims)).Verify(network.Config); err != nil {
			t.Errorf("a second header with the claims %+v gives the error %q, expected evidence", claims, err)
		}
	}
}

func TestHeadersOfBothLayoutsAreEvidenceInBothEncodings(t *testing.T) {
	network := testnetwork.New(4, 4)
	header := certificate.Header{Participant: 3, Round: 1, BaseModelHash: signing.Hash{1}, PayloadHash: signing.Hash{2}}
	legacy := header
	header.Claims, legacy.IsLegacy = certificate.Claims{ValueDigest: certificate.ValueDigest{3}, IsRepeat: true}, true
	evidence := certificate.NewHeaderEvidence(header.Sign(network.Config.NetworkID, network.Keys[3]), legacy.Sign(network.Config.NetworkID, network.Keys[3]))
	if decoded, err := certificate.Decode(evidence.Append(nil), certificate.ReadEvidence); err != nil || !reflect.DeepEqual(decoded, evidence) {
		t.Errorf("the evidence decodes to %+v (error %v), expected %+v", decoded, err, evidence)
	}
	if sizes := [2]int{len(header.Append(nil)), len(legacy.Append(nil))}; sizes != [2]int{certificate.HeaderSize, 140} {
		t.Errorf("the headers have %v bytes, expected %d and 140", sizes, certificate.HeaderSize)
	}
	document, _ := json.Marshal(certificate.NewEvidenceDocument(nil, evidence))
	if results, err := certificate.CheckDocuments(network.Config, document); err != nil || len(results[0].UnverifiedFields) > 0 {
		t.Errorf("%s has the results %+v (error %v), expected that all fields verify", document, results, err)
	}
	if _, err := certificate.CheckDocuments(network.Config, bytes.Replace(document, []byte(`"repeat":true`), []byte(`"repeat":false`), 1)); err == nil {
		t.Error("the document verifies with another repeat flag")
	}
}
