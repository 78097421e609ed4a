// Package gossip disseminates one round's events, notes and keys between neighbouring full nodes.
//
// Each creator's items travel down their own spanning tree: a node subscribes to a creator at one neighbour, and on the fast
// links of a large network at a second one. All neighbours also announce their heights, lazily. An announced item that does not arrive is
// requested from an announcer, which becomes the new upstream if it delivers.
//
// Like package consensus, this package is deterministic and does no I/O: time and messages go in, and Ready says what
// to persist and then what to send. Nothing in it is safe for concurrent use.
package gossip

import (
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/signing"
)

//go:generate protoc --go_out=. --go_opt=paths=source_relative gossip.proto

// Protocol is the part of Round that a node drives. Test networks substitute Byzantine implementations.
type Protocol interface {
	machine.Machine[Ready]
	machine.Receiver
	GetConsensus() *consensus.Round
	Restore(records [][]byte) error
	PublishNote(kind NoteKind, body []byte) error
	AddKey(now time.Duration, participant genesis.Participant, reveal []byte)
	IsStalled(now time.Duration) bool
	IsLost(creator genesis.Creator) bool
	GetStatistics() Statistics
}

var _ Protocol = (*Round)(nil)

// Options configures a Round.
type Options struct {
	// Topology is that of the node's Mesh. If it is nil, New computes it.
	Topology *Topology
	// Secret is unknown to all other nodes. New derives it from the key.
	Secret signing.Hash
	// VerifyKey reports whether reveal opens the payload of header, of which it gets Participant, Round and PayloadHash.
	VerifyKey func(header certificate.Header, reveal []byte) bool
}

// Ready is a Round's output. The caller appends Records to the WAL, syncs it if MustSync is set, and only then sends
// Messages or acts on anything else.
type Ready struct {
	consensus.Ready
	// Output charges for redundant input beyond the free rate, and disconnects the senders of invalid items.
	machine.Output
	// Notes are the newly verified notes, this node's included, in sequence order for each creator and kind.
	Notes []Note
	// Keys are the newly verified or restored keys. Their Records precede those of any later own event.
	Keys []Key
}

// Limits for each neighbour and round. account.go has the rates.
const (
	// MaxMessageBytes bounds a message in either direction.
	MaxMessageBytes = 1 << 20
	// MaxMessageFields bounds the number of items in a message, and so its decoded size.
	MaxMessageFields = 2048
)
