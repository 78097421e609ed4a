package main

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
)

func TestLogQueueNeverWaitsForItsOutputAndCountsWhatItDrops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue := &logQueue{output: writer, reportLoss: func(droppedCount int) { fmt.Fprintf(writer, "dropped %d\n", droppedCount) }}
		var expected bytes.Buffer
		fmt.Fprintln(io.MultiWriter(queue, &expected), "blocked")
		synctest.Wait()
		const recordSize, droppedCount = 1 << 10, 5
		for index := range maxQueuedLogBytes / recordSize {
			fmt.Fprintf(io.MultiWriter(queue, &expected), "%0*d\n", recordSize-1, index)
		}
		for range droppedCount {
			fmt.Fprintln(queue, "lost")
		}
		queue.flush()
		go func() {
			queue.flush()
			fmt.Fprintln(queue, "resumed")
			queue.flush()
			writer.Close()
		}()
		fmt.Fprintf(&expected, "dropped %d\nresumed\n", droppedCount)
		if actual, _ := io.ReadAll(reader); !bytes.Equal(actual, expected.Bytes()) {
			t.Errorf("the output has %d bytes and ends with %q, expected %d", len(actual), actual[max(len(actual)-40, 0):], expected.Len())
		}
	})
}
