package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/signing"
)

var errNotificationBacklog = errors.New("too many undelivered neighbor notifications")

// Host is a node's network endpoint. Register handlers, then call Start. All methods are safe for concurrent use.
type Host struct {
	startTime time.Time
	options   Options
	logger    *slog.Logger
	publicKey signing.PublicKey
	tlsConfig *tls.Config

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	handlers         [ChannelCount]atomic.Pointer[Handler]
	callHandlers     [ChannelCount]atomic.Pointer[CallHandler]
	neighborHandlers [purposeCount]atomic.Pointer[NeighborHandler]

	sharedCallSlots callSlots

	mutex           sync.Mutex
	config          *genesis.Config
	started, closed bool
	peers           map[genesis.Participant]*peer // Created on first contact.
	handover        *genesis.Config
	guests          map[genesis.Participant]*peer // See machine.FindGuest.
	announcements   announcementState
	links           map[genesis.Participant]*link
	requested       [purposeCount][]*peer
	groups          map[groupToken]*connection // The accepted connections that subflows may join.
	subflowCounts   [subflowClassCount]int     // They exclude the first subflow of each connection.
	removedTraffic  Traffic                    // Of peers that left the roster.
	sweepCount      int
	rateTestBudget  resource.Bucket
	rateTestWindow  testWindow
	dialWarnings    resource.Bucket
	otherVersions   map[string]versionObservation // by the dialer's host
	versionWarnings resource.Bucket
}

// peer is the state kept for one roster key.
type peer struct {
	id      genesis.Participant
	key     signing.PublicKey
	isGuest bool
	full    bool
	// ctx ends when the key leaves the roster or the host closes.
	ctx    context.Context
	cancel context.CancelFunc

	counters     trafficCounters
	callSlots    chan struct{}
	callDialSlot chan struct{}
	// ownCallSlots are for the calls that the peer makes, and callSlots for those that it is made.
	ownCallSlots [ChannelCount]callSlots
	// controlReads is the budget of the control connections, and otherReads that of the bulk and call connections.
	controlReads, otherReads readBudget

	deliverySlot      chan struct{} // Orders neighbour notifications and control messages. Its holder may block in a handler.
	notificationMutex sync.Mutex
	notifications     []notification

	// The remaining fields require Host.mutex.
	address                     string
	requested                   purposeSet
	link                        *link
	inboundCalls, outboundCalls *connection
	inboundTest                 *connection // The last rate test or ping, which the next one closes.
	outage                      dialOutage
	callFailureTime             time.Time // When the dial of a call connection last failed.
	dialing                     bool
	awaitingHello               *connection // An outbound control connection whose hello is unanswered.
	redial                      fetch.Backoff
	isSuspended                 bool
	refusedUntil                time.Time // See refusalDuration.
	nextGrantSweep              [purposeCount]int
	rateTestBudget              resource.Bucket
	connectionBudget            resource.Bucket
}

// NewHost returns a host that neither accepts nor dials neighbours until Start.
func NewHost(options Options) (*Host, error) {
	tlsConfig, err := newTLSConfig(options.Key, options.Config.NetworkID)
	if err != nil {
		return nil, err
	}
	if options.Dial == nil {
		options.Dial = dialTCP
	}
	h := &Host{
		startTime: time.Now(),
		options:   options,
		logger:    cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		publicKey: options.Key.Public(),
		tlsConfig: tlsConfig,
		config:    options.Config,
		peers:     map[genesis.Participant]*peer{},
		guests:    map[genesis.Participant]*peer{},
		groups:    map[groupToken]*connection{},
		links:     map[genesis.Participant]*link{},

		sharedCallSlots: make(callSlots, sharedCallSlotCount),
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	return h, nil
}

// getUptime is the clock of the token buckets.
func (h *Host) getUptime() time.Duration { return time.Since(h.startTime) }

// Handle sets the handler of the messages on channel, from Send and from SendBulk. Messages without one are dropped.
func (h *Host) Handle(channel Channel, handler Handler) { h.handlers[channel].Store(&handler) }

// HandleCall sets the handler of the calls on channel. Any roster member may call.
func (h *Host) HandleCall(channel Channel, handler CallHandler) {
	h.callHandlers[channel].Store(&handler)
}

// HandleNeighbors sets the handler of the up and down notifications of purpose.
func (h *Host) HandleNeighbors(purpose Purpose, handler NeighborHandler) {
	h.neighborHandlers[purpose].Store(&handler)
}

// Start begins to accept connections and to dial the requested neighbours.
func (h *Host) Start() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.started || h.closed {
		return
	}
	h.started = true
	if h.options.Listener != nil {
		h.goroutines.Go(h.acceptConnections)
	}
	h.goroutines.Go(func() {
		ticker := time.NewTicker(cmp.Or(h.options.sweepInterval, defaultSweepInterval))
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				h.checkTimeouts()
			case <-h.ctx.Done():
				return
			}
		}
	})
	for _, p := range h.peers {
		h.maintainLink(p)
	}
}

// Close closes the listener and all connections without down notifications, and waits for running handlers.
// The caller must first release any handler that is blocked on it.
func (h *Host) Close() error {
	h.mutex.Lock()
	wasClosed := h.closed
	h.closed = true
	h.cancel()
	h.mutex.Unlock()
	var err error
	if h.options.Listener != nil && !wasClosed {
		err = h.options.Listener.Close()
	}
	h.goroutines.Wait()
	return err
}

