package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhollow/jinhollow/internal/transport/tcp"
)

// connectionKind is the first byte that a dialer sends.
type connectionKind uint8

const (
	kindControl connectionKind = iota
	kindBulk
	kindCall // Carries only calls, between nodes that are not neighbours.
	kindDownloadTest
	kindUploadTest
	kindPing    // Ends after the hellos.
	kindRefusal // The acceptor's answer to a suspended peer.

	connectionKindCount
)

// queueOverheadBytes is charged for each queued frame, so that a byte limit also bounds the number of frames.
const queueOverheadBytes = 64

var plaintextPool = sync.Pool{New: func() any { return new([tlsRecordBytes]byte) }}

// connection is one authenticated TLS stream with a reader and a writer goroutine.
type connection struct {
	host   *Host
	peer   *peer
	kind   connectionKind
	socket *socket
	stream *tls.Conn
	hello  []byte // The acceptor's hello, which the writer sends before the first frame.

	// group is socket.Conn if the connection has subflows. extraSubflowCount excludes the first, and requires Host.mutex.
	group             *tcp.Group
	token             groupToken
	extraSubflowCount int

	// ctx is the connection's lifetime; its cause is the reason for closing.
	ctx    context.Context
	cancel context.CancelCauseFunc

	mutex       sync.Mutex
	queue       []frame
	queuedBytes int           // Includes the frames that the writer is writing.
	drained     chan struct{} // Closed when queuedBytes decreases; nil without waiters.
	wakeWriter  chan struct{}

	calls       callTable
	control     *connection // Of a bulk connection: its link's, which carries the small frames of its calls.
	dispatching atomic.Bool // The reader is in a handler or throttled, so the peer's silence proves nothing.

	// Owned by Host.checkTimeouts.
	readProgress, writeProgress progress
}

// progress counts the consecutive sweeps during which a byte counter did not change.
type progress struct {
	bytes      uint64
	idleSweeps int
}

func (p *progress) update(bytes uint64) {
	p.idleSweeps++
	if bytes != p.bytes {
		*p = progress{bytes: bytes}
	}
}

// close is idempotent and does not block. It closes the socket without a TLS alert, whose write could block.
func (c *connection) close(cause error) { c.cancel(cause) }

func (c *connection) closeError() error {
	return fmt.Errorf("%w: participant %d: %v", ErrClosed, c.peer.id, context.Cause(c.ctx))
}

// start runs the goroutines. dispatch handles each frame; onClose runs after the last one.
func (c *connection) start(dispatch func(frame) error, onClose func()) {
	c.host.goroutines.Go(func() { c.close(c.writeFrames()) })
	c.host.goroutines.Go(func() {
		c.close(c.readFrames(dispatch))
		onClose()
	})
}

