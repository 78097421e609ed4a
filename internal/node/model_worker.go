package node

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/chain"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/payload"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// A node that is still aggregating when the model is certified waits for
	// minAggregationGrace, plus the time to move the aggregate at
	// graceBytesPerSecond, before it downloads the aggregate as well.
	minAggregationGrace = 100 * time.Millisecond
	graceBytesPerSecond = 100 << 20
	// largeModelBytes is the model size from which a round's garbage is returned to the system at once.
	largeModelBytes = 64 << 20
	modelRetryDelay = time.Second
)

// errOvertaken reports that peers may have pruned what the worker was fetching.
var errOvertaken = errors.New("the chain has advanced beyond the download")

// aggregation asks the model worker to compute a round's aggregate from its payloads.
type aggregation struct {
	ctx      context.Context
	round    uint64
	table    certificate.Table
	payloads *payload.Round
}

// computedModel is what a full node signs about the model that it computed.
type computedModel struct {
	round               uint64
	hash, aggregateRoot signing.Hash
}

// submitAggregation replaces a request that the worker has not taken. Only the event loop calls it.
func (n *Node) submitAggregation(request aggregation) {
	select {
	case <-n.aggregations:
	default:
	}
	n.aggregations <- request
}

// modelWorker is the only writer of Node.model.
type modelWorker struct {
	*Node
	// heldRound is the round of Node.model. It is valid if isHeld.
	heldRound uint64
	isHeld    bool

	isRestoringInitialModel atomic.Bool
}

// restoreModel loads the newest certified model that the disk can rebuild.
func (n *Node) restoreModel() (*modelWorker, error) {
	checkpointRound := roundDownToCheckpoint(n.head.CertifiedRound)
	state, round, err := n.rebuildModel(checkpointRound)
	if state != nil && round == checkpointRound {
		// A crash may have preceded the write of the checkpoint that joiners expect.
		self, _ := n.head.Config.FindParticipant(n.options.Key.Public())
		if n.head.Config.IsFull(self) && !n.modelFiles.Exists(modelstore.Checkpoint, round) {
			if err := n.modelFiles.Write(modelstore.Checkpoint, round, state.Checkpoint()); err != nil {
				n.logger.Warn("restore a checkpoint", "error", err)
			}
		}
		round, err = n.replayAggregates(state, round, n.head.CertifiedRound)
	}
	n.finalizedHash = n.options.Genesis.Model.InitialHash
	if state != nil {
		n.model.Put(round, state)
		n.finalizedRound, n.finalizedHash, n.hasModel = round, state.Hash(), true
	}
	return &modelWorker{Node: n, heldRound: round, isHeld: state != nil}, err
}

func (w *modelWorker) run() {
	if _, err := w.waitForSnapshot(w.ctx, func(*snapshot) bool { return w.payloads.Load() != nil }); err != nil {
		return
	}
	for {
		var err error
		if w.isHeld && isAggregateServed(w.heldRound+1, w.chain.Head()) {
			err = w.advanceModel()
		} else {
			err = w.fetchCheckpoint()
		}
		if w.ctx.Err() != nil {
			return
		}
		releaseLargeModel(w.options.Genesis)
		if err != nil && !errors.Is(err, errOvertaken) {
			w.logger.Error("advance the model", "error", err)
			w.stopOnCorruption(err)
			parallel.Sleep(w.ctx, modelRetryDelay)
		}
	}
}

// advanceModel applies the next round's aggregate, and returns once that model is certified.
func (w *modelWorker) advanceModel() error {
	round := w.heldRound + 1
	aggregate, table, err := w.obtainAggregate(round)
	if err != nil {
		return err
	}
	w.blobs.addTree(modelstore.Aggregate, round, aggregate.Tree)
	isStored := make(chan bool, 1)
	w.goroutines.Go(func() { isStored <- w.writeUntilDurable(modelstore.Aggregate, round, aggregate.Data) })
	defer func() { <-isStored }()

	config := w.chain.Head().GetConfig(round)
	state := w.model.Take()
	w.isHeld = false
	if err := state.Apply(aggregate.Results, model.NewStep(config, table)); err != nil {
		return fmt.Errorf("apply the aggregate of round %d: %w", round, err)
	}
	computed := computedModel{round: round, hash: state.Hash(), aggregateRoot: aggregate.Tree.Root()}
	if w.chain.Head().CertifiedRound < round {
		// A signature promises that the aggregate survives the deletion of the payloads.
		if !waitUntilStored(isStored) {
			return ErrClosed
		}
		w.postTask(func() { w.computedModel = computed })
	}
	certified, err := w.waitForModelStatement(round)
	if err != nil {
		return err
	}
	if certified.ModelHash != computed.hash {
		waitUntilStored(isStored)
		w.blobs.evictFile(modelstore.Aggregate, round)
		return errors.Join(w.modelFiles.Remove(modelstore.Aggregate, round),
			fmt.Errorf("the model of round %d has hash %s, but %s is certified; loading a checkpoint", round, computed.hash, certified.ModelHash))
	}
	w.finalizeModel(round, state)
	if waitUntilStored(isStored) && round%w.getCheckpointInterval() == 0 {
		w.storeCheckpoint(round, state)
		w.restoreInitialModel()
	}
	return nil
}

