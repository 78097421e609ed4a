package signer

import (
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
)

// checkWALLength discards the session if the WAL of the open round has lost records since the round was last closed.
func (s *Signer) checkWALLength() {
	open := s.rounds.open
	if open.CountSyncedRecords == nil || open.Number != s.record.WALRound || s.isWALDeleted(open.Number) || s.AdoptsOwnEvents(open.Number) {
		return
	}
	if count := open.CountSyncedRecords(); count < s.record.WALRecordCount {
		s.suspectSessions(0)
		s.discardSession(s.rounds.session, fmt.Sprintf("the WAL of round %d has %d of its %d synced records", open.Number, count, s.record.WALRecordCount))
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
		s.handleUnknownMessage(s.rounds.open.Number, s.rounds.session, "an event")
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
	s.handleUnknownMessage(open.Number, s.rounds.session, "a header")
}

// handleUnknownMessage takes proof that the key has signed something that the disk lacks, in round and so under session.
func (s *Signer) handleUnknownMessage(round uint64, session certificate.Session, description string) {
	if !s.AdoptsOwnEvents(round) {
		s.discardSession(session, fmt.Sprintf("peers hold %s of round %d that this key signed and the data directory lacks", description, round))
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
	return s.options.Recovery == RecoveryForceSigning && round <= s.handover.firstNamedRound
}
