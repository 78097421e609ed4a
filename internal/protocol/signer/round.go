package signer

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/signing"
)

// Round is the open round, as restored from its WAL.
type Round struct {
	Number        uint64
	Self          genesis.Participant
	BaseModelHash signing.Hash
	// OwnHeader is the header that the key has signed in the round, or nil.
	OwnHeader *certificate.Header
	// DAG is nil on a light node.
	DAG DAG
	// CountSyncedRecords, if set, returns the number of durable records in the round's WAL.
	CountSyncedRecords func() int
	// HasSignedModel reports whether the key has signed a model of the round, also in an earlier process.
	HasSignedModel func() bool
}

type roundState struct {
	// open has Number 0 if no round is open.
	open Round
	// session is the one that may sign in open. nextSession is the one that its certified decision names, or 0.
	session, nextSession certificate.Session
	// lastWALRound is the last round whose own messages the disk accounts for.
	lastWALRound uint64
	// peerHeaders and peerEvents are the own messages that registrations have revealed, from the open round on.
	peerHeaders []certificate.Header
	peerEvents  []certificate.EventClaim

	// isRevoked says that the open round signs nothing more, because a peer holds an own event that the WAL lacks.
	isRevoked        bool
	standbyEnd       machine.Deadline
	isClosed, hasCut bool
}

// OpenRound takes the round after the head of the last call of Follow.
func (s *Signer) OpenRound(round Round) {
	r := &s.rounds
	s.CloseRound()
	r.open, r.session, s.isChanged = round, s.head.Sessions.Get(round.Self), true
	s.followDecision()
	s.finishHandover()
	s.checkWALLength()
	r.peerHeaders = slices.DeleteFunc(r.peerHeaders, func(header certificate.Header) bool { return header.Round < round.Number })
	r.peerEvents = slices.DeleteFunc(r.peerEvents, func(claim certificate.EventClaim) bool { return claim.Round < round.Number })
	s.compareWithOpenRound()
}

func (s *Signer) followDecision() {
	if r, decision := &s.rounds, s.head.Decision; decision != nil && decision.Statement.Round == r.open.Number {
		r.nextSession = decision.Sessions.Get(r.open.Self)
	}
}

// CloseRound says that the node has finished or dropped the open round.
func (s *Signer) CloseRound() {
	r := &s.rounds
	if r.open.CountSyncedRecords != nil && !s.isWALDeleted(r.open.Number) {
		s.record.WALRound, s.record.WALRecordCount = r.open.Number, r.open.CountSyncedRecords()
	}
	r.open, r.nextSession, r.isClosed, r.hasCut, r.isRevoked = Round{}, 0, false, false, false
	r.standbyEnd.Clear()
}

// HandleRoundOutput takes each output of the open round's DAG.
func (s *Signer) HandleRoundOutput(now time.Duration, output consensus.Ready) {
	r := &s.rounds
	for _, header := range output.Headers {
		s.compareOwnHeader(header)
	}
	if r.isRevoked = r.isRevoked || output.UnknownOwnEvent; output.UnknownOwnEvent {
		s.handleUnknownMessage(r.open.Number, r.session, "an event or note")
	}
	r.isClosed = r.isClosed || output.DeadlineQuorum
	r.hasCut = r.hasCut || output.Cut
	isInGrace := r.isClosed && !r.hasCut
	hasNewVerdicts := isInGrace && output.Progressed != nil
	if !output.Deadline && !output.DeadlineQuorum && !output.Cut && !hasNewVerdicts {
		return
	}
	// The deadline and the vote need a quorum of events. The grace period between them needs verdicts, which wait for payloads.
	s.Tick(now)
	timeout := s.timing.GetSchedule(s.head.Config, s.head.PeriodState).StandbyTimeout()
	if isInGrace {
		timeout = s.timing.GetSchedule(s.head.Config, s.head.PeriodState).StandbyVerdictTimeout()
	}
	r.standbyEnd = machine.At(now + timeout)
}

// updateStandby lets a full node vote in its uncertain round if the others may be too few.
func (s *Signer) updateStandby() {
	r := &s.registration
	hasTooFewVoters := r.countTime.Expire(s.now) && r.voterCount < s.head.Config.Quorum()
	if s.rounds.standbyEnd.Expire(s.now) && s.head.GetDecidedRound() < s.rounds.open.Number || hasTooFewVoters {
		r.neededRound = s.head.CertifiedRound + 1
	}
}
