package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/netpath"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/internal/transport/tcp"
)

var pathDuration = flag.Duration("path-duration", 12*time.Second, "how long BenchmarkPath saturates each path")

const chunkBytes = 244 << 10

// star is a sender with neighbours that all share one path of kernel TCP.
type star struct {
	path          *netpath.Path
	hosts         []*Host // The sender is the first.
	receivedBytes atomic.Int64
	echoes        chan struct{}
}

func newStar(t testing.TB, conditions netpath.Conditions, neighborCount int, edit func(*netpath.Path, int, *Options)) *star {
	path, err := netpath.New(conditions)
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(path.Close)
	labCount := max(4, neighborCount+1)
	c := &cluster{t: t, listeners: make([]net.Listener, labCount)}
	c.Network = testnetwork.New(labCount, labCount, func(file *genesis.File) {
		for index := range labCount {
			if c.listeners[index], file.Members[index].Address, err = path.Listen(index); err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { c.listeners[index].Close() })
		}
	})
	s := &star{path: path, echoes: make(chan struct{}, 1)}
	var neighbors []genesis.Participant
	for index := range neighborCount + 1 {
		host := c.startHost(index, func(options *Options) {
			options.Dial = func(ctx context.Context, _ genesis.Participant, address string) (net.Conn, error) {
				return path.Dial(ctx, address)
			}
			edit(path, index, options)
		})
		host.Handle(ChannelPayload, func(_ context.Context, _ genesis.Participant, message []byte) {
			s.receivedBytes.Add(int64(len(message)))
			ReleaseBuffer(message)
		})
		host.Handle(ChannelGossip, func(_ context.Context, peer genesis.Participant, message []byte) {
			host.Send(peer, ChannelGossip, message)
		})
		s.hosts, neighbors = append(s.hosts, host), append(neighbors, genesis.Participant(index))
	}
	s.hosts[0].Handle(ChannelGossip, func(context.Context, genesis.Participant, []byte) { s.echoes <- struct{}{} })
	s.hosts[0].SetNeighbors(PurposePayload, neighbors[1:])
	waitForNeighbors(t, s.hosts[0], PurposePayload, neighbors[1:]...)
	time.Sleep(8 * conditions.RoundTrip) // The bulk connections and their subflows open.
	return s
}

// measureTransfer returns the time until the first neighbour has received chunkCount chunks.
func (s *star) measureTransfer(t testing.TB, chunkCount int) time.Duration {
	startTime, expectedBytes := time.Now(), s.receivedBytes.Load()+int64(chunkCount)*chunkBytes
	for range chunkCount {
		if err := s.hosts[0].SendBulk(t.Context(), 1, ChannelPayload, NewBuffer(chunkBytes)); err != nil {
			t.Fatal(err)
		}
	}
	waitUntil(t, "the chunks have arrived", func() bool { return s.receivedBytes.Load() >= expectedBytes })
	return time.Since(startTime)
}

// measureSaturation sends to all neighbours for duration. It returns the rate after the first third, and the sorted
// round trips of control messages.
func (s *star) measureSaturation(t testing.TB, duration time.Duration) (mbit float64, roundTrips []time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	for index := 1; index < len(s.hosts); index++ {
		go func() {
			for ctx.Err() == nil && s.hosts[0].SendBulk(ctx, genesis.Participant(index), ChannelPayload, NewBuffer(chunkBytes)) == nil {
			}
		}()
	}
	startBytes := make(chan int64, 1)
	time.AfterFunc(duration/3, func() { startBytes <- s.receivedBytes.Load() })
	for {
		sendTime := time.Now()
		s.hosts[0].Send(1, ChannelGossip, make([]byte, 300))
		select {
		case <-s.echoes:
			roundTrips = append(roundTrips, time.Since(sendTime))
		case <-ctx.Done():
			slices.Sort(roundTrips)
			return float64(s.receivedBytes.Load()-<-startBytes) * 8e-6 / (duration * 2 / 3).Seconds(), roundTrips
		}
	}
}

