package link

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/internal/transport/tcp"
)

const (
	// windowBytes bounds the bytes in flight per connection, as in a group of 16 subflows of package tcp.
	windowBytes = 32 << 20
	// A lost packet of packetBytes delays its segment, and so all later ones, by retransmissionRoundTrips.
	packetBytes              = 1448
	retransmissionRoundTrips = 1.5
	// minimumWindowBytes is the window of slow links, whose
	// bandwidth-delay product is smaller.
	minimumWindowBytes = 64 << 10
	// maxSocketBufferBytes bounds the send buffer of the real socket.
	maxSocketBufferBytes = 640 << 10
	// A segment is scheduled as a whole. It holds what the links carry in
	// segmentDuration: at least three TLS records, and at most a chunk.
	segmentDuration = 5 * time.Millisecond
	minSegmentBytes = 3 * 17 << 10
	maxSegmentBytes = 257 << 10
	// timerResolution is how far apart two writes may be due and still be sent
	// in one system call.
	timerResolution = time.Millisecond
	// lingerTimeout bounds how long queued bytes outlive Close.
	lingerTimeout = 5 * time.Second
)

// segmentPool serves slow links. Larger segments use the buffers of package transport.
var segmentPool = sync.Pool{New: func() any { return new([minSegmentBytes]byte) }}

// segment is queued output that reaches the socket at dueTime.
type segment struct {
	data    []byte
	dueTime time.Time
}

type connection struct {
	net.Conn
	// stream reads and writes Conn as a node does without emulation.
	stream  io.ReadWriter
	network *Network
	isBulk  atomic.Bool

	// The fields up to window are constant once peerOnce has run.
	peerOnce     sync.Once
	peerError    error
	peer         int
	roundTrip    time.Duration
	lossRate     float64
	segmentBytes int
	window       int

	readMutex    sync.Mutex
	readFlow     flow
	readDeadline deadline
	// heldInput was read from the socket but not delivered before a read deadline.
	heldInput []byte

	writeMutex     sync.Mutex
	writeFlow      flow
	writeDeadline  deadline
	windowFreeTime time.Time

	queueMutex  sync.Mutex
	queue       []segment
	queuedBytes int
	isFlushing  bool
	flushError  error
	// queueDrained wakes a writer that waits for room in the queue.
	queueDrained chan struct{}

	closeOnce sync.Once
	closed    chan struct{}
}

func newConnection(network *Network, socket net.Conn) *connection {
	return &connection{
		Conn:          socket,
		stream:        tcp.WrapSocket(socket),
		network:       network,
		readDeadline:  deadline{changed: make(chan struct{}, 1)},
		writeDeadline: deadline{changed: make(chan struct{}, 1)},
		queueDrained:  make(chan struct{}, 1),
		closed:        make(chan struct{}),
	}
}

func (c *connection) setPeer(peer int) {
	c.peer = peer
	c.roundTrip = c.network.getRoundTrip(peer)
	c.window, c.segmentBytes = windowBytes, maxSegmentBytes
	self, other := c.network.profiles[c.network.self], c.network.profiles[peer]
	c.lossRate = max(self.LossPercent, other.LossPercent) / 100
	for _, megabits := range []float64{self.UploadMbit, other.DownloadMbit} {
		if megabits > 0 {
			bandwidthDelayProduct := int(megabits * 1e6 / 8 * max(c.roundTrip, 10*time.Millisecond).Seconds())
			c.window = min(c.window, max(2*bandwidthDelayProduct, minimumWindowBytes))
			c.segmentBytes = min(c.segmentBytes, max(int(megabits*1e6/8*segmentDuration.Seconds()), minSegmentBytes))
		}
	}
	// Loopback buffers grow to megabytes, which would hide a slow receiver's
	// back-pressure from the sender. Failure only makes the emulation less exact.
	if socket, isTCP := c.Conn.(*net.TCPConn); isTCP && self.DownloadMbit+other.DownloadMbit > 0 {
		_ = socket.SetWriteBuffer(max(min(c.window/4, maxSocketBufferBytes), minimumWindowBytes))
		_ = socket.SetReadBuffer(2 * max(min(c.window/4, maxSocketBufferBytes), minimumWindowBytes))
	}
}

