package signer

import (
	"bytes"
	"fmt"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	keyCheckPeerCount = 3
	nonceBytes        = 32
)

// keyCheck keeps a process that is started by mistake from superseding a healthy one. It sends a nonce to full nodes,
// which forward it over their link to the key and return the signature that comes back. Only the key's holder can
// produce one, so a faulty peer cannot prevent a start. Safety does not depend on the check.
type keyCheck struct {
	nonce   signing.Message
	query   *fetch.Query[nodepb.SignerReply]
	timeout machine.Deadline
	// hasFinished says that query has ended. The node dials once search has ended too, or at dialTime.
	hasFinished bool
	dialTime    machine.Deadline
	// hasSeenSession says that a reply has claimed a session of the key.
	hasSeenSession bool
	search         keySearch
}

// ListKeyCheckPeers returns the default of Options.KeyCheckPeers.
func ListKeyCheckPeers(role catchup.Role) []genesis.Participant {
	if !role.IsMember {
		return nil
	}
	if !role.IsFull {
		return catchup.ListInitialUplinks(role)
	}
	peers := listGossipNeighbors(role)
	return peers[:min(len(peers), keyCheckPeerCount)]
}

func listGossipNeighbors(role catchup.Role) (peers []genesis.Participant) {
	creator, _ := role.Config.CreatorIndex(role.Self)
	for _, neighbor := range gossip.NewTopology(role.Config).GetNeighbors(creator) {
		peers = append(peers, role.Config.FullNodes[neighbor])
	}
	return peers
}

func (s *Signer) buildProofMessage(nonce []byte) signing.Message {
	return signing.NewMessage("key-in-use", s.record.NetworkID).Bytes(nonce)
}

func (c *keyCheck) buildRequest() []byte {
	return nodepb.Encode(&nodepb.SignerRequest{Kind: &nodepb.SignerRequest_KeyCheckNonce{KeyCheckNonce: c.nonce}})
}

func (s *Signer) generateNonce() (nonce signing.Message) {
	for len(nonce) < nonceBytes {
		nonce = nonce.Uint64(s.options.Random.Uint64())
	}
	return nonce
}

func (s *Signer) startKeyCheck() {
	c, remainingCount := &s.keyCheck, len(s.options.KeyCheckPeers)
	// If the stored roster lacks the key, search starts once the catch-up has added it.
	if remainingCount > 0 || !s.role.IsMember {
		c.nonce = s.generateNonce()
	}
	if remainingCount == 0 {
		c.timeout = machine.At(s.now)
		return
	}
	c.timeout = machine.At(s.now + s.timing.KeyCheckTimeout)
	c.dialTime = c.timeout
	c.query = s.queries.Start(&fetch.Query[nodepb.SignerReply]{
		Peers: fetch.NewRotation(s.options.KeyCheckPeers, nil), Required: remainingCount, BuildRequest: c.buildRequest,
		Accept: func(peer genesis.Participant, reply *nodepb.SignerReply) bool {
			c.hasSeenSession = c.hasSeenSession || len(reply.GetRegistration().GetCallerSessions()) > 0
			if reply.GetKeyCheck().GetIsPending() {
				return false
			}
			// The last reply gets less time, so that one frozen peer does not delay every start.
			if remainingCount--; remainingCount == 1 {
				c.timeout.Arm(s.now + s.timing.RequestTimeout)
			}
			s.checkKeyProof(peer, reply.GetKeyCheck().GetSignature())
			return true
		},
		Finish: func() { c.timeout.Arm(s.now) },
	})
}

func (s *Signer) checkKeyProof(peer genesis.Participant, signature []byte) {
	message, verifier := s.buildProofMessage(s.keyCheck.nonce), s.head.Config.Verifier(s.role.Self)
	if s.role.IsMember && len(signature) == len(signing.Signature{}) && verifier.Verify(message, signing.Signature(signature)) {
		s.stop(fmt.Errorf("%w: participant %d is connected to it; two nodes with the key of participant %d would get the lab banned",
			ErrKeyInUse, peer, s.role.Self))
	}
}

func (s *Signer) updateKeyCheck() {
	c := &s.keyCheck
	if s.state == stateCheckingKey && !c.hasFinished && !c.timeout.IsSet() {
		s.startKeyCheck()
	}
	if c.timeout.Expire(s.now) {
		c.query.Cancel()
		c.hasFinished = true
	}
	s.updateKeySearch()
	isDialDue := c.dialTime.Expire(s.now)
	if s.state == stateCheckingKey && c.hasFinished && (isDialDue || !c.search.query.IsActive()) {
		c.dialTime.Clear()
		s.state, s.ready.MayDialNeighbors = stateCatchingUp, true
	}
}

// answerChallenge proves nothing during the own check or search, so that of two processes that start together one continues.
func (s *Signer) answerChallenge(peer genesis.Participant, nonce []byte) {
	proof := &nodepb.KeyProof{Nonce: nonce}
	isChecking := s.state == stateCheckingKey || s.keyCheck.search.query.IsActive()
	if !isChecking && s.state != stateStopped && !bytes.Equal(nonce, s.keyCheck.nonce) {
		signature := s.options.Key.Sign(s.buildProofMessage(nonce))
		proof.Signature = signature[:]
	}
	s.sendMessage(peer, &nodepb.SignerMessage{Proof: proof})
}
