package timing

import "time"

// Parameters is the tuning of one node. It is local policy: nodes whose values differ still decide alike, and no value
// affects a format or the validity of a message. A node runs with Defaults, and simulator seeds vary them.
//
// An option of type *Parameters may be nil, which selects Defaults. The value is shared, and is never modified.
type Parameters struct {
	// BaseDissemination is the part of Dissemination that does not depend on the number of full nodes.
	BaseDissemination time.Duration
	// BatchDelay is the time for which a node collects announcements, requests or approvals for one message.
	BatchDelay time.Duration
	// ScanInterval is the time between passes over waiting work: pending events, failed model jobs and unsaved sessions.
	ScanInterval time.Duration
	// MaintenanceInterval is the period of the timers that need no precision.
	MaintenanceInterval time.Duration
	// PollInterval is the time between attempts that turn to further peers: for deadline samples, certificates and blobs,
	// and for the gossip neighbours of a stalled node. It is also the half-life of a duplicate's effect on the repair timeout.
	PollInterval time.Duration
	// MinRetryDelay is the delay after a failed call. It doubles up to PollInterval.
	MinRetryDelay time.Duration
	// RequestTimeout is the least time after which a request for certificates, a blob chunk or a key proof is overdue.
	RequestTimeout time.Duration
	// SlowCallAge is the age at which a call, a request for a payload chunk or the gossip of a missing parent is late,
	// so that the node asks another peer.
	SlowCallAge time.Duration
	// CallTimeout bounds one call of a query, the time without a chunk of an old blob, and the delay between requests for evidence.
	CallTimeout time.Duration
	// IdleTimeout is the time after which expected input counts as absent: a node replaces an uplink, adds gossip neighbours,
	// reports its links, forgets its lag, or stops forwarding the gossip of a finished round.
	IdleTimeout time.Duration
	// FallbackTimeout is the time for which a node lacks something before it takes the slow path: it polls for the
	// certificate of a decided table, leaves a slow source of certificates, follows banned forkers to reach a quorum,
	// approves other updates without one that starves, or without a neighbour stops being current.
	FallbackTimeout time.Duration

	// BlobCallTimeout is the time that a call for a blob chunk gets for its response, and for each one that may precede it.
	BlobCallTimeout time.Duration
	// MaxExtraCallLifetime bounds the doubling of the time for which unanswered repeated requests block further ones.
	MaxExtraCallLifetime time.Duration

	// MaxSampleAge is how long a peer's answer about its progress counts as recent.
	MaxSampleAge time.Duration
	// KeyCheckTimeout bounds a starting node's search for another process with its key.
	KeyCheckTimeout time.Duration

	// StallStep is the length of a stall after which the rate of fetching forkers' events doubles.
	StallStep time.Duration
	// StallLag is the lag at which a stall counts half.
	StallLag time.Duration

	// ChunkQueueDelay is the queueing delay at which the request window for a neighbour stops growing.
	ChunkQueueDelay time.Duration
	// RequestQueueTime bounds the time that the requests to all holders take at the link rate. Those to all labs take half
	// of it. On a slow link the smallest windows alone would queue for longer than the timeout.
	RequestQueueTime time.Duration
	// GroupDuration is the time that the primary pieces of one group of updates take at the link rate.
	GroupDuration time.Duration
	// MaxRoundTrip is the longest round trip for which transfers allow. A longer queue shrinks the window for blob chunks.
	MaxRoundTrip time.Duration

	// MinScanInterval replaces ScanInterval when a pending event has a new need.
	MinScanInterval time.Duration
	// MaxFetchRetry bounds the doubling delay between requests for a parent.
	MaxFetchRetry time.Duration
	// PendingTimeout drops an event for which nothing arrives. Gossip offers it again if a neighbour admits it.
	PendingTimeout time.Duration

	// EventsPerTick bounds the envelopes, of all neighbours, that one gossip tick verifies.
	EventsPerTick int
	// SendWindowEvents is about the number of events that one gossip tick considers for a neighbour.
	SendWindowEvents int
	// GossipMessageBytes is the amount of items after which a gossip message is complete.
	GossipMessageBytes int
	// NoteInboxBytes is the amount of unverified notes that is processed at once instead of on the next tick.
	NoteInboxBytes int
	// QueuedFetchCount bounds a neighbour's unanswered fetch requests; further ones are dropped.
	QueuedFetchCount int
	// RepairAttemptCount bounds the requests to one neighbour for an item that it announced but does not deliver.
	RepairAttemptCount int
	// PendingBytes bounds one creator's buffered events beyond its next one.
	PendingBytes int
	// QueryWindow is the number of concurrent calls, and of failures per retry interval, that a query starts with.
	QueryWindow int
	// ExtraCallCount bounds the unanswered calls for blob chunks that repeat a request or go to other nodes than neighbours.
	// A node cannot tell silent peers from a congested link. It allows 330 Mbit/s at a round trip of 200 ms.
	ExtraCallCount int
}

// Defaults holds the values with which a node runs.
var Defaults = Parameters{
	BaseDissemination:   250 * time.Millisecond,
	BatchDelay:          50 * time.Millisecond,
	ScanInterval:        250 * time.Millisecond,
	MaintenanceInterval: 500 * time.Millisecond,
	PollInterval:        time.Second,
	MinRetryDelay:       100 * time.Millisecond,
	RequestTimeout:      time.Second,
	SlowCallAge:         1500 * time.Millisecond,
	CallTimeout:         10 * time.Second,
	IdleTimeout:         2 * time.Second,
	FallbackTimeout:     3 * time.Second,

	BlobCallTimeout:      time.Minute,
	MaxExtraCallLifetime: 8 * time.Second,

	MaxSampleAge:    2 * time.Second,
	KeyCheckTimeout: 2250 * time.Millisecond,

	StallStep: 500 * time.Millisecond,
	StallLag:  30 * time.Millisecond,

	ChunkQueueDelay:  100 * time.Millisecond,
	RequestQueueTime: 800 * time.Millisecond,
	GroupDuration:    18 * time.Second,
	MaxRoundTrip:     300 * time.Millisecond,

	MinScanInterval: 20 * time.Millisecond,
	MaxFetchRetry:   4 * time.Second,
	PendingTimeout:  15 * time.Second,

	EventsPerTick:      256,
	SendWindowEvents:   2048,
	GossipMessageBytes: 128 << 10,
	NoteInboxBytes:     256 << 10,
	QueuedFetchCount:   256,
	RepairAttemptCount: 3,
	PendingBytes:       256 << 10,
	QueryWindow:        12,
	ExtraCallCount:     32,
}

// Resolve returns p, or Defaults if p is nil.
func (p *Parameters) Resolve() *Parameters {
	if p == nil {
		return &Defaults
	}
	return p
}
