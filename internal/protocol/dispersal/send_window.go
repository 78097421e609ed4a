package dispersal

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/update"
)

const (
	// The load may reach uploadFactor times the window, so that the window also grows on a slow path. While no own upload needs a full
	// node's uplink, it may reach forwardingFactor times.
	uploadFactor, forwardingFactor = 2, 8
	// A sample lasts at least minSampleShare of timing.WindowDelay, so that the burst of a traffic shaper does not count as the rate.
	// Its older half is forgotten once it has maxSampleCount segments and lasts twice that delay.
	minSampleShare, maxSampleCount = 0.25, 32
	// A late confirmation lowers the window by windowDecay towards the sample.
	windowDecay = 7.0 / 8
	// When an upload has no confirmation at all, the window shrinks to restartBatchCount batches.
	restartBatchCount = 4
	// After lossTimeoutFactor times the stall timeout, unconfirmed segments count as lost.
	lossTimeoutFactor = 8
)

// sendWindow bounds the unconfirmed segments over all peers by what the uplink delivers in timing.WindowDelay. A sent segment cannot be
// withdrawn, and many that share a slow uplink would all arrive late (journal/upload-window.md).
type sendWindow struct {
	*roundState
	publisher *publisher
	// confirmationGap is the time for which the last confirmation was awaited.
	confirmationGap time.Duration
	// sampleCount segments were confirmed since sampleStart, when none was in flight.
	sampleStart time.Duration
	sampleCount int
}

// flight is what a link has sent and its peer has not confirmed.
type flight struct {
	// sentAt and segments have one element per segment, the oldest first.
	sentAt   []time.Duration
	segments []update.SegmentID
	// progressAt is when the oldest segment was sent, or the last confirmation if that is later.
	progressAt time.Duration
	// isStalled says that the peer has confirmed nothing for the stall timeout. It is sent nothing more until it does.
	isStalled bool
}

// getInitialWindowBytes returns the window of the slowest supported uplink, or one segment.
func (r *roundState) getInitialWindowBytes() int {
	return max(int(r.getSlowestUplinkMbit()*1e6/8*timing.WindowDelay.Seconds()), r.Geometry.SegmentBytes)
}

// getSegmentTime returns the time that one segment takes on the uplink. It is bounded, because receivers can confirm late on purpose.
func (r *roundState) getSegmentTime() time.Duration {
	mbit := float64(r.machine.measurements.WindowBytes) * 8 / float64(timing.WindowDelay.Microseconds())
	return getTransferTime(r.Geometry.SegmentBytes, max(mbit, r.getSlowestUplinkMbit()/4)) + 1
}

// updateStalls finds the stalled peers. Their segments wait for the receiver and not for the uplink, and leave the window.
func (w *sendWindow) updateStalls(now time.Duration) {
	// Segments on different connections arrive together, also those of stalled peers if the uplink is the cause.
	timeout, stalledCount := w.timing.ChunkTimeout()/2, 0
	for _, p := range w.fullPeers {
		timeout += w.getSegmentTime() * time.Duration(min(len(p.flight.sentAt), 1))
	}
	timeout = max(timeout, w.timing.ChunkTimeout())
	isSilent := now >= w.confirmedAt+timeout
	if !isSilent {
		// A peer that waits about as long as the others shares a slow uplink with them.
		timeout = max(timeout, 2*w.confirmationGap)
	}
	for _, p := range w.fullPeers {
		if now >= p.flight.progressAt+lossTimeoutFactor*timeout {
			p.flight = flight{}
		} else if !p.flight.isStalled && len(p.flight.sentAt) > 0 && now >= p.flight.progressAt+timeout {
			p.flight.isStalled, stalledCount = true, stalledCount+1
		}
	}
	// The cause may as well be an uplink that has become slow, which further receivers must not take from these.
	if isSilent && w.publisher.isUploading() && stalledCount > 0 {
		w.machine.measurements.WindowBytes = min(w.machine.measurements.WindowBytes, restartBatchCount*w.getBatchCount()*w.Geometry.SegmentBytes)
	}
}

// getLoad returns the number of segments that leave until a further one for p has left. Connections share the uplink equally,
// so a peer that holds much of the window delays the others no more than any other peer.
func (w *sendWindow) getLoad(p *peer) int {
	load := 1
	for _, other := range w.fullPeers {
		if !other.flight.isStalled {
			load += min(len(other.flight.sentAt), len(p.flight.sentAt)+1)
		}
	}
	return load
}

// hasRoom reports whether a further batch may be sent to p.
func (w *sendWindow) hasRoom(p *peer) bool {
	factor := forwardingFactor
	if w.publisher.isUploading() || !w.isFull() {
		factor = uploadFactor
	}
	return w.getLoad(p) <= max(factor*w.machine.measurements.WindowBytes/w.Geometry.SegmentBytes, 1)
}

func (w *sendWindow) recordSegments(now time.Duration, p *peer, segments []update.SegmentID) {
	if w.getLoad(p) == 1 {
		w.sampleStart, w.sampleCount = now, 0
	}
	if len(p.flight.sentAt) == 0 {
		p.flight.progressAt = now
	}
	p.flight.segments = append(p.flight.segments, segments...)
	for range segments {
		p.flight.sentAt = append(p.flight.sentAt, now)
	}
}

// confirmSegments takes a Message.ReceivedCount. The sample is a lower bound of the uplink's rate, and equals it once segments queue.
func (w *sendWindow) confirmSegments(now time.Duration, p *peer, receivedCount uint64) {
	count, delay := int(min(receivedCount, uint64(len(p.flight.sentAt)))), timing.WindowDelay+w.timing.ProcessingDelay
	if count == 0 {
		return
	}
	if now-p.flight.sentAt[0] > uploadFactor*delay {
		w.machine.measurements.WindowBytes = int(windowDecay*float64(w.machine.measurements.WindowBytes)) + 1
	}
	w.sampleCount += count
	share := max(float64(now-w.sampleStart)/float64(delay), minSampleShare)
	w.machine.measurements.WindowBytes = max(w.machine.measurements.WindowBytes, int(float64(w.sampleCount*w.Geometry.SegmentBytes)/share))
	if share > 2 && w.sampleCount >= maxSampleCount {
		w.sampleStart, w.sampleCount = (w.sampleStart+now)/2, w.sampleCount/2
	}
	w.confirmedAt, w.confirmationGap = now, now-p.flight.progressAt
	p.flight = flight{sentAt: p.flight.sentAt[count:], segments: p.flight.segments[count:], progressAt: now}
}
