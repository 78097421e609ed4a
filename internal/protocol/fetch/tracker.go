package fetch

import (
	"math"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

const (
	// The timeout is timeoutFactor times the smoothed latency of all peers.
	timeoutFactor = 4
	// latencySmoothing is the number of samples over which the latency is averaged.
	latencySmoothing = 16
	// A request is overdue after one timeout in which its peer delivered nothing, and after maxTimeoutCount in any case.
	maxTimeoutCount = 3
	// An overdue request is forgotten after abandonTimeoutCount timeouts without a delivery, so that its peer can be asked again.
	abandonTimeoutCount = 8
	// A lost packet delays the items behind it by up to lossRoundTrips, which is no sign of a queue.
	lossRoundTrips = 2
	// minCommonPeerCount late peers are needed for a delay to count as common.
	minCommonPeerCount = 3
)

// Options configures a Tracker.
type Options struct {
	// A peer's window starts at InitialWindowBytes and stays between MinWindowBytes and MaxWindowBytes. GetCapacity needs them.
	MinWindowBytes, InitialWindowBytes, MaxWindowBytes int
	// QueueDelay is the latency, beyond the least one of a peer, above which that peer's window shrinks.
	QueueDelay time.Duration
	// MinTimeout is the timeout until latencies are known, and its lower bound afterwards.
	MinTimeout time.Duration
	// KeepsOverdue is for requests that always end, by an answer or an error. Expire then never forgets one.
	KeepsOverdue bool
	// ToleratesCommonDelay raises the timeout while most peers are late. The cause is then this node's link or CPU, or
	// connections in slow start, and a second request would only add load.
	ToleratesCommonDelay bool
	// Backoff delays the next request to a peer after Fail.
	Backoff Backoff
}

// Request is an item that a peer was asked for.
type Request[K comparable] struct {
	Peer genesis.Participant
	Key  K
}

// Tracker decides how much to request from each peer, and when to ask another one. K identifies an item.
//
// Each peer has a delay-based window. It grows while items arrive without queueing and shrinks otherwise, so a peer is
// asked for about as much as it delivers in a round trip plus Options.QueueDelay. That balances the senders' load
// without coordination, and bounds the queue on every link.
//
//	State    Event                          Next state  Effect
//	-        Add                            pending     IsPending(key) is true
//	pending  Complete                       -           The window adapts
//	pending  Fail                           -           The window halves, and the peer backs off
//	pending  Cancel, RemovePeer             -
//	pending  Expire, after the timeout      overdue     Another peer may be asked; this one has no capacity
//	overdue  any of the above but Add       -           Expire takes abandonTimeoutCount timeouts
type Tracker[K comparable] struct {
	options Options
	windows map[genesis.Participant]*window[K]
	// order holds the values of windows in insertion order, which keeps the output deterministic.
	order         []*window[K]
	pendingCounts map[K]int

	latency     time.Duration
	sampleCount int
	// latencyResetAt is the time of the last ResetLatency. Earlier requests give no sample.
	latencyResetAt time.Duration
	// commonAge is the time for which two thirds of the peers had owed an item at the last Expire.
	commonAge, maxLossDelay time.Duration
	processingDelay         time.Duration
}

type window[K comparable] struct {
	peer genesis.Participant
	// requests are ordered by age. The first overdueCount are overdue.
	requests     []request[K]
	overdueCount int
	pendingBytes int
	sizeBytes    int
	minLatency   time.Duration
	deliveredAt  time.Duration
	backoff      Backoff
}

type request[K comparable] struct {
	key       K
	byteCount int
	sentAt    time.Duration
}

// NewTracker returns a Tracker without requests.
func NewTracker[K comparable](options Options) *Tracker[K] {
	return &Tracker[K]{options: options, windows: map[genesis.Participant]*window[K]{}, pendingCounts: map[K]int{}}
}

// SetMaxLossDelay lets Options.QueueDelay rise to delay on long paths, so that packet loss does not shrink the windows.
func (t *Tracker[K]) SetMaxLossDelay(delay time.Duration) { t.maxLossDelay = delay }

// SetMinTimeout replaces Options.MinTimeout.
func (t *Tracker[K]) SetMinTimeout(timeout time.Duration) { t.options.MinTimeout = timeout }

// SetProcessingDelay attributes delay of each latency to a saturated CPU. That part neither shrinks a window nor counts towards the
// timeout, because smaller batches and repeated requests take more CPU time.
func (t *Tracker[K]) SetProcessingDelay(delay time.Duration) { t.processingDelay = delay }

// ResetLatency returns the timeout to Options.MinTimeout and keeps the windows. Late answers could otherwise raise it without limit.
func (t *Tracker[K]) ResetLatency(now time.Duration) {
	t.latency, t.sampleCount, t.latencyResetAt = 0, 0, now
}

// GetCapacity returns the bytes that may be requested from peer. While it is positive, a request of any size is allowed.
func (t *Tracker[K]) GetCapacity(now time.Duration, peer genesis.Participant) int {
	capacity := t.options.InitialWindowBytes
	if w := t.windows[peer]; w != nil {
		if w.overdueCount > 0 || !w.backoff.IsReady(now) {
			return 0
		}
		capacity = w.sizeBytes - w.pendingBytes
	}
	return max(capacity, 0)
}

// GetPendingBytes returns the size of the pending requests to peer.
func (t *Tracker[K]) GetPendingBytes(peer genesis.Participant) int {
	if w := t.windows[peer]; w != nil {
		return w.pendingBytes
	}
	return 0
}

// GetTotalPendingBytes returns the size of all pending requests.
func (t *Tracker[K]) GetTotalPendingBytes() (byteCount int) {
	for _, w := range t.order {
		byteCount += w.pendingBytes
	}
	return byteCount
}

// ListPending returns the pending requests that were sent before sentBefore.
func (t *Tracker[K]) ListPending(sentBefore time.Duration) (requests []Request[K]) {
	for _, w := range t.order {
		for index := w.overdueCount; index < len(w.requests) && w.requests[index].sentAt < sentBefore; index++ {
			requests = append(requests, Request[K]{Peer: w.peer, Key: w.requests[index].key})
		}
	}
	return requests
}

// IsPending reports whether key has a request that is not overdue.
func (t *Tracker[K]) IsPending(key K) bool { return t.pendingCounts[key] > 0 }

// CountPending returns the number of requests for key that are not overdue.
func (t *Tracker[K]) CountPending(key K) int { return t.pendingCounts[key] }

// FindKeys returns the keys of the pending and overdue requests to peer that match.
func (t *Tracker[K]) FindKeys(peer genesis.Participant, matches func(K) bool) (keys []K) {
	if w := t.windows[peer]; w != nil {
		for _, request := range w.requests {
			if matches(request.key) {
				keys = append(keys, request.key)
			}
		}
	}
	return keys
}

// IsIdle reports whether no request is pending.
func (t *Tracker[K]) IsIdle() bool { return len(t.pendingCounts) == 0 }

// IsOverdue reports whether peer has an overdue request.
func (t *Tracker[K]) IsOverdue(peer genesis.Participant) bool {
	w := t.windows[peer]
	return w != nil && w.overdueCount > 0
}

// GetTimeout returns the current timeout.
func (t *Tracker[K]) GetTimeout() time.Duration {
	timeout := max(t.options.MinTimeout, timeoutFactor*t.latency)
	return min(max(timeout, 2*t.commonAge), maxTimeoutCount*timeout) + t.processingDelay
}

func (t *Tracker[K]) computeCommonAge(now time.Duration) time.Duration {
	var ages []time.Duration
	for _, w := range t.order {
		if len(w.requests) > 0 {
			ages = append(ages, now-w.requests[0].sentAt)
		}
	}
	count := max((2*len(t.order)+2)/3, minCommonPeerCount)
	if len(ages) < count {
		return 0
	}
	slices.Sort(ages)
	return ages[len(ages)-count]
}

// GetHedgeDelay returns the age at which a request is later than most, so that it pays to repeat it to an idle peer.
func (t *Tracker[K]) GetHedgeDelay() time.Duration { return t.GetTimeout() / 3 }

// Add records a request to peer for an item of byteCount bytes.
func (t *Tracker[K]) Add(now time.Duration, peer genesis.Participant, key K, byteCount int) {
	w := t.windows[peer]
	if w == nil {
		w = &window[K]{peer: peer, sizeBytes: t.options.InitialWindowBytes, minLatency: math.MaxInt64, backoff: t.options.Backoff}
		t.windows[peer] = w
		t.order = append(t.order, w)
	}
	w.requests = append(w.requests, request[K]{key: key, byteCount: byteCount, sentAt: now})
	w.pendingBytes += byteCount
	t.pendingCounts[key]++
}

// Complete records that peer delivered key, and reports whether it had been asked for it.
func (t *Tracker[K]) Complete(now time.Duration, peer genesis.Participant, key K) bool {
	w, completed, ok := t.removeRequest(peer, key)
	if !ok {
		return false
	}
	latency := now - completed.sentAt
	w.minLatency, w.deliveredAt = min(w.minLatency, latency), now
	latency = max(latency-t.processingDelay, 0)
	w.backoff.Reset()
	wasWindowUsed := 2*(w.pendingBytes+completed.byteCount) >= w.sizeBytes
	if latency > t.options.MinTimeout && 2*t.commonAge > t.options.MinTimeout {
		// minLatency may itself include the common delay.
		w.sizeBytes = t.options.MinWindowBytes
	} else if latency > w.minLatency+max(t.options.QueueDelay, min(lossRoundTrips*w.minLatency, t.maxLossDelay)) {
		w.sizeBytes = max(w.sizeBytes-completed.byteCount/2, t.options.MinWindowBytes)
	} else if wasWindowUsed {
		w.sizeBytes = min(w.sizeBytes+completed.byteCount, t.options.MaxWindowBytes)
	}
	if completed.sentAt < t.latencyResetAt {
		return true
	}
	// The sample is capped, so that a few slow peers cannot raise the timeout of all.
	t.sampleCount = min(t.sampleCount+1, latencySmoothing)
	t.latency += (min(latency, t.GetTimeout()) - t.latency) / time.Duration(t.sampleCount)
	return true
}

// Fail records that peer refused the request for key or answered it wrongly, and reports whether it had been asked.
func (t *Tracker[K]) Fail(now time.Duration, peer genesis.Participant, key K) bool {
	w, _, ok := t.removeRequest(peer, key)
	if ok {
		w.sizeBytes = max(w.sizeBytes/2, t.options.MinWindowBytes)
		w.backoff.Fail(now)
	}
	return ok
}

// Cancel forgets a request without a penalty for peer, and reports whether it existed.
func (t *Tracker[K]) Cancel(peer genesis.Participant, key K) bool {
	_, _, ok := t.removeRequest(peer, key)
	return ok
}

// RemovePeer forgets peer, and returns the keys of its pending requests.
func (t *Tracker[K]) RemovePeer(peer genesis.Participant) []K {
	w := t.windows[peer]
	if w == nil {
		return nil
	}
	var keys []K
	for _, pending := range w.requests[w.overdueCount:] {
		t.releaseRequest(w, pending)
		keys = append(keys, pending.key)
	}
	delete(t.windows, peer)
	t.order = slices.DeleteFunc(t.order, func(other *window[K]) bool { return other == w })
	return keys
}

// Expire returns the requests that have become overdue. They continue, while another peer may be asked as well.
func (t *Tracker[K]) Expire(now time.Duration) []Request[K] {
	var expired []Request[K]
	if t.options.ToleratesCommonDelay {
		t.commonAge = t.computeCommonAge(now)
	}
	for _, w := range t.order {
		for w.overdueCount > 0 && now >= t.getAbandonTime(w) {
			w.requests = w.requests[1:]
			w.overdueCount--
		}
		for w.overdueCount < len(w.requests) && now >= t.getOverdueTime(w) {
			expired = append(expired, t.expireOldest(w))
		}
	}
	return expired
}

// ExpirePeer is Expire for all requests to peer, whatever the timeout, if the oldest pending one was sent before sentBefore.
func (t *Tracker[K]) ExpirePeer(peer genesis.Participant, sentBefore time.Duration) (expired []Request[K]) {
	if w := t.windows[peer]; w != nil && w.overdueCount < len(w.requests) && w.requests[w.overdueCount].sentAt < sentBefore {
		for w.overdueCount < len(w.requests) {
			expired = append(expired, t.expireOldest(w))
		}
	}
	return expired
}

func (t *Tracker[K]) expireOldest(w *window[K]) Request[K] {
	overdue := w.requests[w.overdueCount]
	t.releaseRequest(w, overdue)
	w.overdueCount++
	w.sizeBytes = t.options.MinWindowBytes
	return Request[K]{Peer: w.peer, Key: overdue.key}
}

// GetNextTick returns the next time at which Expire has an effect or, after now, a peer's backoff ends.
func (t *Tracker[K]) GetNextTick(now time.Duration) (at time.Duration, ok bool) {
	at = math.MaxInt64
	for _, w := range t.order {
		if w.overdueCount > 0 {
			at = min(at, t.getAbandonTime(w))
		}
		if w.overdueCount < len(w.requests) {
			at = min(at, t.getOverdueTime(w))
		}
		if !w.backoff.IsReady(now) {
			at = min(at, w.backoff.RetryAt())
		}
	}
	return at, at != math.MaxInt64
}

// getOverdueTime returns the time at which the oldest pending request of w becomes overdue.
func (t *Tracker[K]) getOverdueTime(w *window[K]) time.Duration {
	sentAt, timeout := w.requests[w.overdueCount].sentAt, t.GetTimeout()
	return min(max(sentAt, w.deliveredAt)+timeout, sentAt+maxTimeoutCount*timeout)
}

func (t *Tracker[K]) getAbandonTime(w *window[K]) time.Duration {
	if t.options.KeepsOverdue {
		return math.MaxInt64
	}
	return max(w.requests[0].sentAt, w.deliveredAt) + abandonTimeoutCount*t.GetTimeout()
}

func (t *Tracker[K]) removeRequest(peer genesis.Participant, key K) (w *window[K], removed request[K], ok bool) {
	if w = t.windows[peer]; w == nil {
		return nil, removed, false
	}
	index := slices.IndexFunc(w.requests, func(other request[K]) bool { return other.key == key })
	if index < 0 {
		return nil, removed, false
	}
	removed = w.requests[index]
	if index < w.overdueCount {
		w.overdueCount--
	} else {
		t.releaseRequest(w, removed)
	}
	// Items mostly arrive in request order, so moving the older requests is cheaper than moving the newer ones.
	copy(w.requests[1:], w.requests[:index])
	w.requests = w.requests[1:]
	return w, removed, true
}

// releaseRequest takes a request of w out of the pending state.
func (t *Tracker[K]) releaseRequest(w *window[K], released request[K]) {
	w.pendingBytes -= released.byteCount
	t.pendingCounts[released.key]--
	if t.pendingCounts[released.key] == 0 {
		delete(t.pendingCounts, released.key)
	}
}
