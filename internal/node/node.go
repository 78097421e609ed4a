// Package node runs one lab's node. It connects the consensus core, the payload
// service, the disk and the network, and moves them from round to round.
//
// One goroutine, the event loop (loop.go), owns the round in progress and every
// decision to sign. It follows the certified chain, which any goroutine may extend with
// verified certificates: nothing else moves the node to another round.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/chain"
	"github.com/jinhollow/jinhollow/internal/chunkstore"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/node/addressbook"
	"github.com/jinhollow/jinhollow/internal/node/proposals"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/signing"
)

// Node is a running node. Its methods are safe for concurrent use.
type Node struct {
	options   Options
	logger    *slog.Logger
	startTime time.Time
	lock      io.Closer

	ctx        context.Context
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup
	done       chan struct{}
	closeError error

	host      *transport.Host
	chain     *chain.Chain
	models    *modelstore.Store
	proposals *proposals.Pool
	addresses *addressbook.Book
	server    catchup.Server
	chunks    *chunkstore.Store
	snapshot  atomic.Pointer[snapshot]

	tasks       chan func()
	wakeups     chan struct{}
	publishSlot *semaphore.Weighted
	limiters    peerLimiters

	loopState
}

// loopState belongs to the event loop.
type loopState struct {
	// head is the part of the chain that the loop has processed.
	head      *chain.Head
	identity  identity
	wasMember bool
	// appliedConfig is the configuration that the node's connections and role follow.
	appliedConfig *genesis.Config
	// configChangeTime is when head.Config last changed.
	configChangeTime time.Duration
	// finalizedRound is the last round whose certified model the node holds.
	// hasModel is false until it holds any.
	finalizedRound uint64
	finalizedHash  signing.Hash
	hasModel       bool
	aggregation    *aggregation.Machine
	dispersal      dispersal.Protocol

	// round is the open round, or nil. lingering is its predecessor, which still
	// forwards gossip for neighbours that have not finished it.
	round, lingering    *round
	auditor             *audit.Auditor
	timer               replica.Timer
	timelines           []Timeline
	areTimelinesChanged bool
	roundViews          []*RoundView

	peers           map[genesis.Participant]*peer
	mesh            *gossip.Mesh
	nextMaintenance time.Duration
	diskFailure     error

	signer  signer.Machine
	catchUp *catchup.Machine
	// unsavedSigner and unsavedEvidence are output that waits for the end of a disk failure.
	unsavedSigner   signer.Ready
	unsavedEvidence []certificate.Evidence
	deadlineWaiters []chan<- catchup.DeadlineAnswer
}

// Start restores the node from its data directory and joins the network.
func Start(options Options) (*Node, error) {
	n := &Node{
		options:     options,
		logger:      cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		startTime:   time.Now(),
		done:        make(chan struct{}),
		tasks:       make(chan func(), maxQueuedTasks),
		wakeups:     make(chan struct{}, 1),
		publishSlot: semaphore.NewWeighted(1),
	}
	n.server.Store = catchUpStore{n}
	n.peers = map[genesis.Participant]*peer{}
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	if err := n.open(); err != nil {
		n.stop(err)
		if n.host == nil && options.Listener != nil {
			options.Listener.Close()
		}
		return nil, errors.Join(err, n.releaseResources())
	}
	n.host.Start()
	go func() {
		n.runLoop()
		n.closeError = n.releaseResources()
		if cause := context.Cause(n.ctx); !errors.Is(cause, ErrClosed) {
			n.closeError = errors.Join(cause, n.closeError)
		}
		n.logger.Info("node stopped")
		close(n.done)
	}()
	return n, nil
}

func (n *Node) open() error {
	if err := n.openStorage(); err != nil {
		return err
	}
	n.startDataPlane()
	if err := n.openModels(n.chunks); err != nil {
		return err
	}
	return n.openNetwork()
}

