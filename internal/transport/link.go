package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// link is the pair of connections to a neighbour. Its mutable fields require Host.mutex.
type link struct {
	control *connection
	dialed  bool // This end dialed the control connection, so it can also dial the bulk connection.

	bulk          *connection
	bulkRequested bool
	bulkReady     chan struct{} // Closed when bulk is set.

	local, remote purposeState
	announced     purposeState // The last value of local that was sent.
	active        purposeSet
	grantSweep    [purposeCount]int // The value of Host.sweepCount when each purpose was granted.
	startSweep    int
	unusedSweeps  int
}

// maintainLink starts a dialer if the peer is requested and has no link. It requires h.mutex.
func (h *Host) maintainLink(p *peer) {
	if !p.dialing && h.needsDial(p) {
		p.dialing = true
		h.goroutines.Go(func() { h.redial(p) })
	}
}

func (h *Host) needsDial(p *peer) bool {
	return h.started && p.requested != 0 && p.link == nil && !p.isSuspended && p.address != "" && p.ctx.Err() == nil
}

func (h *Host) redial(p *peer) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for h.needsDial(p) {
		delay := p.redial.GetDelay()
		p.redial.DoubleDelay()
		h.mutex.Unlock()
		select {
		case <-time.After(delay/2 + rand.N(delay/2+1)):
			if err := h.dialLink(p); err != nil {
				h.logger.Debug("dial failed", "peer", p.id, "error", err)
			}
		case <-p.ctx.Done():
		}
		h.mutex.Lock()
	}
	p.dialing = false
}

func (h *Host) dialLink(p *peer) error {
	h.mutex.Lock()
	needed := h.needsDial(p)
	h.mutex.Unlock()
	if !needed {
		return nil
	}
	c, err := h.dial(p.ctx, p, kindControl)
	if err != nil {
		return err
	}
	h.mutex.Lock()
	if !h.needsDial(p) {
		h.mutex.Unlock()
		c.close(errors.New("link no longer needed"))
		return nil
	}
	local := purposeState{requested: p.requested}
	p.awaitingHello = c
	h.mutex.Unlock()

	remote, err := c.exchangeHello(p.ctx, local)

	h.mutex.Lock()
	defer h.mutex.Unlock()
	p.awaitingHello = nil
	if !errors.Is(context.Cause(c.ctx), errSimultaneousDial) {
		h.recordDialResult(p, err)
	}
	if err != nil || c.ctx.Err() != nil {
		return err
	}
	l := &link{control: c, dialed: true, announced: local, remote: remote}
	h.replaceLink(p, l)
	h.updateGrants(l)
	h.startLink(l)
	return nil
}

var errSimultaneousDial = errors.New("simultaneous dial")

// acceptLink requires h.mutex. When both ends dial at once, the connection of the lower key wins.
func (h *Host) acceptLink(c *connection, remote purposeState) error {
	p := c.peer
	if c.ctx.Err() != nil {
		return c.closeError()
	}
	// The peer's hello may arrive after it has answered this node's, so a new link counts as a dial in progress.
	isDialing := p.awaitingHello != nil || p.link != nil && p.link.dialed && h.sweepCount-p.link.startSweep < newLinkSweeps
	if isDialing && bytes.Compare(h.publicKey[:], p.key[:]) < 0 {
		return errSimultaneousDial
	}
	if p.awaitingHello != nil {
		p.awaitingHello.close(errSimultaneousDial)
	}
	l := &link{control: c, remote: remote}
	h.replaceLink(p, l)
	h.updateGrants(l)
	l.announced = l.local
	c.hello = encodeHello(kindControl, l.local)
	h.startLink(l)
	return nil
}

// replaceLink closes the peer's current link, if any, and sets it to l, which may be nil. It requires h.mutex.
func (h *Host) replaceLink(p *peer, l *link) {
	if old := p.link; old != nil {
		old.control.close(errors.New("replaced by a new connection"))
		h.logger.Debug("link closed", "peer", p.id, "cause", context.Cause(old.control.ctx))
		h.setActive(old, 0)
		delete(h.links, p.id)
	}
	p.link = l
	if l != nil {
		l.bulkReady, l.startSweep, p.refusedUntil = make(chan struct{}), h.sweepCount, time.Time{}
		h.links[p.id] = l
	}
}

