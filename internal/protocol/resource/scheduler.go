package resource

import (
	"container/heap"
	"time"
)

// Sender is a peer's participant number, or one of the constants below.
type Sender int

// The senders that are not peers.
const (
	// SenderJobs posts the results of jobs.
	SenderJobs Sender = -1 - iota
	// SenderAPI posts the requests of the HTTP API.
	SenderAPI
)

const (
	// MaxBatchTime and maxBatchTasks end a batch, so that the event loop sends its output and runs its timers.
	MaxBatchTime  = 5 * time.Millisecond
	maxBatchTasks = 1024
	// minTaskTime keeps the order fair on a coarse or virtual clock.
	minTaskTime = time.Microsecond
)

// Scheduler shares an event loop's time among senders by start-time fair queueing: the next task is that of the sender
// whose tasks have taken the least time. A task therefore waits for at most one task of each other sender, unless its
// own sender exceeds its share. The zero value is empty. The caller bounds the queues.
type Scheduler[T any] struct {
	queues []*taskQueue[T] // by Sender-SenderAPI
	// runnable holds the queues that have a task, except the one whose task is running.
	runnable queueHeap[T]
	// virtualTime is the usedTime of the queue that was served last.
	virtualTime time.Duration
}

type taskQueue[T any] struct {
	tasks    []T
	usedTime time.Duration
}

// Push appends task to the queue of sender.
func (s *Scheduler[T]) Push(sender Sender, task T) {
	index := int(sender - SenderAPI)
	if missingCount := index + 1 - len(s.queues); missingCount > 0 {
		s.queues = append(s.queues, make([]*taskQueue[T], missingCount)...)
	}
	if s.queues[index] == nil {
		s.queues[index] = new(taskQueue[T])
	}
	queue := s.queues[index]
	if queue.tasks = append(queue.tasks, task); len(queue.tasks) == 1 {
		// An idle sender accumulates no credit.
		queue.usedTime = max(queue.usedTime, s.virtualTime)
		heap.Push(&s.runnable, queue)
	}
}

// HasTasks reports whether RunBatch would run a task.
func (s *Scheduler[T]) HasTasks() bool { return len(s.runnable) > 0 }

// RunBatch passes tasks to run, which returns the time that each took and may call Push. It returns when no task is
// left, or when the batch has taken both MaxBatchTime and outputTime. outputTime is the time that the loop has worked
// since the previous batch, so input gets at least half of a saturated loop.
func (s *Scheduler[T]) RunBatch(outputTime time.Duration, run func(T) time.Duration) {
	remainingTime := max(MaxBatchTime, outputTime)
	for taskCount := 0; s.HasTasks() && remainingTime > 0 && taskCount < maxBatchTasks; taskCount++ {
		queue := heap.Pop(&s.runnable).(*taskQueue[T])
		s.virtualTime = queue.usedTime
		taskTime := max(run(queue.tasks[0]), minTaskTime)
		remainingTime -= taskTime
		queue.usedTime += taskTime
		if clear(queue.tasks[:1]); len(queue.tasks) == 1 {
			queue.tasks = queue.tasks[:0]
		} else {
			queue.tasks = queue.tasks[1:]
			heap.Push(&s.runnable, queue)
		}
	}
}

type queueHeap[T any] []*taskQueue[T]

func (h queueHeap[T]) Len() int           { return len(h) }
func (h queueHeap[T]) Less(a, b int) bool { return h[a].usedTime < h[b].usedTime }
func (h queueHeap[T]) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *queueHeap[T]) Push(value any)    { *h = append(*h, value.(*taskQueue[T])) }

func (h *queueHeap[T]) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
