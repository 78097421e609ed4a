// Package transport connects roster members over mutual TLS 1.3.
//
// A [Host] maintains a bounded set of neighbours. Two neighbours share one link: a control connection for small
// latency-sensitive messages and, on demand, a bulk connection, so that control messages never queue behind payloads.
// A link serves one or more purposes, each with its own neighbour limit and its own up and down notifications.
//
// Between an up and the next down notification, messages on one connection are delivered in order and without loss.
// Any failure, including a full send queue, closes the whole link, which both ends report as down.
package transport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/signing"
)

// Purpose and Channel, with their values, are defined in package machine.
type (
	Purpose = machine.Purpose
	Channel = machine.Channel
)

// The purposes and channels of package machine.
const (
	PurposeGossip  = machine.PurposeGossip
	PurposePayload = machine.PurposePayload
	PurposeLight   = machine.PurposeLight
	purposeCount   = machine.PurposeCount

	ChannelGossip         = machine.ChannelGossip
	ChannelNode           = machine.ChannelNode
	ChannelSync           = machine.ChannelSync
	ChannelPayloadControl = machine.ChannelPayloadControl
	ChannelPayload        = machine.ChannelPayload
	ChannelBlob           = machine.ChannelBlob
	ChannelExplain        = machine.ChannelExplain
	ChannelCount          = machine.ChannelCount
)

// Limits on neighbours. The full-node limits count outbound and inbound neighbours together. Only the roster bounds a full node's light ones.
const (
	// MaxGossipNeighbors bounds the full-node neighbours of PurposeGossip.
	MaxGossipNeighbors = 28
	// MaxPayloadNeighbors bounds the full-node neighbours of PurposePayload. With f exempt nodes, about 92 are needed. Substitutes add up to 50.
	MaxPayloadNeighbors = 144
	// MaxLightUplinks bounds a light node's neighbours of PurposeLight.
	MaxLightUplinks = 16
)

// Limits on messages, queues and rates. Queue limits apply to each connection. Rate limits apply to a peer's control
// connections, and separately to all its others, so that a new connection renews none.
const (
	// MaxMessageBytes bounds a message passed to Send.
	MaxMessageBytes = 1 << 20
	// MaxBulkMessageBytes bounds a call response, and a message passed to SendBulk. The largest is a response with a recipe.
	MaxBulkMessageBytes = genesis.MaxRecipeBytes + 1<<10
	// MaxRequestBytes bounds a call request, of which a node holds many while the caller does not read the responses.
	MaxRequestBytes = 64 << 10
	// MaxControlQueueBytes bounds the unsent control messages; Send closes the link when it is exceeded.
	MaxControlQueueBytes = 8 << 20
	// maxLightQueueBytes replaces that for a light node, which gets no gossip, and of which a full node serves many.
	maxLightQueueBytes = 2 * MaxMessageBytes
	// BulkQueueBytes is the backlog at which SendBulk and Call block.
	BulkQueueBytes = 512 << 10
	// MaxConcurrentCalls bounds the calls in flight to one peer; further calls block.
	MaxConcurrentCalls = 16
	// MaxMessagesPerSecond bounds the frames read; a faster sender is throttled.
	MaxMessagesPerSecond = 5000
	// MaxControlBytesPerSecond bounds the bytes read, except for payloads and awaited responses on other connections; a faster sender is throttled.
	MaxControlBytesPerSecond = 16 << 20
	// MaxConnectionsPerSecond bounds the connections accepted from one peer.
	MaxConnectionsPerSecond = 10
	// MaxPendingHandshakes bounds the unauthenticated inbound connections, beyond one per light node; the oldest is closed to admit another.
	MaxPendingHandshakes = 1024
)

