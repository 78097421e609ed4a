package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/signing"
)

// Limits on what one peer can make a node do outside gossip and the data plane.
const (
	maxSyncRequestBytes = 32 << 10
	// peerBytesPerSecond bounds a peer's requests and the replies to them. Each
	// request counts as at least minRequestCost bytes, which allows 1,024 a second.
	peerBytesPerSecond = 8 << 20
	minRequestCost     = 8 << 10
)

// peer is a neighbour for gossip, or a light node's uplink or client.
type peer struct {
	isGossipNeighbor, isLightNeighbor bool
	// progress is the peer's latest claim, or nil, and progressTime is when it arrived.
	progress     *nodepb.Progress
	progressTime time.Duration
	// isClaimDoubted is set if a request for the certificates that progress claims went unanswered.
	isClaimDoubted bool
	// unsentChanges holds the digests of the proposals that the peer is to be sent.
	unsentChanges map[signing.Hash]bool
}

func (n *Node) registerHandlers() {
	n.host.Handle(transport.ChannelGossip, func(id genesis.Participant, data []byte) {
		n.postTask(func() { n.receiveGossip(id, data) })
	})
	n.host.Handle(transport.ChannelNode, func(id genesis.Participant, data []byte) {
		if err := n.receiveMessage(id, data); err != nil {
			n.logger.Warn("invalid message", "peer", id, "error", err)
			n.host.Disconnect(id, err)
		}
	})
	n.host.HandleCall(transport.ChannelSync, n.serveSync)
	n.host.HandleCall(transport.ChannelExplain, n.serveExplanation)
	for _, purpose := range []transport.Purpose{transport.PurposeGossip, transport.PurposeLight} {
		n.host.HandleNeighbors(purpose, func(id genesis.Participant, isUp bool) {
			n.postTask(func() { n.updatePeer(id, purpose, isUp) })
		})
	}
}

func (n *Node) receiveGossip(id genesis.Participant, data []byte) {
	number, _ := gossip.PeekRound(data)
	if r := n.findGossipRound(number); r != nil && r.config.IsFull(id) {
		if err := r.protocol.Receive(n.now(), id, data); err != nil {
			n.logger.Warn("invalid gossip", "peer", id, "error", err)
			n.host.Disconnect(id, err)
		}
	}
}

// receiveMessage runs on the connection's goroutine, so that signature checks and
// disk reads for one peer delay only that peer.
func (n *Node) receiveMessage(id genesis.Participant, data []byte) error {
	message := new(nodepb.Message)
	if err := proto.Unmarshal(data, message); err != nil {
		return err
	}
	if n.limiters.wait(n.ctx, id, len(data)) != nil {
		return nil // The node is stopping.
	}
	n.receiveKeyCheck(id, message)
	if err := errors.Join(n.addCertificates(message.Certificates), n.receiveChanges(message.Changes), n.addresses.AddEncoded(message.AddressRecords)); err != nil {
		return err
	}
	header, hasHeader, err := n.decodeHeader(message.Header)
	if err != nil {
		return err
	}
	if message.RequestCertificates {
		n.serveCertificates(id, message.GetProgress())
	}
	n.postTask(func() {
		if p := n.peers[id]; p != nil && message.Progress != nil && n.head.Config.IsFull(id) {
			n.receiveProgress(id, p, message.Progress)
		}
		if len(message.Changes) > 0 {
			n.nextMaintenance = min(n.nextMaintenance, n.now()+maintenanceInterval/10)
		}
		if hasHeader {
			n.receiveHeader(id, header)
		}
	})
	return nil
}

func (n *Node) receiveProgress(id genesis.Participant, p *peer, progress *nodepb.Progress) {
	firstRound := n.head.Config.FirstRound
	hasReachedConfig := p.progress != nil && p.progress.CertifiedRound+1 < firstRound && progress.CertifiedRound+1 >= firstRound
	p.progress, p.progressTime, p.isClaimDoubted = progress, n.now(), false
	n.updateDeadlineReports()
	if hasReachedConfig {
		// The peer has discarded what it was sent under its earlier configuration.
		n.sendAddresses(id, n.addresses.List())
		n.queueChanges(p, n.proposals.List())
	}
}

