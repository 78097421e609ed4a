package simnet

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/internal/transport"
)

const roundTrip = 100 * time.Millisecond

type recorder struct {
	*Host
	isNeighbor  map[genesis.Participant]bool
	values      []any
	lastArrival time.Duration
}

func (r *recorder) Flush() {}

func (r *recorder) HandleNeighbor(peer genesis.Participant, _ machine.Purpose, isUp bool) {
	if r.isNeighbor[peer] == isUp {
		panic("notifications do not alternate")
	}
	if r.isNeighbor[peer] = true; !isUp {
		delete(r.isNeighbor, peer)
	}
}

func (r *recorder) HandlePacket(_ genesis.Participant, packet Packet) {
	r.values, r.lastArrival = append(r.values, packet.Value), r.network.now
}

func (r *recorder) ServeCall(_ genesis.Participant, request Packet, reply func(Packet, error)) {
	reply(request, nil)
}

// startStar links every other host to host 0.
func startStar(options ...HostOptions) (*Network, []*recorder) {
	network, config := New(1), testnetwork.New(max(len(options), 4), max(len(options), 4)).Config
	var hosts []*recorder
	for index, option := range options {
		option.Participant, option.RoundTrip = genesis.Participant(index), max(option.RoundTrip, roundTrip)
		host := &recorder{Host: network.AddHost(option), isNeighbor: map[genesis.Participant]bool{}}
		host.Start(host, config)
		host.SetNeighbors(machine.PurposePayload, []genesis.Participant{0})
		hosts = append(hosts, host)
	}
	network.RunUntil(time.Second)
	return network, hosts
}

func TestTransferTakesTheTimeOfItsBottleneck(t *testing.T) {
	const chunkBytes, chunkCount = 250_000, 400 // 800 Mbit
	for name, test := range map[string]struct {
		center, leaf    HostOptions
		leafCount       int
		isInbound       bool
		expectedSeconds float64
	}{
		"slow start":      {HostOptions{UploadMbit: 1000}, HostOptions{DownloadMbit: 1000}, 1, false, 1.25},
		"shared upload":   {HostOptions{UploadMbit: 100}, HostOptions{DownloadMbit: 1000}, 4, false, 32},
		"shared download": {HostOptions{DownloadMbit: 1000}, HostOptions{UploadMbit: 1000}, 10, true, 8},
		"slow sender":     {HostOptions{DownloadMbit: 1000}, HostOptions{UploadMbit: 20}, 3, true, 40},
	} {
		network, hosts := startStar(append([]HostOptions{test.center}, slices.Repeat([]HostOptions{test.leaf}, test.leafCount)...)...)
		start := network.Now()
		for _, leaf := range hosts[1:] {
			from, to := hosts[0], leaf
			if test.isInbound {
				from, to = to, from
			}
			for range chunkCount {
				from.SendBulk(to.Participant, Packet{ValueBytes: chunkBytes}, nil)
			}
		}
		network.RunUntil(time.Hour)
		for _, host := range hosts {
			seconds := (host.lastArrival - start).Seconds()
			if isReceiver := test.isInbound == (host == hosts[0]); isReceiver && math.Abs(seconds/test.expectedSeconds-1) > 0.07 {
				t.Errorf("%s: host %d needs %.2f s, expected %v", name, host.Participant, seconds, test.expectedSeconds)
			}
		}
	}
}

func TestControlMessageOvertakesBulkBacklog(t *testing.T) {
	network, hosts := startStar(HostOptions{UploadMbit: 10}, HostOptions{})
	acceptedCount := 0
	for range 100 {
		hosts[0].SendBulk(1, Packet{ValueBytes: 250_000}, func(error) { acceptedCount++ })
	}
	hosts[0].Send(1, Packet{Value: "control"})
	network.RunUntil(network.Now() + roundTrip/2 + time.Millisecond)
	if !slices.Equal(hosts[1].values, []any{"control"}) || acceptedCount > 4+transport.BulkQueueBytes/250_000 {
		t.Errorf("%v arrived, and the transport accepted %d bulk messages", hosts[1].values, acceptedCount)
	}
}

