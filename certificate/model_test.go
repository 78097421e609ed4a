package certificate_test

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

func TestModelHashCommitsToTheFragmentHashes(t *testing.T) {
	network := testnetwork.New(4, 4, func(file *genesis.File) { file.Settings.FragmentCount = 2 })
	decision := certificate.NewFirstRoundContext(network.Config).NewDecision(make(certificate.Table, 4), "", signing.Hash{})
	decision.Certificate = network.Certify(decision.Statement.Message())
	hashes := genesis.NewFragmentHashes(signing.Hash{1}, signing.Hash{2})
	for _, standings := range []certificate.Standings{"", certificate.NewStandings([]certificate.Standing{{Participant: 2}})} {
		statement := certificate.ModelStatement{NetworkID: network.Config.NetworkID, Round: 1, DecisionDigest: decision.Statement.Digest(), Standings: standings}
		statement.SetFragmentHashes(hashes)
		model := certificate.Model{Statement: statement, Certificate: network.Certify(statement.Message())}
		for _, listed := range []genesis.FragmentHashes{hashes, "", hashes.With(1, signing.Hash{3}), hashes + hashes, genesis.NewFragmentHashes(statement.ModelHash)} {
			model.Statement.FragmentHashes = listed
			decoded, err := certificate.Decode(model.Append(nil), certificate.ReadModel)
			if err != nil || decoded.Statement != model.Statement {
				t.Fatalf("decoded %+v with the error %v, expected %+v", decoded.Statement, err, model.Statement)
			}
			encoded, _ := json.Marshal(certificate.NewRoundDocument(network.Config, nil, decision, &decoded))
			if _, err := certificate.CheckStream(network.Config, bytes.NewReader(encoded), nil); (err == nil) != (listed == hashes) {
				t.Errorf("the document with the fragment hashes %v gave the error %v", listed.List(), err)
			}
		}
	}
}
