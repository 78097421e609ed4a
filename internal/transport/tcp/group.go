// Package tcp fills long and lossy paths with the TCP of an unprivileged process.
//
// One CUBIC connection carries about 4 Mbit/s at 250 ms and 0.1% loss, any connection carries at most its send buffer
// per round trip, and an idle one starts with ten packets. A [Group] multiplies all three limits by spreading one byte
// stream over parallel connections, its subflows. One window over all subflows keeps the group from filling the
// bottleneck's queue. See journal/lossy-paths.md.
package tcp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

// MaxSubflows bounds the connections of a Group.
const MaxSubflows = 64

// minReceiveWindowBytes lets a subflow go on receiving while Read waits for another's retransmission. Linux sizes the
// window by what the process reads, and starts at 64 KiB.
const minReceiveWindowBytes = 512 << 10

// maxWakeupBytes is the part of a segment for which Read waits at once. A paced subflow delivers single packets, and a
// wakeup costs several times as much as decrypting one.
const maxWakeupBytes = 16 << 10

// A segment costs two system calls and two goroutine switches, whatever its size. A sender makes at most one below
// smallSegmentBytes per Write, and Read delays those beyond smallSegmentLimit.
const smallSegmentBytes = 1 << 10

var smallSegmentLimit = resource.Limit{Rate: 5000, Burst: 5000}

// Each subflow carries segments, whose sequence numbers count through the whole group. Integers are big-endian.
//
//	+-----------------------+-----------------+------+
//	| sequence number (4 B) | body length (4) | body |
//	+-----------------------+-----------------+------+
const segmentHeaderBytes = 8

// Group is one ordered byte stream over one or more subflows. The failure of any subflow closes it. One goroutine may
// call Read while another calls Write. Deadlines apply to the first subflow only.
//
// It buffers nothing: a segment that arrives early waits in its socket, so TCP's flow control bounds the memory.
type Group struct {
	net.Conn // The first subflow.

	mutex      sync.Mutex
	subflows   []*subflow // Only appended to.
	closeCause error
	closed     chan struct{}

	// arrivals has room for one segment per subflow. The other fields belong to Read.
	arrivals      chan segment
	early         map[uint32]segment
	current       segment
	readSequence  uint32
	hasGap        atomic.Bool
	smallSegments resource.Bucket

	sender
}

type subflow struct {
	net.Conn
	bodyRead chan struct{} // Read has consumed the body of the subflow's last segment.

	// These belong to Write. hasState is false if the operating system reports none.
	state             State
	hasState, isEmpty bool
}

// segment is a received header. The unread part of its body is the next data of its subflow.
type segment struct {
	subflow               *subflow
	sequence, unreadBytes uint32
}

// NewGroup returns a Group with one subflow, which is a result of WrapSocket.
func NewGroup(first net.Conn) *Group {
	g := &Group{Conn: first, closed: make(chan struct{}), arrivals: make(chan segment, MaxSubflows), early: map[uint32]segment{}}
	g.startTime, g.getState = time.Now(), GetState
	g.AddSubflow(first)
	return g
}

// AddSubflow takes over connection, unless the group is closed or has MaxSubflows.
func (g *Group) AddSubflow(connection net.Conn) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.closeCause != nil {
		return g.closeCause
	}
	if len(g.subflows) >= MaxSubflows {
		return fmt.Errorf("the group already has %d subflows", len(g.subflows))
	}
	// A single subflow never waits for another, and its peer may be unauthenticated.
	if len(g.subflows) == 1 {
		enlargeReceiveBuffer(g.Conn, minReceiveWindowBytes)
	}
	if len(g.subflows) >= 1 {
		enlargeReceiveBuffer(connection, minReceiveWindowBytes)
	}
	s := &subflow{Conn: connection, bodyRead: make(chan struct{}, 1)}
	g.subflows = append(g.subflows, s)
	go func() { g.closeWithCause(g.readHeaders(s)) }()
	return nil
}

func (g *Group) getSubflows() []*subflow {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.subflows
}

// ListStates returns the result of GetState for each subflow.
func (g *Group) ListStates() (states []State) {
	for _, s := range g.getSubflows() {
		state, _ := GetState(s.Conn)
		states = append(states, state)
	}
	return states
}

// HasGap reports whether a segment waits for an earlier one. If that lasts, a subflow is lost or the peer is faulty.
func (g *Group) HasGap() bool { return g.hasGap.Load() }

// Close closes all subflows.
func (g *Group) Close() error {
	g.closeWithCause(net.ErrClosed)
	return nil
}

// closeWithCause returns the first cause.
func (g *Group) closeWithCause(cause error) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.closeCause == nil {
		g.closeCause = cause
		close(g.closed)
		for _, s := range g.subflows {
			s.Close()
		}
	}
	return g.closeCause
}

func (g *Group) readHeaders(s *subflow) error {
	var header [segmentHeaderBytes]byte
	for {
		if _, err := io.ReadFull(s.Conn, header[:]); err != nil {
			return err
		}
		arrival := segment{s, binary.BigEndian.Uint32(header[:]), binary.BigEndian.Uint32(header[4:])}
		if arrival.unreadBytes == 0 {
			return errors.New("segment with a body length of 0")
		}
		g.arrivals <- arrival
		select {
		case <-s.bodyRead:
		case <-g.closed:
			return net.ErrClosed
		}
	}
}

func (g *Group) Read(buffer []byte) (int, error) {
	for g.current.unreadBytes == 0 {
		if next, found := g.early[g.readSequence]; found {
			delete(g.early, g.readSequence)
			g.current = next
			g.readSequence++
			g.hasGap.Store(len(g.early) > 0)
			if next.unreadBytes < smallSegmentBytes {
				time.Sleep(g.smallSegments.Charge(time.Since(g.startTime), smallSegmentLimit, 1))
			}
			break
		}
		g.hasGap.Store(len(g.early) > 0)
		select {
		case arrival := <-g.arrivals:
			g.early[arrival.sequence] = arrival
		case <-g.closed:
			return 0, g.closeWithCause(net.ErrClosed)
		}
	}
	count, err := readPending(g.current.subflow.Conn, buffer[:min(uint64(len(buffer)), uint64(g.current.unreadBytes))], int(min(g.current.unreadBytes, maxWakeupBytes)))
	if err != nil {
		return count, g.closeWithCause(err)
	}
	if g.current.unreadBytes -= uint32(count); g.current.unreadBytes == 0 {
		g.current.subflow.bodyRead <- struct{}{}
	}
	return count, nil
}
