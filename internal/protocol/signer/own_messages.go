package signer

import (
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

// HandleDecision takes each durable decision. One that the key has contributed to without a WAL proves an old directory.
func (s *Signer) HandleDecision(config *genesis.Config, decision certificate.Decision) {
	round := decision.Statement.Round
	self, isMember := config.FindParticipant(s.options.Key.Public())
	if !isMember || round <= s.rounds.lastWALRound {
		return
	}
	hasHeader := decision.Table[self].Kind == certificate.Accept || decision.Table[self].Kind == certificate.Rejected
	hasSignature := slices.ContainsFunc(decision.Certificate.Signatures, func(s certificate.Signature) bool { return s.Signer == self })
	if hasHeader || hasSignature {
		s.handleUnknownMessage(round, "a header or decision signature")
	}
}

// checkWALLength starts a recovery if the WAL of the open round has lost records since the round was last closed.
func (s *Signer) checkWALLength() {
	open := s.rounds.open
	if open.CountSyncedRecords == nil || open.Number != s.record.WALRound || s.isWALDeleted(open.Number) || s.AdoptsOwnEvents(open.Number) {
		return
	}
	if count := open.CountSyncedRecords(); count < s.record.WALRecordCount && open.Number > s.record.AbstainThrough {
		s.startRecovery(fmt.Sprintf("the WAL of round %d has %d of its %d synced records", open.Number, count, s.record.WALRecordCount))
	}
}

// checkOwnMessages takes the encoded header and event claim of this key that a peer holds. Either may be empty.
func (s *Signer) checkOwnMessages(headerData, claimData []byte) {
	r, config := &s.rounds, s.head.Config
	header, err := certificate.Decode(headerData, certificate.ReadHeader)
	if err == nil && header.Participant == s.role.Self && !slices.Contains(r.peerHeaders, header) && header.Verify(config) == nil {
		r.peerHeaders = append(r.peerHeaders, header)
	}
	claim, err := certificate.Decode(claimData, certificate.ReadEventClaim)
	if err == nil && claim.Creator == s.role.Self && !slices.Contains(r.peerEvents, claim) && claim.Verify(config) == nil {
		r.peerEvents = append(r.peerEvents, claim)
	}
	s.compareWithOpenRound()
}

// compareWithOpenRound checks that the open round has the own messages that peers hold of it.
func (s *Signer) compareWithOpenRound() {
	for _, header := range s.rounds.peerHeaders {
		s.compareOwnHeader(header)
	}
	if s.lacksPeerEvent() {
		s.handleUnknownMessage(s.rounds.open.Number, "an event")
	}
}

func (s *Signer) lacksPeerEvent() bool {
	open := s.rounds.open
	return open.DAG != nil && slices.ContainsFunc(s.rounds.peerEvents, func(claim certificate.EventClaim) bool {
		if claim.Round != open.Number {
			return false
		}
		own, found := open.DAG.FindEvent(claim.Creator, claim.Sequence)
		return !found || own.ContentHash != claim.ContentHash
	})
}

func (s *Signer) compareOwnHeader(header certificate.Header) {
	open := &s.rounds.open
	if header.Participant != open.Self || header.Round != open.Number || open.OwnHeader != nil && open.OwnHeader.SameContent(header) {
		return
	}
	if open.OwnHeader == nil {
		open.OwnHeader = &header
	}
	s.handleUnknownMessage(open.Number, "a header")
}

// handleUnknownMessage reacts to proof that the key has signed something in round that the disk lacks. Only a whole
// round without such a message ends an abstention.
func (s *Signer) handleUnknownMessage(round uint64, description string) {
	s.rounds.unknownMessageRound = max(s.rounds.unknownMessageRound, round)
	if round >= s.record.AbstainThrough && !s.AdoptsOwnEvents(round) {
		s.startRecovery(fmt.Sprintf("peers hold %s of round %d that this key signed and the data directory lacks", description, round))
	}
}

// awaitsOwnEvents reports whether the override waits for own events that peers hold. A round with a decision
// certificate neither admits nor creates events.
func (s *Signer) awaitsOwnEvents() bool {
	round := s.rounds.open.Number
	return s.AdoptsOwnEvents(round) && s.head.GetDecidedRound() < round && s.lacksPeerEvent()
}

// AdoptsOwnEvents reports whether the operator's override covers round: the DAG then continues the chain of own events
// that peers hold.
func (s *Signer) AdoptsOwnEvents(round uint64) bool {
	return s.options.Recovery == RecoveryForceSigning && (!s.registration.hasCompleted || round <= s.record.UncertainThrough)
}
