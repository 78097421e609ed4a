package tcp

import (
	"testing"
	"time"
)

// A fluid model of one backlogged group: the bytes beyond the bandwidth-delay product queue, or are lost.
func TestWindowFillsThePathWithAShortQueue(t *testing.T) {
	const (
		bytesPerSecond = 25e6
		roundTrip      = 100 * time.Millisecond
		step           = 10 * time.Millisecond
	)
	for name, test := range map[string]struct {
		maxQueueDelay, foreignDelay time.Duration
		lossShare                   float64
	}{
		"long queue":              {maxQueueDelay: 5 * time.Second},
		"short queue":             {maxQueueDelay: 20 * time.Millisecond},
		"random loss":             {maxQueueDelay: 5 * time.Second, lossShare: 0.01},
		"queue of another sender": {maxQueueDelay: 5 * time.Second, foreignDelay: 300 * time.Millisecond},
	} {
		var w window
		var usedShare, queueSeconds, droppedShare float64
		const stepCount = 3000
		for index := range stepCount {
			delay := (roundTrip + test.foreignDelay).Seconds()
			offered := max(float64(w.limitBytes), 1) / bytesPerSecond
			queued := min(max(0, offered-delay), test.maxQueueDelay.Seconds())
			dropped := max(0, 1-(delay+queued)/offered)
			const packetCount = 200
			w.update(time.Time{}.Add(time.Hour+time.Duration(index)*step), pathSample{
				roundTrip: time.Duration((delay + queued) * float64(time.Second)), minRoundTrip: roundTrip,
				outstandingBytes: w.limitBytes, sentPackets: packetCount, lostPackets: int(packetCount * (dropped + test.lossShare)),
			}, 1<<20)
			if index >= stepCount/2 {
				usedShare += min(offered/delay, 1) * 2 / stepCount
				queueSeconds += queued * 2 / stepCount
				droppedShare += dropped * 2 / stepCount
			}
		}
		if usedShare < 0.95 || queueSeconds > targetQueueDelay.Seconds() || droppedShare > 0.05 {
			t.Errorf("%s: the window uses %.2f of the path, queues for %.3f s and loses %.3f", name, usedShare, queueSeconds, droppedShare)
		}
	}
}

// Two groups that share an uplink would otherwise each take the other's initial burst for foreign traffic, and keep the queue.
func TestDrainingQueueDoesNotCountAsForeign(t *testing.T) {
	const minRoundTrip = 20 * time.Millisecond
	var w window
	for roundTrip := 2 * time.Second; roundTrip > minRoundTrip+targetQueueDelay; roundTrip = roundTrip * 3 / 4 {
		if w.adjustLimit(pathSample{roundTrip: roundTrip, minRoundTrip: minRoundTrip}); w.foreignDelay != 0 {
			t.Fatalf("at a falling round trip of %v the foreign delay is %v, expected 0", roundTrip, w.foreignDelay)
		}
	}
}
