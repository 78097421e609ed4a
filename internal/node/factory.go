package node

import (
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/chunkstore"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/transport"
)

// Factory creates the parts of a node that act towards peers. Test adversaries return wrappers of those of DefaultFactory.
type Factory interface {
	replica.Factory
	NewAuditor(*audit.Round) chunkstore.Auditor
	NewPieceSource(*chunkstore.Store) modelstore.Pieces
	NewBlobServer(*modelstore.Store) transport.CallHandler
}

// DefaultFactory creates the parts that follow the protocol.
type DefaultFactory struct{ replica.DefaultFactory }

// NewAuditor implements Factory.
func (DefaultFactory) NewAuditor(round *audit.Round) chunkstore.Auditor { return round }

// NewPieceSource implements Factory.
func (DefaultFactory) NewPieceSource(chunks *chunkstore.Store) modelstore.Pieces { return chunks }

// NewBlobServer implements Factory.
func (DefaultFactory) NewBlobServer(models *modelstore.Store) transport.CallHandler {
	return models.ServeChunk
}
