package certificate_test

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

func TestReportOfAHeaderIsCertifiedWithTheTable(t *testing.T) {
	network, report := testnetwork.New(4, 4), certificate.Report{TokenCount: certificate.MaxTokenCount, TrainingLoss: -2.1}
	header := certificate.Header{Participant: 2, Round: 1, PayloadHash: signing.Hash{1}, Claims: certificate.Claims{IsRepeat: true, Report: report}}
	if decoded, err := certificate.Decode(header.Append(nil), certificate.ReadHeader); err != nil || decoded != header {
		t.Errorf("the header decodes to %+v (error %v), expected %+v", decoded, err, header)
	}
	table := make(certificate.Table, 4)
	certificate.RoundContext{Config: network.Config, Round: 1}.SetAccepts(table, []certificate.Header{header})
	if decoded, err := certificate.Decode(table.Append(nil), certificate.ReadTable); err != nil || !slices.Equal(decoded, table) || table[2].Report != report {
		t.Errorf("the table %+v decodes to %+v (error %v), expected the report %+v in both", table, decoded, err, report)
	}
	decision, model := certifyRound(network, 1, table, "")
	document := encodeJSON(t, certificate.NewRoundDocument(network.Config, nil, decision, &model))
	if results, err := certificate.CheckDocuments(network.Config, document); err != nil || len(results[0].UnverifiedFields) > 0 {
		t.Errorf("%s has the results %+v (error %v), expected that all fields verify", document, results, err)
	}
	for text, forged := range map[string]string{"-2.1": "2.1", "1099511627776": "1"} {
		if _, err := certificate.CheckDocuments(network.Config, bytes.Replace(document, []byte(text), []byte(forged), 1)); err == nil {
			t.Errorf("the document verifies with %s instead of %s", forged, text)
		}
	}
}

func TestDecodersRefuseAnInvalidReport(t *testing.T) {
	for _, report := range []certificate.Report{
		{TokenCount: certificate.MaxTokenCount + 1}, {TrainingLoss: math.NaN()}, {TrainingLoss: math.Inf(-1)}, {TokenCount: 1, TrainingLoss: math.Copysign(0, -1)},
	} {
		_, headerError := certificate.Decode(certificate.Header{Claims: certificate.Claims{Report: report}}.Append(nil), certificate.ReadHeader)
		_, tableError := certificate.Decode(certificate.Table{{Kind: certificate.Accept, Report: report}}.Append(nil), certificate.ReadTable)
		if headerError == nil || tableError == nil {
			t.Errorf("the report %+v gives the errors %v and %v, expected two", report, headerError, tableError)
		}
	}
	zeroReport := append([]byte{0, 0, 0, 1, 0x82}, make([]byte, certificate.ReportSize+32)...)
	for _, encoded := range [][]byte{zeroReport, certificate.Table{{Kind: certificate.Rejected, Report: certificate.Report{TokenCount: 1}}}.Append(nil)} {
		if table, err := certificate.Decode(encoded, certificate.ReadTable); err == nil {
			t.Errorf("%x decodes to %+v, expected an error", encoded, table)
		}
	}
}
