package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

const (
	maxErrorBytes = 512
	// maxServedCalls leaves room for cancelled calls whose handlers have not returned yet.
	maxServedCalls = 2 * MaxConcurrentCalls
	// MaxControlResponseBytes is the largest response to a neighbour that uses the control connection.
	MaxControlResponseBytes = 4 << 10
	// maxWaitingRequestBytes is the largest request that may wait for a slot.
	maxWaitingRequestBytes = 4 << 10
)

var errIdle = errors.New("idle call connection")

// callTable holds the calls in flight on one connection, in both directions.
type callTable struct {
	mutex      sync.Mutex
	nextID     uint16
	issued     map[uint16]chan frame
	served     map[uint16]context.CancelFunc
	idleSweeps int
	dialed     bool
}

func (t *callTable) isAwaited(callID uint16) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.issued[callID] != nil
}

// Call sends request to the peer's CallHandler for channel and waits for the response or for ctx to end. With a
// neighbour only a large response uses the bulk connection, so that nothing else waits behind payloads. Any other
// peer must have an address, and gets a short-lived connection.
// request must not be modified afterwards.
func (h *Host) Call(ctx context.Context, id genesis.Participant, channel Channel, request []byte) ([]byte, error) {
	if len(request) > MaxRequestBytes {
		return nil, fmt.Errorf("%w: request of %d bytes", ErrTooLarge, len(request))
	}
	h.mutex.Lock()
	callees, err := h.listCallees(id, channel)
	h.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	select {
	case callees[0].callSlots <- struct{}{}:
		defer func() { <-callees[0].callSlots }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for {
		c, err := h.getBulkConnection(ctx, id)
		if errors.Is(err, ErrNotNeighbor) {
			c, err = h.connectToAny(ctx, callees)
		}
		if err != nil {
			return nil, err
		}
		response, err := c.issueCall(ctx, channel, request)
		if len(response) >= largeResponseBytes && c.calls.dialed {
			h.openSubflows(c)
		}
		// The sweep closes an idle connection only while it has no call, so the request was not sent.
		if err == nil || context.Cause(c.ctx) != errIdle || ctx.Err() != nil {
			return response, err
		}
	}
}

func (h *Host) connectToAny(ctx context.Context, callees []*peer) (c *connection, err error) {
	for _, p := range callees {
		if c, err = h.getCallConnection(ctx, p); err == nil {
			return c, nil
		}
		h.mutex.Lock()
		p.callFailureTime = time.Now()
		h.mutex.Unlock()
		if ctx.Err() != nil {
			break
		}
	}
	return nil, err
}

func (h *Host) getCallConnection(ctx context.Context, p *peer) (*connection, error) {
	select {
	case p.callDialSlot <- struct{}{}:
		defer func() { <-p.callDialSlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	h.mutex.Lock()
	c := p.outboundCalls
	h.mutex.Unlock()
	if c != nil && c.ctx.Err() == nil {
		return c, nil
	}
	c, err := h.dial(ctx, p, kindCall)
	if err != nil {
		return nil, err
	}
	_, err = c.exchangeHello(ctx, purposeState{})
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err != nil {
		h.recordDialResult(p, cmp.Or(ctx.Err(), err))
		return nil, err
	}
	h.recordDialResult(p, nil)
	c.calls.dialed = true
	return c, h.installCallConnection(&p.outboundCalls, c)
}

// installCallConnection replaces *slot with c. It requires h.mutex.
func (h *Host) installCallConnection(slot **connection, c *connection) error {
	if c.ctx.Err() != nil {
		return c.closeError()
	}
	if *slot != nil {
		(*slot).close(errors.New("replaced by a new connection"))
	}
	*slot = c
	c.start(c.dispatchCall, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if *slot == c {
			*slot = nil
		}
	})
	return nil
}

func (c *connection) issueCall(ctx context.Context, channel Channel, request []byte) ([]byte, error) {
	table := &c.calls
	result := make(chan frame, 1)
	table.mutex.Lock()
	for table.nextID++; table.issued[table.nextID] != nil; {
		table.nextID++
	}
	callID := table.nextID
	table.issued[callID] = result
	table.idleSweeps = 0
	table.mutex.Unlock()
	defer func() {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		delete(table.issued, callID)
	}()

	if err := c.sendCallFrame(ctx, frame{kind: frameRequest, channel: channel, callID: callID, body: request}); err != nil {
		return nil, err
	}
	select {
	case f := <-result:
		if f.kind == frameError {
			return nil, &RemoteError{Peer: c.peer.id, Message: string(f.body[:min(len(f.body), maxErrorBytes)])}
		}
		return f.body, nil
	case <-ctx.Done():
		cmp.Or(c.control, c).enqueue(frame{kind: frameCancel, callID: callID})
		return nil, ctx.Err()
	case <-c.ctx.Done():
		return nil, c.closeError()
	}
}

// sendCallFrame queues a request or a response of a call on c. A small frame takes the link's control connection instead,
// unless that has the much longer queue, as when the peer throttles it.
func (c *connection) sendCallFrame(ctx context.Context, f frame) error {
	isLarge := f.kind == frameResponse && len(f.body) > MaxControlResponseBytes
	if c.control == nil || isLarge || c.control.getQueuedBytes() > c.getQueuedBytes()+BulkQueueBytes {
		return c.enqueueBlocking(ctx, f)
	}
	if !c.control.enqueue(f) {
		return c.control.closeError()
	}
	return nil
}

// dispatchCall handles a frame of a call.
func (c *connection) dispatchCall(f frame) error {
	table := &c.calls
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.idleSweeps = 0
	switch f.kind {
	case frameRequest:
		if !c.startServing(f) {
			c.refuseCall(f)
		}
	case frameResponse, frameError:
		select {
		case table.issued[f.callID] <- f:
		default: // The call was cancelled or already answered.
		}
	case frameCancel:
		if cancel := table.served[f.callID]; cancel != nil {
			cancel()
		}
	default:
		return fmt.Errorf("unexpected frame kind %d on connection kind %d", f.kind, c.kind)
	}
	return nil
}

// startServing reports false if the peer has too many calls. It requires c.calls.mutex.
func (c *connection) startServing(request frame) bool {
	if c.calls.served[request.callID] != nil || len(c.calls.served) >= maxServedCalls {
		return false
	}
	slots := c.takeFreeSlot(request.channel)
	if slots == nil && len(request.body) > maxWaitingRequestBytes {
		return false
	}
	ctx, cancel := context.WithCancel(c.ctx)
	c.calls.served[request.callID] = cancel
	c.host.goroutines.Go(func() {
		defer cancel()
		c.serveCall(ctx, request, slots)
	})
	return true
}

// refuseCall does not answer a caller that has stopped reading, whose call then times out.
func (c *connection) refuseCall(request frame) {
	if target := cmp.Or(c.control, c); target.getQueuedBytes() < BulkQueueBytes {
		target.enqueue(frame{kind: frameError, channel: request.channel, callID: request.callID, body: []byte("too many concurrent calls")})
	}
}

// serveCall releases the call's slot of slots. It first waits for one if slots is nil.
func (c *connection) serveCall(ctx context.Context, request frame, slots callSlots) {
	if slots == nil {
		slots = c.waitForSlot(ctx, request.channel)
	}
	var written chan struct{}
	if slots != nil {
		defer func() { <-slots }()
		response := c.buildResponse(ctx, request)
		if len(response.body) > MaxControlResponseBytes {
			response.written = make(chan struct{})
		}
		if c.sendCallFrame(ctx, response) == nil { // It fails only if the caller no longer waits.
			written = response.written
		}
	}
	c.calls.mutex.Lock()
	delete(c.calls.served, request.callID)
	c.calls.mutex.Unlock()
	if written != nil {
		select {
		case <-written:
		case <-c.ctx.Done():
		}
	}
}

func (c *connection) buildResponse(ctx context.Context, request frame) frame {
	var body []byte
	var err error
	// A guest that this node has dialed may have no right to call.
	if c.peer.isGuest && (c.calls.dialed || !request.channel.IsOpenToGuests()) {
		err = fmt.Errorf("channel %v needs a key of the roster in force", request.channel)
	} else if handler := c.host.callHandlers[request.channel].Load(); handler != nil {
		body, err = (*handler)(ctx, c.peer.id, request.body)
	} else {
		err = fmt.Errorf("no call handler for channel %v", request.channel)
	}
	if len(body) > MaxBulkMessageBytes {
		err = fmt.Errorf("%w: response of %d bytes", ErrTooLarge, len(body))
	}
	response := frame{kind: frameResponse, channel: request.channel, callID: request.callID, body: body}
	if err != nil {
		text := err.Error()
		response.kind, response.body = frameError, []byte(text[:min(len(text), maxErrorBytes)])
	}
	return response
}

// sweepCallConnection closes an unused call connection. The dialer does so first, so that it never loses a request.
func (c *connection) sweepCallConnection() {
	table := &c.calls
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.idleSweeps++
	if len(table.issued)+len(table.served) > 0 {
		table.idleSweeps = 0
	}
	if table.dialed && table.idleSweeps >= idleCallSweeps || table.idleSweeps >= stallSweeps {
		c.close(errIdle)
	}
}