func (n *Node) updatePeer(id genesis.Participant, purpose transport.Purpose, isUp bool) {
	p := n.peers[id]
	if p == nil {
		p = new(peer)
		n.peers[id] = p
	}
	if purpose == transport.PurposeLight {
		p.isLightNeighbor = isUp
	} else {
		p.isGossipNeighbor = isUp
		for _, r := range [...]*round{n.round, n.lingering} {
			if r == nil || r.protocol == nil || !r.config.IsFull(id) {
				continue
			}
			if !isUp {
				r.protocol.RemovePeer(n.now(), id)
			} else if r == n.round {
				r.protocol.AddPeer(n.now(), id)
			}
		}
	}
	if !p.isGossipNeighbor && !p.isLightNeighbor {
		delete(n.peers, id)
	}
	if isUp {
		n.sendInitialState(id)
	}
}

// sendInitialState sends a new neighbour what it would have been sent earlier.
func (n *Node) sendInitialState(id genesis.Participant) {
	n.sendAddresses(id, n.addresses.List())
	n.queueChanges(n.peers[id], n.proposals.List())
	if n.identity.isFull {
		n.sendMessage(id, &nodepb.Message{Progress: n.buildProgress()})
	} else if r := n.round; r != nil && r.headerToDeliver != nil && r.decision == nil {
		n.sendMessage(id, &nodepb.Message{Header: r.headerToDeliver.Append(nil)})
	}
}

func (n *Node) maintainNeighbors(now time.Duration) {
	if n.mesh != nil {
		r := n.round
		isStalled := len(n.peers) == 0 || r != nil && r.protocol != nil && (r.protocol.IsStalled(now) || n.isOverdue(r, now))
		if peers, isChanged := n.mesh.Select(now, isStalled); isChanged {
			n.host.SetNeighbors(transport.PurposeGossip, peers)
		}
	}
	if n.uplinks != nil {
		if peers, isChanged := n.uplinks.update(now, n.catchUp.lastProgress, n.head.CertifiedRound, n.peers); isChanged {
			n.host.SetNeighbors(transport.PurposeLight, peers)
		}
	}
}

func (n *Node) buildProgress() *nodepb.Progress {
	progress := &nodepb.Progress{DecidedRound: n.head.DecidedRound(), CertifiedRound: n.head.CertifiedRound}
	if r := n.round; r != nil {
		progress.OpenRound = r.number
		if deadline, isRunning := r.timer.GetDeadline(); r.timer.HasPassed() {
			progress.DeadlineMilliseconds = new(uint32(0))
		} else if isRunning {
			progress.DeadlineMilliseconds = new(uint32(max(deadline-n.now(), 0).Milliseconds()))
		}
	}
	if hook := n.options.Hooks.AlterProgress; hook != nil {
		hook(progress)
	}
	return progress
}

// announceProgress tells a full node's neighbours and light clients of a change.
func (n *Node) announceProgress() {
	if n.isProgressChanged && n.identity.isFull {
		n.broadcastMessage(&nodepb.Message{Progress: n.buildProgress()}, nil)
	}
	n.isProgressChanged = false
}

func (n *Node) sendMessage(id genesis.Participant, message *nodepb.Message) {
	n.host.Send(id, transport.ChannelNode, encodeMessage(message))
}

// broadcastMessage sends message to the peers that isSelected chooses, or to all if it is nil.
func (n *Node) broadcastMessage(message *nodepb.Message, isSelected func(genesis.Participant, *peer) bool) {
	data := encodeMessage(message)
	for id, p := range n.peers {
		if isSelected == nil || isSelected(id, p) {
			n.host.Send(id, transport.ChannelNode, data)
		}
	}
}

func encodeMessage(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("node: encode %T: %v", message, err))
	}
	return data
}

// peerLimiters enforces peerBytesPerSecond. It is safe for concurrent use.
type peerLimiters struct {
	limiters sync.Map // genesis.Participant to *rate.Limiter
}

func (l *peerLimiters) getLimiter(id genesis.Participant) *rate.Limiter {
	limiter, found := l.limiters.Load(id)
	if !found {
		limiter, _ = l.limiters.LoadOrStore(id, rate.NewLimiter(peerBytesPerSecond, peerBytesPerSecond))
	}
	return limiter.(*rate.Limiter)
}

// wait blocks until id may send a request of byteCount bytes.
func (l *peerLimiters) wait(ctx context.Context, id genesis.Participant, byteCount int) error {
	return l.getLimiter(id).WaitN(ctx, min(max(byteCount, minRequestCost), peerBytesPerSecond))
}

// chargeReply counts a reply, which delays id's next request.
func (l *peerLimiters) chargeReply(id genesis.Participant, byteCount int) {
	l.getLimiter(id).ReserveN(time.Now(), min(byteCount, peerBytesPerSecond))
}
