package signer

import (
	"bytes"
	"fmt"
	"time"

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
	// config is the one whose full nodes the check calls.
	config  *genesis.Config
	nonce   signing.Message
	query   *fetch.Query[nodepb.SignerReply]
	timeout machine.Deadline
	// hasFinished says that query has ended. The node dials once search has ended too, or at dialTime.
	hasFinished bool
	dialTime    machine.Deadline
	// hasSeenSession says that a reply has claimed a session of the key.
	hasSeenSession bool
	// hasReply says that a peer has replied since startTime. Without a reply the check has shown nothing, so probe then
	// calls the full nodes until one replies. mustRepeat says that the first reply came after an outage.
	startTime            time.Duration
	hasReply, mustRepeat bool
	failureCount         int
	probe                *fetch.Query[nodepb.SignerReply]
	// isRepeatAfterOutage bounds the repetitions to one per config, so that slow replies cannot prevent a start.
	isRepeatAfterOutage bool
	search              keySearch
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

func (c *keyCheck) cancelQueries() {
	c.query.Cancel()
	c.probe.Cancel()
	c.timeout.Clear()
	c.dialTime.Clear()
	c.search.cancelQuery()
}

// repeatKeyCheck starts over with a new nonce. Peers cache the proofs of the previous one, whose signer may since have
// exited on a proof of this process.
func (s *Signer) repeatKeyCheck() {
	s.keyCheck.cancelQueries()
	s.keyCheck = keyCheck{hasSeenSession: s.keyCheck.hasSeenSession}
	s.state, s.ready.SuspendDialing = stateCheckingKey, true
	s.startKeyCheck(ListKeyCheckPeers(s.role))
}

// recordKeyCheckReply takes the outcome of any call of the check. reply is nil if the call has failed.
func (s *Signer) recordKeyCheckReply(reply *nodepb.SignerReply) {
	c := &s.keyCheck
	if reply.GetKeyCheck() == nil {
		c.failureCount++
	} else if !c.hasReply {
		followsOutage := c.failureCount >= keyCheckPeerCount || s.now-c.startTime > s.timing.RequestTimeout
		c.hasReply, c.mustRepeat = true, c.probe != nil || followsOutage && !c.isRepeatAfterOutage && !s.isFounding()
	}
}

// isFounding reports whether the start may be part of the founding. All nodes then start at once, and each call to a new peer costs a TLS handshake.
func (s *Signer) isFounding() bool {
	return s.startMode == ModeFirstStart && s.head.GetDecidedRound() == 0 && !s.keyCheck.hasSeenSession
}

func (s *Signer) startKeyCheck(peers []genesis.Participant) {
	c, remainingCount := &s.keyCheck, len(peers)
	c.config, c.startTime = s.head.Config, s.now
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
		Peers: fetch.NewRotation(peers, nil), Required: remainingCount, BuildRequest: c.buildRequest,
		Accept: func(peer genesis.Participant, reply *nodepb.SignerReply) bool {
			s.recordKeyCheckReply(reply)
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
		s.startKeyCheck(s.options.KeyCheckPeers)
	}
	// Under another config a running process has links to other nodes.
	if isNewConfig := c.nonce != nil && c.config != s.head.Config; s.isStarting() && (isNewConfig || c.mustRepeat) {
		s.repeatKeyCheck()
		c.isRepeatAfterOutage = !isNewConfig
	}
	if c.timeout.Expire(s.now) {
		c.query.Cancel()
		c.hasFinished = true
	}
	s.updateKeySearch()
	isDialDue := c.dialTime.Expire(s.now)
	switch {
	case s.state != stateCheckingKey || !c.hasFinished || c.probe != nil:
	case c.query != nil && !c.hasReply && !c.isRepeatAfterOutage:
		c.probe = s.queries.Start(&fetch.Query[nodepb.SignerReply]{
			Peers: s.role.OrderPeers(), Required: keyCheckPeerCount, BuildRequest: c.buildRequest,
			Accept: func(_ genesis.Participant, reply *nodepb.SignerReply) bool {
				s.recordKeyCheckReply(reply)
				return c.hasReply
			},
		})
	case isDialDue || !c.search.query.IsActive():
		c.dialTime.Clear()
		s.state, s.ready.MayDialNeighbors = stateCatchingUp, true
	}
}

// isStarting reports whether the process has yet to begin its first session.
func (s *Signer) isStarting() bool {
	return s.state == stateCheckingKey || s.state == stateCatchingUp && s.registration.query == nil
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
