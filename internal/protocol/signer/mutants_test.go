package signer

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/mutant"
)

func TestMutantsAreCaught(t *testing.T) {
	for _, edit := range [][4]string{
		{"second header", "permission.go", " || open.OwnHeader != nil", ""},
		{"header while banned", "permission.go", " || s.head.Bans.IsBanned(open.Self, open.Number)", ""},
		{"header in the uncertain round", "permission.go", "		return PermitEvents", "		return PermitHeader"},
		{"signing while recovering", "permission.go", "case s.record.Mode == ModeRecovering || round", "case round"},
		{"founder votes alone", "permission.go", "case round > r.authorizedThrough || s.isInStandby", "case s.isInStandby"},
		{"override without the events", "own_messages.go", "&& s.lacksPeerEvent()", "&& false"},
		{"quorum minus one", "registration.go", "target := s.role.GetQuorumSize(),", "target := s.role.GetQuorumSize()-1,"},
		{"late founder asks a sample", "registration.go", " && s.head.GetDecidedRound() == 0", ""},
		{"reply from ahead counts", "registration.go", " && !s.head.IsBehind(reply.GetProgress())", ""},
		{"reply from behind counts", "registration.go", "GetOpenRound() > s.head.CertifiedRound", "GetOpenRound() > 0"},
		{"shortened despite a decision", "abstention.go", "max(r.decidedRound, ", "max("},
		{"shortened despite an unknown message", "abstention.go", ", s.rounds.unknownMessageRound", ""},
		{"shortened at the quorum", "abstention.go", "r.replyCount == r.otherCount", "true"},
		{"short abstention", "registration.go", "AbstentionRounds = 2", "AbstentionRounds = 1"},
		{"uncertain round ignores the decision", "registration.go", "s.head.GetDecidedRound()+1", "s.head.CertifiedRound+1"},
		{"session in a clean record", "registration.go", "		record.Mode = ModeActive\n", ""},
		{"lesser session is kept", "registration.go", "id.compare(r.session.id) > 0", "false"},
		{"unsigned session", "registration.go", " && other.isSignedBy(s.head.Config, s.role.Self)", ""},
		{"registration ends at the quorum", "registration.go", "case s.startMode != ModeActive &&", "case"},
		{"a quorum clears the uncertainty", "registration.go", "r.replyCount == r.otherCount", "true"},
		{"fewer than a quorum deny the model", "registration.go", "[round] >= s.head.Config.Quorum()", "[round] >= s.head.Config.Quorum()-1"},
		{"a copy clears the uncertainty", "registration.go", "record.LockID != s.options.LockID", "false"},
		{"following replaces a pending renewal", "registration.go", "= r.wasRegistered && ", "= "},
		{"every renewal needs a sample", "registration.go", "r.hasCompleted && r.hasMissedNoRound", "false"},
		{"no renewal", "signer.go", "history != catchup.StateCurrent || ", ""},
		{"every shutdown is clean", "signer.go", "s.record.Mode = s.startMode", "s.record.Mode = ModeStopped"},
		{"new link gets no session", "signer.go", "{RecipientSessions: s.listSessions(peer)}", "{}"},
		{"neighbour gets no session", "registrar.go", "slices.Contains(s.neighbors, peer)", "false"},
		{"registry is not saved", "registrar.go", "s.ready.Registry = data.Hash(data.Digest())", ""},
		{"no standby", "round.go", "return round <= s.record.UncertainThrough &&", "return false &&"},
		{"empty disk is trusted", "signer.go", "NetworkID, Mode: ModeRecovering,", "NetworkID, Mode: ModeFirstStart,"},
		{"standby never ends", "round.go", "s.head.GetDecidedRound() < s.rounds.open.Number", "false"},
		{"abstention is not extended", "own_messages.go", "round >= s.record.AbstainThrough", "round > s.record.AbstainThrough"},
		{"events at peers are ignored", "own_messages.go", "if s.lacksPeerEvent() {", "if false {"},
	} {
		m := mutant.Mutant{Name: edit[0], File: edit[1], Original: edit[2], Replacement: edit[3]}
		m.Check(t, "--- FAIL: .*", "-skip", "Mutants", ".")
	}
}
