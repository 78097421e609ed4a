package node

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/chain"
	"github.com/jinhollow/jinhollow/internal/node/nodepb"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/internal/wire"
)

const (
	// certificateBatchBytes ends a batch. The round that crosses it has at most
	// 720 KB, at genesis.MaxMembers, so a batch fits transport.MaxMessageBytes.
	certificateBatchBytes = 256 << 10
	// certificateRequestTimeout is when a request goes to the next neighbour.
	certificateRequestTimeout = time.Second
	// pollInterval spaces the calls to random full nodes by a node that its neighbours do not serve.
	pollInterval = time.Second
	// pullTimeout is when such a node turns to another source, so that a slow one cannot hold it.
	pullTimeout = 3 * time.Second
)

// catchUp is the state of a node's requests for certificates. Full nodes announce
// their progress and are asked; only light nodes are sent certificates unasked.
// A claim of progress has no effect but a request.
type catchUp struct {
	// lastProgress is when the chain last grew.
	lastProgress time.Duration
	// source is the neighbour that was asked at requestTime. It is valid if isWaiting.
	source      genesis.Participant
	requestTime time.Duration
	isWaiting   bool
	isPolling   bool
	nextPoll    time.Duration
}

func (c *catchUp) recordProgress(now time.Duration) { c.lastProgress, c.isWaiting = now, false }

func isAhead(progress *nodepb.Progress, head *chain.Head) bool {
	return progress.GetCertifiedRound() > head.CertifiedRound || progress.GetDecidedRound() > head.DecidedRound()
}

// requestCertificates asks one random neighbour that claims to be ahead.
func (n *Node) requestCertificates() {
	c, now := &n.catchUp, n.now()
	if c.isWaiting && now-c.requestTime < certificateRequestTimeout || n.diskFailure != nil {
		return
	}
	if p := n.peers[c.source]; c.isWaiting && p != nil {
		p.isClaimDoubted = true
	}
	c.isWaiting = false
	var sources, doubted []genesis.Participant
	for id, p := range n.peers {
		if isAhead(p.progress, n.head) && p.isClaimDoubted {
			doubted = append(doubted, id)
		} else if isAhead(p.progress, n.head) {
			sources = append(sources, id)
		}
	}
	if len(sources) > 0 {
		c.source, c.requestTime, c.isWaiting = sources[rand.IntN(len(sources))], now, true
		n.sendCertificateRequest(c.source)
	} else if len(doubted) > 0 && now-c.requestTime >= 2*certificateRequestTimeout {
		// This request does not hold back one to a neighbour that announces in the meantime.
		c.requestTime = now
		n.sendCertificateRequest(doubted[rand.IntN(len(doubted))])
	}
}

func (n *Node) sendCertificateRequest(id genesis.Participant) {
	n.sendMessage(id, &nodepb.Message{Progress: n.buildProgress(), RequestCertificates: true})
}

// needsPoll reports whether the neighbours may be unable to supply the next
// certificate. After a roster change, nodes refuse a link for a role that the
// node no longer has, and its remaining neighbours may be as far behind as it is.
func (n *Node) needsPoll(now time.Duration) bool {
	if len(n.peers) == 0 {
		return !n.identity.isMember || now >= pollInterval
	}
	idleTime, settings := now-n.catchUp.lastProgress, n.head.Config.Settings
	if decision := n.head.Decision; decision != nil && decision.Amendment != "" {
		return idleTime >= pollInterval
	}
	return settings.State != genesis.Ended && idleTime >= settings.Period()*3/2+minOverdueTime
}

// pollCertificates calls random full nodes, which needs no link.
func (n *Node) pollCertificates(now time.Duration) {
	c := &n.catchUp
	if c.isPolling || now < c.nextPoll || !n.needsPoll(now) {
		return
	}
	c.isPolling = true
	start, config := n.head, n.getPeerConfig(n.head.Config)
	n.goroutines.Go(func() {
		ctx, cancel := n.watchChain(func(head *chain.Head) bool { return n.getPeerConfig(head.Config) != config })
		defer cancel()
		request := &nodepb.SyncRequest{MaxCertificateRounds: math.MaxUint32, RequestAddressRecords: true}
		n.queryFullNodes(ctx, config, 1, request, func(peer genesis.Participant, reply *nodepb.SyncReply) bool {
			n.pullCertificates(ctx, peer, request, reply)
			return true
		})
		n.postTask(func() {
			c.isPolling, c.nextPoll = false, n.now()+pollInterval
			if n.chain.Head() != start {
				c.nextPoll, n.nextMaintenance = 0, 0
			}
		})
	})
}

