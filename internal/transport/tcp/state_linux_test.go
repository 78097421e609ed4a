package tcp

import (
	"testing"
	"time"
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
