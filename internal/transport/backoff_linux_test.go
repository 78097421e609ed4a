package transport

import (
	"os"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/netpath"
	"github.com/jinhollow/jinhollow/internal/transport/tcp"
)

// startOutage drops all packets, and sends a control message and a chunk. Only the caller runs the sweeps.
func startOutage(t *testing.T, retransmissionLimit time.Duration) (s *star, bulk *connection) {
	conditions := netpath.Conditions{RoundTrip: 10 * time.Millisecond, Mbit: 100, QueueDelay: time.Second}
	s = newStar(t, conditions, 1, func(_ *netpath.Path, _ int, options *Options) {
		options.sweepInterval, options.maxRetransmissionTimeout, options.maxSubflows = time.Hour, retransmissionLimit, 2
	})
	bulk, err := s.hosts[0].getBulkConnection(t.Context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "both subflows are open", func() bool { return len(bulk.group.ListStates()) == 2 })
	s.path.SetCut(true)
	s.hosts[0].Send(1, ChannelGossip, []byte{1})
	if err := s.hosts[0].SendBulk(t.Context(), 1, ChannelPayload, NewBuffer(chunkBytes)); err != nil {
		t.Fatal(err)
	}
	return s, bulk
}

func TestOutageRaisesNoRetransmissionTimeoutAboveTheLimit(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	t.Parallel()
	if _, err := os.Stat("/proc/sys/net/ipv4/tcp_rto_max_ms"); err != nil {
		t.Skip("the kernel lacks TCP_RTO_MAX_MS")
	}
	s, bulk := startOutage(t, 0)
	waitUntil(t, "every socket has had 5 timeouts", func() bool {
		control, _ := tcp.GetState(bulk.control.socket.Conn)
		isDone := true
		for _, state := range append(bulk.group.ListStates(), control) {
			if state.TimeoutCount > 0 && state.RetransmissionTimeout > maxRetransmissionTimeout {
				t.Fatalf("the retransmission timeout is %v, expected at most %v", state.RetransmissionTimeout, maxRetransmissionTimeout)
			}
			isDone = isDone && (state.TimeoutCount >= 5 || state.InFlightBytes == 0)
		}
		return isDone && control.TimeoutCount >= 5
	})
	checkLinkIsReplaced(t, s, bulk)
}

// The limit of 2 minutes is that of Linux before 6.15.
func TestLinkInALongBackoffIsReplaced(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	t.Parallel()
	s, bulk := startOutage(t, 2*time.Minute)
	waitUntil(t, "the retransmission timeout exceeds 4 s", bulk.control.isInLongBackoff)
	checkLinkIsReplaced(t, s, bulk)
}

func checkLinkIsReplaced(t *testing.T, s *star, bulk *connection) {
	t.Helper()
	s.hosts[0].checkTimeouts()
	if s.hosts[0].checkTimeouts(); bulk.control.ctx.Err() == nil {
		t.Fatal("the link is open, expected a sweep to close it")
	}
	waitForNeighbors(t, s.hosts[0], PurposePayload)
	s.path.SetCut(false)
	waitForNeighbors(t, s.hosts[0], PurposePayload, 1)
}

func TestShortOutageIsNoLongBackoff(t *testing.T) {
	for _, test := range []struct {
		timeoutCount int
		timeout      time.Duration
		expected     bool
	}{
		{0, time.Minute, false}, {1, time.Second, false}, {2, 8 * time.Second, false}, {4, 2 * time.Second, false},
		{4, 4 * time.Second, false}, {3, 5 * time.Second, true}, {5, 2 * time.Second, true},
	} {
		if actual := isLongBackoff(tcp.State{TimeoutCount: test.timeoutCount, RetransmissionTimeout: test.timeout}); actual != test.expected {
			t.Errorf("%+v: got %v", test, actual)
		}
	}
}
