package signer

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

const noRound = math.MaxUint64

// handover tracks which session the decisions name.
type handover struct {
	// session is the own one. namedRound is the first round whose decision names it, or noRound.
	session    certificate.Session
	namedRound uint64
	// firstNamedRound is the least namedRound of all sessions that the process has drawn. The override ends with it.
	firstNamedRound uint64
	// decided is the session that the last decision names.
	decided certificate.Session
	// earlier holds sessions that began before the own one, and stopped holds Record.StoppedSessions of the start.
	earlier, stopped []certificate.Session
	// renewed holds the process's own sessions that RenewSession has replaced. It signs under them as under session.
	renewed []certificate.Session
	// hasPredecessorEnded says that the process holds the lock of all that have signed under the other Record.Sessions.
	// They have then signed nothing after round uncertainThrough.
	hasPredecessorEnded bool
	uncertainThrough    uint64
	// abstainsThrough is the last round without sessions in which the directory lacks session 0, or 0 until the next registration.
	abstainsThrough uint64
}

func (s *Signer) startHandover() {
	s.handover = handover{
		earlier: append([]certificate.Session{0}, s.record.Sessions...), stopped: s.record.StoppedSessions, uncertainThrough: noRound, firstNamedRound: noRound,
		hasPredecessorEnded: s.record.LockID != "" && s.record.LockID == s.options.LockID && s.options.Recovery == RecoveryAutomatic,
	}
	s.drawSession()
}

func (s *Signer) drawSession() {
	h := &s.handover
	h.earlier = append(h.earlier, h.session)
	h.session, h.namedRound = certificate.Session(max(s.options.Random.Uint64(), 1)), noRound
}

func (h *handover) isOwn(session certificate.Session) bool {
	return session == h.session || slices.Contains(h.renewed, session)
}

// drawOrderedSession replaces the unused session by one that exceeds those of all processes that first registered before round.
func (s *Signer) drawOrderedSession(round uint64) {
	s.handover.session = certificate.Session(round<<32 | s.options.Random.Uint64()>>32)
}

// isSuccessor reports whether other proves that a rival has run after this process's start, and that the rival is the one to continue.
func (s *Signer) isSuccessor(other certificate.Registration) bool {
	if s.head.Config.Settings.Has(genesis.RuleSessions) {
		return s.isRival(other.Session) && other.Round > s.handover.namedRound
	}
	// No decision orders the processes, so their sessions do. A dead predecessor can have been one round ahead of a quorum, and not two.
	first := s.registration.firstConfirmedRound
	return s.isRival(other.Session) && other.Session > s.handover.session && first > 0 && other.Round > first+1
}

// finishHandover forgets the earlier sessions once the open round names the own one. A new key of the lab starts with session 0.
func (s *Signer) finishHandover() {
	sessions := []certificate.Session{0, s.handover.session}
	if s.rounds.session == s.handover.session && (!slices.Equal(s.record.Sessions, sessions) || s.record.LockID != s.options.LockID) {
		s.record.Sessions, s.record.LockID, s.record.Cause, s.isRecordChanged = sessions, s.options.LockID, "", true
		s.handover.stopped, s.record.SuspectSessions = sessions, nil
	}
}

// adoptInitialSession ends an abstention under a protocol version whose decisions name no session. It precedes each registration.
// A process of an earlier release can have signed in this round and the next. Any later signer first registers with a quorum.
func (s *Signer) adoptInitialSession(round uint64) {
	switch h := &s.handover; {
	case s.head.Config.Settings.Has(genesis.RuleSessions) || s.hasSession(round, 0):
	case h.abstainsThrough == 0:
		h.abstainsThrough = round + 1
	case round > h.abstainsThrough:
		// The earlier sessions go, because one may be that of a process from whose directory this one was copied.
		s.record.Sessions, s.record.Cause = []certificate.Session{0, h.session}, ""
		h.stopped, h.abstainsThrough = s.record.Sessions, 0
	}
}

// hasSession reports whether the directory may hold all that session, which is that of round, has signed.
func (s *Signer) hasSession(round uint64, session certificate.Session) bool {
	return slices.Contains(s.record.Sessions, session) || s.AdoptsOwnEvents(round)
}

// isConfirmed reports whether the node has been current in round, and no other process can resume it under session.
func (s *Signer) isConfirmed(round uint64, session certificate.Session) bool {
	return round <= s.currentThrough && (s.handover.isOwn(session) || round <= s.registration.confirmedRound)
}

// isUncertain reports whether a process that has not shut down may have signed in round under session.
func (s *Signer) isUncertain(round uint64, session certificate.Session) bool {
	return !s.handover.isOwn(session) && !slices.Contains(s.handover.stopped, session) && round <= s.handover.uncertainThrough
}

// discardSession ends all signing under a session of which the directory lacks a signature.
func (s *Signer) discardSession(session certificate.Session, cause string) {
	if index := slices.Index(s.record.Sessions, session); index >= 0 {
		s.suspectSessions(s.handover.session)
		s.record.Sessions = slices.Delete(slices.Clone(s.record.Sessions), index, index+1)
		s.record.Cause, s.isRecordChanged = cause+": the directory is old, or another process uses the key", true
		if session == s.handover.session {
			s.drawSession()
		}
	}
}

func (s *Signer) getCause() string {
	return cmp.Or(s.record.Cause, "a process that the data directory does not record has run with this key: the directory is old")
}

func (s *Signer) isRival(session certificate.Session) bool {
	return s.registration.Round > 0 && session != s.handover.session && !slices.Contains(s.handover.earlier, session)
}

// HandleDecision takes each durable decision, in the order of the rounds.
func (s *Signer) HandleDecision(config *genesis.Config, decision certificate.Decision) {
	h, round, previous := &s.handover, decision.Statement.Round, s.handover.decided
	self, isMember := config.FindParticipant(s.options.Key.Public())
	if h.decided = 0; !isMember {
		return
	}
	hasSigned := decision.Table[self].Kind == certificate.Accept || decision.Table[self].Kind == certificate.Rejected ||
		slices.ContainsFunc(decision.Certificate.Signatures, func(s certificate.Signature) bool { return s.Signer == self })
	if hasSigned && round > s.rounds.lastWALRound {
		s.handleUnknownMessage(round, previous, "a header or decision signature")
	}
	switch h.decided = decision.Sessions.Get(self); {
	case h.isOwn(h.decided):
		h.namedRound, h.firstNamedRound = min(h.namedRound, round), min(h.firstNamedRound, round)
	case !s.isRival(h.decided):
	case h.namedRound < round:
		s.yieldToSuccessor(fmt.Sprintf("the decision of round %d names it", round))
	case hasSigned && h.decided == previous:
		// Only a decision that names the own session proves that the later ones follow the start. This one may name a dead predecessor.
		s.keyCheck.hasSeenRival = true
		s.wakeup.Arm(s.now)
	}
}

func (s *Signer) yieldToSuccessor(proof string) {
	s.stop(fmt.Errorf("%w: it started after this one, and %s; start this node again only if that one is gone", ErrKeyInUse, proof))
}
