package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// cluster is a roster whose full nodes listen on loopback.
type cluster struct {
	testnetwork.Network
	t         testing.TB
	listeners []net.Listener
}

func newCluster(t testing.TB, labCount, fullNodeCount int) *cluster {
	c := &cluster{t: t, listeners: make([]net.Listener, labCount)}
	c.Network = testnetwork.New(labCount, fullNodeCount, func(file *genesis.File) {
		for index := range fullNodeCount {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { listener.Close() })
			c.listeners[index], file.Members[index].Address = listener, listener.Addr().String()
		}
	})
	return c
}

func (c *cluster) startHost(index int, edits ...func(*Options)) *Host {
	options := Options{Config: c.Config, Key: c.Keys[index], Listener: c.listeners[index]}
	for _, edit := range edits {
		edit(&options)
	}
	host, err := NewHost(options)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { host.Close() })
	host.Start()
	return host
}

func useFastSweeps(options *Options) { options.sweepInterval = 20 * time.Millisecond }

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

func waitForNeighbors(t testing.TB, host *Host, purpose Purpose, expected ...genesis.Participant) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("the neighbors are %v", expected), func() bool { return slices.Equal(host.GetNeighbors(purpose), expected) })
}

// connectPair makes participants 0 and 1 neighbours; participant 0 dials.
func connectPair(t testing.TB, purpose Purpose, edits ...func(*Options)) (first, second *Host) {
	c := newCluster(t, 4, 4)
	first, second = c.startHost(0, edits...), c.startHost(1)
	first.SetNeighbors(purpose, []genesis.Participant{1})
	waitForNeighbors(t, first, purpose, 1)
	waitForNeighbors(t, second, purpose, 0)
	return first, second
}

func echoRequest(_ context.Context, _ genesis.Participant, request []byte) ([]byte, error) {
	return request, nil
}

func TestMessagesArriveInOrderOnBothConnections(t *testing.T) {
	first, second := connectPair(t, PurposeGossip)
	random := rand.NewChaCha8([32]byte{})
	var messages [][]byte
	for _, size := range []int{0, 1, tlsRecordBytes - 17, tlsRecordBytes - 8, tlsRecordBytes, 3*tlsRecordBytes + 5, 300, MaxMessageBytes} {
		messages = append(messages, make([]byte, size))
		random.Read(messages[len(messages)-1])
	}
	received := map[Channel]chan []byte{ChannelGossip: make(chan []byte, 16), ChannelPayload: make(chan []byte, 16)}
	for channel, queue := range received {
		first.Handle(channel, func(_ context.Context, _ genesis.Participant, message []byte) { queue <- message })
	}
	totalBytes := uint64(0)
	for _, message := range messages {
		// second accepted the link, so it must ask first to open the bulk connection.
		if err := second.SendBulk(t.Context(), 0, ChannelPayload, message); err != nil || !second.Send(0, ChannelGossip, message) {
			t.Fatalf("send %d bytes: %v", len(message), err)
		}
		totalBytes += uint64(len(message))
	}
	for channel, queue := range received {
		for index, expected := range messages {
			if actual := <-queue; !bytes.Equal(actual, expected) {
				t.Fatalf("message %d on %v has %d bytes and differs from the %d sent", index, channel, len(actual), len(expected))
			}
		}
	}
	traffic := first.GetTraffic()
	for name, count := range map[string]uint64{"payload": traffic.GetPayloadBytesReceived(), "control": traffic.GetControlBytesReceived()} {
		if count < totalBytes || count > totalBytes+8<<10 {
			t.Errorf("%s bytes = %d, expected slightly above %d", name, count, totalBytes)
		}
	}
	if err := second.SendBulk(t.Context(), 0, ChannelPayload, make([]byte, MaxBulkMessageBytes+1)); !errors.Is(err, ErrTooLarge) {
		t.Errorf("oversized bulk message: %v", err)
	}
	if err := second.SendBulk(t.Context(), 2, ChannelPayload, nil); !errors.Is(err, ErrNotNeighbor) || second.Send(2, ChannelGossip, nil) {
		t.Errorf("send to a non-neighbor: %v", err)
	}
}

