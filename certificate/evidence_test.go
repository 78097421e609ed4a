package certificate_test

import (
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestEvidence(t *testing.T) {
	network := testnetwork.New(5, 4)
	otherNetwork := testnetwork.New(5, 4, func(file *genesis.File) { file.Name = "other" })
	header := signHeader(network, 4, 3, 1)
	resigned := header
	resigned.Signature[0]++
	for name, test := range map[string]struct {
		evidence certificate.Evidence
		expected string
	}{
		"two headers":     {certificate.NewHeaderEvidence(header, signHeader(network, 4, 3, 2)), ""},
		"identical retry": {certificate.NewHeaderEvidence(header, resigned), "same content"},
		"two rounds":      {certificate.NewHeaderEvidence(header, signHeader(network, 4, 4, 2)), "not both"},
		"two labs":        {certificate.NewHeaderEvidence(header, signHeader(network, 3, 3, 2)), "not both"},
		"two networks":    {certificate.NewHeaderEvidence(header, signHeader(otherNetwork, 4, 3, 2)), "invalid signature"},
		"fork":            {certificate.NewEventEvidence(signEvent(network, 0, 1), signEvent(network, 0, 2)), ""},
		"one chain":       {certificate.NewEventEvidence(signEvent(network, 0, 1), signEvent(network, 1, 2)), "one sequence"},
		"one event":       {certificate.NewEventEvidence(signEvent(network, 0, 1), signEvent(network, 0, 1)), "one sequence"},
		"forged fork":     {certificate.NewEventEvidence(signEvent(network, 0, 1), signEvent(otherNetwork, 0, 2)), "invalid signature"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := certificate.CheckDocuments(network.Config, encodeJSON(t, certificate.NewEvidenceDocument(nil, test.evidence)))
			expectError(t, err, test.expected)
		})
	}
}

func TestBansExpireAndEvidenceCountsOnce(t *testing.T) {
	config := testnetwork.New(4, 4, func(file *genesis.File) { file.Settings.BanRounds = 2 }).Config
	var initial certificate.Bans
	table := certificate.Table{1: {Kind: certificate.Equivocation}, 2: {Kind: certificate.Rejected}}
	bans := certificate.RoundContext{Config: config, Round: 5}.Advance(certificate.Decision{Table: table}).Bans
	for round, expected := range map[uint64]bool{5: false, 6: true, 7: true, 8: false} {
		if bans.IsBanned(1, round) != expected || bans.IsBanned(2, round) {
			t.Errorf("round %d: bans are %v, expected participant 1 banned = %v and participant 2 not", round, bans, expected)
		}
	}
	for evidenceRound, expected := range map[uint64]bool{4: false, 5: false, 6: true, 8: true, 9: false} {
		if actual := bans.CountsEvidence(certificate.Evidence{Participant: 1, Round: evidenceRound}, 8); actual != expected {
			t.Errorf("evidence of round %d counts in round 8 = %v, expected %v", evidenceRound, actual, expected)
		}
	}
	if initial.Digest(config.NetworkID) == bans.Digest(config.NetworkID) {
		t.Error("the digest does not depend on the bans")
	}
}

func TestChangeNeedsQuorumAndAConfigWithoutConflict(t *testing.T) {
	network := testnetwork.New(5, 4)
	change := certificate.Change{ConfigDigest: network.Config.Digest, Amendment: "remove = [4]"}
	expectError(t, change.VerifyProposal(network.Config), "")
	expectError(t, change.Verify(network.Config), "fewer than the quorum")
	change.Approvals = network.Certify(change.Message(network.Config.NetworkID))
	expectError(t, change.Verify(network.Config), "")

	next, err := network.Config.Amend([]byte("[settings]\nban_rounds = 1"), 2)
	expectError(t, err, "")
	expectError(t, change.Verify(next), "")
	next, err = next.Amend([]byte("replace_key = [{participant = 4, public_key = '"+testnetwork.NewKey(9).Public().String()+"'}]"), 3)
	expectError(t, err, "")
	expectError(t, change.Verify(next), "also concerns participant 4")
	unknown := certificate.Change{ConfigDigest: next.Digest, Amendment: change.Amendment}
	expectError(t, unknown.VerifyProposal(network.Config), "is in force")
	change.Amendment = "remove = [3]"
	expectError(t, change.Verify(network.Config), "approvals")
	change.Approvals = network.Certify(change.Message(network.Config.NetworkID))
	expectError(t, change.Verify(network.Config), "full node count is 3")
}
