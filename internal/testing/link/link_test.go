package link

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// connectPipe joins node 0 of sender and node 1 of receiver without a socket,
// so that tests run on synctest's virtual clock.
func connectPipe(t *testing.T, sender, receiver *Network) (net.Conn, net.Conn) {
	senderSocket, receiverSocket := net.Pipe()
	output, input := newConnection(sender, senderSocket), newConnection(receiver, receiverSocket)
	output.peerOnce.Do(func() { output.setPeer(1) })
	input.peerOnce.Do(func() { input.setPeer(0) })
	t.Cleanup(func() {
		input.Close()
		output.Close()
		time.Sleep(time.Minute)
	})
	return output, input
}

func newNetworkPair(sender, receiver Profile) (*Network, *Network) {
	profiles := []Profile{sender, receiver}
	return NewNetwork(0, profiles, nil), NewNetwork(1, profiles, nil)
}

// measureTransfer sends byteCount bytes in TLS-sized writes and reads.
func measureTransfer(t *testing.T, output, input net.Conn, byteCount int) time.Duration {
	start := time.Now()
	go func() {
		record := make([]byte, 16<<10)
		for remaining := byteCount; remaining > 0; remaining -= len(record) {
			if _, err := output.Write(record[:min(remaining, len(record))]); err != nil {
				t.Error(err)
				return
			}
		}
	}()
	if _, err := io.CopyN(io.Discard, input, int64(byteCount)); err != nil {
		t.Error(err)
	}
	return time.Since(start)
}

func TestTransferDuration(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	gigabit := Profile{UploadMbit: 1000, DownloadMbit: 1000, RoundTrip: roundTrip}
	for name, test := range map[string]struct {
		sender, receiver Profile
		streamCount      int
		byteCount        int
		expected         time.Duration
	}{
		"larger round trip applies": {Profile{RoundTrip: roundTrip}, Profile{RoundTrip: 3 * roundTrip}, 1, 100, 150 * time.Millisecond},
		"upload cap is shared":      {Profile{UploadMbit: 20}, Profile{}, 8, 1_000_000, 3200 * time.Millisecond},
		"download cap is shared":    {Profile{}, Profile{DownloadMbit: 100}, 8, 5_000_000, 3200 * time.Millisecond},
		"window limits one stream":  {Profile{RoundTrip: 20 * roundTrip}, Profile{}, 1, 8 * windowBytes, 16 * time.Second},
		"one stream fills a link":   {gigabit, gigabit, 1, 250_000_000, 2050 * time.Millisecond},
		"many streams fill a link":  {gigabit, gigabit, 16, 16_000_000, 2100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				sender, receiver := newNetworkPair(test.sender, test.receiver)
				var streams sync.WaitGroup
				for range test.streamCount {
					output, input := connectPipe(t, sender, receiver)
					streams.Go(func() {
						duration := measureTransfer(t, output, input, test.byteCount)
						if ratio := duration.Seconds() / test.expected.Seconds(); ratio < 0.9 || ratio > 1.05 {
							t.Errorf("transfer took %v, expected %v", duration, test.expected)
						}
					})
				}
				streams.Wait()
			})
		})
	}
}

func TestSmallWriteOvertakesBulkTransfers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		profile := Profile{UploadMbit: 20, DownloadMbit: 20, RoundTrip: 100 * time.Millisecond}
		sender, receiver := newNetworkPair(profile, profile)
		var streams sync.WaitGroup
		for range 32 {
			output, input := connectPipe(t, sender, receiver)
			streams.Go(func() { measureTransfer(t, output, input, 500_000) })
		}
		output, input := connectPipe(t, sender, receiver)
		time.Sleep(2 * time.Second)
		for range 10 {
			// One bulk record takes 6.6 ms, so the queue of all 32 streams takes 210 ms.
			if latency := measureTransfer(t, output, input, 2000); latency > 70*time.Millisecond {
				t.Errorf("latency is %v on a saturated link, expected 50ms and at most three bulk records", latency)
			}
		}
		streams.Wait()
	})
}

