package signer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
)

const (
	// maxSessions bounds Record.Sessions. A forgotten one looks like another process, which costs a round.
	maxSessions = 64
	// maxRegistrationsPerRound keeps two processes that start together from outranking each other without end.
	maxRegistrationsPerRound = 3
)

type registration struct {
	// Registration is the last one that the process has signed, and signedCount the number of those in its round.
	certificate.Registration
	signedCount int
	query       *fetch.Query[nodepb.SignerReply]
	tally
	// confirmedRound is the last round in which a quorum has known no other process, and neededRound the last one that
	// may lack a quorum without this node's events.
	confirmedRound, neededRound uint64
	// firstConfirmedRound is the first value of confirmedRound above 0.
	firstConfirmedRound uint64
}

// tally counts the replies to one query. otherCount is the number of other full nodes.
type tally struct {
	requiredCount, otherCount                  int
	replyCount, voterCount, unsignedModelCount int
	// isOutranked says that a reply has shown a greater registration.
	isOutranked bool
	// countTime is when further replies are no longer expected. replyTimeout ends the override's wait for them.
	countTime, replyTimeout machine.Deadline
}

func (s *Signer) updateRegistration() {
	r, round, session := &s.registration, s.head.CertifiedRound+1, s.handover.session
	if r.Round != round {
		r.query.Cancel()
		r.tally, r.signedCount = tally{}, 0
	}
	if r.replyTimeout.Expire(s.now) {
		s.confirmRound()
	}
	isDue := r.Round != round || r.Session != session || r.isOutranked && r.signedCount < maxRegistrationsPerRound
	isRunning := s.state == stateRunning && s.role.IsMember && s.head.Config.Settings.State != genesis.Ended
	// A process that opens a round after all withdraws its absence, or the round could close before it publishes.
	hasReturned := s.absence.round == round && s.rounds.open.Number == round
	isNeeded := s.head.Sessions.Get(s.role.Self) != session || hasReturned
	// With that permission a quorum has the first registration, so some honest node recognises the next one as the second.
	withdrawsInherited := hasReturned && s.absence.isInherited && s.GetPermission() == PermitHeader
	if (isDue || withdrawsInherited) && isRunning && round == s.currentThrough && isNeeded &&
		!s.keyCheck.query.IsActive() && (s.options.ConfirmStart == nil || s.options.ConfirmStart()) {
		s.absence.isInherited = s.absence.isInherited && !withdrawsInherited
		s.signRegistration(round)
		s.startQuery()
	}
}

func (s *Signer) signRegistration(round uint64) {
	r, record, h := &s.registration, &s.record, &s.handover
	if r.Round == 0 {
		if !s.head.Config.Settings.Has(genesis.RuleSessions) {
			s.drawOrderedSession(round)
		}
		h.earlier = append(h.earlier, s.head.Sessions.Get(s.role.Self), h.decided)
		if !slices.ContainsFunc(record.Sessions, func(session certificate.Session) bool { return s.isUncertain(round, session) }) {
			record.LockID = s.options.LockID
		} else if !h.hasPredecessorEnded {
			record.LockID = ""
		}
	}
	s.addSession(h.session)
	s.adoptInitialSession(round)
	record.Participant, record.StoppedSessions, record.Generation, s.isRecordChanged = new(s.role.Self), nil, record.Generation+1, true
	r.Registration = certificate.Registration{Participant: s.role.Self, Round: round, Generation: record.Generation, Session: h.session}
	r.Registration = r.Sign(record.NetworkID, s.options.Key)
	r.signedCount++
}

// addSession keeps the oldest half, which includes the one that a stalled round names, and the first ones that replies list.
func (s *Signer) addSession(session certificate.Session) {
	if sessions := s.record.Sessions; !slices.Contains(sessions, session) {
		if sessions = append(slices.Clone(sessions), session); len(sessions) > maxSessions {
			sessions = slices.Delete(sessions, maxSessions/2, maxSessions/2+1)
		}
		s.record.Sessions, s.isRecordChanged = sessions, true
	}
}

