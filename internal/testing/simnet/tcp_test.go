package simnet

import (
	"math"
	"slices"
	"testing"
	"time"
)

// The expected times are those of the transport over kernel TCP, at 200 Mbit/s with a round trip of 250 ms,
// after the handshake of a new connection.
func TestUpdateTakesAsLongAsOverKernelTCP(t *testing.T) {
	const chunkBytes, chunkCount = 244_000, 64
	for name, test := range map[string]struct {
		options         HostOptions
		expectedSeconds float64
	}{
		"BBR":             {HostOptions{}, 1.5},
		"CUBIC":           {HostOptions{LacksBBR: true}, 1.5},
		"BBR with loss":   {HostOptions{LossPercent: 0.1}, 1.6},
		"CUBIC with loss": {HostOptions{LacksBBR: true, LossPercent: 0.1}, 1.8},
	} {
		test.options.UploadMbit, test.options.DownloadMbit, test.options.RoundTrip = 200, 200, 250*time.Millisecond
		network, hosts := startStar(test.options, test.options)
		network.RunUntil(5 * time.Second)
		for range chunkCount {
			hosts[0].SendBulk(1, Packet{ValueBytes: chunkBytes}, nil)
		}
		network.RunUntil(time.Minute)
		if seconds := (hosts[1].lastArrival - 5*time.Second).Seconds(); math.Abs(seconds/test.expectedSeconds-1) > 0.15 {
			t.Errorf("%s: the update takes %.2f s, expected %v", name, seconds, test.expectedSeconds)
		}
	}
}

func TestControlConnectionRestartsSlowlyAfterIdleTime(t *testing.T) {
	network, hosts := startStar(HostOptions{UploadMbit: 10_000}, HostOptions{})
	// 90 kB take windows of 14, 29 and 58 kB.
	for index, step := range []struct{ pause, expected time.Duration }{
		{time.Second, 5 * roundTrip / 2}, {0, 3 * roundTrip / 2}, {0, roundTrip / 2}, {time.Second, 5 * roundTrip / 2},
	} {
		network.RunUntil(network.Now() + step.pause + roundTrip)
		start := network.Now()
		hosts[0].Send(1, Packet{ValueBytes: 90_000})
		for len(hosts[1].values) == index && network.Step() {
		}
		if elapsed := network.Now() - start; elapsed.Round(roundTrip/10) != step.expected {
			t.Errorf("message %d takes %v, expected %v", index, elapsed, step.expected)
		}
	}
}

func TestLossDelaysMessagesAndKeepsTheirOrder(t *testing.T) {
	for name, send := range map[string]func(*Host, Packet){
		"control": func(host *Host, packet Packet) { host.Send(1, packet) },
		"bulk":    func(host *Host, packet Packet) { host.SendBulk(1, packet, nil) },
	} {
		network, hosts := startStar(HostOptions{LossPercent: 2}, HostOptions{})
		network.RunUntil(5 * time.Second)
		var expected []any
		delayedCount := 0
		for index := range 2000 {
			send(hosts[0].Host, Packet{Value: index})
			expected = append(expected, index)
			if network.RunUntil(network.Now() + roundTrip*3/4); len(hosts[1].values) <= index {
				delayedCount++
			}
		}
		// 40 losses each hold back two to four messages.
		if network.RunUntil(time.Hour); !slices.Equal(hosts[1].values, expected) || delayedCount < 40 || delayedCount > 160 {
			t.Errorf("%s: %d messages are delayed, expected 40 to 160, and they arrive as %v", name, delayedCount, hosts[1].values)
		}
	}
}