func useTCP(congestionControl string, maxSubflows int) func(*netpath.Path, int, *Options) {
	return func(_ *netpath.Path, _ int, options *Options) {
		options.congestionControl, options.maxSubflows = congestionControl, maxSubflows
	}
}

var pathDesigns = map[string]func(*netpath.Path, int, *Options){
	"cubic-single": useTCP("cubic", -1), "bbr-single": useTCP("bbr", -1), "cubic-group": useTCP("cubic", 0), "bbr-group": useTCP("bbr", 0),
}

// BenchmarkPath compares designs on kernel TCP. Run it as root with -benchtime 1x.
func BenchmarkPath(b *testing.B) {
	const millisecond = time.Millisecond
	for _, test := range []struct {
		name          string
		conditions    netpath.Conditions
		neighborCount int
	}{
		{"250ms", netpath.Conditions{RoundTrip: 250 * millisecond, Mbit: 200, QueueDelay: 100 * millisecond}, 1},
		{"250ms-loss", netpath.Conditions{RoundTrip: 250 * millisecond, Mbit: 200, LossPercent: 0.1, QueueDelay: 100 * millisecond}, 1},
		{"100ms-loss", netpath.Conditions{RoundTrip: 100 * millisecond, Mbit: 200, LossPercent: 0.1, QueueDelay: 100 * millisecond}, 1},
		{"100ms-high-loss", netpath.Conditions{RoundTrip: 100 * millisecond, Mbit: 200, LossPercent: 1, QueueDelay: 100 * millisecond}, 1},
		{"10-gbit", netpath.Conditions{RoundTrip: 100 * millisecond, Mbit: 10000, QueueDelay: 100 * millisecond, MTU: 32000}, 1},
		{"long-queue", netpath.Conditions{RoundTrip: 100 * millisecond, Mbit: 20, QueueDelay: 2000 * millisecond}, 4},
		{"44-long-queue", netpath.Conditions{RoundTrip: 100 * millisecond, Mbit: 200, QueueDelay: 1000 * millisecond}, 44},
		{"44-short-queue", netpath.Conditions{RoundTrip: 100 * millisecond, Mbit: 200, QueueDelay: 10 * millisecond}, 44},
		{"44-loss", netpath.Conditions{RoundTrip: 250 * millisecond, Mbit: 200, LossPercent: 0.1, QueueDelay: 100 * millisecond}, 44},
	} {
		for design, edit := range pathDesigns {
			b.Run(fmt.Sprintf("%s/%s", test.name, design), func(b *testing.B) {
				s := newStar(b, test.conditions, test.neighborCount, edit)
				b.ReportMetric(0, "ns/op")
				if test.neighborCount == 1 {
					b.ReportMetric(s.measureTransfer(b, 2).Seconds(), "s/first-2-chunks")
					b.ReportMetric(s.measureTransfer(b, 64).Seconds(), "s/update")
					var totalTime time.Duration
					for range 4 {
						time.Sleep(2 * time.Second)
						totalTime += s.measureTransfer(b, 64)
					}
					b.ReportMetric(totalTime.Seconds()/4, "s/later-update")
					time.Sleep(2 * time.Second)
					b.ReportMetric(s.measureTransfer(b, 2).Seconds(), "s/idle-2-chunks")
				}
				mbit, roundTrips := s.measureSaturation(b, *pathDuration)
				b.ReportMetric(mbit, "Mbit/s")
				b.ReportMetric(roundTrips[len(roundTrips)/2].Seconds(), "s/control-p50")
				b.ReportMetric(roundTrips[len(roundTrips)-1].Seconds(), "s/control-max")
			})
		}
	}
}

