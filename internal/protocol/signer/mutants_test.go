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
		{"signing under a foreign session", "permission.go", "case !s.hasSession(round, session):\n		return PermitNothing", ""},
		{"the predecessor signs the model too", "model.go", "session == 0 || s.hasSession", "true || s.hasSession"},
		{"a removed key signs no model", "model.go", "session == 0 || s.hasSession", "s.hasSession"},
		{"a copy inherits the model without a quorum", "model.go", " && s.isConfirmed(r.open.Number, r.nextSession)", ""},
		{"a copy inherits the model beside a rival", "registration.go", "s.suspectSessions(s.handover.session)", ""},
		{"an old directory inherits the model", "handover.go", "s.suspectSessions(s.handover.session)", ""},
		{"a truncated WAL inherits the model", "own_messages.go", "s.suspectSessions(0)", ""},
		{"a restarted successor asks a sample", "registration.go", "s.role.IsFull && s.mayInheritEarlierSession()", "false"},
		{"founder votes alone", "permission.go", "RecoveryAutomatic:\n		return PermitNotes", "RecoveryAutomatic:\n		return PermitEvents"},
		{"no standby", "permission.go", "s.registration.neededRound >= round", "true"},
		{"override without the events", "own_messages.go", "&& s.lacksPeerEvent()", "&& false"},
		{"events at peers are ignored", "own_messages.go", "if s.lacksPeerEvent() {", "if false {"},
		{"quorum minus one", "registration.go", "requiredCount: s.role.GetQuorumSize(),", "requiredCount: s.role.GetQuorumSize()-1,"},
		{"late founder asks a sample", "key_check.go", " && s.head.GetDecidedRound() == 0", ""},
		{"running process has stopped sessions", "registration.go", "new(s.role.Self), nil,", "new(s.role.Self), record.Sessions,"},
		{"outranked registration is kept", "registration.go", "other.Compare(r.Registration) > 0", "false"},
		{"unsigned registration", "registration.go", " || other.Verify(s.head.Config) != nil", ""},
		{"other processes are ignored", "registration.go", "!slices.Contains(s.record.Sessions, other.Session)", "false"},
		{"own registrations hide another process", "registration.go", " && !isKnown && ", " && (isKnown || true) && "},
		{"a quorum clears the uncertainty", "registration.go", "case r.replyCount == r.otherCount", "case true"},
		{"fewer than a quorum deny the model", "registration.go", "unsignedModelCount >= quorum", "unsignedModelCount >= quorum-1"},
		{"a copy keeps the lock", "registration.go", "record.LockID = \"\"", "record.LockID = s.options.LockID"},
		{"a copy has the lock", "handover.go", " && s.record.LockID == s.options.LockID", ""},
		{"one confirmation covers all rounds", "handover.go", "round <= s.registration.confirmedRound", "s.registration.confirmedRound > 0"},
		{"signing while behind", "handover.go", "round <= s.currentThrough && ", ""},
		{"replayed registration stops the node", "handover.go", "other.Round > s.handover.namedRound", "true"},
		{"both rivals stop without sessions", "handover.go", " && other.Session > s.handover.session", ""},
		{"dead rival stops the node without sessions", "handover.go", "other.Round > first+1", "other.Round > first"},
		{"sessions have no order", "registration.go", "s.drawOrderedSession(round)", ""},
		{"dead rival stops the node", "handover.go", "case h.namedRound < round:", "case true:"},
		{"running rival is not looked for", "handover.go", "hasSigned && h.decided == previous", "hasSigned && false"},
		{"a copy shortens the key check", "key_check.go", "s.handover.hasPredecessorEnded && ", ""},
		{"an old directory shortens the key check", "key_check.go", " == open.Number", " > 0"},
		{"a registered rival shortens the key check", "key_check.go", " && !slices.ContainsFunc(reply.RegisteredSessions, isUnknown)", " && isUnknown != nil"},
		{"every shutdown is clean", "signer.go", "return s.isUncertain(s.head.CertifiedRound+1, session)", "return false"},
		{"new link gets no registration", "signer.go", "s.sendRegistration(peer, s.registrar.getLab(peer).latest)", ""},
		{"neighbour gets no registration", "registrar.go", "s.sendRegistration(caller, registration)", ""},
		{"empty disk is trusted", "signer.go", "NetworkID, Cause:", "NetworkID, Sessions: []certificate.Session{0}, Cause:"},
		{"standby never ends", "round.go", "s.head.GetDecidedRound() < s.rounds.open.Number", "false"},
	} {
		m := mutant.Mutant{Name: edit[0], File: edit[1], Original: edit[2], Replacement: edit[3]}
		m.Check(t, "--- FAIL: .*", "-failfast", "-skip", "Mutants", ".")
	}
}
