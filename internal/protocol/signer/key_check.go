package signer

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// keyCheckPeerCount of its neighbours suffice to find a running full node.
	keyCheckPeerCount = 3
	nonceBytes        = 32
)

// keyCheck keeps a process that is started by mistake from replacing a healthy one. It sends a nonce to full nodes,
// which forward it over their link to the key and return the signature that comes back. Only the key's holder can
// produce one, so a faulty peer cannot prevent a start. Safety does not depend on the check.
type keyCheck struct {
	// config is the one whose full nodes the check calls, and isFounding says that it calls only a few.
	config     *genesis.Config
	isFounding bool
	nonce      signing.Message
	// No registration begins while query is active. timeout is unset until enough peers have replied.
	query   *fetch.Query[nodepb.SignerReply]
	timeout machine.Deadline
	// dialTime ends the wait for query before the node dials, unless no peer has replied. The check has then shown
	// nothing, so it calls all full nodes until one does, and starts again, once per config.
	dialTime             machine.Deadline
	hasReply, mustRepeat bool
	// hasSeenRival repeats the check after a registration: a decision has shown a signature of an unknown process.
	hasSeenRival bool
}

// listKeyCheckPeers returns the full nodes that can have a link to the key, and the number of replies to wait for.
func (s *Signer) listKeyCheckPeers() (peers []genesis.Participant, minReplyCount int) {
	if creator, isFull := s.role.Config.CreatorIndex(s.role.Self); s.role.IsMember && isFull {
		for _, neighbor := range gossip.NewTopology(s.role.Config).GetNeighbors(creator) {
			peers = append(peers, s.role.Config.FullNodes[neighbor])
		}
	} else if s.role.IsMember {
		peers = catchup.ListInitialUplinks(s.role)
	}
	if s.isFounding() {
		return peers[:min(len(peers), keyCheckPeerCount)], 1
	} else if s.role.IsFull || !s.role.IsMember {
		return peers, 1
	}
	// A light node may have replaced all of its initial uplinks.
	return s.role.OrderPeers().Fill(peers, len(s.role.Config.FullNodes), nil), s.role.GetQuorumSize()
}

// isFounding reports whether the start may be part of the founding. All nodes then start at once, and each call to a new peer costs a TLS handshake.
func (s *Signer) isFounding() bool { return s.isFirstStart && s.head.GetDecidedRound() == 0 }

func (s *Signer) buildProofMessage(nonce []byte) signing.Message {
	return signing.NewMessage("key-in-use", s.record.NetworkID).Bytes(nonce)
}

func (c *keyCheck) buildRequest() []byte {
	return nodepb.Encode(&nodepb.SignerRequest{Kind: &nodepb.SignerRequest_KeyCheckNonce{KeyCheckNonce: c.nonce}})
}

