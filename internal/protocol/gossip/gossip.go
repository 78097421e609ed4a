// Package gossip disseminates one round's events and notes between neighbouring full nodes.
//
// Each creator's items travel down their own spanning tree: a node subscribes to a creator at exactly one neighbour,
// so it normally receives every item once. All neighbours also announce their heights, lazily. An announced item that
// does not arrive is requested from an announcer, which becomes the new upstream if it delivers.
//
// Like package consensus, this package is deterministic and does no I/O: time and messages go in, and Ready says what
// to persist and then what to send. Nothing in it is safe for concurrent use, except Topology.
package gossip

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
)

//go:generate protoc --go_out=. --go_opt=paths=source_relative gossip.proto

// Protocol is the part of Round that a node drives. Test networks substitute Byzantine implementations.
type Protocol interface {
	Consensus() *consensus.Round
	Restore(records [][]byte) error
	AddPeer(now time.Duration, peer genesis.Participant)
	RemovePeer(now time.Duration, peer genesis.Participant)
	Receive(now time.Duration, peer genesis.Participant, message []byte) error
	PublishNote(kind NoteKind, body []byte) error
	Tick(now time.Duration)
	NextTick() (at time.Duration, ok bool)
	Ready() Ready
	IsSynced(peer genesis.Participant) bool
	IsStalled(now time.Duration) bool
	Statistics() Statistics
}

var _ Protocol = (*Round)(nil)

// Options configures a Round.
type Options struct {
	// Topology must belong to the round's Config. If it is nil, New computes it.
	Topology *Topology
}

// Message is data to send to a neighbour, in order, on a reliable link.
type Message struct {
	Peer genesis.Participant
	Data []byte
}

// Ready is a Round's output. The caller appends Records to the WAL, syncs it if MustSync is set, and only then sends
// Messages or acts on anything else.
type Ready struct {
	consensus.Ready
	// Notes are the newly verified notes, this node's included, in sequence order for each creator and kind.
	Notes    []Note
	Messages []Message
	// Faulty lists the neighbours that sent an invalid item. The caller should disconnect them.
	Faulty []genesis.Participant
}

// Limits for each neighbour and round.
const (
	// MaxMessageBytes bounds a message in either direction.
	MaxMessageBytes = 1 << 20
	// MaxSendBytesPerSecond bounds the items and fetch replies sent to one neighbour, whatever it requests.
	// The burst is one second's worth.
	MaxSendBytesPerSecond = 4 << 20
	// MaxQueuedFetches bounds a neighbour's unanswered fetch requests; further ones are dropped.
	MaxQueuedFetches = 256
	// MaxInboxBytes is the amount of unverified input that is processed at once instead of on the next tick.
	MaxInboxBytes = 1 << 20
	// MaxRepairAttempts bounds the requests to one neighbour for an item that it announced but does not deliver.
	MaxRepairAttempts = 3
)

// timing holds the intervals of a round. They grow with the number of full nodes, as does the work per layer.
// journal/dissemination.md has the measurements behind them.
type timing struct {
	// tick is the minimum interval between batches. Input is verified, and output sent, once per tick.
	tick time.Duration
	// announce is the interval between announcements that no other message carries.
	announce time.Duration
	// repair is the time for which an announced item may be missing before it is requested.
	repair time.Duration
}

func newTiming(fullNodeCount int) timing {
	count := time.Duration(fullNodeCount)
	announce := 108*time.Millisecond + count*400*time.Microsecond
	return timing{tick: 2*time.Millisecond + count*30*time.Microsecond, announce: announce, repair: announce + 100*time.Millisecond}
}

// timer is a deadline that may be unset.
type timer struct {
	at    time.Duration
	armed bool
}

// arm sets the timer to at unless it is set to an earlier time.
func (t *timer) arm(at time.Duration) {
	if !t.armed || at < t.at {
		*t = timer{at: at, armed: true}
	}
}

// expire unsets the timer and returns true if it is due.
func (t *timer) expire(now time.Duration) bool {
	due := t.armed && t.at <= now
	t.armed = t.armed && !due
	return due
}