func TestNotificationsAlternateAndBracketMessages(t *testing.T) {
	c := newCluster(t, 4, 4)
	hosts := []*Host{c.startHost(0), c.startHost(1)}
	var isUp [2]atomic.Bool
	var messageCounts [2]atomic.Int32
	for index, host := range hosts {
		host.HandleNeighbors(PurposeGossip, func(peer genesis.Participant, up bool) {
			if isUp[index].Swap(up) == up {
				t.Errorf("host %d: repeated notification up=%v", index, up)
			}
			host.Send(peer, ChannelGossip, []byte{map[bool]byte{true: 1}[up]})
		})
		host.Handle(ChannelGossip, func(_ context.Context, _ genesis.Participant, message []byte) {
			if message[0] == 1 && isUp[index].Load() {
				messageCounts[index].Add(1)
			}
		})
	}
	for iteration := range 5 {
		before := [2]int32{messageCounts[0].Load(), messageCounts[1].Load()}
		for index, host := range hosts { // The first iteration is a simultaneous dial.
			host.SetNeighbors(PurposeGossip, []genesis.Participant{genesis.Participant(1 - index)})
		}
		waitUntil(t, "both ends received a message after up", func() bool {
			return messageCounts[0].Load() > before[0] && messageCounts[1].Load() > before[1]
		})
		hosts[0].SetNeighbors(PurposeGossip, nil)
		hosts[1].SetNeighbors(PurposeGossip, nil)
		if iteration%2 == 0 {
			hosts[0].Disconnect(1, errors.New("test"))
		}
		waitUntil(t, "both ends are down", func() bool { return !isUp[0].Load() && !isUp[1].Load() })
	}
}

func TestConnectionWithoutRosterKeyGetsNothing(t *testing.T) {
	c := newCluster(t, 4, 4)
	host := c.startHost(0)
	host.HandleCall(ChannelSync, echoRequest)
	for _, test := range []struct {
		name     string
		key      *signing.PrivateKey
		edit     func(*tls.Config)
		accepted bool
	}{
		{"roster key", c.Keys[1], func(*tls.Config) {}, true},
		{"unknown key", testnetwork.NewKey(99), func(*tls.Config) {}, false},
		{"the host's own key", c.Keys[0], func(*tls.Config) {}, false},
		{"no certificate", c.Keys[1], func(config *tls.Config) { config.Certificates = nil }, false},
		{"copied certificate", c.Keys[1], func(config *tls.Config) { config.Certificates[0].PrivateKey = c.Keys[2].Standard() }, false},
		{"other network", c.Keys[1], func(config *tls.Config) { config.NextProtos = []string{"jinhollow/1/00"} }, false},
		{"no protocol", c.Keys[1], func(config *tls.Config) { config.NextProtos = nil }, false},
	} {
		config, err := newTLSConfig(test.key, c.Config.NetworkID)
		if err != nil {
			t.Fatal(err)
		}
		test.edit(config)
		stream, err := tls.Dial("tcp", c.Config.Members[0].Address, config)
		if err == nil {
			stream.Write(encodeHello(kindCall, purposeState{}))
			_, err = stream.Read(make([]byte, 1))
			stream.Close()
		}
		if (err == nil) != test.accepted {
			t.Errorf("%s: error = %v, expected accepted = %v", test.name, err, test.accepted)
		}
	}
}

func TestDialerChecksTheKeyAtTheAddress(t *testing.T) {
	c := newCluster(t, 4, 4)
	c.startHost(2, func(options *Options) { options.Listener = c.listeners[1] }).HandleCall(ChannelSync, echoRequest)
	_, err := c.startHost(0).Call(t.Context(), 1, ChannelSync, nil)
	if err == nil || !strings.Contains(err.Error(), "key belongs to participant 2, expected 1") {
		t.Fatalf("error = %v", err)
	}
}

