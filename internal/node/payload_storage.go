package node

import (
	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/chunkstore"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/update"
)

func (s *storage) OpenPayloads(options replica.PayloadOptions) (contents replica.PayloadContents, err error) {
	n, networkID := s.node, options.Config.NetworkID
	var auditor chunkstore.Auditor
	if options.Config.IsFull(options.Self) {
		auditor = n.options.Factory.NewAuditor(s.openAuditRound(options))
	}
	chunks, err := n.chunks.OpenRound(update.Format{Geometry: options.Geometry, NetworkID: networkID, Round: options.Round}, auditor)
	if err != nil {
		return contents, err
	}
	s.chunks, contents.Stored = chunks, chunks.ListStored()
	if creator, isFull := options.Config.CreatorIndex(options.Self); isFull && options.Config.AcceptsUpdates() {
		stripes := options.AuditStripes | options.Layout.GetPrimaryStripes(creator)
		chunks.Reserve(len(options.Config.Members) * stripes.Count() * options.Geometry.GetSegmentsPerPiece())
	}
	if own := options.OwnHeader; own != nil {
		id := update.ID{Participant: own.Participant, PayloadHash: own.PayloadHash}
		if key, isStored := chunks.FindKey(id, update.DeriveSealKey(n.options.Key, networkID, options.Round)); isStored {
			contents.OwnReveal = &key.Reveal
		}
	}
	return contents, nil
}

func (s *storage) openAuditRound(options replica.PayloadOptions) *audit.Round {
	n := s.node
	n.goroutines.Go(func() { n.auditor.Prepare(n.ctx, options.Round) })
	return n.auditor.OpenRound(audit.RoundOptions{
		Config: options.Config, Round: options.Round, BaseHash: options.BaseModelHash, AuditStripes: options.AuditStripes,
	})
}

func (s *storage) ClosePayloads(finalizedTable certificate.Table) error {
	return machine.Take(&s.chunks).Close(finalizedTable != nil)
}
