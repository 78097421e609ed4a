package main

import (
	"io"
	"sync"
	"time"
)

const (
	maxQueuedLogBytes = 4 << 20
	// flushTimeout bounds the time for which an exiting process waits for the reader of its standard error.
	flushTimeout = 2 * time.Second
)

// logQueue is a writer that never waits for its output, whose reader could otherwise block the node's event loop.
// It drops the records that exceed maxQueuedLogBytes.
type logQueue struct {
	output io.Writer
	// reportLoss writes to output how many records are missing at this position.
	reportLoss func(droppedCount int)

	mutex                   sync.Mutex
	records                 [][]byte
	byteCount, droppedCount int
	// drained is nil unless writeRecords runs, which closes it.
	drained chan struct{}
}

// Write takes one record.
func (q *logQueue) Write(record []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.droppedCount > 0 || q.byteCount >= maxQueuedLogBytes {
		q.droppedCount++
	} else {
		q.records, q.byteCount = append(q.records, append([]byte(nil), record...)), q.byteCount+len(record)
	}
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.writeRecords()
	}
	return len(record), nil
}

// writeRecords writes each record by itself, so that a pipe does not interleave it with the trainer's output.
func (q *logQueue) writeRecords() {
	for {
		q.mutex.Lock()
		records, droppedCount := q.records, q.droppedCount
		if q.records, q.byteCount, q.droppedCount = nil, 0, 0; len(records) == 0 {
			close(q.drained)
			q.drained = nil
			q.mutex.Unlock()
			return
		}
		q.mutex.Unlock()
		for _, record := range records {
			_, _ = q.output.Write(record) // The exit of the log's reader must not stop the node.
		}
		if droppedCount > 0 {
			q.reportLoss(droppedCount)
		}
	}
}

// flush waits for at most flushTimeout.
func (q *logQueue) flush() {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushTimeout):
		}
	}
}
