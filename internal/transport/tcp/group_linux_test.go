package tcp

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func getReceiveBufferBytes(socket net.Conn) (byteCount int) {
	socket.(*rawSocket).raw.Control(func(descriptor uintptr) {
		byteCount, _ = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF)
	})
	return byteCount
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
