package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/chain"
	"github.com/jinhollow/jinhollow/internal/node/nodepb"
	"github.com/jinhollow/jinhollow/internal/transport"
)

const (
	// syncCallTimeout bounds one call, including its connection.
	syncCallTimeout = 10 * time.Second
	// maxConcurrentQueries bounds the calls that one query has in flight.
	maxConcurrentQueries = 64
	// A query adds further calls at intervals that double between these bounds.
	minQueryInterval = 100 * time.Millisecond
	maxQueryInterval = 2 * time.Second
	// slowReplyTime is the age at which a call no longer counts as an expected reply.
	slowReplyTime = 1500 * time.Millisecond
)

// callSync sends request, with the node's progress, to a full node and stores the certificates of the reply.
func (n *Node) callSync(ctx context.Context, peer genesis.Participant, request *nodepb.SyncRequest) (*nodepb.SyncReply, error) {
	// A call that waited in dial would hold up the check's call to the same peer.
	if err := n.waitForKeyCheck(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, syncCallTimeout)
	defer cancel()
	head := n.chain.Head()
	complete := &nodepb.SyncRequest{
		Progress:             &nodepb.Progress{DecidedRound: head.DecidedRound(), CertifiedRound: head.CertifiedRound},
		MaxCertificateRounds: 2,
	}
	proto.Merge(complete, request)
	data, err := n.host.Call(ctx, peer, transport.ChannelSync, encodeMessage(complete))
	if err != nil {
		return nil, err
	}
	reply := new(nodepb.SyncReply)
	if err := proto.Unmarshal(data, reply); err != nil {
		return nil, err
	}
	return reply, errors.Join(n.addCertificates(reply.Certificates), n.addresses.AddEncoded(reply.AddressRecords))
}

// queryFullNodes sends request to the other full nodes in random order, until
// accept has returned true for required distinct ones or ctx ends, and returns
// their number. It calls further nodes for those that fail or are slow, and
// repeats calls with backoff. accept runs on the caller's goroutine.
func (n *Node) queryFullNodes(ctx context.Context, config *genesis.Config, required int, request *nodepb.SyncRequest,
	accept func(genesis.Participant, *nodepb.SyncReply) bool) int {
	type result struct {
		peer  genesis.Participant
		reply *nodepb.SyncReply // nil after an error
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	candidates := n.shuffleOtherFullNodes(config)
	var retries []genesis.Participant
	startTimes := map[genesis.Participant]time.Duration{}
	results := make(chan result, len(candidates))
	interval := minQueryInterval
	timer := time.NewTimer(interval)
	defer timer.Stop()
	acceptedCount, failureBudget := 0, required
	for acceptedCount < required {
		expectedCount := acceptedCount
		for _, startTime := range startTimes {
			if n.now()-startTime < slowReplyTime {
				expectedCount++
			}
		}
		// failureBudget limits the replacements per interval, so that a network
		// that is still starting is not flooded with connections.
		for ; expectedCount < required && failureBudget >= 0 && len(candidates) > 0 && len(startTimes) < maxConcurrentQueries; expectedCount++ {
			peer := candidates[0]
			candidates = candidates[1:]
			startTimes[peer] = n.now()
			calls.Go(func() {
				reply, err := n.callSync(ctx, peer, request)
				if err != nil {
					reply = nil
				}
				results <- result{peer, reply}
			})
		}
		select {
		case <-ctx.Done():
			return acceptedCount
		case completed := <-results:
			delete(startTimes, completed.peer)
			if completed.reply != nil && accept(completed.peer, completed.reply) {
				acceptedCount++
			} else {
				retries = append(retries, completed.peer)
				failureBudget--
			}
		case <-timer.C:
			candidates, retries, failureBudget = append(candidates, retries...), nil, required
			interval = min(2*interval, maxQueryInterval)
			if len(startTimes) > 0 {
				timer.Reset(min(interval, slowReplyTime/3))
			} else {
				timer.Reset(interval)
			}
		}
	}
	return acceptedCount
}

func (n *Node) shuffleOtherFullNodes(config *genesis.Config) []genesis.Participant {
	self, isMember := config.FindParticipant(n.options.Key.Public())
	peers := slices.DeleteFunc(slices.Clone(config.FullNodes), func(peer genesis.Participant) bool { return isMember && peer == self })
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers
}

// watchChain returns a context that ends once isDone is true of the chain's head, or the node stops.
func (n *Node) watchChain(isDone func(*chain.Head) bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(n.ctx)
	n.goroutines.Go(func() {
		defer cancel()
		_, _ = n.waitForChain(ctx, isDone)
	})
	return ctx, cancel
}

// waitForChain returns the first head of which isDone is true.
func (n *Node) waitForChain(ctx context.Context, isDone func(*chain.Head) bool) (*chain.Head, error) {
	for {
		head := n.chain.Head()
		if isDone(head) {
			return head, nil
		}
		select {
		case <-head.Superseded():
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-n.ctx.Done():
			return nil, ErrClosed
		}
	}
}
