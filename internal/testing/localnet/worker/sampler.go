package worker

import (
	"context"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/jinhollow/jinhollow/internal/testing/history"
)

const (
	sampleInterval = 100 * time.Millisecond
	// minSampleCPUTime omits the idle intervals from the record, unless they have moved payload.
	minSampleCPUTime = sampleInterval / 20
)

// readCounters returns the totals of the process since its start.
func (w *worker) readCounters() (history.Sample, error) {
	traffic := w.node.Load().GetTraffic()
	totals := history.Sample{
		Duration: time.Duration(ReadHostClock()), FsyncTime: w.syncTimer.GetTotal(),
		BytesReceived: traffic.PayloadReceived, BytesSent: traffic.PayloadSent,
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return totals, err
	}
	threads, err := proc.AllThreads(os.Getpid())
	if err != nil {
		return totals, err
	}
	for _, thread := range threads {
		statistics, _ := thread.Schedstat() // A thread that has exited counts as zero.
		totals.CPUTime += time.Duration(statistics.RunningNanoseconds)
		totals.RunQueueTime += time.Duration(statistics.WaitingNanoseconds)
	}
	return totals, nil
}

// reportSamples reports the node's use of resources in each sampleInterval, until ctx is cancelled.
func (w *worker) reportSamples(ctx context.Context) error {
	previous, err := w.readCounters()
	for ticks := time.Tick(sampleInterval); err == nil; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		var current history.Sample
		current, err = w.readCounters()
		if sample := current.Subtract(previous); err == nil && (sample.CPUTime >= minSampleCPUTime || sample.BytesReceived+sample.BytesSent > 0) {
			w.reportEntry(history.Entry{Kind: history.KindSample, Sample: &sample})
		}
		previous = current
	}
	return err
}
