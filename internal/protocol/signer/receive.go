package signer

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
)

// MaxSignatureOperations bounds the signatures that one message, call or reply makes a Signer check or produce.
const MaxSignatureOperations = 4

func decodeInput(data []byte, message proto.Message) error {
	if len(data) > MaxMessageBytes {
		return fmt.Errorf("%T has %d bytes, expected at most %d", message, len(data), MaxMessageBytes)
	}
	return nodepb.Decode(data, message)
}

// Receive takes a neighbour's message. An error means that peer is faulty.
func (s *Signer) Receive(now time.Duration, peer genesis.Participant, data []byte) error {
	s.Tick(now)
	message := new(nodepb.SignerMessage)
	if err := decodeInput(data, message); err != nil {
		return err
	}
	if len(message.ChallengeNonce) == nonceBytes {
		s.answerChallenge(peer, message.ChallengeNonce)
	}
	if message.Proof != nil {
		s.receiveProof(peer, message.Proof)
	}
	if message.Registration == nil {
		return nil
	}
	registration, err := certificate.Decode(message.Registration, certificate.ReadRegistration)
	if err == nil && registration.Participant != peer {
		s.checkOwnRegistration(peer, registration)
	} else if err == nil && registration.Verify(s.head.Config) == nil { // A peer with another roster may have another key.
		s.registrar.getLab(peer).recordLatest(registration)
	}
	return err
}

func (s *Signer) sendRegistration(peer genesis.Participant, registration certificate.Registration) {
	if registration.Round > 0 {
		s.sendMessage(peer, &nodepb.SignerMessage{Registration: registration.Append(nil)})
	}
}

// ServeCall answers a call of any roster member. An error means that peer is faulty.
func (s *Signer) ServeCall(now time.Duration, peer genesis.Participant, data []byte) ([]byte, error) {
	s.Tick(now)
	request := new(nodepb.SignerRequest)
	if err := decodeInput(data, request); err != nil {
		return nil, err
	}
	if nonce := request.GetKeyCheckNonce(); len(nonce) == nonceBytes {
		return nodepb.Encode(&nodepb.SignerReply{KeyCheck: s.serveKeyCheck(peer, nonce)}), nil
	}
	registration, err := certificate.Decode(request.GetRegistration(), certificate.ReadRegistration)
	if err != nil || registration.Participant != peer {
		return nil, fmt.Errorf("the request has neither a nonce nor a registration of participant %d", peer)
	}
	if err := registration.Verify(s.head.Config); err != nil {
		if registration.Round != s.head.CertifiedRound+1 { // That round may have another roster.
			return nodepb.Encode(new(nodepb.SignerReply)), nil
		}
		return nil, err
	}
	return nodepb.Encode(&nodepb.SignerReply{Registration: s.serveRegistration(registration)}), nil
}

// HandleCallResult takes the outcome of a call. Follow must precede it.
func (s *Signer) HandleCallResult(now time.Duration, result machine.CallResult) {
	s.Tick(now)
	reply := new(nodepb.SignerReply)
	if result.Err != nil || decodeInput(result.Response, reply) != nil {
		reply = nil
	}
	s.queries.HandleReply(now, result.ID, result.Peer, reply)
}