// enqueue never blocks. It closes the connection if the backlog exceeds the peer's limit.
func (c *connection) enqueue(f frame) bool {
	limitBytes := maxLightQueueBytes
	if c.peer.full {
		limitBytes = MaxControlQueueBytes
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queuedBytes+len(f.body) > limitBytes {
		c.close(fmt.Errorf("send queue exceeds %d bytes", limitBytes))
	}
	if c.ctx.Err() != nil {
		return false
	}
	c.appendFrame(f)
	return true
}

// enqueueBlocking waits until the backlog is below BulkQueueBytes.
func (c *connection) enqueueBlocking(ctx context.Context, f frame) error {
	for c.ctx.Err() == nil {
		c.mutex.Lock()
		if c.queuedBytes < BulkQueueBytes {
			c.appendFrame(f)
			c.mutex.Unlock()
			return nil
		}
		if c.drained == nil {
			c.drained = make(chan struct{})
		}
		drained := c.drained
		c.mutex.Unlock()
		select {
		case <-drained:
		case <-c.ctx.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return c.closeError()
}

func (c *connection) getQueuedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queuedBytes
}

// appendFrame requires c.mutex.
func (c *connection) appendFrame(f frame) {
	c.queue = append(c.queue, f)
	c.queuedBytes += queueOverheadBytes + len(f.body)
	select {
	case c.wakeWriter <- struct{}{}:
	default:
	}
}

func (c *connection) hasBacklog() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queuedBytes > 0
}

func (c *connection) writeFrames() error {
	if c.hello != nil {
		if _, err := c.stream.Write(c.hello); err != nil {
			return err
		}
	}
	var frames []frame
	for {
		select {
		case <-c.wakeWriter:
		case <-c.ctx.Done():
			return ErrClosed
		}
		c.mutex.Lock()
		frames, c.queue = c.queue, frames[:0]
		frameBytes := c.queuedBytes
		c.mutex.Unlock()

		if err := c.writeBatch(frames, frameBytes); err != nil {
			return err
		}
		for _, f := range frames {
			if usesBufferPool(f.channel) {
				ReleaseBuffer(f.body)
			}
			if f.written != nil {
				close(f.written)
			}
		}
		clear(frames)

		c.mutex.Lock()
		c.queuedBytes -= frameBytes
		if c.drained != nil {
			close(c.drained)
			c.drained = nil
		}
		c.mutex.Unlock()
	}
}

// writeBatch packs frames into as few TLS records and system calls as possible.
func (c *connection) writeBatch(frames []frame, totalBytes int) (err error) {
	if totalBytes > tlsRecordBytes {
		c.socket.beginBatch()
		defer func() { err = errors.Join(err, c.socket.endBatch()) }()
	}
	plaintext := plaintextPool.Get().(*[tlsRecordBytes]byte)
	defer plaintextPool.Put(plaintext)
	record := plaintext[:0]
	write := func(data []byte) {
		if err == nil && len(data) > 0 {
			_, err = c.stream.Write(data)
		}
	}
	for _, f := range frames {
		c.recordFrame(f, true)
		if len(record)+frameHeaderBytes > tlsRecordBytes {
			write(record)
			record = record[:0]
		}
		record = f.appendHeader(record)
		copied := min(len(f.body), tlsRecordBytes-len(record))
		record = append(record, f.body[:copied]...)
		if rest := f.body[copied:]; len(rest) > 0 {
			write(record)
			whole := len(rest) / tlsRecordBytes * tlsRecordBytes
			write(rest[:whole])
			record = append(record[:0], rest[whole:]...)
		}
	}
	write(record)
	return err
}

func (c *connection) readFrames(dispatch func(frame) error) error {
	maxBodyBytes := MaxBulkMessageBytes
	if c.kind == kindControl {
		maxBodyBytes = MaxMessageBytes
	}
	var header [frameHeaderBytes]byte
	for delay := c.chargeRead(0, 0); ; {
		if err := c.pauseReading(delay); err != nil {
			return err
		}
		f, length, err := readFrameHeader(c.stream, &header)
		if err == nil && length <= uint32(maxBodyBytes) && c.isSkipped(f) {
			if delay, err = 0, c.skipBody(f, length); err != nil {
				return err
			}
			continue
		}
		if err == nil {
			err = f.readBody(c.stream, length, maxBodyBytes)
		}
		if err != nil {
			c.chargeRead(1, len(f.body))
			return err
		}
		c.dispatching.Store(true)
		c.recordFrame(f, false)
		if delay = c.chargeRead(1, c.getReadCost(f)); c.ctx.Err() != nil {
			return ErrClosed
		}
		if err := dispatch(f); err != nil {
			return err
		}
	}
}

// pauseReading waits for the result of chargeRead.
func (c *connection) pauseReading(delay time.Duration) error {
	if delay > 0 {
		c.dispatching.Store(true)
		select {
		case <-time.After(delay):
		case <-c.ctx.Done():
			return ErrClosed
		}
	}
	c.dispatching.Store(false)
	return nil
}

// isSkipped reports whether f answers a call that was cancelled or never made. Only Options.Trace needs such a body.
func (c *connection) isSkipped(f frame) bool {
	return c.kind != kindControl && f.kind == frameResponse && c.host.options.Trace == nil && !c.calls.isAwaited(f.callID)
}

// skipBody discards the body of f, and allocates nothing for it.
func (c *connection) skipBody(f frame, length uint32) error {
	if err := c.pauseReading(c.chargeRead(1, int(length))); err != nil {
		return err
	}
	if _, err := io.CopyN(io.Discard, c.stream, int64(length)); err != nil {
		return err
	}
	c.peer.counters.received[f.channel].addFrame(int(length))
	return nil
}

func (c *connection) recordFrame(f frame, outbound bool) {
	if !f.kind.hasPayload() {
		return
	}
	if outbound {
		c.peer.counters.sent[f.channel].addFrame(len(f.body))
	} else {
		c.peer.counters.received[f.channel].addFrame(len(f.body))
	}
	if trace := c.host.options.Trace; trace != nil {
		trace(Frame{
			Peer: c.peer.id, Channel: f.channel, Outbound: outbound,
			Neighbor: c.kind != kindCall, Call: f.kind != frameMessage, Data: f.body,
		})
	}
}

// checkTimeouts sends keepalives and closes the connection if the peer is frozen or unreachable.
func (c *connection) checkTimeouts() {
	c.readProgress.update(c.socket.bytesRead.Load())
	c.writeProgress.update(c.socket.bytesWritten.Load())
	if c.dispatching.Load() {
		c.readProgress.idleSweeps = 0
	}
	hasBacklog := c.hasBacklog()
	if c.kind != kindControl && !hasBacklog {
		c.writeProgress.idleSweeps = 0
	}
	expectsInput := c.kind == kindControl || c.group != nil && c.group.HasGap()
	if !expectsInput {
		c.readProgress.idleSweeps = 0
	}
	switch {
	case hasBacklog && c.writeProgress.idleSweeps >= stallSweeps:
		c.close(errors.New("write timeout"))
	case c.readProgress.idleSweeps >= stallSweeps:
		c.close(errors.New("read timeout"))
	case c.kind == kindControl && c.readProgress.idleSweeps > 0 && c.isInLongBackoff():
		c.close(errors.New("retransmission timeout"))
	case c.kind == kindControl && !hasBacklog && c.writeProgress.idleSweeps >= keepaliveSweeps:
		c.enqueue(frame{kind: frameKeepalive})
	case c.kind == kindCall:
		c.sweepCallConnection()
	}
}

// isInLongBackoff reports whether the path drops the connection's packets, and may do so for good or until a distant retransmission.
// The kernel of a frozen peer still acknowledges. See journal/bugs/bug-tcp-backoff-loses-update.md.
func (c *connection) isInLongBackoff() bool {
	state, _ := tcp.GetState(c.socket.Conn)
	return isLongBackoff(state)
}

func isLongBackoff(state tcp.State) bool {
	return state.TimeoutCount >= maxTimeoutCount || state.TimeoutCount >= minBackoffTimeoutCount && state.RetransmissionTimeout > 2*maxRetransmissionTimeout
}
