package timing

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// MaxBlobRefusal is the time from a decision for which a full node with a slow uplink serves no blob to light nodes.
const MaxBlobRefusal = 5 * time.Second

// WindowDelay is the time in which a node's uplink delivers one send window. It is a third of the default straggler timeout.
const WindowDelay = time.Second

// MaxLossDelay is the time for which the retransmission of a packet holds up the chunks behind it: 600 ms.
func (p *Parameters) MaxLossDelay() time.Duration { return 2 * p.MaxRoundTrip }

// NeighborSetup bounds the time in which a new neighbour connects and answers: 2.4 s.
func (p *Parameters) NeighborSetup() time.Duration { return 8 * p.MaxRoundTrip }

// MaxHedgeBacklog is the time that the pending requests take at the link rate, below which the link is underused: 150 ms.
func (p *Parameters) MaxHedgeBacklog() time.Duration { return 3 * p.BatchDelay }

// TransferBatch is the time for which a node without a backlog collects chunk announcements and requests: 50 ms.
func (s Schedule) TransferBatch() time.Duration {
	return min(s.addPerNode(2*time.Millisecond, 250*time.Microsecond), s.BatchDelay)
}

// TransferPoll is the resolution of the following timeouts: 200 ms.
func (s Schedule) TransferPoll() time.Duration { return min(s.Grace()/40, 4*s.BatchDelay) }

// AuditBatch is the time for which a node with a backlog collects pieces for one audit: 400 ms.
func (s Schedule) AuditBatch() time.Duration { return min(2*s.TransferPoll(), s.VerdictBatch()/2) }

// ChunkTimeout is the least time after which a chunk is requested from another neighbour: 1.5 s.
func (s Schedule) ChunkTimeout() time.Duration {
	return min(s.Grace()/6, s.SlowCallAge) + s.ProcessingDelay
}

// HolderTimeout is the time from a node's own verdict or attestation until it expects those of the other holders: 1.85 s.
func (s Schedule) HolderTimeout() time.Duration {
	return max(s.Feedback(), s.Scale(s.SlowCallAge))
}

// ProgressTimeout is the time after which the transfer and the audit of other updates stop waiting for one that starves: 3 s.
func (s Schedule) ProgressTimeout() time.Duration {
	return max(min(s.Grace()*2/3, s.FallbackTimeout), s.HolderTimeout()+s.Dissemination()) + s.ProcessingDelay
}

// StragglerTimeout is the time without a key or progress after which an update has stalled: 3 s. It is the setting
// straggler_timeout, or the time that keys and substitutes need in a very large network.
func (s Schedule) StragglerTimeout() time.Duration {
	timeout := genesis.Settings{StragglerTimeout: s.StragglerSetting}.GetStragglerTimeout(s.Period)
	return max(timeout+s.ProcessingDelay, s.MinStragglerTimeout())
}

// MinStragglerTimeout is the time in which a connected lab replaces a failed receiver: 2.7 s. Neither the setting nor a backoff shortens it.
func (s Schedule) MinStragglerTimeout() time.Duration {
	return s.HolderTimeout() + s.Dissemination() + s.ProcessingDelay
}

// LongStragglerTimeout replaces a shorter StragglerTimeout before the deadline, and if the node lacks nothing of the update: 15 s.
const LongStragglerTimeout = MaxGrace / 3

// GetLongStragglerTimeout returns LongStragglerTimeout, or the time in which substitutes that start one holderTimeout apart
// reach every rank. That is longer only before the deadline of an early round with a long transfer.
func GetLongStragglerTimeout(holderTimeout time.Duration) time.Duration {
	return max(LongStragglerTimeout, 8*holderTimeout)
}

// MaxHoldTime is the time for which an update may hold a round after the deadline without starting a backoff: 11.25 s.
func (s Schedule) MaxHoldTime() time.Duration { return max(s.Grace()/4, 2*s.FallbackTimeout) }

// RecoveryWindow is the time from the deadline by which substitutes must have endorsed, so that the vote and the aggregate's
// distribution end within FinalityBound: 45 s.
func (s Schedule) RecoveryWindow() time.Duration {
	return min(s.Grace(), max(FinalityBound-VotingBound-s.AggregateTime, 0))
}

// MaxSubstitutionTime is the longest download that substitutes may leave until after the closing: 36 s.
func (s Schedule) MaxSubstitutionTime() time.Duration {
	return max(s.RecoveryWindow()*4/5-s.GossipTime, 0)
}

// PublishMargin is the time that a node needs to encode, seal and store an update: 2 s.
func (s Schedule) PublishMargin() time.Duration { return min(s.Period/8, 2*time.Second) }

// GetDiskLead returns what a slow disk adds to PublishMargin, which has 1 s for fsyncs. The payload, the header and its event
// are synced in turn, and each of the last two may first wait for an fsync of the event loop.
func GetDiskLead(fsyncTime time.Duration) time.Duration {
	return max(5*fsyncTime-time.Second, 0)
}

// MaxPublishLead bounds the time before the deadline at which a trainer is told to publish: 60 s.
func (s Schedule) MaxPublishLead() time.Duration { return s.Period / 2 }
