package gossip

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
)

// Statistics counts a round's inbound traffic, and times its vote.
type Statistics struct {
	BytesReceived, MessagesReceived, ItemsReceived, DuplicateItems, HedgedRequests, RepairRequests, FetchRequests int
	// ConfirmDelay, DecisionDelay and CertificateDelay are the times from the own cut to the first own confirm witness, to the
	// local decision and to the certificate, or 0.
	ConfirmDelay, DecisionDelay, CertificateDelay time.Duration
	// MaxVoteLag and MaxVoteRepairTimeout are the greatest values between the own cut and the certificate.
	MaxVoteLag, MaxVoteRepairTimeout time.Duration
}

// GetStatistics returns the counters so far.
func (r *Round) GetStatistics() Statistics { return r.statistics }

func (r *Round) recordVoteProgress(ready *consensus.Ready) {
	cutAt, hasCut := r.cutAt.Get()
	s := &r.statistics
	if !hasCut || s.CertificateDelay > 0 {
		return
	}
	s.MaxVoteLag, s.MaxVoteRepairTimeout = max(s.MaxVoteLag, r.core.GetLag()), max(s.MaxVoteRepairTimeout, r.repairTimeout)
	if s.ConfirmDelay == 0 && r.graph.GetTip(r.self).GetLayerCount() > 1 {
		s.ConfirmDelay = r.now - cutAt
	}
	if ready.Decided != nil {
		s.DecisionDelay = r.now - cutAt
	}
	if ready.Decision != nil {
		s.CertificateDelay = r.now - cutAt
	}
}
