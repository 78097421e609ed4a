package node

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/chunkstore"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/transport"
)

// Hooks are the entry points of test adversaries. Every field is optional.
type Hooks struct {
	// NewSigner replaces signer.New.
	NewSigner func(time.Duration, signer.Options) signer.Machine
	// WrapPieces wraps the source of the pieces that the node aggregates, and WrapBlobServer its server of blobs.
	WrapPieces     func(modelstore.Pieces) modelstore.Pieces
	WrapBlobServer func(transport.CallHandler) transport.CallHandler
	// NewProtocol replaces gossip.New in each round of a full node.
	NewProtocol func(consensus.Options, gossip.Options) gossip.Protocol
	// WrapDispersal wraps the transfer of payloads, and WrapAuditor each round's audit.
	WrapDispersal func(dispersal.Protocol) dispersal.Protocol
	WrapAuditor   func(chunkstore.Auditor) chunkstore.Auditor
	// AlterProgress, AlterCertificates and AlterSyncReply edit what the node
	// tells peers about its state. They are called concurrently.
	AlterProgress     func(*nodepb.Progress)
	AlterCertificates func([]*nodepb.RoundCertificates)
	AlterSyncReply    func(caller genesis.Participant, reply proto.Message)
	// InitialNeighbors replaces the first choice of a light node's neighbours.
	InitialNeighbors []genesis.Participant
}

// alterOutgoing applies the Alter hooks to data, the encoding of a message of scratch's type.
func (h *Hooks) alterOutgoing(peer genesis.Participant, data []byte, scratch proto.Message) []byte {
	if h.AlterProgress == nil && h.AlterCertificates == nil && h.AlterSyncReply == nil || nodepb.Decode(data, scratch) != nil {
		return data
	}
	type update interface {
		GetProgress() *nodepb.Progress
		GetCertificates() []*nodepb.RoundCertificates
	}
	if message, isUpdate := scratch.(update); isUpdate {
		if h.AlterProgress != nil && message.GetProgress() != nil {
			h.AlterProgress(message.GetProgress())
		}
		if h.AlterCertificates != nil {
			h.AlterCertificates(message.GetCertificates())
		}
	}
	if _, isMessage := scratch.(*nodepb.Message); !isMessage && h.AlterSyncReply != nil {
		h.AlterSyncReply(peer, scratch)
	}
	return nodepb.Encode(scratch)
}
