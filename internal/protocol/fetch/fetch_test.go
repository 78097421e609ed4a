package fetch

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

const millisecond = time.Millisecond

var testOptions = Options{
	MinWindowBytes: 100, InitialWindowBytes: 200, MaxWindowBytes: 100_000,
	QueueDelay: 200 * millisecond, MinTimeout: time.Second, Backoff: Backoff{Min: 100 * millisecond, Max: 400 * millisecond},
}

func TestRotationReturnsTheLeastRecentEligiblePeer(t *testing.T) {
	peers := []genesis.Participant{0, 1, 2, 3, 4}
	rotation := NewRotation(peers, nil)
	isOdd := func(peer genesis.Participant) bool { return peer%2 == 1 }
	if selected := rotation.Fill([]genesis.Participant{1}, 4, isOdd); !slices.Equal(selected, []genesis.Participant{1, 3}) {
		t.Errorf("Fill returned %v, expected [1 3]", selected)
	}
	if selected := rotation.Fill(nil, 5, nil); !slices.Equal(selected, []genesis.Participant{0, 1, 2, 4, 3}) {
		t.Errorf("Fill returned %v, expected peer 3 last", selected)
	}
	shuffled := NewRotation(peers, rand.New(rand.NewPCG(1, 2))).Fill(nil, 9, nil)
	if slices.Equal(shuffled, peers) || !slices.Equal(slices.Sorted(slices.Values(shuffled)), peers) {
		t.Errorf("a shuffled rotation returned %v, expected another permutation of %v", shuffled, peers)
	}
}

func TestFailuresBackOffOncePerAttempt(t *testing.T) {
	tracker := NewTracker[int](testOptions)
	var now time.Duration
	for _, delay := range []time.Duration{100, 200, 400, 400} {
		tracker.Add(now, 7, 1, 10)
		tracker.Add(now, 7, 2, 10)
		tracker.Fail(now, 7, 2)
		tracker.Fail(now, 7, 1)
		at, _ := tracker.GetNextTick(now)
		if at != now+delay*millisecond || tracker.GetCapacity(at-1, 7) != 0 || tracker.GetCapacity(at, 7) == 0 {
			t.Fatalf("a failure at %v delays the peer until %v, expected %d ms", now, at, delay)
		}
		now = at
	}
	if _, ok := tracker.GetNextTick(now); ok || !tracker.IsIdle() {
		t.Error("the tracker has a timer or a request after all failed")
	}
}

func TestWindowFillsTheLinkAndBoundsItsQueue(t *testing.T) {
	const roundTrip, itemTime, itemCount = 200 * millisecond, 2 * millisecond, 5000
	tracker := NewTracker[int](testOptions)
	var now, linkFreeAt, latency time.Duration
	var arrivals []time.Duration
	for key := range itemCount {
		for tracker.GetCapacity(now, 1) > 0 {
			tracker.Add(now, 1, len(arrivals), 100)
			linkFreeAt = max(linkFreeAt, now) + itemTime
			arrivals = append(arrivals, linkFreeAt+roundTrip)
			latency = linkFreeAt + roundTrip - now
		}
		now = arrivals[key]
		if !tracker.Complete(now, 1, key) || len(tracker.Expire(now)) > 0 {
			t.Fatalf("item %d is unknown, or a request expired", key)
		}
	}
	if limit := itemCount*itemTime + 7*roundTrip; now > limit {
		t.Errorf("the transfer took %v, expected at most %v", now, limit)
	}
	if limit := roundTrip + 3*testOptions.QueueDelay; latency > limit {
		t.Errorf("the latency is %v, expected at most %v", latency, limit)
	}
}

func TestSilentPeerIsReplacedAndLaterAskedAgain(t *testing.T) {
	tracker := NewTracker[string](testOptions)
	tracker.Add(0, 1, "a", 10)
	at, _ := tracker.GetNextTick(0)
	if expired := tracker.Expire(at); at != time.Second || !slices.Equal(expired, []Request[string]{{1, "a"}}) {
		t.Fatalf("%v expired at %v, expected the request at 1s", expired, at)
	}
	if tracker.IsPending("a") || !tracker.IsOverdue(1) || tracker.GetCapacity(at, 1) != 0 {
		t.Error("an overdue request is pending, or its peer has capacity")
	}
	at, _ = tracker.GetNextTick(at)
	tracker.Expire(at)
	if at != abandonTimeoutCount*time.Second || tracker.GetCapacity(at, 1) != testOptions.MinWindowBytes {
		t.Errorf("the peer has capacity %d at %v", tracker.GetCapacity(at, 1), at)
	}
}

func TestKeptOverdueRequestBlocksItsPeerUntilItEnds(t *testing.T) {
	options := testOptions
	options.KeepsOverdue = true
	tracker := NewTracker[string](options)
	tracker.Add(0, 1, "a", 10)
	tracker.Expire(time.Minute)
	tracker.Expire(time.Hour)
	if _, hasTimer := tracker.GetNextTick(time.Hour); hasTimer || tracker.GetCapacity(time.Hour, 1) != 0 {
		t.Error("the tracker has a timer, or the peer has capacity")
	}
	if !tracker.Complete(time.Hour, 1, "a") || tracker.GetCapacity(time.Hour, 1) == 0 {
		t.Error("the answer does not release the peer")
	}
}

func TestDeliveriesExtendATimeoutOnlyToItsLimit(t *testing.T) {
	tracker := NewTracker[int](testOptions)
	tracker.Add(0, 1, -1, 10)
	var now time.Duration
	for len(tracker.Expire(now)) == 0 && now < time.Minute {
		tracker.Add(now, 1, 0, 10)
		now += 100 * millisecond
		tracker.Complete(now, 1, 0)
	}
	if now != maxTimeoutCount*time.Second {
		t.Errorf("the withheld item expired at %v, expected %d s", now, maxTimeoutCount)
	}
}
