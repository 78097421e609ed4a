package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/chain"
	"github.com/jinhollow/jinhollow/internal/chunkstore"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/node/addressbook"
	"github.com/jinhollow/jinhollow/internal/node/delegation"
	"github.com/jinhollow/jinhollow/internal/node/proposals"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

const payloadDirectory = "payloads"

// stores are the parts of the data directory that are safe for concurrent use.
type stores struct {
	lock      io.Closer
	chain     *chain.Chain
	proposals *proposals.Pool
	addresses *addressbook.Book
	chunks    *chunkstore.Store
	models    *modelstore.Store
	auditor   *audit.Auditor
	// recipe is the verified recipe, or nil.
	recipe atomic.Pointer[[]byte]
	// delegation changes only on the event loop.
	delegation atomic.Pointer[delegation.Delegation]
}

// openStores returns the model that it has restored, or nil.
func (n *Node) openStores() (heldModel *aggregation.Model, err error) {
	fileSystem := n.options.FS
	if n.chain, err = chain.Open(fileSystem, n.options.Genesis); err != nil {
		return nil, fmt.Errorf("open the archive: %w", err)
	}
	if n.proposals, err = loadOrRetain(n, proposals.FileName, proposals.Load); err != nil {
		return nil, fmt.Errorf("read the proposals: %w", err)
	}
	if n.addresses, err = loadOrRetain(n, addressbook.FileName, addressbook.Load); err != nil {
		return nil, fmt.Errorf("read the address records: %w", err)
	}
	n.recipe.Store(n.readRecipe())
	stored, err := delegation.Load(fileSystem)
	if n.delegation.Store(stored); err != nil {
		n.logger.Warn("the node has no delegate, because it cannot read its delegation", "error", err)
	}
	n.auditor = audit.New(audit.Options{
		FS: fileSystem, Logger: n.logger, IsUnapplied: n.chain.IsUnapplied,
		GetTable: func(round uint64) (certificate.Table, error) {
			decision, err := n.chain.GetArchive().GetDecision(round)
			return decision.Table, err
		},
	})
	n.chunks = chunkstore.New(chunkstore.Options{
		FS: fileSystem, Directory: payloadDirectory, Notify: n.WakeLoop,
		SendSegments: func(ctx context.Context, peer genesis.Participant, message []byte) error {
			return n.host.SendBulk(ctx, peer, machine.ChannelPayload, message)
		},
	})
	n.models, heldModel, err = modelstore.Open(modelstore.Options{
		FS: fileSystem, Chain: n.chain, Key: n.options.Key.Public(), Retention: n.options.Retention, Logger: n.logger,
		Pieces: n.options.Factory.NewPieceSource(n.chunks), ReportDiskFailure: n.reportDiskFailure, ListRequiredPins: n.listApprovedRollbacks,
		IsPastDeadline: func() bool {
			current := n.snapshot.Load()
			return current != nil && current.GetStatus(n.now()).TimeToDeadline == 0
		},
		Call: func(ctx context.Context, peer genesis.Participant, request []byte) ([]byte, error) {
			return n.host.Call(ctx, peer, machine.ChannelBlob, request)
		},
		Post: func(input func(time.Duration, aggregation.JobHandler)) {
			n.postResult(func(l *loop) { input(n.now(), l.replica.GetModels()) })
		},
	})
	if err != nil {
		return nil, fmt.Errorf("open the model directory: %w", err)
	}
	return heldModel, nil
}

func (s *stores) closeStores() (err error) {
	if s.models != nil {
		s.models.Close()
	}
	if s.auditor != nil {
		s.auditor.Close()
	}
	if s.chain != nil {
		err = s.chain.Close()
	}
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
	}
	return err
}