func (h *Host) startLink(l *link) {
	p := l.control.peer
	h.announceState(l)
	l.control.start(func(f frame) error { return h.dispatchControl(l, f) }, func() {})
	// The link ends as soon as the connection is closed, even if the reader is blocked in a handler.
	context.AfterFunc(l.control.ctx, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if p.link == l && !h.closed {
			h.replaceLink(p, nil)
			h.maintainLink(p)
		}
	})
}

func (h *Host) dispatchControl(l *link, f frame) error {
	p := l.control.peer
	switch f.kind {
	case frameMessage:
		select {
		case p.deliverySlot <- struct{}{}:
			defer func() { <-p.deliverySlot }()
		case <-l.control.ctx.Done():
			return ErrClosed
		}
		h.deliverNotifications(p)
		if l.control.ctx.Err() == nil {
			h.deliverMessage(l.control, f)
		}
	case frameKeepalive:
	case frameRequest, frameResponse, frameError, frameCancel:
		h.mutex.Lock()
		isRequested := l.bulkRequested
		h.mutex.Unlock()
		if !isRequested {
			return fmt.Errorf("frame kind %d on a link without a bulk connection", f.kind)
		}
		select { // The frame may have overtaken the hello of the bulk connection.
		case <-l.bulkReady:
			return l.bulk.dispatchCall(f)
		case <-l.control.ctx.Done():
		}
	case framePurposes, frameOpenBulk:
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if p.link != l {
			return ErrClosed
		}
		if f.kind == frameOpenBulk {
			h.requestBulkConnection(l)
			return nil
		}
		var err error
		if l.remote, err = decodePurposeState(f.body); err != nil {
			return err
		}
		h.updateGrants(l)
		h.announceState(l)
	default:
		return fmt.Errorf("unexpected frame kind %d on the control connection", f.kind)
	}
	return nil
}

func (h *Host) deliverMessage(c *connection, f frame) {
	if handler := h.handlers[f.channel].Load(); handler != nil {
		(*handler)(c.ctx, c.peer.id, f.body)
	}
}

// requestBulkConnection requires h.mutex.
func (h *Host) requestBulkConnection(l *link) {
	if l.bulkRequested || l.control.ctx.Err() != nil {
		return
	}
	l.bulkRequested = true
	if !l.dialed {
		l.control.enqueue(frame{kind: frameOpenBulk})
		return
	}
	h.goroutines.Go(func() {
		if err := h.dialBulkConnection(l); err != nil {
			l.control.close(err)
		}
	})
}

func (h *Host) dialBulkConnection(l *link) error {
	c, err := h.dial(l.control.ctx, l.control.peer, kindBulk)
	if err != nil {
		return err
	}
	if _, err := c.exchangeHello(l.control.ctx, purposeState{}); err != nil {
		return err
	}
	h.openSubflows(c)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err = h.installBulkConnection(l, c); err != nil {
		c.close(err)
	}
	return err
}

// installBulkConnection ties the lifetimes of c and the control connection together. It requires h.mutex.
func (h *Host) installBulkConnection(l *link, c *connection) error {
	if l == nil || l.bulk != nil || l.control.ctx.Err() != nil {
		return errors.New("bulk connection without a link that lacks one")
	}
	l.bulk, l.bulkRequested, c.control = c, true, l.control
	close(l.bulkReady)
	context.AfterFunc(l.control.ctx, func() { c.close(context.Cause(l.control.ctx)) })
	context.AfterFunc(c.ctx, func() { l.control.close(fmt.Errorf("bulk connection: %w", context.Cause(c.ctx))) })
	c.start(func(f frame) error {
		if f.kind != frameMessage {
			return c.dispatchCall(f)
		}
		if f.channel != ChannelPayload {
			return fmt.Errorf("message of channel %v on the bulk connection", f.channel)
		}
		h.deliverMessage(c, f)
		return nil
	}, func() {})
	return nil
}

func (h *Host) getBulkConnection(ctx context.Context, id genesis.Participant) (*connection, error) {
	h.mutex.Lock()
	l := h.links[id]
	if l == nil || l.active == 0 {
		h.mutex.Unlock()
		return nil, fmt.Errorf("%w: participant %d", ErrNotNeighbor, id)
	}
	h.requestBulkConnection(l)
	h.mutex.Unlock()
	select {
	case <-l.bulkReady:
		return l.bulk, nil
	case <-l.control.ctx.Done():
		return nil, l.control.closeError()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
