package certificate_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

func newTable(length int) certificate.Table {
	table := make(certificate.Table, length)
	for index := range table {
		if table[index].Kind = certificate.Kind((index + 2) % 5); table[index].Kind == certificate.Accept {
			table[index].PayloadHash = signing.Sum(fmt.Append(nil, index))
		}
	}
	return table
}

func certifyRound(network testnetwork.Network, round uint64, table certificate.Table, amendment string) (certificate.Decision, certificate.Model) {
	decision := certificate.RoundContext{Config: network.Config, Round: round}.NewDecision(table, amendment, signing.Hash{})
	decision.Certificate = network.Certify(decision.Statement.Message())
	statement := certificate.ModelStatement{
		NetworkID: network.Config.NetworkID, Round: round, DecisionDigest: decision.Statement.Digest(),
		ModelHash: signing.Hash{1}, AggregateRoot: signing.Hash{2},
	}
	return decision, certificate.Model{Statement: statement, Certificate: network.Certify(statement.Message())}
}

func signHeader(network testnetwork.Network, participant genesis.Participant, round uint64, payload byte) certificate.Header {
	header := certificate.Header{Participant: participant, Round: round, PayloadHash: signing.Hash{payload}}
	return header.Sign(network.Config.NetworkID, network.Keys[participant])
}

func signEvent(network testnetwork.Network, sequence uint32, content byte) certificate.EventClaim {
	claim := certificate.EventClaim{Creator: 1, Round: 3, Sequence: sequence, ContentHash: signing.Hash{content}}
	claim.Signature = network.Keys[1].Sign(claim.Message(network.Config.NetworkID))
	return claim
}

// expectError requires err to contain expected, or to be nil if expected is empty.
func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected %q", err, expected)
	}
}
