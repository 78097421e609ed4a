// Package inbox lets many goroutines post tasks to the resource.Scheduler of one event loop. Each sender has its own
// bounded queue, so one that floods blocks only itself.
package inbox

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

const (
	// MaxQueuedBytes bounds the queue of one sender. A larger task needs an empty queue.
	MaxQueuedBytes = 1 << 20
	// minTaskBytes is the least that a task counts, which bounds a queue at 256 tasks.
	minTaskBytes = 4 << 10
)

// Inbox holds tasks of type T. It is safe for concurrent use, but only one goroutine may call RunBatch.
type Inbox[T any] struct {
	pending chan struct{}

	mutex      sync.Mutex
	scheduler  resource.Scheduler[entry[T]]
	capacities map[resource.Sender]*semaphore.Weighted
}

type entry[T any] struct {
	task T
	// capacity, unless nil, gets byteCount back when the task has run.
	capacity  *semaphore.Weighted
	byteCount int64
}

// New returns an empty Inbox.
func New[T any]() *Inbox[T] {
	return &Inbox[T]{pending: make(chan struct{}, 1), capacities: map[resource.Sender]*semaphore.Weighted{}}
}

// Post queues a task that holds byteCount bytes. It blocks while sender's queue is full, or until ctx ends.
func (i *Inbox[T]) Post(ctx context.Context, sender resource.Sender, byteCount int, task T) error {
	capacity, weight := i.getCapacity(sender), int64(min(max(byteCount, minTaskBytes), MaxQueuedBytes))
	if err := capacity.Acquire(ctx, weight); err != nil {
		return err
	}
	i.pushEntry(sender, entry[T]{task, capacity, weight})
	return nil
}

// PostUnbounded queues a task without blocking. The caller bounds the number of such tasks.
func (i *Inbox[T]) PostUnbounded(sender resource.Sender, task T) {
	i.pushEntry(sender, entry[T]{task: task})
}

func (i *Inbox[T]) getCapacity(sender resource.Sender) *semaphore.Weighted {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.capacities[sender] == nil {
		i.capacities[sender] = semaphore.NewWeighted(MaxQueuedBytes)
	}
	return i.capacities[sender]
}

func (i *Inbox[T]) pushEntry(sender resource.Sender, added entry[T]) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.scheduler.Push(sender, added)
	i.signalPending()
}

func (i *Inbox[T]) signalPending() {
	select {
	case i.pending <- struct{}{}:
	default:
	}
}

// Pending receives a value when RunBatch may have a task to run.
func (i *Inbox[T]) Pending() <-chan struct{} { return i.pending }

// RunBatch is resource.Scheduler.RunBatch on the real clock.
func (i *Inbox[T]) RunBatch(outputTime time.Duration, run func(T)) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.scheduler.RunBatch(outputTime, func(next entry[T]) time.Duration {
		i.mutex.Unlock()
		defer i.mutex.Lock()
		start := time.Now()
		if run(next.task); next.capacity != nil {
			next.capacity.Release(next.byteCount)
		}
		return time.Since(start)
	})
	if i.scheduler.HasTasks() {
		i.signalPending()
		return
	}
	// The batch has run the tasks that were signalled meanwhile.
	select {
	case <-i.pending:
	default:
	}
}
