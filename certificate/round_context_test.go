package certificate_test

import (
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

// advanceRound decides a round in which participant 1 has the given kind.
func advanceRound(context *certificate.RoundContext, kind certificate.Kind, amendment string) {
	*context = context.Advance(context.NewDecision(certificate.Table{1: {Kind: kind}, 3: {}}, amendment, signing.Hash{}))
}

// measureBanRounds punishes participant 1, and advances to the first round after its ban.
func measureBanRounds(context *certificate.RoundContext) (roundCount int) {
	for advanceRound(context, certificate.Equivocation, ""); context.Bans.IsBanned(1, context.Round); roundCount++ {
		advanceRound(context, certificate.Banned, "")
	}
	return roundCount
}

func TestBansEscalateAndDecay(t *testing.T) {
	context := certificate.NewFirstRoundContext(testnetwork.New(4, 4).Config)
	var actual []int
	for _, cleanRoundCount := range []int{0, 0, 700, 0, 0, 720} {
		for range cleanRoundCount {
			advanceRound(&context, certificate.Missing, "")
		}
		actual = append(actual, measureBanRounds(&context))
	}
	if expected := []int{4, 32, 256, 720, 720, 4}; !slices.Equal(actual, expected) {
		t.Errorf("ban lengths are %v, expected %v", actual, expected)
	}
}

func TestVoteLiftsBan(t *testing.T) {
	context := certificate.NewFirstRoundContext(testnetwork.New(4, 4).Config)
	measureBanRounds(&context)
	advanceRound(&context, certificate.Equivocation, "")
	advanceRound(&context, certificate.Banned, "unban = [1]\n")
	oldEvidence := certificate.Evidence{Participant: 1, Round: context.Round - 1}
	if context.Bans.IsBanned(1, context.Round) || context.Bans.CountsEvidence(oldEvidence, context.Round) {
		t.Errorf("bans in round %d are %v, expected a pardon", context.Round, context.Bans)
	}
	if actual := measureBanRounds(&context); actual != 4 {
		t.Errorf("the next ban under the same config lasts %d rounds, expected 4", actual)
	}
}

func TestStatementVersionFollowsConfig(t *testing.T) {
	network := testnetwork.New(4, 4, func(file *genesis.File) { file.Settings.ProtocolVersion = 1 })
	context := certificate.NewFirstRoundContext(network.Config)
	if actual := measureBanRounds(new(context)); actual != 720 {
		t.Errorf("a ban of version 1 lasts %d rounds, expected 720", actual)
	}
	var transitions []certificate.Transition
	for index, amendment := range []string{"[settings]\nprotocol_version = 2\n", ""} {
		decision := context.NewDecision(make(certificate.Table, 4), amendment, signing.Hash{})
		other := decision
		other.Statement.NextSeed = signing.Hash{0: byte(1 - index)}
		other.Certificate = network.Certify(other.Statement.Message())
		expectError(t, other.Verify(context.Config), "format version")

		decision.Certificate = network.Certify(decision.Statement.Message())
		decoded, err := certificate.Decode(decision.Append(nil), certificate.ReadDecision)
		expectError(t, err, "")
		document := certificate.NewRoundDocument(context.Config, transitions, decoded, nil)
		if _, err := certificate.CheckDocuments(network.Config, encodeJSON(t, document)); err != nil || document.FormatVersion != index+1 {
			t.Errorf("round %d: format version %d, error %v", context.Round, document.FormatVersion, err)
		}
		context, transitions = context.Advance(decision), append(transitions, decision.Transition())
	}
}

func TestTicketHasOneOutput(t *testing.T) {
	network := testnetwork.New(5, 4)
	context := certificate.NewFirstRoundContext(network.Config)
	ticket, err := certificate.Decode(context.NewTicket(2, network.Keys[2]).Append(nil), certificate.ReadTicket)
	expectError(t, err, "")
	expectError(t, ticket.Verify(context), "")

	message := signing.NewMessage("ticket", network.Config.NetworkID).Uint64(1).Hash(context.Seed)
	proof, err := ecvrf.ProveWithAddedRandomness(nil, ed25519.PrivateKey(network.Keys[2].Standard()), message)
	expectError(t, err, "")
	second := certificate.Ticket{Participant: 2, Proof: signing.VRFProof(proof)}
	expectError(t, second.Verify(context), "")
	if second == ticket || second.Output() != ticket.Output() {
		t.Errorf("tickets %x and %x must differ in their proofs only", ticket, second)
	}

	expectError(t, context.NewTicket(4, network.Keys[4]).Verify(context), "has no ticket")
	expectError(t, context.NewTicket(1, network.Keys[2]).Verify(context), "invalid proof")
	context.Seed[0]++
	expectError(t, ticket.Verify(context), "invalid proof")
}