// identifyPeer reads the dialer's preamble on first use, so that Accept never blocks.
func (c *connection) identifyPeer() error {
	c.peerOnce.Do(func() {
		var preamble [4]byte
		if _, c.peerError = io.ReadFull(c.Conn, preamble[:]); c.peerError != nil {
			return
		}
		peer := binary.BigEndian.Uint32(preamble[:])
		if int64(peer) >= int64(len(c.network.profiles)) {
			c.peerError = fmt.Errorf("link preamble names node %d of %d", peer, len(c.network.profiles))
			return
		}
		c.setPeer(int(peer))
	})
	return c.peerError
}

func (c *connection) Read(buffer []byte) (int, error) {
	if err := c.identifyPeer(); err != nil {
		return 0, err
	}
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	var byteCount int
	var readError error
	if len(c.heldInput) > 0 {
		byteCount = copy(buffer, c.heldInput)
		c.heldInput = c.heldInput[byteCount:]
	} else if byteCount, readError = c.stream.Read(buffer); os.IsTimeout(readError) {
		return byteCount, readError
	}
	if err := c.waitForDelivery(byteCount); err != nil {
		c.heldInput = append(append([]byte(nil), buffer[:byteCount]...), c.heldInput...)
		return 0, err
	}
	return byteCount, readError
}

// waitForDelivery applies partitions and the download cap to byteCount bytes of input.
func (c *connection) waitForDelivery(byteCount int) error {
	for state := c.network.partitionState.Load(); state.isReceiveBlocked[c.peer]; state = c.network.partitionState.Load() {
		if err := c.waitFor(&c.readDeadline, state.replaced, nil); err != nil {
			return err
		}
	}
	if c.network.download == nil {
		return nil
	}
	now := time.Now()
	_, wakeTime := c.network.download.reserve(&c.readFlow, now, byteCount, c.isBulk.Load())
	return c.sleepFor(&c.readDeadline, wakeTime.Sub(now))
}