func TestMessagesStayOrderedThroughFaults(t *testing.T) {
	network, hosts := startStar(HostOptions{UploadMbit: 50}, HostOptions{DownloadMbit: 5})
	random := rand.New(rand.NewPCG(1, 1))
	drawDuration := func() time.Duration { return time.Duration(random.Int64N(int64(roundTrip))) }
	network.DrawExtraDelay = drawDuration
	var expected []any
	for index := range 1000 {
		hosts[0].Send(1, Packet{Value: index, ValueBytes: random.IntN(2) * 30_000})
		expected = append(expected, index)
		switch random.IntN(20) {
		case 0:
			network.Schedule(5*drawDuration(), hosts[1].Pause())
		case 1:
			network.Schedule(5*drawDuration(), network.Cut([]*Host{hosts[0].Host}, HoldTraffic))
		}
		network.RunUntil(network.Now() + drawDuration())
	}
	if network.RunUntil(time.Hour); !slices.Equal(hosts[1].values, expected) {
		t.Errorf("the messages arrive as %v", hosts[1].values)
	}
}

func TestOnlyAFailedHostLosesItsPacketsInTransit(t *testing.T) {
	for expectedCount, endProcess := range []func(*Host){(*Host).Fail, (*Host).Crash} {
		network, hosts := startStar(HostOptions{}, HostOptions{})
		hosts[0].Send(1, Packet{})
		endProcess(hosts[0].Host)
		if network.RunUntil(network.Now() + roundTrip); len(hosts[1].values) != expectedCount || hosts[1].isNeighbor[0] {
			t.Errorf("%d packets have arrived and the link is up: %t, expected %d and false", len(hosts[1].values), hosts[1].isNeighbor[0], expectedCount)
		}
	}
}

func TestLinkTimesOutAndIsRedialed(t *testing.T) {
	for name, inject := range map[string]func(*Network, *Host) func(){
		"pause":     func(_ *Network, host *Host) func() { return host.Pause() },
		"blackhole": func(network *Network, host *Host) func() { return network.Cut([]*Host{host}, HoldTraffic) },
	} {
		network, hosts := startStar(HostOptions{}, HostOptions{IsBehindNAT: true})
		network.Schedule(time.Minute, inject(network, hosts[0].Host))
		for _, step := range []struct {
			at   time.Duration
			isUp bool
		}{{29 * time.Second, true}, {32 * time.Second, false}, {64 * time.Second, true}} {
			if network.RunUntil(step.at); hosts[1].isNeighbor[0] != step.isUp {
				t.Errorf("%s: at %v the link is up: %t", name, step.at, !step.isUp)
			}
		}
	}
}

func TestNeighborLimitHolds(t *testing.T) {
	network, hosts := startStar(make([]HostOptions, transport.MaxPayloadNeighbors+10)...)
	if network.RunUntil(time.Minute + roundTrip); len(hosts[0].isNeighbor) != transport.MaxPayloadNeighbors {
		t.Errorf("host 0 has %d neighbours, expected %d", len(hosts[0].isNeighbor), transport.MaxPayloadNeighbors)
	}
}

func TestCallOutcomes(t *testing.T) {
	network, hosts := startStar(HostOptions{}, HostOptions{}, HostOptions{}, HostOptions{IsBehindNAT: true})
	call := func(peer genesis.Participant) (elapsed time.Duration, err error) {
		start := network.Now()
		hosts[1].Call(peer, Packet{}, time.Second, func(_ Packet, result error) { elapsed, err = network.Now()-start, result })
		network.RunUntil(start + 2*time.Second)
		return elapsed, err
	}
	for index, peer := range []genesis.Participant{0, 2, 2} {
		expected := []time.Duration{roundTrip, 4 * roundTrip, roundTrip}[index]
		if elapsed, err := call(peer); err != nil || elapsed != expected {
			t.Errorf("call %d takes %v with error %v, expected %v", index, elapsed, err, expected)
		}
	}
	if _, err := call(3); err == nil {
		t.Error("a call reaches a host behind NAT")
	}
	hosts[0].Pause()
	if _, err := call(0); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a call to a paused host gives error %v", err)
	}
}
