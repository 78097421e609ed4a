//go:build !linux

package tcp

import (
	"errors"
	"net"
	"time"
)

// WrapSocket returns connection. Only Linux has a cheaper way to use a socket.
func WrapSocket(connection net.Conn) net.Conn { return connection }

// SetCongestionControl fails, because only Linux selects the algorithm per socket.
func SetCongestionControl(net.Conn, string) error { return errors.ErrUnsupported }

// LimitRetransmissionTimeout does nothing outside Linux.
func LimitRetransmissionTimeout(net.Conn, time.Duration) {}

// GetState returns false, because only Linux reports a socket's State.
func GetState(net.Conn) (State, bool) { return State{}, false }

func writeVector(connection net.Conn, header, body []byte) error {
	_, err := (&net.Buffers{header, body}).WriteTo(connection)
	return err
}

func readPending(connection net.Conn, buffer []byte, _ int) (int, error) {
	return connection.Read(buffer)
}

func enlargeReceiveBuffer(net.Conn, int) {}

// LimitUnsentBytes does nothing outside Linux.
func LimitUnsentBytes(net.Conn, int) {}
