package signer

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
)

// shortAbstention ends an abstention with round R+1 instead of R+2 if the process has already lost round R, the last
// certified one at its registration.
//
// If no reply of the quorum has decided round R+1, no earlier process has signed in R+2. One that still runs must learn of
// the session before that round, so round R+1 must stay undecided until all full nodes have replied, or until timeout.
type shortAbstention struct {
	// round is the last certified round to which recentCount refers, which counts the replying nodes that got its certificate
	// after this process started.
	round       uint64
	recentCount int
	// timeout is set while the abstention may still be shortened.
	timeout machine.Deadline
}

func (s *Signer) countRoundAge(reply *nodepb.RegistrationReply) {
	a := &s.registration.shortAbstention
	if a.round != s.head.CertifiedRound {
		*a = shortAbstention{round: s.head.CertifiedRound}
	}
	if age := reply.RoundAgeMilliseconds; age != nil && *age < uint64((s.now-s.startTime).Milliseconds()) {
		a.recentCount++
	}
}

// startShortAbstention runs before a recovery sets Record.AbstainThrough.
func (s *Signer) startShortAbstention() {
	r, config := &s.registration, s.head.Config
	if a := &r.shortAbstention; a.recentCount > config.FaultBound() && r.lateReplyEnd == 0 && s.record.AbstainThrough <= a.round+1 {
		a.timeout = machine.At(s.now + min(s.timing.CallTimeout, config.Settings.Period()/2))
	}
}

func (s *Signer) updateShortAbstention() {
	r, a := &s.registration, &s.registration.shortAbstention
	switch {
	case !a.timeout.IsSet():
	case s.state != stateRegistered || max(r.decidedRound, s.head.GetDecidedRound(), s.rounds.unknownMessageRound) > a.round:
		a.timeout.Clear()
	case r.replyCount == r.otherCount || a.timeout.IsDue(s.now):
		a.timeout.Clear()
		s.record.AbstainThrough, s.isRecordChanged = a.round+1, true
	}
}

// getRoundAgeMilliseconds returns the value of RegistrationReply.RoundAgeMilliseconds. It includes the time for
// which the reply will wait for the save of the session of caller.
func (s *Signer) getRoundAgeMilliseconds(caller genesis.Participant) *uint64 {
	certifiedAt, isSet := s.certifiedAt.Get()
	if !isSet {
		return nil
	}
	sendTime := s.now
	if !s.HasSavedSessions(caller) {
		sendTime = max(s.now, s.registrar.nextSaveAt)
	}
	return new(uint64((sendTime - certifiedAt + time.Millisecond - 1).Milliseconds()))
}
