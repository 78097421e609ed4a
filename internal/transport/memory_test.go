package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"flag"
	"io"
	"math"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// dialAs opens a connection of participant to full node 0, and reads nothing after the hello.
func (c *cluster) dialAs(participant int, kind connectionKind, state purposeState) *tls.Conn {
	config, err := newTLSConfig(c.Keys[participant], c.Config.NetworkID)
	if err != nil {
		c.t.Fatal(err)
	}
	stream, err := tls.Dial("tcp", c.Config.Members[0].Address, config)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { stream.NetConn().Close() })
	stream.NetConn().(*net.TCPConn).SetReadBuffer(16 << 10)
	stream.SetDeadline(time.Now().Add(time.Minute))
	stream.Write(encodeHello(kind, state))
	if _, _, err := readHello(stream); err != nil {
		c.t.Fatal(err)
	}
	return stream
}

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The first collection only ages the contents of the pools.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func disableSweeps(options *Options) { options.sweepInterval = time.Hour }

func TestUnawaitedResponseTakesNoMemory(t *testing.T) {
	const labCount = 10
	c := newCluster(t, 4+labCount, 4)
	host, initialBytes := c.startHost(0, disableSweeps), measureLiveHeap()
	for lab := 4; lab < 4+labCount; lab++ {
		c.dialAs(lab, kindControl, purposeState{requested: 1 << PurposeLight})
		for _, kind := range []connectionKind{kindBulk, kindCall} {
			f := frame{kind: frameResponse, channel: ChannelBlob, body: make([]byte, MaxBulkMessageBytes)}
			c.dialAs(lab, kind, purposeState{}).Write(append(f.appendHeader(nil), f.body[1:]...))
		}
	}
	waitUntil(t, "the partial frames are read", func() bool { return host.GetTraffic().WireBytesReceived > 2*labCount*MaxBulkMessageBytes })
	if byteCount := (measureLiveHeap() - initialBytes) / labCount; byteCount > MaxBulkMessageBytes {
		t.Errorf("two partial frames take %d bytes, expected less than one of them", byteCount)
	}
}

var faultyLabCount = flag.Int("faulty-labs", 20, "number of labs that hold memory; 199 are a third of 600, and need 1.4 GB")

func TestLabsThatReadNothingHoldBoundedMemoryAndBlockNoOtherCaller(t *testing.T) {
	const maxBytesPerLab = 5 << 20
	labCount := *faultyLabCount
	c := newCluster(t, 4+labCount, 4)
	host, initialBytes := c.startHost(0, disableSweeps), measureLiveHeap()
	var servedCount atomic.Int32
	for channel, size := range map[Channel]int{ChannelSync: MaxBulkMessageBytes, ChannelBlob: 256 << 10} {
		host.HandleCall(channel, func(context.Context, genesis.Participant, []byte) ([]byte, error) {
			servedCount.Add(1)
			return make([]byte, size), nil
		})
	}
	var sentBytes uint64
	for lab := 4; lab < 4+labCount; lab++ {
		partial := frame{channel: ChannelPayload, body: make([]byte, MaxMessageBytes)}
		streams := []*tls.Conn{
			c.dialAs(lab, kindControl, purposeState{requested: 1 << PurposeLight}), c.dialAs(lab, kindBulk, purposeState{}), c.dialAs(lab, kindCall, purposeState{}),
		}
		for _, stream := range streams[1:] {
			for id := range uint16(2 * maxServedCalls) {
				request := frame{kind: frameRequest, channel: []Channel{ChannelSync, ChannelSync, ChannelBlob}[id%3], callID: id, body: make([]byte, 8<<(id%2*13))}
				count, _ := stream.Write(append(request.appendHeader(nil), request.body...))
				sentBytes += uint64(count)
			}
		}
		for _, stream := range streams[:2] {
			count, _ := stream.Write(append(partial.appendHeader(nil), partial.body[1:]...))
			sentBytes += uint64(count)
		}
	}
	for previous := int32(-1); host.GetTraffic().WireBytesReceived < sentBytes || previous != servedCount.Load(); time.Sleep(200 * time.Millisecond) {
		previous = servedCount.Load()
	}
	byteCount, limit := measureLiveHeap()-initialBytes, sharedCallSlotCount*(MaxBulkMessageBytes+MaxRequestBytes)+labCount*maxBytesPerLab
	if t.Logf("%d labs hold %d bytes", labCount, byteCount); byteCount > limit {
		t.Errorf("expected at most %d bytes", limit)
	}
	caller, failures := c.startHost(1), make(chan error)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for index := range 2 * MaxConcurrentCalls {
		go func() {
			_, err := caller.Call(ctx, 0, []Channel{ChannelSync, ChannelBlob}[index%2], nil)
			failures <- err
		}()
	}
	var err error
	for range 2 * MaxConcurrentCalls {
		err = errors.Join(err, <-failures)
	}
	if err != nil {
		t.Error(err)
	}
}

func TestControlQueueOfALightNodeIsShort(t *testing.T) {
	c := newCluster(t, 5, 4)
	host := c.startHost(0, disableSweeps)
	c.dialAs(4, kindControl, purposeState{requested: 1 << PurposeLight})
	waitForNeighbors(t, host, PurposeLight, 4)
	host.mutex.Lock()
	control := host.links[4].control
	host.mutex.Unlock()
	for message := make([]byte, 64<<10); host.Send(4, ChannelNode, message); {
		if byteCount := control.getQueuedBytes(); byteCount > maxLightQueueBytes+queueOverheadBytes {
			t.Fatalf("the queue has %d bytes, expected at most %d", byteCount, maxLightQueueBytes)
		}
	}
}

func TestUnawaitedResponseIsCountedOnlyOnceItIsRead(t *testing.T) {
	for _, length := range []uint32{1000, MaxBulkMessageBytes, math.MaxUint32} {
		c := newCluster(t, 5, 4)
		host := c.startHost(0, disableSweeps)
		stream := c.dialAs(4, kindCall, purposeState{})
		stream.Write(append(binary.BigEndian.AppendUint32([]byte{byte(frameResponse), byte(ChannelBlob), 0, 1}, length), make([]byte, 1000)...))
		stream.CloseWrite()
		io.Copy(io.Discard, stream) // The host closes the connection after its last read.
		expectedBytes := uint64(0)
		if length == 1000 {
			expectedBytes = frameHeaderBytes + 1000
		}
		if byteCount := host.GetTraffic().GetPayloadBytesReceived(); byteCount != expectedBytes {
			t.Errorf("length %d with a body of 1000 bytes: %d bytes are counted, expected %d", length, byteCount, expectedBytes)
		}
	}
}

func TestUnawaitedResponseIsTraced(t *testing.T) {
	c := newCluster(t, 5, 4)
	var isTraced atomic.Bool
	c.startHost(0, func(options *Options) {
		options.Trace = func(f Frame) { isTraced.Store(f.Call && !f.Outbound && string(f.Data) == "late") }
	})
	f := frame{kind: frameResponse, channel: ChannelSync, body: []byte("late")}
	c.dialAs(4, kindCall, purposeState{}).Write(append(f.appendHeader(nil), f.body...))
	waitUntil(t, "the response is traced", isTraced.Load)
}
