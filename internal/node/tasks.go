package node

import (
	"context"
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// task runs on the event loop.
type task func(*loop)

// WakeLoop makes the event loop advance. It never blocks.
func (n *Node) WakeLoop() {
	select {
	case n.wakeups <- struct{}{}:
	default:
	}
}

// postResult queues the result of a job. It never blocks.
func (n *Node) postResult(run task) { n.tasks.PostUnbounded(resource.SenderJobs, run) }

// postTask queues a task that holds byteCount bytes. It blocks while from's queue is full, and drops the task if the node stops.
func (n *Node) postTask(from resource.Sender, byteCount int, run task) {
	_ = n.tasks.Post(n.ctx, from, byteCount, run)
}

func (n *Node) reportDiskFailure(err error) {
	n.postResult(func(l *loop) { l.replica.HandleDiskFailure(err) })
}

// waitForBlockedLoop waits for the next step of the event loop, if it has taken none for CallTimeout.
func (n *Node) waitForBlockedLoop(ctx context.Context) error {
	for n.now()-time.Duration(n.lastLoopTime.Load()) > timing.Defaults.CallTimeout {
		select {
		case <-ctx.Done():
			return fmt.Errorf("this node's event loop is blocked; check its disk: %w", ctx.Err())
		case <-time.After(timing.Defaults.MinRetryDelay):
		}
	}
	return nil
}

// callOnLoop is callOnLoopFor the API.
func callOnLoop[T any](ctx context.Context, n *Node, run func(*loop) (T, error)) (T, error) {
	return callOnLoopFor(ctx, n, resource.SenderAPI, run)
}

// callOnLoopFor calls run on the event loop and returns its result. A task that was queued runs even if ctx ends first.
func callOnLoopFor[T any](ctx context.Context, n *Node, from resource.Sender, run func(*loop) (T, error)) (T, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(n.ctx, func() { cancel(ErrClosed) })()
	var value, zero T
	var err error
	done := make(chan struct{})
	// Post fails only when ctx has ended.
	_ = n.tasks.Post(ctx, from, 0, func(l *loop) {
		value, err = run(l)
		close(done)
	})
	select {
	case <-done:
		return value, err
	case <-ctx.Done():
		if n.ctx.Err() != nil {
			return zero, ErrClosed
		}
		return zero, ctx.Err()
	}
}
