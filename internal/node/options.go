package node

import (
	"context"
	"log/slog"
	"net"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/signing"
)

// Options configures Start. Genesis, Key and FS are required.
type Options struct {
	// Genesis is the configuration of round 1.
	Genesis *genesis.Config
	// Key is the lab's private key. Its public key identifies the participant.
	Key *signing.PrivateKey
	// FS is the data directory, which holds all state of the node. If
	// InitDataDirectory did not prepare it, the node recovers as from a lost disk.
	FS store.FS
	// Listener accepts connections from peers, and the node closes it. If it is
	// nil, the node only dials out.
	Listener net.Listener
	// SetRosterAddress, if set, is told the lab's address in the roster, which may be empty, before the node contacts a
	// peer and after each change of the roster. An error stops the node once it is current or about to
	// register a session, or has received no certificate for startupTime.
	SetRosterAddress func(address string) error
	// Dial connects to a peer's address. Nil selects TCP.
	Dial func(ctx context.Context, peer genesis.Participant, address string) (net.Conn, error)
	// Logger receives structured logs. Nil discards them.
	Logger *slog.Logger
	// Retention bounds the models that the node keeps.
	Retention modelstore.Retention
	// Recovery overrides the treatment of the data directory for this start.
	Recovery signer.Recovery
	// AdvertisedAddress, if it is set and differs from the address that peers
	// know, is announced in a signed address record.
	AdvertisedAddress string
	// PeerAddresses overrides the roster and the address records. It lets a node
	// reach a network whose full nodes have all moved.
	PeerAddresses map[genesis.Participant]string
	// Bootstrap, if set, is a later configuration than Genesis that the caller has
	// verified. The node contacts its full nodes until its own chain reaches it.
	Bootstrap *genesis.Config
	// Observer is called synchronously, possibly from several goroutines, and
	// must not block. Status and WriteModel may not reflect the event yet.
	Observer func(Event)
	// Trace, if set, is called concurrently for every frame on the wire.
	Trace func(transport.Frame)
	// Factory defaults to DefaultFactory.
	Factory Factory
}
