package node

import (
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node/nodepb"
	"github.com/jinhollow/jinhollow/internal/payload"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/signing"
)

// Hooks are the entry points of test adversaries. Every field is optional.
type Hooks struct {
	// Publish replaces the one honest publication of pieces by any number of
	// publications. While it is set, Node.Publish also accepts a late update
	// for the open round, and drops late publications without IgnoreDeadline.
	Publish func(round uint64, pieces [][]byte) []Publication
	// AlterModelHash replaces the model hash that a full node signs.
	AlterModelHash func(round uint64, hash signing.Hash) signing.Hash
	// NewProtocol replaces gossip.New in each round of a full node.
	NewProtocol func(consensus.Options, gossip.Options) gossip.Protocol
	// Payload is passed to the payload service.
	Payload payload.Hooks
	// AlterProgress, AlterCertificates and AlterSyncReply edit what the node
	// tells peers about its state. They are called concurrently.
	AlterProgress     func(*nodepb.Progress)
	AlterCertificates func([]*nodepb.RoundCertificates)
	AlterSyncReply    func(caller genesis.Participant, reply *nodepb.SyncReply)
	// IgnoreSecondProcess keeps the node signing although another process uses its key.
	IgnoreSecondProcess bool
	// InitialNeighbors replaces the first choice of a light node's neighbours.
	InitialNeighbors []genesis.Participant
}

// Publication is one payload that the node stores, signs and releases.
type Publication struct {
	// Pieces is the payload, one piece per stripe. It is not validated.
	Pieces [][]byte
	// BaseModelHash, if not nil, replaces the hash of the round's base model.
	BaseModelHash *signing.Hash
	// WithholdPayload sends the header only.
	WithholdPayload bool
	// IgnoreDeadline signs and sends the header although the deadline has passed.
	IgnoreDeadline bool
	// Peers selects the full nodes that receive the header directly. Nil selects
	// the node's neighbours, and on a full node its own next event.
	Peers func(genesis.Participant) bool
}
