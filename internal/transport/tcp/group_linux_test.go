package tcp

import (
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func getReceiveBufferBytes(socket net.Conn) int { return getSocketOption(socket, unix.SO_RCVBUF) }

func getSocketOption(socket net.Conn, option int) (value int) {
	socket.(*rawSocket).raw.Control(func(descriptor uintptr) {
		value, _ = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, option)
	})
	return value
}

// A group of one subflow may belong to an unauthenticated peer, which can fill its buffer.
func TestReceiveBuffersGrowOnlyWithASecondSubflow(t *testing.T) {
	firstRemote, first := connectLoopback(t)
	secondRemote, second := connectLoopback(t)
	defer firstRemote.Close()
	defer secondRemote.Close()
	initialBytes, group := getReceiveBufferBytes(first), NewGroup(first)
	defer group.Close()
	if byteCount := getReceiveBufferBytes(first); byteCount != initialBytes {
		t.Errorf("the buffer of the only subflow has %d bytes, expected %d", byteCount, initialBytes)
	}
	group.AddSubflow(second)
	if firstBytes, secondBytes := getReceiveBufferBytes(first), getReceiveBufferBytes(second); firstBytes != secondBytes {
		t.Errorf("the buffers of two subflows have %d and %d bytes, expected the same size", firstBytes, secondBytes)
	}
}

// Each write waits until the reader blocks with the expected low-water mark.
func TestReadWaitsForPartsOfASegmentAndNeverBeyondItsEnd(t *testing.T) {
	const tailBytes = 100
	remote, local := connectLoopback(t)
	defer remote.Close()
	group := NewGroup(local)
	defer group.Close()
	readResult := make(chan error, 1)
	go func() {
		_, err := io.ReadFull(group, make([]byte, maxWakeupBytes+tailBytes+2))
		readResult <- err
	}()
	encodeHeader := func(sequence, bodyBytes uint32) []byte {
		return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, sequence), bodyBytes)
	}
	deadline := time.Now().Add(time.Minute)
	_ = local.SetReadDeadline(deadline)
	for index, write := range []struct {
		expectedMark int
		data         []byte
	}{
		{1, encodeHeader(0, maxWakeupBytes+tailBytes)},
		{maxWakeupBytes, make([]byte, maxWakeupBytes)},
		{tailBytes, make([]byte, tailBytes)},
		{1, encodeHeader(1, 2)},
		{2, make([]byte, 2)},
	} {
		for getSocketOption(local, unix.SO_RCVLOWAT) != write.expectedMark {
			if time.Sleep(time.Millisecond); time.Now().After(deadline) {
				t.Fatalf("SO_RCVLOWAT is %d before write %d, expected %d", getSocketOption(local, unix.SO_RCVLOWAT), index, write.expectedMark)
			}
		}
		if _, err := remote.Write(write.data); err != nil {
			t.Fatal(err)
		}
	}
	if err := <-readResult; err != nil {
		t.Error(err)
	}
}
