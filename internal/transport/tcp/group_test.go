package tcp

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func connectLoopback(t *testing.T) (net.Conn, net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	return WrapSocket(dialed), WrapSocket(accepted)
}

func TestGroupDeliversEveryByteInOrderWhileSubflowsJoin(t *testing.T) {
	for name, connect := range map[string]func(*testing.T) (net.Conn, net.Conn){
		"sockets": connectLoopback, "no socket state": func(*testing.T) (net.Conn, net.Conn) { return net.Pipe() },
	} {
		t.Run(name, func(t *testing.T) {
			first, second := connect(t)
			sender, receiver := NewGroup(first), NewGroup(second)
			defer sender.Close()
			defer receiver.Close()
			expected := make([]byte, 16<<20)
			rand.NewChaCha8([32]byte{}).Read(expected)
			received := make(chan []byte)
			go func() {
				data, _ := io.ReadAll(io.LimitReader(receiver, int64(len(expected))))
				received <- data
			}()
			random := rand.New(rand.NewPCG(1, 1))
			for remaining, index := expected, 1; len(remaining) > 0; index++ {
				if index%8 == 0 && index < 8*MaxSubflows {
					first, second := connect(t)
					sender.AddSubflow(first)
					receiver.AddSubflow(second)
				}
				size := min(len(remaining), 1+random.IntN(1<<random.IntN(21)))
				if _, err := sender.Write(remaining[:size]); err != nil {
					t.Fatal(err)
				}
				remaining = remaining[size:]
			}
			if data := <-received; !bytes.Equal(data, expected) {
				t.Errorf("received %d bytes, which differ from the %d sent", len(data), len(expected))
			}
		})
	}
}

func encodeSegment(sequence uint32, body string) []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, sequence), uint32(len(body))), body...)
}

// feedGroup returns a group that has one subflow for each input. They stay open until the test ends.
func feedGroup(t *testing.T, inputs ...[]byte) (group *Group, remotes []net.Conn) {
	for _, input := range inputs {
		local, remote := net.Pipe()
		if group == nil {
			group = NewGroup(local)
		} else if group.AddSubflow(local) != nil {
			local.Close()
		}
		remotes = append(remotes, remote)
		go remote.Write(input)
	}
	t.Cleanup(func() { group.Close() })
	return group, remotes
}

func TestGroupReportsAGapAndFailsWithAnySubflow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, remotes := feedGroup(t, encodeSegment(1, "b"), encodeSegment(3, "d"), encodeSegment(0, "a"))
		received := make(chan []byte)
		go func() {
			data, _ := io.ReadAll(group)
			received <- data
		}()
		synctest.Wait()
		if !group.HasGap() {
			t.Error("HasGap is false while segment 2 is missing")
		}
		remotes[2].Close()
		if data := <-received; string(data) != "ab" {
			t.Errorf("received %q, expected the segments before the gap", data)
		}
		if _, err := group.Write([]byte("x")); err == nil {
			t.Error("Write succeeded after a subflow had failed")
		}
	})
}

func FuzzGroupRead(f *testing.F) {
	f.Add(append(encodeSegment(0, "a"), encodeSegment(2, "c")...), encodeSegment(1, "b"))
	f.Add(encodeSegment(1, "a"), encodeSegment(1, ""))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		synctest.Test(t, func(t *testing.T) {
			group, _ := feedGroup(t, first, second)
			timer := time.AfterFunc(time.Minute, func() { group.Close() })
			defer timer.Stop()
			if data, _ := io.ReadAll(group); len(data) > len(first)+len(second) {
				t.Fatalf("read %d bytes from %d", len(data), len(first)+len(second))
			}
		})
	})
}

func TestSmallSegmentsAreThrottled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for bodyBytes, expected := range map[int]time.Duration{1: 2 * time.Second, smallSegmentBytes: 0} {
			var input []byte
			for sequence := range uint32(3 * smallSegmentLimit.Rate) {
				input = append(input, encodeSegment(sequence, string(make([]byte, bodyBytes)))...)
			}
			group, _ := feedGroup(t, input)
			start := time.Now()
			if _, err := io.CopyN(io.Discard, group, int64(3*smallSegmentLimit.Rate)*int64(bodyBytes)); err != nil {
				t.Fatal(err)
			}
			if elapsed := time.Since(start).Round(time.Second / 10); elapsed != expected {
				t.Errorf("segments of %d bytes take %v, expected %v", bodyBytes, elapsed, expected)
			}
		}
	})
}