// releaseLargeModel returns garbage to the system if the model is large. The
// collector would otherwise let the heap grow to twice the size of the model.
func releaseLargeModel(config *genesis.Config) {
	if model.CheckpointBlob(config).Size >= largeModelBytes {
		debug.FreeOSMemory()
	}
}

// waitUntilStored returns the result in isStored, and leaves it there for later calls.
func waitUntilStored(isStored chan bool) bool {
	result := <-isStored
	isStored <- result
	return result
}

// obtainAggregate returns the aggregate of round and the table that it derives
// from: the node's own result if that comes first, or else the certified download.
func (w *modelWorker) obtainAggregate(round uint64) (*payload.Aggregate, certificate.Table, error) {
	ctx, cancel := w.watchChain(func(head *chain.Head) bool { return !isAggregateServed(round, head) })
	defer cancel()
	var table certificate.Table
	computed := make(chan *payload.Aggregate, 1)
	head := w.chain.Head()
	for ; head.CertifiedRound < round; head = w.chain.Head() {
		select {
		case request := <-w.aggregations:
			// A round that was dropped after a disk failure makes another request.
			if request.round == round {
				table = request.table
				w.goroutines.Go(func() {
					// An error is a closed round or a disk failure, which the event loop learns by polling.
					if aggregate, err := request.payloads.Aggregate(request.ctx, request.table); err == nil {
						select {
						case computed <- aggregate:
						default:
						}
					}
				})
			}
		case aggregate := <-computed:
			return aggregate, table, nil
		case <-head.Superseded():
		case <-ctx.Done():
			return nil, nil, errOvertaken
		}
	}

	record, err := w.GetRound(round)
	if err != nil {
		return nil, nil, err
	}
	var grace time.Duration
	if table != nil {
		grace = minAggregationGrace + time.Duration(payload.GetAggregateLayout(record.Config, round).Size)*time.Second/graceBytesPerSecond
	}
	root := record.Model.Statement.AggregateRoot
	fetched := w.fetchAggregateAfter(ctx, grace, record.Config, round, root)
	for {
		select {
		case aggregate := <-computed:
			if aggregate.Tree.Root() == root {
				return aggregate, record.Decision.Table, nil
			}
		case aggregate := <-fetched:
			return aggregate, record.Decision.Table, nil
		case <-ctx.Done():
			return nil, nil, errOvertaken
		}
	}
}

func (w *modelWorker) fetchAggregateAfter(ctx context.Context, delay time.Duration, config *genesis.Config, round uint64, root signing.Hash) <-chan *payload.Aggregate {
	fetched := make(chan *payload.Aggregate, 1)
	w.goroutines.Go(func() {
		if aggregate := w.readAggregate(config, round, root); aggregate != nil {
			fetched <- aggregate
		} else if parallel.Sleep(ctx, delay) {
			// It fails only when ctx ends.
			aggregate, err := retryOnConfigChange(ctx, w.Node, func(ctx context.Context, service *payload.Service) (*payload.Aggregate, error) {
				return service.FetchAggregate(ctx, config, round, root)
			})
			if err == nil {
				fetched <- aggregate
			}
		}
	})
	return fetched
}

func (w *modelWorker) waitForModelStatement(round uint64) (certificate.ModelStatement, error) {
	if _, err := w.waitForChain(w.ctx, func(head *chain.Head) bool { return head.CertifiedRound >= round }); err != nil {
		return certificate.ModelStatement{}, err
	}
	certified, err := w.chain.Archive().GetModel(round)
	return certified.Statement, err
}

// finalizeModel makes state, which is the certified model of round, the current one.
func (w *modelWorker) finalizeModel(round uint64, state *model.State) {
	hash := state.Hash()
	w.model.Put(round, state)
	w.heldRound, w.isHeld = round, true
	w.postTask(func() {
		w.followChain() // The decision is reported first.
		if w.hasModel && round <= w.finalizedRound {
			return
		}
		w.finalizedRound, w.finalizedHash, w.hasModel = round, hash, true
		if round > 0 {
			w.logger.Info("round finalized", "round", round, "model_hash", hash.Short())
			w.emit(Event{Kind: EventModel, Round: round, ModelHash: hash})
		}
	})
}

// writeUntilDurable retries through a disk failure. It returns false if the node stops first.
func (n *Node) writeUntilDurable(kind modelstore.Kind, round uint64, data []byte) bool {
	for {
		err := n.modelFiles.Write(kind, round, data)
		if err == nil {
			return true
		}
		n.reportDiskFailure(err)
		if !parallel.Sleep(n.ctx, modelRetryDelay) {
			return false
		}
	}
}
