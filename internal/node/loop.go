package node

import (
	"errors"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/datadir"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/node/signerfiles"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/store"
)

// maxStepsPerBatch bounds the calls of Ready between two batches of tasks.
const maxStepsPerBatch = 16

// loop is the state of the event loop. Only its goroutine holds it, and passes it to each task.
type loop struct {
	node    *Node
	replica *replica.Replica
	storage *storage
	// addressConfig is the last one that followRosterAddress has seen, and hasReplacedKey is isReplacementKey under it.
	addressConfig  *genesis.Config
	hasReplacedKey bool
	// bindFailure is nil unless the last call of Options.SetRosterAddress has failed.
	bindFailure *bindFailure
	// ownPayload is nil unless this process has published in an undecided round.
	ownPayload *retainedPayload
	recorder
}

func (l *loop) open() (err error) {
	n := l.node
	if n.options.Genesis == nil || n.options.Key == nil || n.options.FS == nil {
		return errors.New("node options need Genesis, Key and FS")
	}
	if n.lock, err = n.options.FS.Lock(); err != nil {
		return err
	}
	if err := datadir.Migrate(n.options.FS, n.options.Genesis.NetworkID); err != nil {
		return err
	}
	// The signer's record says whether the directory belongs to this network at all.
	if l.storage.signerState, err = signerfiles.ReadState(n.options.FS, n.options.Genesis.NetworkID, n.logger); err != nil {
		return err
	}
	heldModel, err := n.openStores()
	if err != nil {
		return err
	}
	l.storage.hasUnloadedRecords = l.storage.isChainBehindWAL()
	l.followRosterAddress()
	l.replica, err = replica.New(n.now(), replica.Options{
		Key: n.options.Key, Storage: l.storage, History: modelstore.History{Chain: n.chain}, Model: heldModel, Random: newRandom(),
		PartialCheckpointRound: n.models.GetPartialCheckpointRound(),
		Recovery:               n.options.Recovery, Bootstrap: n.options.Bootstrap, Factory: n.options.Factory, Logger: n.logger,
		LockID: store.IdentifyLock(n.lock), ConfirmStart: l.requireListener,
		UnavailableReason: audit.Refusal{Reason: audit.ReasonUnavailable}.Encode(),
	})
	if err != nil {
		return err
	}
	return n.openNetwork()
}

// close requires that the node's context is cancelled.
func (l *loop) close() (err error) {
	n := l.node
	if l.replica != nil {
		l.recordEvents(l.replica.Close(n.now()))
	}
	if n.host != nil {
		err = n.host.Close()
	}
	n.goroutines.Wait()
	l.storage.advisory.writePending()
	return errors.Join(err, n.closeStores())
}

// run takes a batch of tasks and then advances the replica once, so that the batch shares one fsync and one message per peer.
func (l *loop) run() {
	n, timer := l.node, time.NewTimer(0)
	defer timer.Stop()
	for {
		head, start := n.chain.GetHead(), n.now()
		timer.Reset(l.advance() - n.now())
		outputTime := n.now() - start
		select {
		case <-n.tasks.Pending():
		case <-n.wakeups:
		case <-head.Superseded():
		case <-timer.C:
		case <-n.ctx.Done():
		}
		if n.ctx.Err() != nil {
			return
		}
		// Input precedes the timers, which would otherwise expire on what has arrived.
		n.tasks.RunBatch(outputTime, func(run task) { run(l) })
	}
}

// advance executes the replica's output, publishes its state, and returns the time of its next timer.
func (l *loop) advance() (nextTick time.Duration) {
	l.takeChunkResults()
	for range maxStepsPerBatch {
		now := l.node.now()
		l.node.lastLoopTime.Store(int64(now))
		l.execute(l.replica.Ready(now))
		if nextTick = l.replica.GetNextTick(); nextTick > now {
			break
		}
	}
	l.followRosterAddress()
	l.signAdvertisedAddress()
	l.publishSnapshot()
	if l.bindFailure != nil {
		nextTick = min(nextTick, l.resolveBindFailure())
	}
	return nextTick
}
