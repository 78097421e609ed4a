package node

import (
	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/chunkstore"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

const auditDirectory = "audit"

func (s *storage) OpenPayloads(options replica.PayloadOptions) (contents replica.PayloadContents, err error) {
	n, networkID := s.node, options.Config.NetworkID
	var auditRound *audit.Round
	var auditor chunkstore.Auditor
	if options.Config.IsFull(options.Self) {
		if auditRound, err = s.openAuditRound(options); err != nil {
			return contents, err
		}
	}
	if auditRound != nil {
		auditor = n.options.Factory.NewAuditor(auditRound)
	}
	chunks, err := n.chunks.OpenRound(update.Format{Geometry: options.Geometry, NetworkID: networkID, Round: options.Round}, auditor)
	if err != nil {
		return contents, err
	}
	s.chunks, s.auditRound, contents.Stored = chunks, auditRound, chunks.ListStored()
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

// openAuditRound returns nil for a round that opens again after it has replaced its base model. Its table is then decided.
func (s *storage) openAuditRound(options replica.PayloadOptions) (*audit.Round, error) {
	base, release := s.node.models.Acquire(options.Round - 1)
	if base == nil {
		return nil, nil
	}
	release()
	if err := s.openAuditor(); err != nil {
		return nil, err
	}
	return s.auditor.OpenRound(audit.RoundOptions{
		Config: options.Config, Round: options.Round, BaseHash: options.BaseModelHash, Seed: options.Seed, AuditStripes: options.AuditStripes,
	}), nil
}

func (s *storage) ClosePayloads(finalizedTable certificate.Table) error {
	chunks, auditRound := machine.Take(&s.chunks), machine.Take(&s.auditRound)
	if err := chunks.Close(finalizedTable != nil); err != nil || auditRound == nil || finalizedTable == nil {
		return err
	}
	return auditRound.Close(finalizedTable)
}

func (s *storage) openAuditor() (err error) {
	if n := s.node; s.auditor == nil {
		secret := n.options.Key.DeriveSecret(signing.NewMessage("audit-seed", n.options.Genesis.NetworkID))
		s.auditor, err = audit.Open(audit.Options{
			FS: n.options.FS, Directory: auditDirectory, Secret: secret, Logger: n.logger,
			GetTable: func(round uint64) (certificate.Table, error) {
				decision, err := n.chain.GetArchive().GetDecision(round)
				return decision.Table, err
			},
			IsUnapplied: n.chain.IsUnapplied,
		})
	}
	return err
}
