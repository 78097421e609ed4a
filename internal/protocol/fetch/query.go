package fetch

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

const (
	// Each accepted reply adds queryWindowGrowth to the QueryWindow, so a network that is down or far ahead is not flooded.
	queryWindowGrowth = 4
	// maxQueryCalls bounds the calls in flight, slow ones included.
	maxQueryCalls = 256
	// saturatedQueryWindow replaces the window while the CPU is saturated, because most calls need a TLS handshake.
	saturatedQueryWindow = 4
)

// Query calls peers until Required distinct ones have given an acceptable reply of type R. It replaces calls that
// fail or are slow, and repeats failed calls with backoff.
type Query[R any] struct {
	Peers    *Rotation
	Required int
	// BuildRequest is called for each batch of calls.
	BuildRequest func() []byte
	// Accept reports whether the reply counts. reply is nil if the call failed.
	Accept func(peer genesis.Participant, reply *R) bool
	// Finish, if set, is called once Required replies count.
	Finish func()
	// AllowsUnknownKey is that of machine.Call.
	AllowsUnknownKey bool

	timing   *timing.Parameters
	isActive bool
	// called holds the peers whose call is in flight, was accepted, or has failed in this retry interval.
	called        map[genesis.Participant]bool
	inFlight      []queryCall // oldest first
	failed        []genesis.Participant
	acceptedCount int
	retry         machine.Deadline
	backoff       Backoff
}

type queryCall struct {
	peer      genesis.Participant
	startTime time.Duration
}

// IsActive reports whether q, which may be nil, has started and is neither finished nor cancelled.
func (q *Query[R]) IsActive() bool { return q != nil && q.isActive }

// GetAcceptedCount returns the number of replies that count.
func (q *Query[R]) GetAcceptedCount() int { return q.acceptedCount }

// Cancel ends q, which may be nil. Its outstanding replies are ignored.
func (q *Query[R]) Cancel() {
	if q != nil {
		q.isActive = false
	}
}

// RetrySoon resets the backoff of q, which may be nil.
func (q *Query[R]) RetrySoon(now time.Duration) {
	if q.IsActive() && q.retry.IsSet() {
		q.backoff.Reset()
		q.retry.Arm(now + q.backoff.DoubleDelay())
	}
}

// selectPeers returns the peers to call now, and arms next with the time at which there may be others.
func (s *Queries[R]) selectPeers(now time.Duration, q *Query[R], next *machine.Deadline) (peers []genesis.Participant) {
	if q.retry.Expire(now) {
		for _, peer := range q.failed {
			delete(q.called, peer)
		}
		q.failed = nil
	}
	slowCount := 0
	for slowCount < len(q.inFlight) && now >= q.inFlight[slowCount].startTime+q.timing.SlowCallAge {
		slowCount++
	}
	window := q.timing.QueryWindow + queryWindowGrowth*q.acceptedCount
	if s.IsCPUSaturated {
		window = saturatedQueryWindow
	}
	// A third of the peers may never answer, so Required/2 spare calls start at once. Each slow call adds another.
	callLimit := min(slowCount+min(window, q.Required*3/2-q.acceptedCount+slowCount), maxQueryCalls)
	for len(q.inFlight) < callLimit && len(q.failed) < min(window, q.Required+1) {
		peer, found := q.Peers.Next(func(peer genesis.Participant) bool { return !q.called[peer] && s.takeCallToken(now, peer, next) })
		if !found {
			break
		}
		q.called[peer] = true
		q.inFlight = append(q.inFlight, queryCall{peer, now})
		peers = append(peers, peer)
	}
	if slowCount < len(q.inFlight) {
		next.Arm(q.inFlight[slowCount].startTime + q.timing.SlowCallAge)
	}
	next.Merge(q.retry.Get())
	return peers
}

// takeCallToken reports whether resource.QueryLimit allows a call to peer, and otherwise arms next with the time at which it does.
func (s *Queries[R]) takeCallToken(now time.Duration, peer genesis.Participant, next *machine.Deadline) bool {
	bucket := s.buckets[peer]
	isAllowed := bucket.Take(now, resource.QueryLimit, 1)
	s.buckets[peer] = bucket
	next.Merge(now+bucket.GetDelay(now, resource.QueryLimit, 1), !isAllowed)
	return isAllowed
}

func (q *Query[R]) handleReply(now time.Duration, peer genesis.Participant, reply *R) {
	q.inFlight = slices.DeleteFunc(q.inFlight, func(call queryCall) bool { return call.peer == peer })
	if !q.Accept(peer, reply) {
		q.failed = append(q.failed, peer)
		if !q.retry.IsSet() {
			q.retry.Arm(now + q.backoff.DoubleDelay())
		}
		return
	}
	if q.acceptedCount++; q.isActive && q.acceptedCount >= q.Required {
		q.isActive = false
		if q.Finish != nil {
			q.Finish()
		}
	}
}

// Queries runs the queries of one machine.
type Queries[R any] struct {
	// Timing is optional.
	Timing *timing.Parameters
	// IsCPUSaturated says that calls are slow because of the node's CPU, so that further ones would delay them more.
	IsCPUSaturated bool

	active  []*Query[R]
	calls   map[machine.CallID]issuedCall[R]
	lastID  machine.CallID
	buckets map[genesis.Participant]resource.Bucket
}

type issuedCall[R any] struct {
	query     *Query[R]
	startTime time.Duration
}

// Start adds query, whose Required must be positive, and returns it.
func (s *Queries[R]) Start(query *Query[R]) *Query[R] {
	query.timing, query.isActive, query.called = s.Timing.Resolve(), true, map[genesis.Participant]bool{}
	query.backoff = Backoff{Min: query.timing.MinRetryDelay, Max: query.timing.PollInterval}
	s.active = append(s.active, query)
	return query
}

// IssueCalls adds the calls that are due to output, and returns when it must be called again without a reply.
func (s *Queries[R]) IssueCalls(now time.Duration, channel machine.Channel, output *machine.Output) (next machine.Deadline) {
	if s.calls == nil {
		s.calls, s.buckets = map[machine.CallID]issuedCall[R]{}, map[genesis.Participant]resource.Bucket{}
	}
	s.active = slices.DeleteFunc(s.active, func(query *Query[R]) bool { return !query.isActive })
	for _, query := range s.active {
		var request []byte
		for _, peer := range s.selectPeers(now, query, &next) {
			if request == nil {
				request = query.BuildRequest()
			}
			s.lastID++
			s.calls[s.lastID] = issuedCall[R]{query, now}
			call := machine.Call{ID: s.lastID, Peer: peer, Channel: channel, Request: request, Timeout: query.timing.CallTimeout}
			call.AllowsUnknownKey = query.AllowsUnknownKey
			output.Calls = append(output.Calls, call)
		}
	}
	return next
}

// GetStartTime returns when a call was issued. It is valid until HandleReply, also if the query has ended.
func (s *Queries[R]) GetStartTime(id machine.CallID) time.Duration { return s.calls[id].startTime }

// GetPeers returns the Query.Peers of a call until HandleReply, or nil for an unknown id.
func (s *Queries[R]) GetPeers(id machine.CallID) *Rotation {
	if query := s.calls[id].query; query != nil {
		return query.Peers
	}
	return nil
}

// HandleReply takes the outcome of a call. reply is nil if the call failed.
func (s *Queries[R]) HandleReply(now time.Duration, id machine.CallID, peer genesis.Participant, reply *R) {
	query := s.calls[id].query
	delete(s.calls, id)
	if query.IsActive() {
		query.handleReply(now, peer, reply)
	}
}