func (c *connection) Write(data []byte) (int, error) {
	if err := c.identifyPeer(); err != nil {
		return 0, err
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	writtenCount := 0
	for part := range slices.Chunk(data, c.segmentBytes) {
		now := time.Now()
		completionTime, wakeTime := c.network.upload.reserve(&c.writeFlow, now, len(part), c.isBulk.Load())
		if err := c.enqueueSegment(part, completionTime.Add(c.drawDelay(len(part)))); err != nil {
			return writtenCount, err
		}
		writtenCount += len(part)

		// The window is a rate of one window per round trip, in bursts of a quarter.
		windowDuration := c.roundTrip * time.Duration(len(part)) / time.Duration(c.window)
		c.windowFreeTime = maxTime(c.windowFreeTime, now.Add(-c.roundTrip/4)).Add(windowDuration)
		if c.windowFreeTime.Sub(now) > c.roundTrip/16 {
			wakeTime = maxTime(wakeTime, c.windowFreeTime)
		}
		if err := c.sleepFor(&c.writeDeadline, wakeTime.Sub(now)); err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

// MarkBulk takes the connection's priority away. Package transport calls it for all but control connections.
func (c *connection) MarkBulk() { c.isBulk.Store(true) }

// drawDelay returns the one-way delay of a segment, with the retransmission of any packet that it loses.
func (c *connection) drawDelay(byteCount int) time.Duration {
	if c.lossRate > 0 && rand.Float64() >= math.Pow(1-c.lossRate, math.Ceil(float64(byteCount)/packetBytes)) {
		return time.Duration((0.5 + retransmissionRoundTrips) * float64(c.roundTrip))
	}
	return c.roundTrip / 2
}

// enqueueSegment copies data into the output queue. It blocks while a window is queued.
func (c *connection) enqueueSegment(data []byte, dueTime time.Time) error {
	c.queueMutex.Lock()
	for c.flushError == nil && c.queuedBytes >= c.window {
		c.queueMutex.Unlock()
		if err := c.waitFor(&c.writeDeadline, c.queueDrained, nil); err != nil {
			return err
		}
		c.queueMutex.Lock()
	}
	defer c.queueMutex.Unlock()
	if c.isClosed() {
		return net.ErrClosed
	}
	if c.flushError != nil {
		return c.flushError
	}
	c.queuedBytes += len(data)
	if last := len(c.queue) - 1; last >= 0 {
		tail := &c.queue[last]
		if len(tail.data)+len(data) <= max(cap(tail.data), minSegmentBytes/4) && dueTime.Sub(tail.dueTime) < timerResolution {
			tail.data = append(tail.data, data...)
			return nil
		}
	}
	var storage []byte
	if len(data) > minSegmentBytes {
		storage = transport.NewBuffer(len(data))[:0]
	} else if len(data) >= minSegmentBytes/4 {
		storage = segmentPool.Get().(*[minSegmentBytes]byte)[:0]
	}
	c.queue = append(c.queue, segment{data: append(storage, data...), dueTime: dueTime})
	if !c.isFlushing {
		c.isFlushing = true
		time.AfterFunc(time.Until(dueTime), c.flushQueue)
	}
	return nil
}

// flushQueue writes queued segments when they are due, until the queue is empty.
func (c *connection) flushQueue() {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	for len(c.queue) > 0 && c.flushError == nil {
		if delay := time.Until(c.queue[0].dueTime); delay > 0 {
			time.AfterFunc(max(delay, timerResolution), c.flushQueue)
			return
		}
		var dueData [][]byte
		for limit := time.Now().Add(timerResolution); len(c.queue) > 0 && c.queue[0].dueTime.Before(limit); c.queue = c.queue[1:] {
			dueData, c.queue[0] = append(dueData, c.queue[0].data), segment{}
		}
		c.queueMutex.Unlock()
		err := c.writeSegments(slices.Clone(dueData))
		c.queueMutex.Lock()
		c.flushError = err
		for _, data := range dueData {
			c.queuedBytes -= len(data)
			if cap(data) == minSegmentBytes {
				segmentPool.Put((*[minSegmentBytes]byte)(data[:minSegmentBytes]))
			} else {
				transport.ReleaseBuffer(data)
			}
		}
		notifyChannel(c.queueDrained)
	}
	c.queue, c.isFlushing = nil, false
	if c.isClosed() {
		c.Conn.Close()
	}
}

func (c *connection) writeSegments(data net.Buffers) error {
	for state := c.network.partitionState.Load(); state.isSendBlocked[c.peer]; state = c.network.partitionState.Load() {
		select {
		case <-state.replaced:
		case <-c.closed:
			return net.ErrClosed
		}
	}
	_, err := data.WriteTo(c.stream)
	return err
}

// Close returns at once. As with TCP, queued output is still delivered.
func (c *connection) Close() error {
	err := net.ErrClosed
	c.closeOnce.Do(func() {
		c.queueMutex.Lock()
		defer c.queueMutex.Unlock()
		close(c.closed)
		if !c.isFlushing {
			err = c.Conn.Close()
			return
		}
		now := time.Now()
		_ = c.Conn.SetReadDeadline(now)
		err = c.Conn.SetWriteDeadline(now.Add(lingerTimeout))
	})
	return err
}

func (c *connection) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

func (c *connection) SetDeadline(expiry time.Time) error {
	c.writeDeadline.setExpiry(expiry)
	return c.SetReadDeadline(expiry)
}

func (c *connection) SetReadDeadline(expiry time.Time) error {
	if c.isClosed() {
		return net.ErrClosed
	}
	c.readDeadline.setExpiry(expiry)
	return c.Conn.SetReadDeadline(expiry)
}

// SetWriteDeadline bounds Write only. The socket has no write deadline, since
// queued output counts as sent.
func (c *connection) SetWriteDeadline(expiry time.Time) error {
	c.writeDeadline.setExpiry(expiry)
	return nil
}
