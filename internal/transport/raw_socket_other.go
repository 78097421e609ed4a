//go:build !linux

package transport

import "net"

// WrapSocket returns connection. Only Linux has a cheaper way to use a socket.
func WrapSocket(connection net.Conn) net.Conn { return connection }
