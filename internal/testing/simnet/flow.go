package simnet

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/transport"
)

const (
	// A bulk connection's window grows to twice its bandwidth-delay product, or to minWindowBytes.
	minWindowBytes = 64 << 10
	// segmentDuration bounds the time for which one connection occupies a port.
	segmentDuration = 16 * time.Millisecond
	minSegmentBytes = 4 << 10
	maxSegmentBytes = 320 << 10
	// controlTolerance is the backlog of a download port that is not worth a second event for a control message.
	controlTolerance = time.Millisecond
)

// flow is one direction of a connection.
type flow struct {
	sender      *endpoint
	from, to    *Host
	latency     time.Duration
	lastArrival time.Duration
	// held holds what arrived while the path was blocked.
	held []func()
	tcpState

	// The other fields are those of a bulk connection.
	readyAt                    machine.Deadline
	windowBytes, segmentBytes  int
	inFlightBytes, queuedBytes int
	// blocked holds the messages that wait for room in queued, whose segments wait for room in the window.
	blocked            fifo[bulkMessage]
	queued             fifo[segment]
	uploads, downloads segmentQueue
	// calls holds the functions that end the pending calls.
	calls []*func(Packet, error)
}

type bulkMessage struct {
	segment
	onAccepted func(error)
}

func (f *flow) initialize(sender *endpoint, latency time.Duration) {
	f.sender, f.from, f.to, f.latency = sender, sender.host, sender.remote.host, latency
}

// propagate runs arrival when something that leaves at departure reaches the receiver's port.
func (f *flow) propagate(departure time.Duration, arrival func()) {
	n := f.from.network
	if n.DrawExtraDelay != nil {
		departure += n.DrawExtraDelay()
	}
	f.lastArrival = max(f.lastArrival, departure+f.latency)
	f.from.scheduleOn(f.to, f.lastArrival, func() {
		if !f.holdIfBlocked(arrival) {
			arrival()
		}
	})
}

func (f *flow) holdIfBlocked(arrival func()) bool {
	n := f.from.network
	if len(f.held) == 0 {
		if !n.isBlocked(f.from, f.to) {
			return false
		}
		f.to.RunSerially(func() { n.heldFlows = append(n.heldFlows, f) })
	}
	f.held = append(f.held, arrival)
	return true
}

func (f *flow) deliverIfOpen(deliver func()) {
	if f.sender.remote.isOpen() && f.sender.epoch >= f.from.lostEpochCount {
		deliver()
	}
}

// propagateClose closes the receiver's endpoint, although the sender's packets are lost.
func (f *flow) propagateClose() {
	f.propagate(f.from.Now(), func() {
		if remote := f.sender.remote; remote.isOpen() {
			remote.closeLocally()
		}
	})
}

func (f *flow) sendControl(byteCount int, deliver func()) {
	f.from.Traffic.WireBytesSent += uint64(byteCount)
	f.propagate(f.delayControl(f.from.upload.reserveControl(byteCount), byteCount), func() {
		f.to.Traffic.WireBytesReceived += uint64(byteCount)
		if delay := f.to.download.reserveControl(byteCount) - controlTolerance - f.to.Now(); delay >= 0 {
			f.to.schedule(delay, func() { f.deliverIfOpen(deliver) })
		} else {
			f.deliverIfOpen(deliver)
		}
	})
}

// openBulkConnection starts the handshake of the link's bulk connection, unless it has started.
func (e *endpoint) openBulkConnection() {
	if !e.bulk.readyAt.IsSet() {
		config := e.host.config
		e.bulk.startHandshake(config)
		e.host.RunSerially(func() { e.remote.bulk.startHandshake(config) })
	}
}

func (f *flow) startHandshake(config *genesis.Config) {
	if f.readyAt.IsSet() {
		return
	}
	f.windowBytes, f.segmentBytes = f.startBulkWindow(config), maxSegmentBytes
	for _, bytesPerSecond := range [...]float64{f.from.upload.bytesPerSecond, f.to.download.bytesPerSecond} {
		if bytesPerSecond > 0 {
			bandwidthDelayProduct := int(bytesPerSecond * max(2*f.latency, 10*time.Millisecond).Seconds())
			f.windowBytes = min(f.windowBytes, max(2*bandwidthDelayProduct, minWindowBytes))
			f.segmentBytes = min(f.segmentBytes, max(int(bytesPerSecond*segmentDuration.Seconds()), minSegmentBytes))
		}
	}
	f.segmentBytes = min(f.segmentBytes, f.windowBytes/8)
	f.uploads.forward, f.downloads.forward = f.propagateSegment, f.receiveSegment
	handshake := (handshakeLatencies + 1) * f.latency
	f.readyAt = machine.At(f.from.Now() + handshake)
	f.from.schedule(handshake, f.transmit)
}

func (f *flow) sendBulk(message bulkMessage) {
	f.sender.openBulkConnection()
	f.blocked.push(message)
	f.transmit()
}

// transmit moves messages into the send queue, and segments into the window, while there is room.
func (f *flow) transmit() {
	isReady := f.readyAt.IsDue(f.from.Now())
	for f.sender.isOpen() {
		switch {
		case isReady && f.queued.getLength() > 0 && f.inFlightBytes < min(f.congestionWindow, f.windowBytes):
			f.restartIfIdle(f.from.Now())
			next := f.queued.pop()
			f.queuedBytes -= next.byteCount
			f.inFlightBytes += next.byteCount
			f.from.upload.enqueue(&f.uploads, next)
		case f.blocked.getLength() > 0 && f.queuedBytes < transport.BulkQueueBytes:
			f.acceptMessage(f.blocked.pop())
		default:
			return
		}
	}
}

func (f *flow) acceptMessage(message bulkMessage) {
	f.queuedBytes += message.byteCount
	for count := (message.byteCount + f.segmentBytes - 1) / f.segmentBytes; count > 1; count-- {
		byteCount := message.byteCount / count
		f.queued.push(segment{byteCount: byteCount})
		message.byteCount -= byteCount
	}
	f.queued.push(message.segment)
	if onAccepted := message.onAccepted; onAccepted != nil {
		f.from.After(0, func() { onAccepted(nil) })
	}
}

func (f *flow) propagateSegment(sent segment) {
	f.from.Traffic.WireBytesSent += uint64(sent.byteCount)
	f.propagate(f.from.Now(), func() { f.to.download.enqueue(&f.downloads, sent) })
}

func (f *flow) receiveSegment(received segment) {
	byteCount := received.byteCount
	f.to.Traffic.WireBytesReceived += uint64(byteCount)
	f.to.scheduleOn(f.from, f.to.Now()+f.latency, func() {
		f.inFlightBytes -= byteCount
		f.congestionWindow = min(f.congestionWindow+byteCount, f.windowBytes)
		f.transmit()
	})
	f.deliverInOrder(byteCount, received.deliver)
}

func (f *flow) failPending() {
	for f.blocked.getLength() > 0 {
		if onAccepted := f.blocked.pop().onAccepted; onAccepted != nil {
			f.from.queueInput(resource.SenderJobs, func() { onAccepted(transport.ErrClosed) })
		}
	}
	for _, finish := range f.calls {
		f.from.queueInput(resource.SenderJobs, func() { (*finish)(Packet{}, transport.ErrClosed) })
	}
}
