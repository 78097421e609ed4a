package api

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"time"
)

// idleConnections bounds the connections that are not serving an authorized request: new ones, those between two
// requests, and those of a sender without the token.
type idleConnections struct {
	mutex   sync.Mutex
	entries []idleConnection // oldest first
}

type idleConnection struct {
	connection net.Conn
	sender     sender
	since      time.Time
}

// sender has the zero requestClass unless an authorized request waits on the connection.
type sender struct {
	host string
	requestClass
}

// admit adds an accepted connection, after closing others if there are maxIdleConnections.
func (c *idleConnections) admit(connection net.Conn) {
	for delay := c.evictExcess(); delay > 0; delay = c.evictExcess() {
		time.Sleep(delay)
	}
	c.add(connection)
}

func (c *idleConnections) add(connection net.Conn) {
	host, _, _ := net.SplitHostPort(connection.RemoteAddr().String())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = append(c.entries, idleConnection{connection, sender{host: host}, time.Now()})
}

// setClass separates connection from those of its host that have another token, another route or no request.
func (c *idleConnections) setClass(connection net.Conn, class requestClass) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.entries, func(entry idleConnection) bool { return entry.connection == connection }); index >= 0 {
		c.entries[index].sender.requestClass = class
	}
}

func (c *idleConnections) remove(connection net.Conn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = slices.DeleteFunc(c.entries, func(entry idleConnection) bool { return entry.connection == connection })
}

// evictExcess closes the oldest connections of the sender that has the most, until there is room for one more. If the
// next one is younger than minIdleTime, it returns how long to wait for it.
func (c *idleConnections) evictExcess() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.entries) >= maxIdleConnections {
		counts, maxCount := map[sender]int{}, 0
		for _, entry := range c.entries {
			counts[entry.sender]++
			maxCount = max(maxCount, counts[entry.sender])
		}
		index := slices.IndexFunc(c.entries, func(entry idleConnection) bool { return counts[entry.sender] == maxCount })
		if delay := minIdleTime - time.Since(c.entries[index].since); delay > 0 {
			return delay
		}
		closeWithoutBlocking(c.entries[index].connection)
		c.entries = slices.Delete(c.entries, index, index+1)
	}
	return 0
}

// closeWithoutBlocking skips the TLS alert, which waits for a peer that does not read.
func closeWithoutBlocking(connection net.Conn) { unwrapTLS(connection).Close() }

func unwrapTLS(connection net.Conn) net.Conn {
	if encrypted, ok := connection.(*tls.Conn); ok {
		return encrypted.NetConn()
	}
	return connection
}
