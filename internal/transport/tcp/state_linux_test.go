package tcp

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The tests on pathModel assume these fields of a kernel socket.
func TestStateReportsTheBytesThatWaitForTheReceiver(t *testing.T) {
	sender, receiver := connectLoopback(t)
	defer sender.Close()
	defer receiver.Close()
	go sender.Write(make([]byte, 64<<20))
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		state, hasState := GetState(sender)
		hasRoundTrips := state.MinRoundTrip > 0 && state.RoundTrip >= state.MinRoundTrip
		if hasState && hasRoundTrips && state.UnsentBytes > 0 && state.SentPackets > 0 && state.PacingRate > 0 && state.CongestionWindow >= state.PacketBytes {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("the state is %+v, %t, expected round trips, a window, a pacing rate, sent packets and unsent bytes", state, hasState)
		}
	}
}

// The tests on pathModel assume these units, and that each field has its own source.
func TestStateHasTheUnitsOfThePathModel(t *testing.T) {
	actual, hasState := convertTCPInfo(&unix.TCPInfo{
		Rtt: 70_000, Min_rtt: 20_000, Snd_mss: 1000, Snd_cwnd: 40, Unacked: 30, Sacked: 4, Notsent_bytes: 500,
		Pacing_rate: 600_000, Data_segs_out: 900, Total_retrans: 9,
	})
	expected := State{
		RoundTrip: 70 * time.Millisecond, MinRoundTrip: 20 * time.Millisecond, PacketBytes: 1000, CongestionWindow: 40_000,
		InFlightBytes: 26_000, UnsentBytes: 500, PacingRate: 600_000, SentPackets: 900, RetransmittedCount: 9,
	}
	if actual != expected || !hasState {
		t.Errorf("the state is %+v, %t, expected %+v, true", actual, hasState, expected)
	}
}

// Without the state a group has no window. The tests on pathModel replace its source.
func TestGroupPollsTheStateOfKernelSockets(t *testing.T) {
	sender, receiver := connectLoopback(t)
	defer receiver.Close()
	group := NewGroup(sender)
	defer group.Close()
	if _, err := group.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
	subflows := group.getSubflows()
	if sample := group.pollSubflows(subflows); !subflows[0].hasState || sample.minRoundTrip <= 0 {
		t.Errorf("hasState is %t and the sample is %+v, expected true and a minRoundTrip", subflows[0].hasState, sample)
	}
}
