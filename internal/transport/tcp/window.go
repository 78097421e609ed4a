package tcp

import "time"

const (
	// targetQueueDelay is the queueing delay at which a window shrinks. Control messages wait in the same queue.
	targetQueueDelay = 50 * time.Millisecond
	// A window also shrinks if one round trip loses more than toleratedLossCount packets plus this share. Less counts as
	// loss that is unrelated to congestion, as in BBRv2.
	toleratedLossShare = 0.02
	toleratedLossCount = 2
	// maxDelayReductions is the number of reductions without effect after which the queue must be other traffic's.
	maxDelayReductions = 6
	// A reduction does not count as one of those if the round trip has fallen to this share of the previous one.
	drainingRatio = 0.9

	initialWindowBytes  = 256 << 10
	minWindowBytes      = 2 * minSegmentBytes
	maxWindowGrowth     = 0.2
	windowIncreaseBytes = minSegmentBytes
)

// pathSample is one poll of all subflows. The packet counts are since the previous poll.
type pathSample struct {
	// roundTrip is 0 if no subflow had data in flight.
	roundTrip, minRoundTrip  time.Duration
	outstandingBytes         int
	sentPackets, lostPackets int
}

// window bounds the unacknowledged bytes of all subflows together. It changes once per round trip:
//
//	Observation                               Window
//	queueing delay above the target           shrinks to what the path carries at the target
//	  maxDelayReductions times, no effect   doubles again, and the present delay no longer counts as queueing
//	high loss                                 shrinks by a quarter
//	neither, and the window was full          doubles until its first reduction, then grows with the unused delay
type window struct {
	limitBytes   int
	hasCongested bool
	// foreignDelay is the part of the queueing delay that reducing the window did not remove.
	foreignDelay time.Duration
	delayedCount int
	// lastRoundTrip is that of the previous adjustment.
	lastRoundTrip time.Duration
	lastPollTime  time.Time
	interval      interval
}

// interval accumulates the samples of one round trip.
type interval struct {
	startTime                time.Time
	peakBytes                int
	wasFull                  bool
	sentPackets, lostPackets int
}

// update returns how many more bytes may be sent. waitingBytes is what the caller has to send.
func (w *window) update(now time.Time, sample pathSample, waitingBytes int) int {
	if w.limitBytes == 0 {
		w.limitBytes = initialWindowBytes
	}
	// After a pause the kernel's smoothed round trip is out of date, and so is the group's share of the path.
	if pause := now.Sub(w.lastPollTime); pause > time.Second+2*sample.minRoundTrip {
		w.interval, w.delayedCount, w.hasCongested = interval{startTime: now.Add(sample.minRoundTrip)}, 0, false
	}
	w.lastPollTime = now
	if now.After(w.interval.startTime) {
		w.interval.sentPackets += sample.sentPackets
		w.interval.lostPackets += sample.lostPackets
	}
	if sample.roundTrip > 0 && now.Sub(w.interval.startTime) >= sample.roundTrip {
		previousBytes := w.limitBytes
		w.adjustLimit(sample)
		w.interval = interval{startTime: now}
		if w.limitBytes < previousBytes { // The next round trip still shows the delay and the loss of the larger window.
			w.interval.startTime = now.Add(sample.roundTrip)
		}
	}
	w.interval.peakBytes = max(w.interval.peakBytes, min(sample.outstandingBytes+waitingBytes, w.limitBytes))
	w.interval.wasFull = w.interval.wasFull || sample.outstandingBytes+waitingBytes > w.limitBytes
	if sample.outstandingBytes == 0 { // A packet may be larger than the window.
		return w.limitBytes
	}
	return w.limitBytes - sample.outstandingBytes
}

func (w *window) adjustLimit(sample pathSample) {
	w.foreignDelay = min(w.foreignDelay, max(0, sample.roundTrip-sample.minRoundTrip))
	targetRatio := float64(sample.minRoundTrip+w.foreignDelay+targetQueueDelay) / float64(sample.roundTrip)
	if targetRatio >= 1 {
		w.delayedCount = 0
	} else if float64(sample.roundTrip) > drainingRatio*float64(w.lastRoundTrip) {
		w.delayedCount++
	}
	w.lastRoundTrip = sample.roundTrip
	limit, used := float64(w.limitBytes), float64(w.interval.peakBytes)
	switch {
	case w.delayedCount > maxDelayReductions:
		w.foreignDelay, w.delayedCount, w.hasCongested = sample.roundTrip-sample.minRoundTrip, 0, false
	case targetRatio < 1:
		limit, w.hasCongested = max(used, limit/2)*min(max(targetRatio, 0.5), 0.9), true
	case float64(w.interval.lostPackets) > toleratedLossCount+toleratedLossShare*float64(w.interval.sentPackets):
		limit, w.hasCongested = max(used, limit/2)*0.75, true
	case w.interval.wasFull && !w.hasCongested:
		limit *= 2
	case w.interval.wasFull:
		unusedShare := min((targetRatio-1)*float64(sample.roundTrip)/float64(targetQueueDelay), 1)
		limit += limit*maxWindowGrowth*unusedShare + windowIncreaseBytes
	}
	w.limitBytes = max(int(limit), minWindowBytes)
}