func TestCalls(t *testing.T) {
	c := newCluster(t, 5, 4)
	var neighborFrames, otherFrames atomic.Int32
	server := c.startHost(0, func(options *Options) {
		options.Trace = func(f Frame) { map[bool]*atomic.Int32{true: &neighborFrames, false: &otherFrames}[f.Neighbor].Add(1) }
	})
	light := c.startHost(4)
	server.HandleCall(ChannelSync, echoRequest)
	light.HandleCall(ChannelSync, echoRequest)
	started, cancelled := make(chan struct{}), make(chan struct{})
	server.HandleCall(ChannelBlob, func(ctx context.Context, _ genesis.Participant, _ []byte) ([]byte, error) {
		close(started)
		<-ctx.Done()
		close(cancelled)
		return nil, ctx.Err()
	})
	const callCount = 5 * MaxConcurrentCalls
	callConcurrently := func(from *Host, to genesis.Participant) {
		var group sync.WaitGroup
		for index := range callCount {
			group.Go(func() {
				request := bytes.Repeat([]byte{byte(index)}, 800*index)
				if response, err := from.Call(t.Context(), to, ChannelSync, request); err != nil || !bytes.Equal(response, request) {
					t.Errorf("call %d: %d bytes, error %v", index, len(response), err)
				}
			})
		}
		group.Wait()
	}

	callConcurrently(light, 0)
	if neighborFrames.Load() != 0 || otherFrames.Load() != 2*callCount {
		t.Errorf("traced %d neighbor and %d other frames", neighborFrames.Load(), otherFrames.Load())
	}
	if _, err := server.Call(t.Context(), 4, ChannelSync, nil); !errors.Is(err, ErrNotNeighbor) {
		t.Errorf("call to a light node without a link: %v", err)
	}
	if _, err := light.Call(t.Context(), 0, ChannelNode, nil); !errors.As(err, new(*RemoteError)) {
		t.Errorf("call without a handler: %v", err)
	}
	if _, err := light.Call(t.Context(), 0, ChannelSync, make([]byte, MaxRequestBytes+1)); !errors.Is(err, ErrTooLarge) {
		t.Errorf("oversized request: %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-started; cancel() }()
	if _, err := light.Call(ctx, 0, ChannelBlob, nil); !errors.Is(err, context.Canceled) {
		t.Errorf("cancelled call: %v", err)
	}
	<-cancelled

	light.SetNeighbors(PurposeLight, []genesis.Participant{0})
	waitForNeighbors(t, server, PurposeLight, 4)
	callConcurrently(server, 4)
	if neighborFrames.Load() != 2*callCount {
		t.Errorf("traced %d neighbor frames, expected %d", neighborFrames.Load(), 2*callCount)
	}
}

func TestIdleCallConnectionIsClosed(t *testing.T) {
	c := newCluster(t, 4, 4)
	c.startHost(1).HandleCall(ChannelSync, echoRequest)
	client := c.startHost(0, useFastSweeps)
	for range 2 {
		if _, err := client.Call(t.Context(), 1, ChannelSync, nil); err != nil {
			t.Fatal(err)
		}
		waitUntil(t, "the call connection is closed", func() bool {
			client.mutex.Lock()
			defer client.mutex.Unlock()
			return client.peers[1].outboundCalls == nil
		})
	}
}

// A full payload link must neither delay control messages nor make the peer look frozen.
func TestBlockedBulkConnectionDoesNotBlockControl(t *testing.T) {
	first, second := connectPair(t, PurposePayload)
	release, received := make(chan struct{}), make(chan struct{})
	defer close(release)
	second.Handle(ChannelPayload, func(context.Context, genesis.Participant, []byte) { <-release })
	second.Handle(ChannelGossip, func(context.Context, genesis.Participant, []byte) { close(received) })
	message := make([]byte, 1<<20)
	for sentCount, err := 0, error(nil); err == nil || sentCount < 3; {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		if err = first.SendBulk(ctx, 1, ChannelPayload, message); err == nil {
			sentCount++
		} else if !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		cancel()
		if sentCount > 200 {
			t.Fatal("SendBulk applies no back-pressure")
		}
	}
	first.Send(1, ChannelGossip, nil)
	<-received

	// A request, and a small response, in the direction of the full connection.
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	first.HandleCall(ChannelSync, echoRequest)
	second.HandleCall(ChannelBlob, echoRequest)
	if _, err := first.Call(ctx, 1, ChannelBlob, make([]byte, 2*MaxControlResponseBytes)); err != nil {
		t.Errorf("call from the end with a backlog: %v", err)
	}
	if _, err := second.Call(ctx, 0, ChannelSync, []byte("time")); err != nil {
		t.Errorf("call to the end with a backlog: %v", err)
	}
}

func TestCallDoesNotWaitBehindAThrottledControlConnection(t *testing.T) {
	first, second := connectPair(t, PurposePayload)
	release := make(chan struct{})
	defer close(release)
	second.Handle(ChannelGossip, func(context.Context, genesis.Participant, []byte) { <-release })
	second.HandleCall(ChannelBlob, echoRequest)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	bulk, err := first.getBulkConnection(ctx, 1)
	if err != nil {
		t.Fatal(err)
	}
	// The sockets' buffers fill first, and then the queue stops draining.
	for message := make([]byte, MaxMessageBytes); bulk.control.getQueuedBytes() < MaxControlQueueBytes/2; time.Sleep(20 * time.Millisecond) {
		if !first.Send(1, ChannelGossip, message) {
			t.Fatal("the link is closed")
		}
	}
	if _, err := first.Call(ctx, 1, ChannelBlob, []byte("chunk")); err != nil {
		t.Error(err)
	}
}

func TestFullControlQueueClosesTheLink(t *testing.T) {
	first, second := connectPair(t, PurposeGossip)
	release := make(chan struct{})
	defer close(release)
	second.Handle(ChannelGossip, func(context.Context, genesis.Participant, []byte) { <-release })
	var wentDown atomic.Bool
	first.HandleNeighbors(PurposeGossip, func(_ genesis.Participant, up bool) { wentDown.CompareAndSwap(false, !up) })
	message := make([]byte, MaxMessageBytes)
	for sentCount := 0; first.Send(1, ChannelGossip, message); sentCount++ {
		if sentCount > 200 {
			t.Fatal("the control queue is unbounded")
		}
	}
	waitUntil(t, "the link is down", wentDown.Load)
}

// dialRaw opens a control connection as participant 1 that does nothing by itself.
func dialRaw(t *testing.T, c *cluster) *tls.Conn {
	config, err := newTLSConfig(c.Keys[1], c.Config.NetworkID)
	if err != nil {
		t.Fatal(err)
	}
	stream, err := tls.Dial("tcp", c.Config.Members[0].Address, config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { stream.Close() })
	stream.Write(encodeHello(kindControl, purposeState{requested: 1 << PurposeGossip}))
	if _, state, err := readHello(stream); err != nil || !state.granted.contains(PurposeGossip) {
		t.Fatalf("hello = %+v, error %v", state, err)
	}
	return stream
}

func TestFrozenPeerIsDropped(t *testing.T) {
	c := newCluster(t, 4, 4)
	host := c.startHost(0, useFastSweeps)
	received, _ := io.ReadAll(dialRaw(t, c)) // It returns when the host closes the connection.
	if keepalive := (frame{kind: frameKeepalive}).appendHeader(nil); !bytes.HasPrefix(received, keepalive) {
		t.Errorf("received %x, expected keepalives", received)
	}
	waitForNeighbors(t, host, PurposeGossip)
}

func TestInvalidFrameClosesTheLink(t *testing.T) {
	c := newCluster(t, 4, 4)
	c.startHost(0, func(options *Options) { options.sweepInterval = time.Hour })
	for _, data := range [][]byte{
		frame{body: make([]byte, MaxMessageBytes+1)}.appendHeader(nil),
		frame{kind: frameKeepalive, body: make([]byte, MaxRequestBytes+1)}.appendHeader(nil),
		frame{channel: ChannelCount}.appendHeader(nil),
		frame{kind: frameKindCount}.appendHeader(nil),
		frame{kind: frameRequest}.appendHeader(nil),
		frame{kind: framePurposes}.appendHeader(nil),
	} {
		stream := dialRaw(t, c)
		stream.SetDeadline(time.Now().Add(time.Minute))
		stream.Write(data)
		if _, err := stream.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("frame %x: read error %v, expected EOF", data, err)
		}
	}
}

func TestNeighborLimitWithEvictionAndPriority(t *testing.T) {
	const fullNodeCount = MaxGossipNeighbors + 6
	c := newCluster(t, fullNodeCount+1, fullNodeCount)
	center := c.startHost(0, func(options *Options) { options.sweepInterval = time.Hour })
	requestCenter := func(index int) { c.startHost(index).SetNeighbors(PurposeGossip, []genesis.Participant{0}) }
	for index := 1; index <= MaxGossipNeighbors; index++ {
		requestCenter(index)
	}
	waitUntil(t, "every slot is taken", func() bool { return len(center.GetNeighbors(PurposeGossip)) == MaxGossipNeighbors })

	const unsolicited, requested, light = fullNodeCount - 1, fullNodeCount - 2, fullNodeCount
	for _, index := range []int{unsolicited, light} {
		requestCenter(index)
		waitUntil(t, "the request is answered", func() bool { return center.GetPeerTraffic(genesis.Participant(index)).WireBytesReceived > 0 })
	}
	center.SetNeighbors(PurposeGossip, []genesis.Participant{requested})
	requestCenter(requested)
	waitUntil(t, "the requested peer is a neighbor", func() bool { return slices.Contains(center.GetNeighbors(PurposeGossip), requested) })
	if neighbors := center.GetNeighbors(PurposeGossip); len(neighbors) != MaxGossipNeighbors || slices.Contains(neighbors, unsolicited) {
		t.Fatalf("neighbors before any grant is old enough to evict = %v", neighbors)
	}
	waitUntil(t, "an old neighbor is evicted for the waiting peer", func() bool {
		center.checkTimeouts()
		time.Sleep(100 * time.Millisecond)
		neighbors := center.GetNeighbors(PurposeGossip)
		if len(neighbors) > MaxGossipNeighbors || slices.Contains(neighbors, light) {
			t.Fatalf("neighbors = %v", neighbors)
		}
		return slices.Contains(neighbors, unsolicited)
	})
}

func TestRestartedPeerIsRedialed(t *testing.T) {
	c := newCluster(t, 4, 4)
	var address atomic.Value
	address.Store(c.Config.Members[1].Address)
	first := c.startHost(0, func(options *Options) {
		options.Dial = func(ctx context.Context, peer genesis.Participant, _ string) (net.Conn, error) {
			return dialTCP(ctx, peer, address.Load().(string))
		}
	})
	second := c.startHost(1)
	first.SetNeighbors(PurposePayload, []genesis.Participant{1})
	waitForNeighbors(t, first, PurposePayload, 1)
	address.Store(c.Config.Members[2].Address)
	second.Close()
	second = c.startHost(1, func(options *Options) { options.Listener = c.listeners[2] })
	waitForNeighbors(t, second, PurposePayload, 0)
}

func TestRemovedMemberIsDisconnected(t *testing.T) {
	c := newCluster(t, 5, 5)
	first, second := c.startHost(0), c.startHost(1)
	first.HandleCall(ChannelSync, echoRequest)
	second.SetNeighbors(PurposeGossip, []genesis.Participant{0})
	waitForNeighbors(t, first, PurposeGossip, 1)
	config, err := c.Config.Amend([]byte("remove = [1]"), 2)
	if err != nil {
		t.Fatal(err)
	}
	first.SetConfig(config)
	waitForNeighbors(t, second, PurposeGossip)
	if _, err := second.Call(t.Context(), 0, ChannelSync, nil); err == nil {
		t.Error("a removed member's call succeeded")
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(append(frame{kind: frameRequest, channel: ChannelBlob, callID: 7, body: []byte("body")}.appendHeader(nil), "body"...))
	f.Add(encodeHello(kindBulk, purposeState{1, 2}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := readFrame(bytes.NewReader(data), new([frameHeaderBytes]byte), 1024); err == nil {
			if encoded := append(decoded.appendHeader(nil), decoded.body...); !bytes.HasPrefix(data, encoded) {
				t.Fatalf("frame %x re-encodes as %x", data, encoded)
			}
		}
		if kind, state, err := readHello(bytes.NewReader(data)); err == nil && !bytes.HasPrefix(data, encodeHello(kind, state)) {
			t.Fatalf("hello %x re-encodes as %x", data, encodeHello(kind, state))
		}
	})
}

func BenchmarkBulkThroughput(b *testing.B) {
	first, second := connectPair(b, PurposePayload)
	var pending sync.WaitGroup
	second.Handle(ChannelPayload, func(context.Context, genesis.Participant, []byte) { pending.Done() })
	message := make([]byte, 256<<10)
	b.SetBytes(int64(len(message)))
	for b.Loop() {
		pending.Add(1)
		if err := first.SendBulk(b.Context(), 1, ChannelPayload, message); err != nil {
			b.Fatal(err)
		}
	}
	pending.Wait()
}

func TestSuspendedPeerHasNoLinkAndNoCallUntilItsRelease(t *testing.T) {
	first, second := connectPair(t, PurposeGossip)
	first.HandleCall(ChannelSync, echoRequest)
	second.SetNeighbors(PurposeGossip, []genesis.Participant{0})
	first.SetSuspended([]genesis.Participant{1})
	waitForNeighbors(t, second, PurposeGossip)
	var sentBytes [2]uint64
	for index := range sentBytes {
		if _, err := second.Call(t.Context(), 0, ChannelSync, nil); !errors.Is(err, errRefused) || len(first.GetNeighbors(PurposeGossip)) > 0 {
			t.Errorf("the suspended peer's call has the error %v, and the neighbours are %v", err, first.GetNeighbors(PurposeGossip))
		}
		time.Sleep(RedialBackoff.Min) // A concurrent dial of the link ends.
		sentBytes[index] = second.GetTraffic().WireBytesSent
	}
	if sentBytes[1] > sentBytes[0] {
		t.Errorf("the peer has sent %d bytes after the refusal, expected no further handshake", sentBytes[1]-sentBytes[0])
	}
	first.SetSuspended(nil)
	waitForNeighbors(t, first, PurposeGossip, 1)
	waitForNeighbors(t, second, PurposeGossip, 0)
	if _, err := second.Call(t.Context(), 0, ChannelSync, nil); err != nil {
		t.Errorf("the released peer's call has the error %v", err)
	}
}

// See journal/bugs/bug-light-nodes-evict-each-other.md.
func TestFullNodeServesEveryLightNodeOfALargeRoster(t *testing.T) {
	const lightCount = 1100
	c := newCluster(t, 4+lightCount, 4)
	host := c.startHost(0, disableSweeps)
	var expected []genesis.Participant
	for lab := 4; lab < 4+lightCount; lab++ {
		c.dialAs(lab, kindControl, purposeState{requested: 1<<PurposeLight | 1<<PurposePayload})
		expected = append(expected, genesis.Participant(lab))
	}
	waitForNeighbors(t, host, PurposeLight, expected...)
	waitForNeighbors(t, host, PurposePayload, expected...)
}
