// Package inbox is the input queue of an event loop that many senders share.
//
// Each sender has its own bounded queue, so one that floods blocks only itself. The loop's time is shared by
// start-time fair queueing: the next task is that of the sender whose tasks have taken the least time. A task
// therefore waits for at most one task of each other sender, unless its own sender exceeds its share.
package inbox

import (
	"container/heap"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// MaxQueuedBytes bounds the queue of one sender. A larger task needs an empty queue.
	MaxQueuedBytes = 1 << 20
	// minTaskBytes is the least that a task counts, which bounds a queue at 256 tasks.
	minTaskBytes = 4 << 10
	// MaxBatchTime and maxBatchTasks end a batch, so that the loop sends its output and runs its timers.
	MaxBatchTime  = 5 * time.Millisecond
	maxBatchTasks = 1024
	// minTaskTime keeps the queue fair on a coarse or virtual clock.
	minTaskTime = time.Microsecond
)

// Inbox holds tasks of type T. It is safe for concurrent use, but only one goroutine may call RunBatch.
type Inbox[Sender comparable, T any] struct {
	pending chan struct{}

	mutex  sync.Mutex
	queues map[Sender]*queue[T]
	// backlog holds the queues that have a task, except the one whose task is running.
	backlog queueHeap[T]
	// virtualTime is the usedTime of the queue that was served last.
	virtualTime time.Duration
}

type queue[T any] struct {
	capacity *semaphore.Weighted
	entries  []entry[T]
	usedTime time.Duration
}

type entry[T any] struct {
	task      T
	byteCount int64
}

// New returns an empty Inbox.
func New[Sender comparable, T any]() *Inbox[Sender, T] {
	return &Inbox[Sender, T]{pending: make(chan struct{}, 1), queues: map[Sender]*queue[T]{}}
}

// Post queues a task that holds byteCount bytes. It blocks while sender's queue is full, or until ctx ends.
func (i *Inbox[Sender, T]) Post(ctx context.Context, sender Sender, byteCount int, task T) error {
	q, weight := i.getQueue(sender), int64(min(max(byteCount, minTaskBytes), MaxQueuedBytes))
	if err := q.capacity.Acquire(ctx, weight); err != nil {
		return err
	}
	i.appendEntry(q, entry[T]{task, weight})
	return nil
}

// PostUnbounded queues a task without blocking. The caller bounds the number of such tasks.
func (i *Inbox[Sender, T]) PostUnbounded(sender Sender, task T) {
	i.appendEntry(i.getQueue(sender), entry[T]{task: task})
}

func (i *Inbox[Sender, T]) getQueue(sender Sender) *queue[T] {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.queues[sender] == nil {
		i.queues[sender] = &queue[T]{capacity: semaphore.NewWeighted(MaxQueuedBytes)}
	}
	return i.queues[sender]
}

func (i *Inbox[Sender, T]) appendEntry(q *queue[T], added entry[T]) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if q.entries = append(q.entries, added); len(q.entries) == 1 {
		// An idle sender saves up no time.
		q.usedTime = max(q.usedTime, i.virtualTime)
		heap.Push(&i.backlog, q)
		i.signalPending()
	}
}

func (i *Inbox[Sender, T]) signalPending() {
	select {
	case i.pending <- struct{}{}:
	default:
	}
}

// Pending receives a value when RunBatch may have a task to run.
func (i *Inbox[Sender, T]) Pending() <-chan struct{} { return i.pending }

// RunBatch passes tasks to run, each sender's in order, until none is left or the batch has taken
// both MaxBatchTime and outputTime. outputTime is the time that the loop has worked since the previous batch, so
// a loop that is short of CPU spends half of it on input, in ever larger batches.
func (i *Inbox[Sender, T]) RunBatch(outputTime time.Duration, run func(T)) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	var batchTime time.Duration
	for taskCount := 0; len(i.backlog) > 0; taskCount++ {
		if batchTime >= max(MaxBatchTime, outputTime) || taskCount == maxBatchTasks {
			i.signalPending()
			return
		}
		q := heap.Pop(&i.backlog).(*queue[T])
		i.virtualTime = q.usedTime
		taskTime := i.runUnlocked(run, q, q.entries[0])
		batchTime += taskTime
		q.usedTime += taskTime
		if q.entries[0], q.entries = (entry[T]{}), q.entries[1:]; len(q.entries) > 0 {
			heap.Push(&i.backlog, q)
		}
	}
}

func (i *Inbox[Sender, T]) runUnlocked(run func(T), q *queue[T], next entry[T]) time.Duration {
	i.mutex.Unlock()
	defer i.mutex.Lock()
	start := time.Now()
	run(next.task)
	q.capacity.Release(next.byteCount)
	return max(time.Since(start), minTaskTime)
}

type queueHeap[T any] []*queue[T]

func (h queueHeap[T]) Len() int           { return len(h) }
func (h queueHeap[T]) Less(a, b int) bool { return h[a].usedTime < h[b].usedTime }
func (h queueHeap[T]) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *queueHeap[T]) Push(value any)    { *h = append(*h, value.(*queue[T])) }

func (h *queueHeap[T]) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
