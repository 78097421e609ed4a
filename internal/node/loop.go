package node

import (
	"context"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

const (
	// maxQueuedTasks bounds the input of the event loop. A full queue blocks the
	// connection or the API request that adds to it.
	maxQueuedTasks = 256
	// maintenanceInterval is the period of the timers that need no precision.
	maintenanceInterval = timing.MaintenanceInterval
)

// runLoop is the event loop. It runs a batch of tasks and then reconciles the
// node's state once, so that the batch shares one fsync and one message per peer.
func (n *Node) runLoop() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-n.ctx.Done():
			return
		case task := <-n.tasks:
			task()
			for range len(n.tasks) {
				(<-n.tasks)()
			}
		case <-n.wakeups:
		case <-n.head.Superseded():
		case <-timer.C:
		}
		timer.Reset(n.reconcile() - n.now())
	}
}

// reconcile acts on all input so far and returns the time of the next timer.
func (n *Node) reconcile() time.Duration {
	n.followChain()
	n.updateRole()
	n.updateRounds()
	next := n.nextMaintenance
	if now := n.now(); now >= next {
		n.nextMaintenance = now + maintenanceInterval
		next = n.nextMaintenance
		n.runMaintenance(now)
	}
	n.advanceCatchUp()
	n.advanceSigner()
	for _, r := range [...]*round{n.lingering, n.round} {
		if r != nil {
			next = min(next, n.advanceRound(r))
		}
	}
	next = min(next, n.advanceAggregation(), n.advanceDispersal(), n.advanceCatchUp(), n.advanceSigner())
	n.publishSnapshot()
	return next
}

func (n *Node) runMaintenance(now time.Duration) {
	n.maintainNeighbors(now)
	n.retryDisk()
	// Both report their errors as disk failures.
	_, _ = n.spreadAddresses(), n.storeProposals()
	n.sendChanges()
}

// wakeLoop makes the event loop reconcile. It never blocks.
func (n *Node) wakeLoop() {
	select {
	case n.wakeups <- struct{}{}:
	default:
	}
}

// postTask queues task for the event loop, which must not call postTask itself. The task
// is dropped if the node stops.
func (n *Node) postTask(task func()) {
	select {
	case n.tasks <- task:
	case <-n.ctx.Done():
	}
}

// callOnLoop runs task on the event loop and returns its result. A task that
// was queued runs even if ctx ends first.
func callOnLoop[T any](ctx context.Context, n *Node, task func() (T, error)) (T, error) {
	type result struct {
		value T
		err   error
	}
	var zero T
	results := make(chan result, 1)
	tasks := n.tasks
	for {
		select {
		case tasks <- func() {
			value, err := task()
			results <- result{value, err}
		}:
			tasks = nil
		case completed := <-results:
			return completed.value, completed.err
		case <-ctx.Done():
			return zero, ctx.Err()
		case <-n.ctx.Done():
			return zero, ErrClosed
		}
	}
}