// Timeouts, counted in sweeps so that a pause of the local process does not expire them.
const (
	keepaliveSweeps = 10 // An idle control connection sends a keepalive.
	stallSweeps     = 30 // A connection without read or write progress is closed.
	idleCallSweeps  = 3  // An unused call connection is closed.
	unusedSweeps    = 2  // A link without an active purpose is closed.
	newLinkSweeps   = 3  // A dialed link may be replaced by an inbound connection, as after a restart of the peer.
	evictionSweeps  = 5  // An unsolicited neighbour may be evicted to admit another.

	defaultSweepInterval = time.Second
	connectTimeout       = 5 * time.Second
	handshakeTimeout     = 15 * time.Second

	// maxRetransmissionTimeout bounds the time from the end of an outage until a connection resumes. The kernel then
	// closes a connection after 27 s without an acknowledgement, so a lower value would undercut stallSweeps.
	maxRetransmissionTimeout = 2 * time.Second
	// A kernel without that limit has a link replaced after minBackoffTimeoutCount timeouts, once a redial is faster than the next one.
	minBackoffTimeoutCount = 3
	// After maxTimeoutCount timeouts, at least 5 s, a link is replaced on every kernel: a firewall or NAT may have lost its state.
	maxTimeoutCount = 5
)

// RedialBackoff is the delay between the attempts to dial a requested peer, of which a random part is waited.
var RedialBackoff = fetch.Backoff{Min: 100 * time.Millisecond, Max: 2 * time.Second}

var (
	// ErrClosed reports that the host or the connection is closed.
	ErrClosed = errors.New("transport: connection closed")
	// ErrNotNeighbor reports that there is no link to the peer.
	ErrNotNeighbor = errors.New("transport: peer is not a neighbor")
	// ErrTooLarge reports a message above its size limit.
	ErrTooLarge = errors.New("transport: message exceeds the size limit")
)

// RemoteError is the error that the peer's CallHandler returned. Its message is untrusted.
type RemoteError struct {
	Peer    genesis.Participant
	Message string
}

func (e *RemoteError) Error() string {
	return fmt.Sprintf("participant %d answered: %q", e.Peer, e.Message)
}

// Unwrap returns machine.ErrRefused.
func (e *RemoteError) Unwrap() error { return machine.ErrRefused }

// Handler receives a message and owns its bytes. It runs on the connection's reader goroutine, so blocking in it
// applies back-pressure to that connection only. Handlers for different connections run concurrently.
// ctx ends when the connection closes. A handler that waits must then return, or each reconnection would hold a message.
type Handler func(ctx context.Context, peer genesis.Participant, message []byte)

// CallHandler answers a call on its own goroutine. ctx ends when the caller cancels or the connection closes.
// The response must not be modified afterwards.
type CallHandler func(ctx context.Context, peer genesis.Participant, request []byte) ([]byte, error)

// NeighborHandler is told when a peer becomes (up) or ceases to be a neighbour. For one peer, notifications alternate
// and are ordered with its control messages; they are not ordered with its bulk messages. It is never invoked from
// within a Host method, so it may block on a goroutine that uses the Host.
type NeighborHandler func(peer genesis.Participant, up bool)

// DialFunc opens a byte stream to the peer's roster address.
type DialFunc func(ctx context.Context, peer genesis.Participant, address string) (net.Conn, error)

// Frame describes one message, call request or call response to Options.Trace.
type Frame struct {
	Peer     genesis.Participant
	Channel  Channel
	Outbound bool
	// Neighbor is false on the short-lived connection of a call to a peer that is not a neighbour.
	Neighbor bool
	Call     bool
	// Data is valid only during the Trace invocation.
	Data []byte
}

// Options configures a Host.
type Options struct {
	// Config is the roster in force. See Host.SetConfig.
	Config *genesis.Config
	// Key is this node's roster key.
	Key *signing.PrivateKey
	// Listener accepts inbound connections and is closed by Host.Close. It is nil for a node that only dials.
	Listener net.Listener
	// Dial defaults to TCP.
	Dial DialFunc
	// Logger defaults to discarding.
	Logger *slog.Logger
	// Trace, if not nil, is invoked concurrently for every frame sent or received.
	Trace func(Frame)
	// ServesOnlyRateTests says that the host transfers no payloads, for which it would reserve its link.
	ServesOnlyRateTests bool

	// Tests override these defaults. A negative maxSubflows disables groups.
	sweepInterval            time.Duration
	maxRetransmissionTimeout time.Duration
	congestionControl        string
	maxSubflows              int
}
