package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/internal/parallel"
)

// progressInterval is the time between two lines, and before the first. A small model gets none.
const progressInterval = 5 * time.Second

// progressReader reports how much of a model has been read.
type progressReader struct {
	io.Reader
	output io.Writer
	action string
	// totalBytes may be an estimate. It is 0 if it is unknown.
	readBytes, totalBytes int64
	startTime, lineTime   time.Time
}

// showProgress returns source, whose reads print lines such as "downloaded 1.0 of 32.0 GB (200 MB/s)" to standard error.
func showProgress(source io.Reader, action string, totalBytes int64) *progressReader {
	now := time.Now()
	return &progressReader{Reader: source, output: os.Stderr, action: action, totalBytes: totalBytes, startTime: now, lineTime: now}
}

// showWaiting prints a line to output at each progressInterval, until stop is called. It is for a request whose progress only the node knows.
func showWaiting(output io.Writer, round uint64) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var printer sync.WaitGroup
	printer.Go(func() {
		for startTime := time.Now(); parallel.Sleep(ctx, progressInterval); {
			fmt.Fprintf(output, "waiting for the node to rebuild or fetch the model of round %d (%.0f s)\n", round, time.Since(startTime).Seconds())
		}
	})
	return func() {
		cancel()
		printer.Wait()
	}
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	r.readBytes += int64(count)
	if time.Since(r.lineTime) >= progressInterval {
		r.lineTime = time.Now()
		amount := fmt.Sprintf("%.1f", float64(r.readBytes)/1e9)
		if r.totalBytes > 0 {
			amount += fmt.Sprintf(" of %.1f", float64(max(r.totalBytes, r.readBytes))/1e9)
		}
		fmt.Fprintf(r.output, "%s %s GB (%.0f MB/s)\n", r.action, amount, float64(r.readBytes)/1e6/time.Since(r.startTime).Seconds())
	}
	return count, err
}