// SetConfig replaces the roster. It disconnects each peer whose key left the roster or whose role changed; such a
// peer must be requested again with SetNeighbors.
func (h *Host) SetConfig(config *genesis.Config) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.config = config
	h.dropObsoleteGuests()
	for id, p := range h.peers {
		if current, ok := config.FindParticipant(p.key); ok && current == id && config.IsFull(id) == p.full {
			p.address = config.Members[id].Address
			h.maintainLink(p)
			continue
		}
		p.cancel()
		h.replaceLink(p, nil)
		p.counters.addTo(&h.removedTraffic)
		delete(h.peers, id)
		for purpose := range h.requested {
			h.requested[purpose] = slices.DeleteFunc(h.requested[purpose], func(other *peer) bool { return other == p })
		}
	}
}

// findPeer returns the state of a roster member other than this node. It requires h.mutex.
func (h *Host) findPeer(id genesis.Participant) (*peer, error) {
	if h.closed {
		return nil, ErrClosed
	}
	if p := h.peers[id]; p != nil {
		return p, nil
	}
	if !h.config.IsActive(id) {
		return nil, fmt.Errorf("participant %d is not in the roster", id)
	}
	member := h.config.Members[id]
	if member.PublicKey == h.publicKey {
		return nil, fmt.Errorf("participant %d is this node", id)
	}
	h.peers[id] = h.newPeer(id, member)
	return h.peers[id], nil
}

func (h *Host) newPeer(id genesis.Participant, member genesis.Member) *peer {
	p := &peer{
		redial: RedialBackoff, ownCallSlots: newOwnCallSlots(),
		id: id, key: member.PublicKey, address: member.Address, full: member.Full,
		callSlots: make(chan struct{}, MaxConcurrentCalls), callDialSlot: make(chan struct{}, 1), deliverySlot: make(chan struct{}, 1),
	}
	p.ctx, p.cancel = context.WithCancel(h.ctx)
	return p
}

// Send queues a control message for a neighbour without blocking, and reports whether it was queued. message must not
// be modified afterwards; it may be shared between peers. If message exceeds MaxMessageBytes, or the neighbour's backlog
// its limit, the link is closed.
func (h *Host) Send(id genesis.Participant, channel Channel, message []byte) bool {
	if len(message) > MaxMessageBytes {
		err := fmt.Errorf("%w: %d bytes on channel %v, expected at most %d", ErrTooLarge, len(message), channel, MaxMessageBytes)
		h.logger.Error("send a message", "peer", id, "error", err)
		h.Disconnect(id, err)
		return false
	}
	h.mutex.Lock()
	l := h.links[id]
	h.mutex.Unlock()
	return l != nil && l.control.enqueue(frame{kind: frameMessage, channel: channel, body: message})
}

// SendBulk queues a message on a neighbour's bulk connection, which only accepts ChannelPayload. It blocks while the
// backlog is at least BulkQueueBytes. message must not be modified afterwards; it may be shared between peers.
func (h *Host) SendBulk(ctx context.Context, id genesis.Participant, channel Channel, message []byte) error {
	if len(message) > MaxBulkMessageBytes {
		return fmt.Errorf("%w: bulk message of %d bytes", ErrTooLarge, len(message))
	}
	c, err := h.getBulkConnection(ctx, id)
	if err != nil {
		return err
	}
	return c.enqueueBlocking(ctx, frame{kind: frameMessage, channel: channel, body: message})
}

// Disconnect closes the link to a peer, for example after a protocol violation. A requested peer is redialed.
func (h *Host) Disconnect(id genesis.Participant, cause error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if l := h.links[id]; l != nil {
		l.control.close(cause)
	}
}

// GetTraffic returns the totals over all peers since NewHost.
func (h *Host) GetTraffic() Traffic {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	traffic := h.removedTraffic
	for _, p := range h.listPeersAndGuests() {
		p.counters.addTo(&traffic)
	}
	return traffic
}

// GetPeerTraffic returns the totals for one peer.
func (h *Host) GetPeerTraffic(id genesis.Participant) (traffic Traffic) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if p := h.peers[id]; p != nil {
		p.counters.addTo(&traffic)
	}
	return traffic
}

// checkTimeouts runs every timeout from one timer, so that an idle host wakes once per sweep interval.
func (h *Host) checkTimeouts() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.sweepCount++
	for _, p := range h.listPeersAndGuests() {
		for _, c := range [...]*connection{p.inboundCalls, p.outboundCalls} {
			if c != nil {
				c.checkTimeouts()
			}
		}
		if p.link != nil {
			h.sweepLink(p.link)
		}
	}
}

func (h *Host) sweepLink(l *link) {
	l.control.checkTimeouts()
	if l.bulk != nil {
		l.bulk.checkTimeouts()
	}
	if l.remote.requested&^l.active != 0 { // A refused request may succeed now.
		h.updateGrants(l)
		h.announceState(l)
	}
	if l.active != 0 {
		l.unusedSweeps = 0
		l.control.peer.redial.Reset()
	} else if l.unusedSweeps++; l.unusedSweeps >= unusedSweeps {
		l.control.close(errors.New("no active purpose"))
	}
}