// pullCertificates repeats request while peer is ahead and delivers, for at most pullTimeout.
func (n *Node) pullCertificates(ctx context.Context, peer genesis.Participant, request *nodepb.SyncRequest, reply *nodepb.SyncReply) {
	ctx, cancel := context.WithTimeout(ctx, pullTimeout)
	defer cancel()
	var previous *chain.Head
	for head := n.chain.Head(); head != previous && isAhead(reply.GetProgress(), head); head = n.chain.Head() {
		var err error
		if reply, err = n.callSync(ctx, peer, request); err != nil {
			return
		}
		previous = head
	}
}

// pushCertificates sends light clients the certificates that follow previous, if they are of at most two rounds.
func (n *Node) pushCertificates(previous *chain.Head) {
	isClient := func(_ genesis.Participant, p *peer) bool { return p.isLightNeighbor }
	if !n.identity.isFull || n.head.DecidedRound() > previous.CertifiedRound+2 {
		return
	}
	for id, p := range n.peers {
		if isClient(id, p) {
			progress := &nodepb.Progress{DecidedRound: previous.DecidedRound(), CertifiedRound: previous.CertifiedRound}
			n.broadcastMessage(&nodepb.Message{Certificates: n.listCertificates(progress, 2)}, isClient)
			return
		}
	}
}

func (n *Node) serveCertificates(id genesis.Participant, progress *nodepb.Progress) {
	if certificates := n.listCertificates(progress, math.MaxUint32); len(certificates) > 0 {
		data := encodeMessage(&nodepb.Message{Certificates: certificates})
		n.limiters.chargeReply(id, len(data))
		n.host.Send(id, transport.ChannelNode, data)
	}
}

// listCertificates returns one batch of the certificates that follow progress.
func (n *Node) listCertificates(progress *nodepb.Progress, maxRounds uint32) []*nodepb.RoundCertificates {
	head := n.chain.Head()
	var batch []*nodepb.RoundCertificates
	byteCount := 0
	for number := min(progress.GetCertifiedRound(), head.DecidedRound()) + 1; number <= head.DecidedRound(); number++ {
		if uint32(len(batch)) >= maxRounds || byteCount >= certificateBatchBytes {
			break
		}
		entry := new(nodepb.RoundCertificates)
		if number > progress.GetDecidedRound() {
			decision, err := n.getDecision(head, number)
			if err != nil {
				n.logger.Error("read a decision", "round", number, "error", err)
				break
			}
			entry.Decision = decision.Append(nil)
		}
		if number <= head.CertifiedRound {
			model, err := n.chain.Archive().GetModel(number)
			if err != nil {
				n.logger.Error("read a model certificate", "round", number, "error", err)
				break
			}
			entry.Model = model.Append(nil)
		}
		batch = append(batch, entry)
		byteCount += len(entry.Decision) + len(entry.Model)
	}
	if hook := n.options.Hooks.AlterCertificates; hook != nil {
		hook(batch)
	}
	return batch
}

// addCertificates extends the chain, and returns an error if the sender misbehaved. The event loop must not call it.
func (n *Node) addCertificates(batch []*nodepb.RoundCertificates) error {
	for _, entry := range batch {
		err := addEncoded(entry.GetDecision(), certificate.ReadDecision, n.chain.AddDecision)
		if err == nil {
			err = addEncoded(entry.GetModel(), certificate.ReadModel, n.chain.AddModel)
		}
		if errors.Is(err, chain.ErrInvalid) {
			return err
		}
		if err != nil {
			n.reportDiskFailure(err)
			break
		}
	}
	return nil
}

func addEncoded[T any](data []byte, read func(*wire.Reader) T, add func(T) error) error {
	if len(data) == 0 {
		return nil
	}
	value, err := certificate.Decode(data, read)
	if err != nil {
		return errors.Join(chain.ErrInvalid, err)
	}
	return add(value)
}
