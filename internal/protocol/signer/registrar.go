package signer

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// maxSessionsPerKey covers the caller's session and the greatest other one, also in a repeated call.
	maxSessionsPerKey = 2
	// The stored registry is: version u8 | entries of public key (32) and session | SHA-256 of all that.
	registryVersion = 1
)

// registrar is a full node's service for the keys of other labs.
type registrar struct {
	// sessions holds the greatest sessions of each key, in descending order.
	sessions map[signing.PublicKey][]session
	// isUnsaved says that sessions has changed since the last Ready.Registry. saveTime is unset while isSaving.
	isUnsaved, isSaving bool
	saveTime            machine.Deadline
	// The values of Ready.Registry are numbered from 1. requiredSaves holds the first one with each key's sessions.
	startedSave, durableSave uint64
	requiredSaves            map[signing.PublicKey]uint64
	// nextSaveAt is the earliest time for a save that a caller waits for.
	nextSaveAt time.Duration
	// challenges holds each lab's latest key check.
	challenges map[genesis.Participant]*challenge
}

type challenge struct {
	nonce     []byte
	endTime   time.Duration
	signature []byte
}

// newRegistrar ignores damaged data. Labs register their sessions again on each new link.
func newRegistrar(data []byte) registrar {
	r := registrar{
		sessions: map[signing.PublicKey][]session{}, requiredSaves: map[signing.PublicKey]uint64{},
		challenges: map[genesis.Participant]*challenge{},
	}
	checksumOffset := max(len(data)-len(signing.Hash{}), 0)
	if checksum := signing.Sum(data[:checksumOffset]); !bytes.Equal(checksum[:], data[checksumOffset:]) {
		return r
	}
	reader := wire.NewReader(data[:checksumOffset])
	for reader.Version(registryVersion); reader.Remaining() > 0; {
		var key signing.PublicKey
		reader.Fill(key[:])
		if entry := readSession(reader); reader.Err() == nil && len(r.sessions[key]) < maxSessionsPerKey {
			r.sessions[key] = append(r.sessions[key], entry)
		}
	}
	return r
}

func (s *Signer) saveRegistry() {
	r := &s.registrar
	if r.isUnsaved && !r.isSaving {
		r.saveTime.Arm(s.now + s.timing.ScanInterval)
	}
	if !r.saveTime.Expire(s.now) {
		return
	}
	data := signing.Message{registryVersion}
	for _, member := range s.head.Config.Members {
		for _, entry := range r.sessions[member.PublicKey] {
			data = append(append(data, member.PublicKey[:]...), entry.encode()...)
		}
	}
	s.ready.Registry = data.Hash(data.Digest())
	r.isUnsaved, r.isSaving = false, true
	r.startedSave, r.nextSaveAt = r.startedSave+1, s.now+s.timing.ScanInterval
}

// HandleRegistrySaved takes the result of storing Ready.Registry.
func (s *Signer) HandleRegistrySaved(now time.Duration, err error) {
	s.Tick(now)
	s.registrar.isSaving, s.registrar.isUnsaved = false, s.registrar.isUnsaved || err != nil
	if err == nil {
		s.registrar.durableSave = s.registrar.startedSave
	}
}

// HasSavedSessions reports whether the sessions of peer's key are durable. The driver holds a reply to peer until they are.
func (s *Signer) HasSavedSessions(peer genesis.Participant) bool {
	return !s.head.Config.IsActive(peer) || s.registrar.requiredSaves[s.head.Config.Members[peer].PublicKey] <= s.registrar.durableSave
}

// expediteSave starts the save that a caller waits for, at most once per ScanInterval.
func (s *Signer) expediteSave() {
	if r := &s.registrar; r.isUnsaved && !r.isSaving {
		r.saveTime.Arm(max(s.now, r.nextSaveAt))
	}
}

// registerSession records peer's session, and shows it to the process with that key that is connected.
func (s *Signer) registerSession(peer genesis.Participant, data []byte) error {
	entry, err := certificate.Decode(data, readSession)
	if err != nil {
		return fmt.Errorf("session: %w", err)
	}
	if !s.role.IsFull || !s.head.Config.IsActive(peer) {
		return nil
	}
	key := s.head.Config.Members[peer].PublicKey
	known := s.registrar.sessions[key]
	index, found := slices.BinarySearchFunc(known, entry, func(a, b session) int { return b.id.compare(a.id) })
	if found || index >= maxSessionsPerKey {
		return nil
	}
	if !entry.isSignedBy(s.head.Config, peer) {
		return fmt.Errorf("the session of participant %d has an invalid signature", peer)
	}
	known = slices.Insert(known, index, entry)
	s.registrar.sessions[key], s.registrar.isUnsaved = known[:min(len(known), maxSessionsPerKey)], true
	s.registrar.requiredSaves[key] = s.registrar.startedSave + 1
	if slices.Contains(s.neighbors, peer) {
		s.sendMessage(peer, &nodepb.SignerMessage{RecipientSessions: s.listSessions(peer)})
	}
	return nil
}

func (s *Signer) listSessions(peer genesis.Participant) (list [][]byte) {
	if s.head.Config.IsActive(peer) {
		for _, entry := range s.registrar.sessions[s.head.Config.Members[peer].PublicKey] {
			list = append(list, entry.encode())
		}
	}
	return list
}

// describeCaller returns the node's progress and what it holds of the caller's key.
func (s *Signer) describeCaller(caller genesis.Participant) *nodepb.RegistrationReply {
	round := s.rounds.open
	reply := &nodepb.RegistrationReply{
		Progress:       &nodepb.Progress{DecidedRound: s.head.GetDecidedRound(), CertifiedRound: s.head.CertifiedRound},
		IsVoting:       s.isVoting(),
		HasDecided:     s.rounds.hasDecided,
		CallerSessions: s.listSessions(caller),
	}
	if round.DAG == nil {
		return reply
	}
	reply.Progress.OpenRound, reply.RoundAgeMilliseconds = round.Number, s.getRoundAgeMilliseconds(caller)
	// Earlier releases always send 0 here, so only a positive value claims that the open round's model is unsigned.
	if round.HasSignedModel != nil && !round.HasSignedModel() && s.GetPermission() != PermitNothing {
		reply.Progress.SignedModelRound = round.Number - 1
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
	c := s.registrar.challenges[caller]
	if c == nil || !bytes.Equal(c.nonce, nonce) {
		c = &challenge{nonce: nonce}
		s.registrar.challenges[caller] = c
		if slices.Contains(s.neighbors, caller) {
			c.endTime = s.now + s.timing.RequestTimeout
			s.sendMessage(caller, &nodepb.SignerMessage{ChallengeNonce: nonce})
		}
	}
	return &nodepb.KeyCheckReply{IsPending: s.now < c.endTime, Signature: c.signature}
}

func (s *Signer) receiveProof(peer genesis.Participant, proof *nodepb.KeyProof) {
	if c := s.registrar.challenges[peer]; c != nil && bytes.Equal(c.nonce, proof.Nonce) {
		c.endTime, c.signature = 0, proof.Signature
	}
}
