package tcp

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

func connectWrappedSockets(t *testing.T) (dialed, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	wrap := func(socket net.Conn, err error) net.Conn {
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { socket.Close() })
		return WrapSocket(socket)
	}
	return wrap(net.Dial("tcp", listener.Addr().String())), wrap(listener.Accept())
}

func TestWrappedSocketWritesMoreThanItsBuffersHold(t *testing.T) {
	output, input := connectWrappedSockets(t)
	expected := make([]byte, 32<<20+1)
	rand.NewChaCha8([32]byte{}).Read(expected)
	var writer errgroup.Group
	var writtenCount int
	writer.Go(func() (err error) {
		defer output.Close()
		writtenCount, err = output.Write(expected)
		return err
	})
	received, err := io.ReadAll(input)
	if err = errors.Join(err, writer.Wait()); err != nil || writtenCount != len(expected) || !bytes.Equal(received, expected) {
		t.Errorf("wrote %d and received %d bytes with error %v, expected the same %d", writtenCount, len(received), err, len(expected))
	}
}

func TestWrappedSocketEndsABlockedCall(t *testing.T) {
	for expected, interrupt := range map[error]func(net.Conn){
		net.ErrClosed:          func(socket net.Conn) { socket.Close() },
		os.ErrDeadlineExceeded: func(socket net.Conn) { socket.SetDeadline(time.Now()) },
	} {
		for name, call := range map[string]func(net.Conn, []byte) (int, error){"Read": net.Conn.Read, "Write": net.Conn.Write} {
			socket, _ := connectWrappedSockets(t)
			time.AfterFunc(10*time.Millisecond, func() { interrupt(socket) })
			if err := repeatUntilError(socket, call); !errors.Is(err, expected) {
				t.Errorf("%s returned %v, expected %v", name, err, expected)
			}
		}
	}
}

func TestWrappedSocketReportsAClosedPeer(t *testing.T) {
	socket, peer := connectWrappedSockets(t)
	peer.Close()
	if err := repeatUntilError(socket, net.Conn.Write); !errors.Is(err, syscall.EPIPE) && !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("Write returned %v, expected EPIPE or ECONNRESET", err)
	}
}

func repeatUntilError(socket net.Conn, call func(net.Conn, []byte) (int, error)) (err error) {
	for buffer := make([]byte, 1<<20); err == nil; {
		_, err = call(socket, buffer)
	}
	return err
}