// The tests of package tcp check the rate and the delay of such a group in virtual time.
func TestBulkConnectionIsAFullGroupOnALossyPathWithoutBBR(t *testing.T) {
	t.Parallel()
	conditions := netpath.Conditions{RoundTrip: 100 * time.Millisecond, Mbit: 40, LossPercent: 1, QueueDelay: 100 * time.Millisecond}
	s := newStar(t, conditions, 1, useTCP("cubic", 0))
	bulk, err := s.hosts[0].getBulkConnection(t.Context(), 1)
	if err != nil || bulk.group == nil {
		t.Fatalf("the bulk connection is not a group, with error %v", err)
	}
	// A subflow whose handshake times out is not dialed again.
	waitUntil(t, "three quarters of the subflows are open", func() bool { return len(bulk.group.ListStates()) >= tcp.MaxSubflows*3/4 })
	s.measureTransfer(t, 4)
	var totalPackets, maxPackets uint32
	for _, state := range bulk.group.ListStates() {
		totalPackets, maxPackets = totalPackets+state.SentPackets, max(maxPackets, state.SentPackets)
	}
	if totalPackets < 4*chunkBytes/1500 || maxPackets > totalPackets*9/10 {
		t.Errorf("one subflow has sent %d of %d packets, expected 4 chunks on several subflows", maxPackets, totalPackets)
	}
}

func TestSubflowsRequestBBRAndAreLimited(t *testing.T) {
	t.Parallel()
	var sockets []net.Conn
	var mutex sync.Mutex
	s := newStar(t, netpath.Conditions{RoundTrip: 10 * time.Millisecond, Mbit: 100, QueueDelay: time.Second}, 1, func(path *netpath.Path, index int, options *Options) {
		options.maxSubflows = []int{8, 3, 0, 0}[index] // The acceptor refuses five.
		options.Dial = func(ctx context.Context, _ genesis.Participant, address string) (net.Conn, error) {
			socket, err := path.Dial(ctx, address)
			if err == nil {
				tcp.SetCongestionControl(tcp.WrapSocket(socket), "reno")
				mutex.Lock()
				defer mutex.Unlock()
				sockets = append(sockets, socket)
			}
			return socket, err
		}
	})
	bulk, err := s.hosts[0].getBulkConnection(t.Context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	countAlgorithms := func() map[string]int {
		mutex.Lock()
		defer mutex.Unlock()
		counts := map[string]int{}
		for _, socket := range sockets {
			name := "closed"
			raw, _ := socket.(*net.TCPConn).SyscallConn()
			raw.Control(func(descriptor uintptr) {
				name, _ = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			})
			counts[name]++
		}
		return counts
	}
	waitUntil(t, "five subflows are refused", func() bool { return countAlgorithms()["closed"] == 5 && len(bulk.group.ListStates()) == 3 })
	s.measureTransfer(t, 4)
	available, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_available_congestion_control")
	if counts := countAlgorithms(); bytes.Contains(available, []byte("bbr")) && (counts["bbr"] != 3 || counts["reno"] != 1) {
		t.Errorf("the sockets use %v, expected BBR on 3 subflows and the default on the control connection", counts)
	}
}

// A gap in a group's sequence must end the link, which would otherwise stay up and carry no payload.
func TestLostSubflowClosesTheLink(t *testing.T) {
	c := newCluster(t, 4, 4)
	host := c.startHost(0, func(options *Options) { options.sweepInterval = time.Hour })
	control := dialRaw(t, c)
	socket, err := net.Dial("tcp", c.Config.Members[0].Address)
	if err != nil {
		t.Fatal(err)
	}
	socket.Write(append([]byte{preambleGroup}, make([]byte, len(groupToken{}))...))
	group := tcp.NewGroup(socket)
	defer group.Close()
	config, _ := newTLSConfig(c.Keys[1], c.Config.NetworkID)
	bulk := tls.Client(group, config)
	bulk.Write(encodeHello(kindBulk, purposeState{}))
	if _, _, err := readHello(bulk); err != nil {
		t.Fatal(err)
	}
	sweep := func() bool {
		control.Write(frame{kind: frameKeepalive}.appendHeader(nil))
		time.Sleep(2 * time.Millisecond)
		host.checkTimeouts()
		return len(host.GetNeighbors(PurposeGossip)) == 0
	}
	for range 2 * stallSweeps {
		if sweep() {
			t.Fatal("an idle group closed the link")
		}
	}
	socket.Write([]byte{0, 0, 0, 99, 0, 0, 0, 1, 0})
	waitUntil(t, "the link is down", sweep)
}
