package signer

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
)

// keySearch extends the key check to every full node that can have a link to the key: a light node may have replaced all
// of its initial uplinks, and a full node's Options.KeyCheckPeers may be down. No session begins while query is active.
type keySearch struct {
	query *fetch.Query[nodepb.SignerReply]
	// timeout is unset until a quorum has replied, which the registration requires anyway.
	timeout machine.Deadline
}

func (k *keySearch) cancelQuery() {
	k.query.Cancel()
	k.timeout.Clear()
}

func (s *Signer) updateKeySearch() {
	c, search := &s.keyCheck, &s.keyCheck.search
	if s.isStarting() && !s.isFounding() && c.nonce != nil && search.query == nil {
		if s.role.IsFull {
			neighbors := listGossipNeighbors(s.role)
			s.startKeySearch(fetch.NewRotation(neighbors, nil), len(neighbors))
		} else if s.role.IsMember {
			s.startKeySearch(s.role.OrderPeers(), len(s.head.Config.FullNodes))
		}
	}
	// A full node's neighbours are fixed, so it needs no further reply after those of Options.KeyCheckPeers.
	if search.timeout.Expire(s.now) || s.role.IsFull && c.hasFinished {
		search.cancelQuery()
	}
}

func (s *Signer) startKeySearch(peers *fetch.Rotation, peerCount int) {
	search, quorumSize := &s.keyCheck.search, s.role.GetQuorumSize()
	replied, pending := map[genesis.Participant]bool{}, map[genesis.Participant]bool{}
	var quorumTime time.Duration
	search.query = s.queries.Start(&fetch.Query[nodepb.SignerReply]{
		Peers: peers, Required: peerCount, BuildRequest: s.keyCheck.buildRequest, Finish: search.cancelQuery,
		Accept: func(peer genesis.Participant, reply *nodepb.SignerReply) bool {
			s.recordKeyCheckReply(reply)
			if len(replied) < quorumSize {
				quorumTime = s.now
			}
			result := reply.GetKeyCheck()
			if result == nil {
				return len(replied) >= quorumSize && !pending[peer]
			}
			replied[peer], pending[peer] = true, true
			if !result.IsPending {
				delete(pending, peer)
			}
			// The timeout is relative to quorumTime, so that faulty peers cannot extend it with further replies.
			if len(replied) >= quorumSize && len(pending) > 0 {
				search.timeout = machine.At(quorumTime + s.timing.KeyCheckTimeout)
			} else if len(replied) >= quorumSize {
				search.timeout = machine.At(quorumTime + s.timing.RequestTimeout)
			}
			s.checkKeyProof(peer, result.Signature)
			return !result.IsPending
		},
	})
}
