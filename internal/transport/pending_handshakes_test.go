package transport

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
)

func TestOnlyUnfinishedHandshakesAbortTheOldest(t *testing.T) {
	const limit = 3
	var pending pendingHandshakes
	oldest, finishOldest := pending.add(t.Context(), limit)
	context.AfterFunc(oldest, finishOldest)
	for range 2 * limit {
		_, finish := pending.add(t.Context(), limit)
		finish()
	}
	for count := 2; count <= limit+1; count++ {
		_, finish := pending.add(t.Context(), limit)
		defer finish()
		if isAborted := oldest.Err() != nil; isAborted != (count > limit) {
			t.Errorf("with %d handshakes and a limit of %d, the oldest has the error %v", count, limit, oldest.Err())
		}
	}
}

// See journal/bugs/bug-simultaneous-dials-abort-each-other.md.
func TestEveryLightNodeMayHaveAPendingHandshake(t *testing.T) {
	const socketCount = MaxPendingHandshakes + 10
	for lightCount, isAdmitted := range map[int]bool{1: false, 20: true} {
		c := newCluster(t, 4+lightCount, 4)
		c.startHost(0, disableSweeps)
		var sockets []net.Conn
		for range socketCount {
			socket, err := net.Dial("tcp", c.Config.Members[0].Address)
			if err != nil {
				t.Fatal(err)
			}
			defer socket.Close()
			sockets = append(sockets, socket)
		}
		// The host has accepted the earlier sockets once it answers this one.
		c.dialAs(1, kindCall, purposeState{})
		config, err := newTLSConfig(c.Keys[4], c.Config.NetworkID)
		if err != nil {
			t.Fatal(err)
		}
		if err := tls.Client(sockets[0], config).HandshakeContext(t.Context()); (err == nil) != isAdmitted {
			t.Errorf("with %d light nodes the oldest of %d handshakes has the error %v", lightCount, socketCount, err)
		}
	}
}
