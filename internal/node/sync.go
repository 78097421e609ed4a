package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/chain"
	"github.com/jinhollow/jinhollow/internal/node/nodepb"
)

const (
	// maxFirstSyncPeers bounds the full nodes that are asked at the first start,
	// when all nodes of a network ask at once and none has signed anything, and
	// before the quorum query of a recovery.
	maxFirstSyncPeers = 8
	// firstSyncTimeout is when one reply suffices at the first start, so that the
	// first founders can publish and count as online while they wait for a quorum.
	firstSyncTimeout = 3 * time.Second
	// abstentionRounds is the distance from the highest certified round that a
	// quorum reports to the last round in which the key may have signed: a
	// signature in round r follows a quorum's signatures of model r-1, and an
	// honest one of those signers replies and holds certificate r-2.
	abstentionRounds = 2
)

// startSync asks peers for own messages of r, unless an earlier round has shown that the disk is current.
//
// After a restart it waits for f+1 peers in r, without a timeout: fewer may all be cut off or rolled back with this
// node, and without f+1 peers no quorum could use its signatures (journal/fault-testing.md).
func (n *Node) startSync(r *round) {
	if n.signer.isSynced {
		r.isSynced = true
		return
	}
	self := n.identity.participant
	required, isFirstStart := r.config.FaultBound()+1, n.signer.Mode == modeFirstStart
	// A recovering node abstains whatever the sync shows, and needs it only to learn that it has caught up.
	if isFirstStart || n.signer.Mode == modeRecovering {
		required = min(required, maxFirstSyncPeers)
	}
	n.goroutines.Go(func() {
		for n.waitForKeyCheck(r.ctx) == nil && r.ctx.Err() == nil {
			ctx, cancel := context.WithCancel(r.ctx)
			if isFirstStart {
				time.AfterFunc(firstSyncTimeout, cancel)
			}
			replyCount := n.queryFullNodes(ctx, r.config, required, nil, func(_ genesis.Participant, reply *nodepb.SyncReply) bool {
				n.checkSyncReply(r, self, reply)
				return reply.GetProgress().GetOpenRound() == r.number
			})
			cancel()
			if replyCount >= required || isFirstStart && replyCount > 0 {
				n.postTask(func() { n.finishSync(r, replyCount >= required) })
				return
			}
		}
	})
}

func (n *Node) finishSync(r *round, isComplete bool) {
	if n.round == r && n.chain.Head().CertifiedRound < r.number {
		r.isSynced, n.signer.isSynced = true, isComplete
	}
}

// checkSyncReply compares the validly signed own messages in reply with the WAL.
func (n *Node) checkSyncReply(r *round, self genesis.Participant, reply *nodepb.SyncReply) {
	header, err := certificate.Decode(reply.GetCallerHeader(), certificate.ReadHeader)
	if err == nil && header.Participant == self && header.Round == r.number && header.Verify(r.config) == nil {
		n.postTask(func() { n.checkOwnHeader(r, header) })
	}
	claim, err := certificate.Decode(reply.GetCallerEvent(), certificate.ReadEventClaim)
	if err == nil && claim.Creator == self && claim.Round == r.number && claim.Verify(r.config) == nil {
		n.postTask(func() {
			if r.protocol == nil {
				return
			}
			r.ownHeightAtPeers = max(r.ownHeightAtPeers, claim.Sequence)
			if own, found := getEventClaim(r, self, claim.Sequence); !found || own.ContentHash != claim.ContentHash {
				n.handleUnknownOwnMessage(r.number, "an event")
			}
		})
	}
}

// startQuorumQuery finds the last round in which a recovering node's key may have signed.
//
// A reply is fresh because it arrives on a TLS session that this process began.
// It counts only once the node holds the certificate of the round that it
// claims, so an invented round cannot prolong the abstention.
func (n *Node) startQuorumQuery() {
	if n.signer.isQuerying {
		return
	}
	n.signer.isQuerying = true
	head := n.head
	n.goroutines.Go(func() {
		ctx, cancel := n.watchChain(func(next *chain.Head) bool { return next.Config != head.Config })
		defer cancel()
		highestRound := head.CertifiedRound
		required := head.Config.Quorum()
		replyCount := n.queryFullNodes(ctx, head.Config, required, nil, func(_ genesis.Participant, reply *nodepb.SyncReply) bool {
			claimed := reply.GetProgress().GetCertifiedRound()
			if claimed > n.chain.Head().CertifiedRound {
				return false
			}
			highestRound = max(highestRound, claimed)
			return true
		})
		n.postTask(func() {
			n.signer.isQuerying = false
			if replyCount >= required && n.chain.Head().Config == head.Config {
				n.abstainThrough(highestRound+abstentionRounds, n.signer.Cause)
			}
		})
	})
}

// serveSync answers a call of any roster member.
func (n *Node) serveSync(ctx context.Context, caller genesis.Participant, data []byte) ([]byte, error) {
	request := new(nodepb.SyncRequest)
	if len(data) > maxSyncRequestBytes {
		return nil, fmt.Errorf("the sync request has %d bytes, expected at most %d", len(data), maxSyncRequestBytes)
	}
	if err := errors.Join(n.limiters.wait(ctx, caller, len(data)), proto.Unmarshal(data, request)); err != nil {
		return nil, err
	}
	header, hasHeader, err := n.decodeHeader(request.Header)
	if err != nil {
		return nil, err
	}
	reply, err := callOnLoop(ctx, n, func() (*nodepb.SyncReply, error) {
		reply := n.describeCaller(caller)
		if hasHeader {
			n.receiveHeader(caller, header)
		}
		return reply, nil
	})
	if err != nil {
		return nil, err
	}
	reply.Certificates = n.listCertificates(request.GetProgress(), request.MaxCertificateRounds)
	reply.Evidence = n.listNewestEvidence(request.EvidenceParticipants)
	reply.KeySignature = n.challengeKey(ctx, caller, request.KeyNonce)
	if request.RequestAddressRecords {
		reply.AddressRecords = encodeAddressRecords(n.addresses.List())
	}
	if request.RequestRecipe {
		reply.Recipe, _ = n.GetRecipe() // The caller tries another node if this one lacks it.
	}
	if hook := n.options.Hooks.AlterSyncReply; hook != nil {
		hook(caller, reply)
	}
	data = encodeMessage(reply)
	n.limiters.chargeReply(caller, len(data))
	return data, nil
}

// describeCaller returns the node's progress and what its open round holds of caller.
func (n *Node) describeCaller(caller genesis.Participant) *nodepb.SyncReply {
	reply := &nodepb.SyncReply{Progress: n.buildProgress()}
	if r := n.round; r != nil && r.protocol != nil {
		for _, header := range r.headers {
			if header.Participant == caller {
				reply.CallerHeader = header.Append(nil)
			}
		}
		if creator, isFull := r.config.CreatorIndex(caller); isFull {
			if claim, found := getEventClaim(r, caller, r.protocol.Consensus().Heights()[creator]); found {
				reply.CallerEvent = claim.Append(nil)
			}
		}
	}
	return reply
}

// getEventClaim returns the signed claim of a full node's first-branch event at sequence.
func getEventClaim(r *round, participant genesis.Participant, sequence uint32) (certificate.EventClaim, bool) {
	core := r.protocol.Consensus()
	creator, _ := r.config.CreatorIndex(participant)
	event := core.Event(creator, sequence)
	if event == nil {
		return certificate.EventClaim{}, false
	}
	return core.Graph().Claim(event), true
}
