// Package node runs one lab's node: a replica.Replica on a real clock, disk and network.
//
// One goroutine, the event loop, holds the replica and executes its output. Nothing else can reach a loop: other
// goroutines send it tasks, and read the snapshots that it publishes. docs/internals/architecture.md lists the goroutines.
package node

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node/inbox"
	"github.com/jinhollow/jinhollow/internal/transport"
)

// Node is a running node. Its methods and fields are safe for concurrent use.
type Node struct {
	options   Options
	logger    *slog.Logger
	startTime time.Time

	ctx        context.Context
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup
	done       chan struct{}
	closeError error

	stores
	host              *transport.Host
	budgets           sharedBudgets
	tasks             *inbox.Inbox[task]
	wakeups           chan struct{}
	newApprovals      chan struct{}
	snapshot          atomic.Pointer[snapshot]
	publishSlot       *semaphore.Weighted
	recentUpdates     recentUpdates
	anomalyCache      anomalyCache
	silentRoundCounts atomic.Pointer[silentRoundCounts]
	isDraining        atomic.Bool
	// explanationWrites maps a round whose records storeExplanations is writing to a channel that it then closes.
	explanationWrites sync.Map
	// recentProposals maps the digest of a proposal that Propose has opened within duplicateWindow to the value of now at that time.
	recentProposals sync.Map
	// lastLoopTime is the value of now at the event loop's last step. It takes one in every timing.Parameters.MaintenanceInterval.
	lastLoopTime atomic.Int64
	// lastBlobRequestTime is the value of now at the last request of a peer for a blob.
	lastBlobRequestTime atomic.Int64
}

// Start restores the node from its data directory and joins the network.
func Start(options Options) (*Node, error) {
	if options.Factory == nil {
		options.Factory = DefaultFactory{}
	}
	n := &Node{
		options: options, logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler)), startTime: time.Now(), done: make(chan struct{}),
		tasks: inbox.New[task](), wakeups: make(chan struct{}, 1), newApprovals: make(chan struct{}, 1), publishSlot: semaphore.NewWeighted(1),
	}
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	l := &loop{node: n, storage: &storage{sharedStore: sharedStore{n}, advisory: newAdvisoryFiles(options.FS, n.logger)}}
	if err := l.open(); err != nil {
		n.stop(err)
		if n.host == nil && options.Listener != nil {
			options.Listener.Close()
		}
		return nil, errors.Join(err, l.close())
	}
	n.logger.Info("node started", "network_id", options.Genesis.NetworkID.Short(), "certified_round", n.chain.GetHead().CertifiedRound)
	l.advance()
	n.host.Start()
	n.goroutines.Go(n.announceRosters)
	n.goroutines.Go(func() { l.storage.advisory.runWriter(n.ctx) })
	n.goroutines.Go(n.prepareAnomalies)
	follower := &delegateFollower{node: n, inherited: n.delegation.Load()}
	n.goroutines.Go(func() { n.runAutomaticVotes(follower) })
	go func() {
		l.run()
		n.closeError = l.close()
		if cause := context.Cause(n.ctx); !errors.Is(cause, ErrClosed) {
			n.closeError = errors.Join(cause, n.closeError)
		}
		n.logger.Info("node stopped")
		close(n.done)
	}()
	return n, nil
}

// Close stops the node and releases its data directory.
func (n *Node) Close() error {
	n.stop(ErrClosed)
	<-n.done
	return n.closeError
}

// Done is closed when the node has stopped, through Close or a fatal error. Close returns that error.
func (n *Node) Done() <-chan struct{} { return n.done }

// GetGenesis returns the configuration of round 1.
func (n *Node) GetGenesis() *genesis.Config { return n.options.Genesis }

// GetConfig returns the configuration of the first round without a certified model.
func (n *Node) GetConfig() *genesis.Config { return n.chain.GetHead().Config }

// GetRoundContext returns the certified state with which the round in progress has started.
func (n *Node) GetRoundContext() certificate.RoundContext { return n.chain.GetHead().GetRoundContext() }

// now returns the monotonic time since Start. The node never reads the wall clock for a protocol decision.
func (n *Node) now() time.Duration { return time.Since(n.startTime) }

// newRandom returns a generator that peers cannot predict.
func newRandom() *rand.Rand {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return rand.New(rand.NewChaCha8(seed))
}
