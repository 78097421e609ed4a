package signer

import (
	"fmt"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/signing"
)

// Permission says what the key may sign in the open round. Each value includes the lesser ones.
type Permission uint8

// The permissions. If that of a round decreases, the node must drop the round and open it again.
const (
	// PermitNothing: the node only observes.
	PermitNothing Permission = iota
	// PermitModel: the round's decision names a session of the directory, which lacks that of the round's events. A full
	// node runs the data plane, and continues its predecessor's streams of notes.
	PermitModel
	// PermitNotes: the node runs the data plane, sends a header that it has signed before, and signs notes. None of that can
	// become evidence. Model statements also require MaySignModel.
	PermitNotes
	// PermitEvents: a full node votes.
	PermitEvents
	// PermitHeader: the node signs the lab's update, unless the lab is banned.
	PermitHeader
)

// GetPermission returns the permission for the open round. It is valid once the Record of the last Ready is durable.
func (s *Signer) GetPermission() Permission {
	round, session := s.rounds.open.Number, s.rounds.session
	switch {
	case round == 0 || s.state != stateRunning || s.isWALDeleted(round) || s.awaitsOwnEvents():
		return PermitNothing
	case !s.hasSession(round, session) && s.inheritsModel():
		return PermitModel
	case !s.hasSession(round, session):
		return PermitNothing
	case !s.isConfirmed(round, session) && round == 1 && s.isFounder && s.options.Recovery == RecoveryAutomatic:
		return PermitNotes
	case !s.isConfirmed(round, session):
		return PermitNothing
	case !s.isUncertain(round, session):
		return PermitHeader
	case s.registration.neededRound >= round || s.AdoptsOwnEvents(round):
		return PermitEvents
	}
	return PermitNotes
}

// isWALDeleted is true of a round to which a node returns after its archive has lost the newest certificates.
func (s *Signer) isWALDeleted(round uint64) bool { return round+1 < s.rounds.lastWALRound }

// RefusalKind classifies a Refusal.
type RefusalKind uint8

// The kinds of Refusal.
const (
	// NotRefused: a header may be signed once the round is open.
	NotRefused RefusalKind = iota
	// RefusedForNow: the node is waiting for peers, and may still sign in this round.
	RefusedForNow
	// RefusedForRound: the node signs no header in this round.
	RefusedForRound
	// RefusedAsBanned: the lab is banned in this round.
	RefusedAsBanned
)

// Refusal says why the node signs no new header.
type Refusal struct {
	Kind   RefusalKind
	Reason string
}

// GetRefusal returns why the node signs no new header in the first round without a model certificate.
func (s *Signer) GetRefusal() Refusal {
	round, session := s.head.CertifiedRound+1, s.head.Sessions.Get(s.role.Self)
	switch {
	case !s.role.IsMember:
		return Refusal{RefusedForRound, "the key is not in the roster"}
	case s.state == stateStopped:
		return Refusal{RefusedForRound, "the node is stopping"}
	case s.head.Bans.IsBanned(s.role.Self, round) && s.history == catchup.StateCurrent:
		ban := s.head.Bans[s.role.Self]
		return Refusal{RefusedAsBanned, fmt.Sprintf("the lab is banned through round %d, because round %d found that "+
			"its key had signed twice; a vote can lift the ban", ban.LastRound, ban.PunishedRound)}
	case !s.hasSession(round, session) && s.registration.replyCount == 0:
		return Refusal{RefusedForRound, s.getCause() + "; waiting for a quorum of full nodes to register this process"}
	case !s.hasSession(round, session):
		if decision := s.head.Decision; decision != nil && decision.Sessions.Get(s.role.Self) != s.handover.session {
			round++
		}
		return Refusal{RefusedForRound, fmt.Sprintf("abstaining through round %d: %s", max(round, s.handover.abstainsThrough), s.getCause())}
	case s.isWALDeleted(round):
		reason := fmt.Sprintf("the archive lacks rounds before %d, in which this key has signed", s.rounds.lastWALRound)
		return Refusal{RefusedForRound, reason}
	case s.rounds.isRevoked && s.rounds.open.Number == round:
		return Refusal{RefusedForRound, fmt.Sprintf("a peer holds an event of round %d that this key signed and the override "+
			"did not adopt; restart the node with --force-signing if the round needs it", round)}
	case s.awaitsOwnEvents():
		return Refusal{RefusedForNow, fmt.Sprintf("waiting for the events of round %d that this key signed and peers hold", round)}
	case !s.isConfirmed(round, session) || s.isUncertain(round, session) && s.handover.hasPredecessorEnded && s.registration.countTime.IsSet():
		return Refusal{RefusedForNow, "waiting for a quorum of full nodes to confirm that no other process has signed with this key"}
	case s.isUncertain(round, session) && (s.rounds.open.Number != round || s.rounds.open.OwnHeader == nil):
		return Refusal{RefusedForRound, fmt.Sprintf("skipping round %d: the last process did not shut down, "+
			"and may have signed an update that the data directory lacks", round)}
	}
	return Refusal{}
}

// GetOwnHeader returns the header that the key is known to have signed in the open round, or nil.
func (s *Signer) GetOwnHeader() *certificate.Header { return s.rounds.open.OwnHeader }

// SignHeader signs the one header of the open round, if that is permitted. It must be in the WAL before it is sent.
func (s *Signer) SignHeader(payloadHash signing.Hash, claims certificate.Claims) (certificate.Header, bool) {
	open := &s.rounds.open
	if s.GetPermission() < PermitHeader || open.OwnHeader != nil || s.head.Bans.IsBanned(open.Self, open.Number) {
		return certificate.Header{}, false
	}
	header := certificate.Header{Participant: open.Self, Round: open.Number, BaseModelHash: open.BaseModelHash, PayloadHash: payloadHash, Claims: claims}
	open.OwnHeader = new(header.Sign(s.record.NetworkID, s.options.Key))
	return *open.OwnHeader, true
}