// startQuery sends the registration to a sample, of which one honest node suffices to carry it. A process that resumes the
// round or its model asks a quorum, except at the founding, when all nodes ask at once. In an uncertain round, and to
// withdraw an inherited absence, it goes on to all.
func (s *Signer) startQuery() {
	r, named := &s.registration, s.head.Sessions.Get(s.role.Self)
	r.query.Cancel()
	r.tally = tally{requiredCount: s.role.GetQuorumSize(), otherCount: len(s.head.Config.FullNodes) - (s.head.Config.Quorum() - s.role.GetQuorumSize())}
	peers, target := s.role.OrderPeers(), r.requiredCount
	switch {
	case !s.hasSession(r.Round, named) && s.role.IsFull && s.mayInheritEarlierSession():
	case !s.hasSession(r.Round, named) || named == r.Session:
		peers, target = s.role.ShufflePeers(s.options.Random), s.role.GetSampleSize()
	case s.isFounding():
		r.requiredCount, target = s.role.GetSampleSize(), s.role.GetSampleSize()
	case s.isUncertain(r.Round, named) || s.absence.round == r.Round:
		target = r.otherCount
	}
	request := nodepb.Encode(&nodepb.SignerRequest{Kind: &nodepb.SignerRequest_Registration{Registration: r.Append(nil)}})
	r.query = s.queries.Start(&fetch.Query[nodepb.SignerReply]{
		Peers: peers, Required: target, BuildRequest: func() []byte { return request },
		Accept: func(peer genesis.Participant, reply *nodepb.SignerReply) bool {
			if reply.GetRegistration() == nil || r.Round != s.head.CertifiedRound+1 {
				return false
			}
			for _, other := range s.selectUnknownRegistrations(reply.Registration.CallerRegistrations) {
				s.checkOwnRegistration(peer, other)
			}
			s.inheritAbsence(r.Round, reply.Registration.CallerRegistrations)
			s.checkOwnMessages(reply.Registration.CallerHeader, reply.Registration.CallerEvent)
			s.countReply(reply.Registration)
			return true
		},
	})
}

// selectUnknownRegistrations decodes the first ones of a reply that no process of this directory has signed.
func (s *Signer) selectUnknownRegistrations(encoded [][]byte) (unknown []certificate.Registration) {
	for _, data := range encoded {
		other, err := certificate.Decode(data, certificate.ReadRegistration)
		isKnown := slices.Contains(s.record.Sessions, other.Session) && other.Compare(s.registration.Registration) <= 0
		if err == nil && other.NamesSession() && !isKnown && len(unknown) < consensus.KeptRegistrationCount {
			unknown = append(unknown, other)
		}
	}
	return unknown
}

// checkOwnRegistration takes one that peer holds of this node's key. Two quorums share an honest node, so
// of two processes that would resume a round, at least one finds the other.
func (s *Signer) checkOwnRegistration(peer genesis.Participant, other certificate.Registration) {
	r, round := &s.registration, s.head.CertifiedRound+1
	if !s.role.IsMember || !other.NamesSession() || other.Participant != s.role.Self || other == r.Registration || other.Verify(s.head.Config) != nil {
		return
	}
	if s.isSuccessor(other) {
		// The process stops before the decision that would replace it, so that the two do not compete for links.
		s.yieldToSuccessor(fmt.Sprintf("it has registered with participant %d", peer))
	}
	if other.Round == round && !slices.Contains(s.record.Sessions, other.Session) && !s.AdoptsOwnEvents(round) {
		s.suspectSessions(s.handover.session)
		s.discardSession(s.head.Sessions.Get(s.role.Self), "a process that the data directory does not record has run with this key")
	}
	if other.Round == round && other.Compare(r.Registration) > 0 {
		r.isOutranked, s.record.Generation = true, max(s.record.Generation, other.Generation)
	}
}

func (s *Signer) countReply(reply *nodepb.RegistrationReply) {
	r, h, quorum := &s.registration, &s.handover, s.head.Config.Quorum()
	if r.replyCount++; reply.IsVoting {
		r.voterCount++
	}
	if reply.IsModelUnsigned {
		r.unsignedModelCount++
	}
	switch {
	case r.replyCount < r.requiredCount:
		return
	case s.AdoptsOwnEvents(r.Round) && r.replyCount < r.otherCount:
		// A quorum of nodes with lost disks knows none of the key's events, so the override waits for all.
		r.replyTimeout.Arm(s.now + s.timing.CallTimeout)
	case r.confirmedRound < r.Round:
		s.confirmRound()
	}
	switch {
	case !h.hasPredecessorEnded:
	case r.replyCount == r.otherCount:
		// What the ended process may have signed and lost has reached nobody.
		h.uncertainThrough = 0
	case r.unsignedModelCount >= quorum:
		// It cannot have held a model that a quorum has not signed, so it has not opened the next round.
		h.uncertainThrough = min(h.uncertainThrough, r.Round)
	default:
		h.uncertainThrough = min(h.uncertainThrough, r.Round+1)
	}
	if r.countTime.IsSet() && r.voterCount+r.otherCount-r.replyCount < quorum {
		r.countTime.Arm(s.now)
	}
}

func (s *Signer) confirmRound() {
	r := &s.registration
	r.firstConfirmedRound = cmp.Or(r.firstConfirmedRound, r.Round)
	r.confirmedRound, r.countTime, r.replyTimeout = r.Round, machine.At(s.now+s.timing.SlowCallAge), machine.Deadline{}
	if s.AdoptsOwnEvents(r.Round) {
		s.addSession(s.head.Sessions.Get(r.Participant))
	}
}
