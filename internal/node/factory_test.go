package node_test

import (
	"io"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/chunkstore"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/testing/adversary"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/signing"
)

// testFactory makes a node deviate in the ways that its fields describe. Each may be nil.
type testFactory struct {
	node.DefaultFactory
	initialUplinks    []genesis.Participant
	alterProgress     func(*nodepb.Progress)
	alterCertificates func(genesis.Participant, []*nodepb.RoundCertificates)
	aggregatesWrongly func(round uint64) bool
	corruptsBlobs     func() bool
	// aggregationStart delays every read of the aggregation until it is closed.
	aggregationStart <-chan struct{}
}

func (f testFactory) editOptions(options *node.Options) { options.Factory = f }

func (f testFactory) NewCatchUp(now time.Duration, options catchup.Options) replica.CatchUp {
	options.InitialUplinks = f.initialUplinks
	return adversary.FalseClaims{CatchUp: catchup.New(now, options), AlterClaim: func(claim adversary.Claim) {
		if f.alterProgress != nil && claim.Progress != nil {
			f.alterProgress(claim.Progress)
		}
		if f.alterCertificates != nil {
			f.alterCertificates(claim.Peer, claim.Certificates)
		}
	}}
}

func (f testFactory) NewPieceSource(chunks *chunkstore.Store) modelstore.Pieces {
	if f.aggregationStart != nil {
		return delayedPieces{chunks, f.aggregationStart}
	}
	if f.aggregatesWrongly == nil {
		return chunks
	}
	return adversary.WrongResults{Pieces: chunks, StartAttack: f.aggregatesWrongly}
}

type delayedPieces struct {
	modelstore.Pieces
	start <-chan struct{}
}

func (p delayedPieces) OpenPiece(round uint64, participant genesis.Participant, payloadHash signing.Hash, stripe int) (io.ReaderAt, error) {
	<-p.start
	return p.Pieces.OpenPiece(round, participant, payloadHash, stripe)
}

func (f testFactory) NewBlobServer(models *modelstore.Store) transport.CallHandler {
	return adversary.CorruptBlobs(models.ServeChunk, func() bool { return f.corruptsBlobs != nil && f.corruptsBlobs() })
}
