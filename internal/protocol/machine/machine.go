// Package machine is the vocabulary that the deterministic state machines share with whoever drives them: the node
// or the simulator.
//
// A machine's inputs are methods that take now, a monotonic time since an arbitrary origin. After any number of
// inputs the driver calls Ready, which returns and clears the output. The driver persists what Ready says, and only
// then executes its Output. HasReady says whether Ready is due at once, and GetNextTick when the machine needs Tick.
//
// Slow work is a typed job in the machine's own Ready, and its result is another input. Jobs complete in any order,
// and not at all after a crash. Payload bytes move only in jobs: a machine sees their identities and sizes.
package machine

import (
	"bytes"
	"errors"
	"time"
	"unsafe"

	"github.com/jinhollow/jinhollow/genesis"
)

// Scheduled is the part of a Machine that says when its driver must run it.
type Scheduled interface {
	Tick(now time.Duration)
	// HasReady reports whether Ready has work or output without a Tick.
	HasReady() bool
	// GetNextTick is valid if HasReady is false.
	GetNextTick() (at time.Duration, isSet bool)
}

// Machine is a state machine with the output type R.
type Machine[R any] interface {
	Scheduled
	// Ready acts on the inputs so far, and returns and clears the output.
	Ready() R
}

// Receiver is a machine that exchanges messages with neighbours on a Channel of its own.
type Receiver interface {
	AddPeer(now time.Duration, peer genesis.Participant)
	RemovePeer(now time.Duration, peer genesis.Participant)
	// Receive returns an error if peer is faulty.
	Receive(now time.Duration, peer genesis.Participant, data []byte) error
}

// Advance gives m a Tick if one is due, and returns its output.
func Advance[R any](m Machine[R], now time.Duration) R {
	if at, isSet := m.GetNextTick(); isSet && at <= now {
		m.Tick(now)
	}
	return m.Ready()
}

// Message is a control message for a neighbour. Between the link's up and down notifications, messages arrive in
// order and without loss. A message for any other peer is dropped. Data may be shared and is never modified.
type Message struct {
	Peer    genesis.Participant
	Channel Channel
	Data    []byte
}

// CallID identifies a call among those of one machine, which chooses it and never reuses it.
type CallID uint64

// Call is a request to a neighbour, or to any peer that has an address. The driver reports exactly one CallResult,
// at the latest after Timeout, which must be positive.
type Call struct {
	ID      CallID
	Peer    genesis.Participant
	Channel Channel
	Request []byte
	Timeout time.Duration
	// AllowsUnknownKey repeats a call for certificates if the peer's address answers with a key outside the roster, which a
	// change that the node lacks may have put there. The driver stores the valid certificates, and reports a failure.
	AllowsUnknownKey bool
}

// ErrRefused matches the error of a call that the peer has answered with an error, as opposed to a lost connection or a timeout.
var ErrRefused = errors.New("the peer has refused the call")

// CallResult is the outcome of a Call. Response is untrusted.
type CallResult struct {
	ID       CallID
	Peer     genesis.Participant
	Response []byte
	Err      error
}

// NeighborRequest replaces the peers that this node requests for Purpose. The driver dials them, redials with
// backoff, and reports each link that comes up or goes down, including those that the peer requested.
type NeighborRequest struct {
	Purpose Purpose
	Peers   []genesis.Participant
}

// Disconnect closes the link to a peer, for all purposes. A requested peer is redialed.
type Disconnect struct {
	Peer  genesis.Participant
	Cause error
}

// Charge adds Cost to what Peer's input has cost. Beyond its resource.Budgets the driver delays reading from Peer.
type Charge struct {
	Peer genesis.Participant
	Cost int
}

// Output is the network part of a machine's Ready. The driver executes the fields in order.
type Output struct {
	Neighbors   []NeighborRequest
	Messages    []Message
	Calls       []Call
	Charges     []Charge
	Disconnects []Disconnect
}

// Send adds a Message.
func (o *Output) Send(peer genesis.Participant, channel Channel, data []byte) {
	o.Messages = append(o.Messages, Message{Peer: peer, Channel: channel, Data: data})
}

// RequestNeighbors adds a NeighborRequest.
func (o *Output) RequestNeighbors(purpose Purpose, peers []genesis.Participant) {
	o.Neighbors = append(o.Neighbors, NeighborRequest{Purpose: purpose, Peers: peers})
}

// Disconnect adds a Disconnect.
func (o *Output) Disconnect(peer genesis.Participant, cause error) {
	o.Disconnects = append(o.Disconnects, Disconnect{Peer: peer, Cause: cause})
}

// IsPending reports whether *pending has been written since it was the zero value. It reads the bytes, because
// reflect.Value.IsZero takes 1 µs for a Ready, and every step of the event loop checks five.
func IsPending[T any](pending *T) bool {
	data := unsafe.Slice((*byte)(unsafe.Pointer(pending)), unsafe.Sizeof(*pending))
	return bytes.Count(data, []byte{0}) < len(data)
}

// Take returns *pending and resets it to the zero value, as every Ready method does.
func Take[T any](pending *T) T {
	var taken T
	taken, *pending = *pending, taken
	return taken
}
