package signer

import (
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
)

// The model statements and skip messages of round r belong to the session that
// decision r names. No process can sign one without that decision, so the two sessions of a round never sign the same kind.
// Decision r names 0 for a key that it removes or replaces, which leaves them to the session of the round's events.

// MaySignModel reports whether the open round's Permission covers its model statements and skip messages, if its decision
// names session. The decision needs no certificate.
func (s *Signer) MaySignModel(session certificate.Session) bool {
	return session == 0 || s.hasSession(s.rounds.open.Number, session)
}

// inheritsModel reports whether the open round's certified decision names a session of which a full node has every note.
func (s *Signer) inheritsModel() bool {
	r := &s.rounds
	return r.open.DAG != nil && s.isIntact(r.nextSession) && s.isConfirmed(r.open.Number, r.nextSession)
}

// mayInheritEarlierSession reports whether the open round's decision may name an earlier process of the directory.
func (s *Signer) mayInheritEarlierSession() bool {
	return slices.ContainsFunc(s.record.Sessions, func(session certificate.Session) bool {
		return session != s.handover.session && s.isIntact(session)
	})
}

func (s *Signer) isIntact(session certificate.Session) bool {
	return session != 0 && slices.Contains(s.record.Sessions, session) && !slices.Contains(s.record.SuspectSessions, session)
}

// suspectSessions takes proof that the directory may lack notes of each of its sessions but intact.
func (s *Signer) suspectSessions(intact certificate.Session) {
	suspects := slices.DeleteFunc(slices.Clone(s.record.Sessions), func(session certificate.Session) bool {
		return session == 0 || session == intact && s.isIntact(session)
	})
	if !slices.Equal(suspects, s.record.SuspectSessions) {
		s.record.SuspectSessions, s.isRecordChanged = suspects, true
	}
}
