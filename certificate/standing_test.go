package certificate_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

func TestStandingsAreCertifiedWithTheModel(t *testing.T) {
	network := testnetwork.New(4, 4)
	decision := certificate.NewFirstRoundContext(network.Config).NewDecision(make(certificate.Table, 4), "", signing.Hash{})
	decision.Certificate = network.Certify(decision.Statement.Message())
	certifyModel := func(standings certificate.Standings) certificate.Model {
		statement := certificate.ModelStatement{NetworkID: network.Config.NetworkID, Round: 1, DecisionDigest: decision.Statement.Digest(), Standings: standings}
		return certificate.Model{Statement: statement, Certificate: network.Certify(statement.Message())}
	}
	reduced := certificate.Standing{Participant: 2, Reputation: 9, Harm: 200}
	model := certifyModel(certificate.NewStandings([]certificate.Standing{certificate.NewStanding(1), reduced}))
	decoded, err := certificate.Decode(model.Append(nil), certificate.ReadModel)
	if standings := decoded.Statement.Standings; err != nil || standings.Get(2) != reduced || standings.Get(3) != certificate.NewStanding(3) {
		t.Fatalf("decoded the standings %+v, with the error %v", standings.List(), err)
	}
	encoded, _ := json.Marshal(certificate.NewRoundDocument(network.Config, nil, decision, &model))
	listed := `"standings":[{"participant":2,"reputation":9,"harm":200}],`
	for replacement, isValid := range map[string]bool{
		listed: true, "": false, strings.Replace(listed, "200", "0", 1): false, strings.Replace(listed, ":2,", ":65538,", 1): false,
		strings.Replace(listed, "}]", `},{"participant":3,"reputation":255,"harm":0}]`, 1): false,
	} {
		_, err := certificate.CheckStream(network.Config, strings.NewReader(strings.Replace(string(encoded), listed, replacement, 1)), nil)
		if (err == nil) != isValid {
			t.Errorf("the document with %q gave the error %v", replacement, err)
		}
	}
	for _, invalid := range []certificate.Standings{"\x00\x04\x01\x00", "\x00\x01\x01", "\x00\x01\xff\x00", "\x00\x02\x01\x00\x00\x01\x01\x00"} {
		if certifyModel(invalid).Verify(network.Config, decision.Statement) == nil {
			t.Errorf("the standings %q verify", invalid)
		}
	}
}

func FuzzStandingsJSON(f *testing.F) {
	f.Add(`[{"participant":1,"reputation":3,"harm":200},{"participant":4095}]`)
	f.Add(`[{"participant":65536,"harm":1}]`)
	f.Fuzz(func(t *testing.T, text string) {
		var standings certificate.Standings
		var expected []certificate.Standing
		if json.Unmarshal([]byte(text), &standings) != nil {
			return
		}
		if err := json.Unmarshal([]byte(text), &expected); err != nil || !slices.Equal(standings.List(), expected) {
			t.Fatalf("the standings are %+v, expected %+v (error: %v)", standings.List(), expected, err)
		}
	})
}
