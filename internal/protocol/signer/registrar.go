package signer

import (
	"bytes"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
)

// registrar is a full node's service for the keys of other labs.
type registrar map[genesis.Participant]*registeredLab

type registeredLab struct {
	// latest is the greatest registration that the lab has sent, of any round.
	latest certificate.Registration
	// The other fields are those of the lab's latest key check.
	nonce, signature []byte
	challengeEnd     time.Duration
}

func (r registrar) getLab(participant genesis.Participant) *registeredLab {
	if r[participant] == nil {
		r[participant] = new(registeredLab)
	}
	return r[participant]
}

// recordLatest reports whether registration has replaced l.latest.
func (l *registeredLab) recordLatest(registration certificate.Registration) bool {
	isLater := registration.NamesSession() && registration.Compare(l.latest) > 0
	if isLater {
		l.latest = registration
	}
	return isLater
}

// serveRegistration returns nil unless the verified registration is for the open round.
func (s *Signer) serveRegistration(registration certificate.Registration) *nodepb.RegistrationReply {
	round, caller, permission := s.rounds.open, registration.Participant, s.GetPermission()
	if s.registrar.getLab(caller).recordLatest(registration) && slices.Contains(s.neighbors, caller) {
		s.sendRegistration(caller, registration)
	}
	if round.DAG == nil || round.DAG.AddRegistration(s.now, registration) != nil {
		return nil
	}
	reply := &nodepb.RegistrationReply{
		IsVoting: permission >= PermitEvents, IsModelUnsigned: permission > PermitNothing && !round.HasSignedModel(),
	}
	for _, known := range round.DAG.ListRegistrations(caller) {
		reply.CallerRegistrations = append(reply.CallerRegistrations, known.Append(nil))
	}
	if header, found := round.DAG.FindHeader(caller); found {
		reply.CallerHeader = header.Append(nil)
	}
	if claim, found := round.DAG.FindEvent(caller, round.DAG.GetHeight(caller)); found {
		reply.CallerEvent = claim.Append(nil)
	}
	return reply
}

// serveKeyCheck challenges the connected process with the caller's key. The caller repeats its call for the result.
func (s *Signer) serveKeyCheck(caller genesis.Participant, nonce []byte) *nodepb.KeyCheckReply {
	lab := s.registrar.getLab(caller)
	if !bytes.Equal(lab.nonce, nonce) {
		if *lab = (registeredLab{latest: lab.latest, nonce: nonce}); slices.Contains(s.neighbors, caller) {
			lab.challengeEnd = s.now + s.timing.RequestTimeout
			s.sendMessage(caller, &nodepb.SignerMessage{ChallengeNonce: nonce})
		}
	}
	hasSession := lab.latest.Round > 0 || s.head.Sessions.Get(caller) != 0
	reply := &nodepb.KeyCheckReply{IsPending: s.now < lab.challengeEnd, Signature: lab.signature, HasSession: hasSession}
	if round := s.rounds.open; round.DAG != nil {
		reply.OpenRound = round.Number
		for _, registration := range round.DAG.ListRegistrations(caller) {
			reply.RegisteredSessions = append(reply.RegisteredSessions, uint64(registration.Session))
		}
	}
	return reply
}

func (s *Signer) receiveProof(peer genesis.Participant, proof *nodepb.KeyProof) {
	if lab := s.registrar.getLab(peer); bytes.Equal(lab.nonce, proof.Nonce) {
		lab.challengeEnd, lab.signature = 0, proof.Signature
	}
}