func (n *Node) openStorage() (err error) {
	if n.options.Genesis == nil || n.options.Key == nil || n.options.FS == nil {
		return errors.New("node options need Genesis, Key and FS")
	}
	if n.lock, err = n.options.FS.Lock(); err != nil {
		return err
	}
	signerRecord, err := n.readSignerRecord()
	if err != nil {
		return err
	}
	if n.chain, err = chain.Open(n.options.FS, n.options.Genesis); err != nil {
		return fmt.Errorf("open the archive: %w", err)
	}
	n.head = n.chain.Head()
	if n.proposals, err = proposals.Load(n.options.FS, n.head.Config); err != nil {
		return fmt.Errorf("read the proposals: %w", err)
	}
	if n.addresses, err = addressbook.Load(n.options.FS, n.head.Config); err != nil {
		return fmt.Errorf("read the address records: %w", err)
	}
	return n.startSigner(signerRecord)
}

func (n *Node) openNetwork() (err error) {
	n.host, err = transport.NewHost(transport.Options{
		Config: n.getPeerConfig(n.head.Config), Key: n.options.Key, Listener: n.options.Listener,
		Dial: n.dial, Logger: n.logger, Trace: n.options.Trace,
	})
	if err != nil {
		return err
	}
	n.host.SetDialing(false)
	n.registerHandlers()
	n.registerModelHandlers()
	n.registerPayloadHandlers()
	n.startCatchUp()
	n.updateRole()
	n.publishSnapshot()
	n.logger.Info("node started", "network_id", n.options.Genesis.NetworkID.Short(), "certified_round", n.head.CertifiedRound)
	return nil
}

// releaseResources requires that n.ctx is cancelled and the event loop is not running.
func (n *Node) releaseResources() error {
	var errs []error
	n.dropRounds()
	if n.host != nil {
		errs = append(errs, n.host.Close())
	}
	n.goroutines.Wait()
	if n.models != nil {
		n.models.Close()
	}
	n.closeAuditor()
	n.closeSigner()
	if n.chain != nil {
		errs = append(errs, n.chain.Close())
	}
	if n.lock != nil {
		errs = append(errs, n.lock.Close())
	}
	return errors.Join(errs...)
}

// Close stops the node and releases its data directory.
func (n *Node) Close() error {
	n.stop(ErrClosed)
	<-n.done
	return n.closeError
}

// Done is closed when the node has stopped, through Close or a fatal error.
// Close returns that error.
func (n *Node) Done() <-chan struct{} { return n.done }

// Genesis returns the configuration of round 1.
func (n *Node) Genesis() *genesis.Config { return n.options.Genesis }

// Config returns the configuration of the first round without a certified model.
func (n *Node) Config() *genesis.Config { return n.chain.Head().Config }

// Traffic returns the byte counters.
func (n *Node) Traffic() Traffic {
	traffic := n.host.Traffic()
	var payloadSent uint64
	for _, channel := range []transport.Channel{transport.ChannelPayloadControl, transport.ChannelPayload, transport.ChannelBlob} {
		payloadSent += traffic.Channels[channel].BytesSent
	}
	return Traffic{
		PayloadReceived: traffic.PayloadBytesReceived(),
		ControlReceived: traffic.ControlBytesReceived(),
		PayloadSent:     payloadSent,
		ControlSent:     traffic.WireBytesSent - min(payloadSent, traffic.WireBytesSent),
	}
}

// now returns the monotonic time since Start. The node never reads the wall clock for a protocol decision.
func (n *Node) now() time.Duration { return time.Since(n.startTime) }

// reportDiskFailure may be called from any goroutine but the event loop.
func (n *Node) reportDiskFailure(err error) { n.postTask(func() { n.handleDiskFailure(err) }) }

// stopOnCorruption stops the node, and returns true, if err reports damage that no retry repairs.
func (n *Node) stopOnCorruption(err error) bool {
	isFatal := errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrConflict)
	if isFatal {
		n.stop(fmt.Errorf("%w; move the data directory away and start the node with an empty one", err))
	}
	return isFatal
}
