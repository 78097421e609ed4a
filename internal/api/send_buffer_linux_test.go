package api

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// recordingListener reports each accepted connection.
type recordingListener struct {
	net.Listener
	accepted chan net.Conn
}

func (l recordingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- connection
	}
	return connection, err
}

// Otherwise a write blocks until a third of a send buffer of 4 MiB is free, and a download at 1 MB/s counts as stalled.
func TestAcceptedSocketQueuesAtMostProgressBytes(t *testing.T) {
	server := NewServer(startTestNetwork(t)[0].server.node, Tokens{Vote: testToken})
	listener, served := recordingListener{listenOnLoopback(t), make(chan net.Conn, 8)}, make(chan error)
	go func() { served <- server.Serve(t.Context(), listener) }()
	client, err := NewClient(ClientOptions{URL: "http://" + listener.Addr().String(), Token: testToken})
	requireNoError(t, err)
	t.Cleanup(func() {
		client.Close()
		requireNoError(t, <-served)
	})
	_, err = client.GetNetwork(t.Context())
	requireNoError(t, err)
	raw, err := (<-listener.accepted).(*net.TCPConn).SyscallConn()
	requireNoError(t, err)
	requireNoError(t, raw.Control(func(descriptor uintptr) {
		if limit, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT); err != nil || limit != progressBytes {
			t.Errorf("TCP_NOTSENT_LOWAT is %d, error %v, expected %d", limit, err, progressBytes)
		}
	}))
}