// At 1/64 of the size a chunk has 4 kB, while control messages keep their size and rate.
func TestControlKeepsPriorityOnScaledLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		profile := Profile{UploadMbit: 1000.0 / 64, DownloadMbit: 1000.0 / 64, RoundTrip: 100 * time.Millisecond}
		sender, receiver := newNetworkPair(profile, profile)
		var streams sync.WaitGroup
		for range 256 {
			output, input := connectPipe(t, sender, receiver)
			output.(*connection).MarkBulk()
			input.(*connection).MarkBulk()
			streams.Go(func() {
				for range 10 {
					measureTransfer(t, output, input, 4000)
				}
			})
		}
		output, input := connectPipe(t, sender, receiver)
		time.Sleep(time.Second)
		for range 20 {
			if latency := measureTransfer(t, output, input, 20_000); latency > 80*time.Millisecond {
				t.Errorf("latency is %v on a saturated link, expected 50ms and twice the message's own 10ms", latency)
			}
		}
		streams.Wait()
	})
}

func TestLossDelaysMessagesByARetransmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, receiver := newNetworkPair(Profile{RoundTrip: 100 * time.Millisecond}, Profile{LossPercent: 10})
		output, input := connectPipe(t, sender, receiver)
		counts := map[time.Duration]int{}
		for range 2000 {
			counts[measureTransfer(t, output, input, 2*packetBytes)]++
		}
		// One of two packets is lost with probability 0.19. The bounds are 7 standard deviations away.
		if lost := counts[200*time.Millisecond]; lost < 257 || lost > 503 || lost+counts[50*time.Millisecond] != 2000 {
			t.Errorf("latency counts = %v, expected about 380 of 200ms and the rest of 50ms", counts)
		}
	})
}

func TestPartitionHoldsTrafficUntilHealed(t *testing.T) {
	for name, test := range map[string]struct {
		isSenderCutOff bool
		oneWay         bool
		expected       time.Duration
	}{
		"sender":            {true, false, time.Minute},
		"receiver":          {false, false, time.Minute},
		"sender, one way":   {true, true, time.Minute},
		"receiver, one way": {false, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				sender, receiver := newNetworkPair(Profile{}, Profile{})
				output, input := connectPipe(t, sender, receiver)
				cutOff := receiver
				if test.isSenderCutOff {
					cutOff = sender
				}
				cutOff.StartPartition(1, Partition{Side: []int{cutOff.self}, OneWay: test.oneWay})
				time.AfterFunc(time.Minute, func() { cutOff.EndPartition(1) })
				if duration := measureTransfer(t, output, input, 100); duration != test.expected {
					t.Errorf("transfer took %v, expected %v", duration, test.expected)
				}
			})
		})
	}
}

func TestDeadlinesExpireInPartitionWithoutDataLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, receiver := newNetworkPair(Profile{}, Profile{})
		output, input := connectPipe(t, sender, receiver)
		receiver.StartPartition(1, Partition{Side: []int{1}})
		_ = output.SetDeadline(time.Now().Add(time.Second))
		writtenCount, err := output.Write(make([]byte, 2*windowBytes))
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("Write returned %v, expected a timeout", err)
		}
		_ = input.SetDeadline(time.Now().Add(time.Second))
		if _, err := input.Read(make([]byte, 100)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("Read returned %v, expected a timeout", err)
		}
		receiver.EndPartition(1)
		_ = input.SetDeadline(time.Time{})
		output.Close()
		if received, _ := io.ReadAll(input); len(received) != writtenCount {
			t.Errorf("received %d bytes, expected %d", len(received), writtenCount)
		}
	})
}

func TestSocketsDeliverEveryByteInOrder(t *testing.T) {
	socketListener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socketListener.Close()
	profiles := []Profile{{UploadMbit: 400, RoundTrip: 10 * time.Millisecond}, {DownloadMbit: 400}}
	addresses := []string{"", socketListener.Addr().String()}
	expected := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	go func() {
		output, err := NewNetwork(0, profiles, addresses).Dial(context.Background(), addresses[1])
		if err != nil {
			t.Error(err)
			return
		}
		defer output.Close()
		random := rand.New(rand.NewPCG(1, 1))
		for remaining := expected; len(remaining) > 0; {
			size := min(len(remaining), 1+random.IntN(1<<random.IntN(18)))
			if _, err := output.Write(remaining[:size]); err != nil {
				t.Error(err)
				return
			}
			remaining = remaining[size:]
		}
	}()
	input, err := NewNetwork(1, profiles, addresses).WrapListener(socketListener).Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer input.Close()
	if received, err := io.ReadAll(input); err != nil || !bytes.Equal(received, expected) {
		t.Errorf("received %d bytes with error %v, expected the %d bytes sent", len(received), err, len(expected))
	}
}
