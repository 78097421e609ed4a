package fetch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

// Each query needs 401 replies of 600 peers, of which the first faultyCount refuse or never answer.
func TestQueryTimeAndCalls(t *testing.T) {
	const roundTrip, limit = 100 * time.Millisecond, 20 * time.Second
	for name, test := range map[string]struct {
		faultyCount  genesis.Participant
		isSilent     bool
		maxTime      time.Duration
		maxCallCount int
	}{
		"no fault":        {0, false, time.Second, 600},
		"f refuse":        {199, false, time.Second, 650},
		"f are frozen":    {199, true, time.Second, 600},
		"network is down": {600, false, limit, 300},
	} {
		peers := make([]genesis.Participant, 600)
		for index := range peers {
			peers[index] = genesis.Participant(index)
		}
		var queries Queries[bool]
		accepted := map[genesis.Participant]bool{}
		query := queries.Start(&Query[bool]{
			Peers: NewRotation(peers, rand.New(rand.NewPCG(1, 2))), Required: 401, BuildRequest: func() []byte { return []byte{1} },
			Accept: func(peer genesis.Participant, reply *bool) bool {
				if reply != nil {
					accepted[peer] = true
				}
				return reply != nil
			},
		})
		now, callCount := time.Duration(0), 0
		for ; query.IsActive() && now < limit; now += roundTrip {
			var output machine.Output
			queries.IssueCalls(now, machine.ChannelSync, &output)
			callCount += len(output.Calls)
			for _, call := range output.Calls {
				if call.Peer >= test.faultyCount {
					queries.HandleReply(now+roundTrip, call.ID, call.Peer, new(true))
				} else if !test.isSilent {
					queries.HandleReply(now+roundTrip, call.ID, call.Peer, nil)
				}
			}
		}
		if now > test.maxTime || callCount > test.maxCallCount || query.IsActive() == (len(accepted) == 401) {
			t.Errorf("%s: %d calls give %d distinct replies in %v", name, callCount, len(accepted), now)
		}
	}
}

// A client can make its node start one confirmation after another.
func TestQueriesKeepTheLimitOfCallsToOnePeer(t *testing.T) {
	const duration = 10 * time.Second
	var queries Queries[bool]
	var query *Query[bool]
	callCount := 0
	for now := time.Duration(0); now <= duration; {
		if !query.IsActive() {
			query = queries.Start(&Query[bool]{
				Peers: NewRotation([]genesis.Participant{0}, nil), Required: 1, BuildRequest: func() []byte { return []byte{1} },
				Accept: func(genesis.Participant, *bool) bool { return true },
			})
		}
		var output machine.Output
		next, _ := queries.IssueCalls(now, machine.ChannelSync, &output).Get()
		for _, call := range output.Calls {
			callCount, next = callCount+1, now+time.Millisecond
			queries.HandleReply(next, call.ID, call.Peer, new(true))
		}
		if next <= now {
			t.Fatalf("the next call is due at %v, expected a time after %v", next, now)
		}
		now = next
	}
	if expected := int(resource.QueryLimit.Burst + resource.QueryLimit.Rate*duration.Seconds()); callCount < expected-1 || callCount > expected {
		t.Errorf("%d calls in %v, expected %d", callCount, duration, expected)
	}
}
