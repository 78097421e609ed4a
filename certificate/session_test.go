package certificate_test

import (
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

func TestDecisionKeepsASessionUntilARegistrationOrANewKey(t *testing.T) {
	network := testnetwork.New(7, 4)
	context := certificate.RoundContext{Config: network.Config, Round: 2, Sessions: certificate.Sessions{1, 2, 0, 4, 5, 6}}
	amendment := "remove = [4]\n[[replace_key]]\nparticipant = 5\npublic_key = '" + testnetwork.NewKey(100).Public().String() + "'"
	decision := context.NewDecision(newTable(7), amendment, signing.Hash{},
		certificate.Registration{Participant: 1, Session: 20}, certificate.Registration{Participant: 5, Session: 60}, certificate.Registration{Participant: 6, Session: 70})
	if actual, expected := context.Advance(decision).Sessions, (certificate.Sessions{1, 20, 0, 4, 0, 0, 70}); !slices.Equal(actual, expected) {
		t.Errorf("the next sessions are %v, expected %v", actual, expected)
	}
	decision.Certificate = network.Certify(decision.Statement.Message())
	expectError(t, decision.Verify(network.Config), "")
	decision.Sessions[0]++
	expectError(t, decision.Verify(network.Config), "sessions_digest")
	decision.Statement.SessionsDigest = decision.Sessions.Digest(network.Config.NetworkID)
	expectError(t, decision.Verify(network.Config), "decision certificate")
}

func FuzzRegistration(f *testing.F) {
	fuzzDecoder(f, certificate.ReadRegistration, certificate.Registration{Participant: 1, Round: 2, Generation: 3, Session: 4})
}