// startKeyCheck draws a new nonce. Peers cache the proofs of the previous one, whose signer may since have exited.
func (s *Signer) startKeyCheck(isRepeat bool) {
	c := &s.keyCheck
	c.query.Cancel()
	*c = keyCheck{config: s.head.Config, isFounding: s.isFounding(), hasReply: isRepeat, dialTime: machine.At(s.now + s.timing.KeyCheckTimeout)}
	for len(c.nonce) < nonceBytes {
		c.nonce = c.nonce.Uint64(s.options.Random.Uint64())
	}
	s.state, s.ready.SuspendDialing = stateCheckingKey, true
	peers, minReplyCount := s.listKeyCheckPeers()
	if len(peers) == 0 {
		return
	}
	replied, pending, withoutRival := map[genesis.Participant]bool{}, map[genesis.Participant]bool{}, map[genesis.Participant]bool{}
	startTime, failureCount, enoughTime := s.now, 0, time.Duration(0)
	c.query = s.queries.Start(&fetch.Query[nodepb.SignerReply]{
		Peers: fetch.NewRotation(peers, nil), Required: len(peers), BuildRequest: c.buildRequest,
		Accept: func(peer genesis.Participant, reply *nodepb.SignerReply) bool {
			result := reply.GetKeyCheck()
			if result == nil {
				failureCount++
				return len(replied) >= minReplyCount && !pending[peer]
			}
			if !c.hasReply && !c.isFounding {
				c.mustRepeat = failureCount >= keyCheckPeerCount || s.now-startTime > s.timing.RequestTimeout
			}
			if len(replied) < minReplyCount {
				enoughTime = s.now
			}
			c.hasReply, replied[peer], pending[peer], s.isFirstStart = true, true, true, s.isFirstStart && !result.HasSession
			if !result.IsPending {
				delete(pending, peer)
			}
			if s.excludesRival(result) {
				withoutRival[peer] = true
			}
			// The timeout is relative to enoughTime, so that faulty peers cannot extend it with further replies.
			switch {
			case len(withoutRival) >= s.head.Config.Quorum():
				c.timeout, c.mustRepeat = machine.At(s.now), false
			case len(replied) < minReplyCount:
			case len(pending) > 0:
				c.timeout = machine.At(enoughTime + s.timing.KeyCheckTimeout)
			case s.role.IsFull && len(replied) >= keyCheckPeerCount:
				c.timeout = machine.At(s.now)
			default:
				c.timeout = machine.At(enoughTime + s.timing.RequestTimeout)
			}
			s.checkKeyProof(peer, result.Signature)
			return !result.IsPending
		},
	})
}

// excludesRival lets a node that restarts in place resume its upload without waiting for faulty peers. The ended predecessor has signed
// the header of the round, so any other process must register in that round, and a quorum includes a node of its sample.
func (s *Signer) excludesRival(reply *nodepb.KeyCheckReply) bool {
	open := s.rounds.open
	// An absence or a departure has session 0, whichever process has signed it.
	isUnknown := func(session uint64) bool {
		return session == 0 || !slices.Contains(s.record.Sessions, certificate.Session(session))
	}
	return s.handover.hasPredecessorEnded && open.OwnHeader != nil && reply.OpenRound == open.Number && !slices.ContainsFunc(reply.RegisteredSessions, isUnknown)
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
	// Under another config a running process has links to other nodes.
	isOutdated := c.config != s.head.Config || c.isFounding && !s.isFounding() && !s.role.IsFull
	switch {
	case s.state == stateStopped:
	case s.registration.Round == 0 && (isOutdated || c.mustRepeat):
		s.startKeyCheck(!isOutdated)
	case c.hasSeenRival && !c.query.IsActive() && s.handover.namedRound == noRound:
		s.startKeyCheck(true)
	}
	isDialDue := c.dialTime.Expire(s.now)
	if c.timeout.Expire(s.now) || isDialDue && (s.role.IsFull || c.isFounding || !c.hasReply) {
		c.query.Cancel()
	}
	switch {
	case s.state != stateCheckingKey:
	case isDialDue && !c.hasReply:
		c.query = s.queries.Start(&fetch.Query[nodepb.SignerReply]{
			Peers: s.role.OrderPeers(), Required: keyCheckPeerCount, BuildRequest: c.buildRequest,
			Accept: func(_ genesis.Participant, reply *nodepb.SignerReply) bool {
				c.mustRepeat = c.mustRepeat || reply.GetKeyCheck() != nil
				return c.mustRepeat
			},
		})
	case isDialDue || !c.query.IsActive():
		c.dialTime.Clear()
		s.state, s.ready.MayDialNeighbors = stateRunning, true
	}
}

// answerChallenge proves nothing during the own check, so that of two processes that start together one continues.
func (s *Signer) answerChallenge(peer genesis.Participant, nonce []byte) {
	proof := &nodepb.KeyProof{Nonce: nonce}
	if s.state == stateRunning && !s.keyCheck.query.IsActive() && !bytes.Equal(nonce, s.keyCheck.nonce) {
		signature := s.options.Key.Sign(s.buildProofMessage(nonce))
		proof.Signature = signature[:]
	}
	s.sendMessage(peer, &nodepb.SignerMessage{Proof: proof})
}
