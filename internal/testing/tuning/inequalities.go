// Package tuning states which timing.Parameters are valid, and draws valid ones for simulator seeds.
package tuning

import (
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// inequality states that shorter is less than longer.
type inequality struct {
	name            string
	shorter, longer time.Duration
}

// CheckSchedule returns an error for the first inequality that s breaks.
func CheckSchedule(s timing.Schedule) error {
	for _, entry := range listInequalities(s) {
		if entry.shorter >= entry.longer {
			return fmt.Errorf("%s: %v is not less than %v", entry.name, entry.shorter, entry.longer)
		}
	}
	return nil
}

// listInequalities returns those on which the state machines rely.
func listInequalities(s timing.Schedule) []inequality {
	lateGrace := timing.GraceStepCount * s.MinGraceStep()
	closing := s.HeaderSpread() + s.Dissemination()
	return []inequality{
		// The round
		{"grace period and vote", s.Grace() + timing.VotingBound, timing.FinalityBound},
		{"a full grace period is no stall", s.Grace() + 3*s.Dissemination(), s.OverdueDelay()},
		{"scaled durations are positive", 0, s.Scale(time.Millisecond)},
		{"scaling preserves the order", s.Scale(timing.MaxGrace - time.Millisecond), s.Grace()},
		// Consensus
		{"closing, keys, endorsements and one repair", closing + s.Dissemination() + s.Feedback() + s.EventGap(), s.Grace()},
		{"a late closing leaves time for keys and verdicts", s.Dissemination() + 2*s.Feedback(), lateGrace},
		{"a late closing keeps the finality bound", s.Dissemination() + lateGrace + timing.VotingBound, timing.FinalityBound},
		{"a pending header can be endorsed", s.PendingHeaderWait() + s.Feedback(), lateGrace},
		{"a pending header can arrive", s.Dissemination(), s.PendingHeaderWait()},
		{"a complete batch leaves early", s.EventGap(), s.VerdictBatch()},
		{"the deadline event precedes the earliest next deadline", s.HeaderSpread(), s.Period / 2},
		{"stopped leaders cost a constant", s.EstimateDelay(0, s.FullNodeCount/3), 4 * s.Dissemination()},
		{"timeouts grow", s.WaveTimeout(0), s.WaveTimeout(1)},
		// Gossip
		{"five hops fit into a dissemination", 5 * s.GossipTick(), s.Dissemination()},
		{"announcements are batched", s.GossipTick(), s.AnnounceInterval()},
		{"every announcer is known at a repair", s.AnnounceInterval(), s.RepairTimeout()},
		{"a witness waits for one repair", s.RepairTimeout(), s.WaveTimeout(0)},
		{"a stalled node finds neighbours during the vote", s.IdleTimeout + 4*s.PollInterval, timing.VotingBound},
		{"a stall speeds up the rotation", s.PollInterval, s.GossipRotation()},
		{"an eclipsed node meets another within the finality bound", s.GossipRotation(), timing.FinalityBound - timing.VotingBound},
		{"a pending event outlives three fetches", s.SlowCallAge + 3*s.MaxFetchRetry, s.PendingTimeout},
		// Dispersal
		{"a request leaves the queue before it is late", s.RequestQueueTime, s.SlowCallAge},
		{"timeouts have a resolution of several polls", 4 * s.TransferPoll(), s.ChunkTimeout()},
		{"a batch does not time out", 2 * s.BatchDelay, s.ChunkTimeout()},
		{"another neighbour is asked before the update stalls", s.ChunkTimeout() + s.Dissemination(), s.StragglerTimeout()},
		{"later holders fetch before the update stalls", s.HolderTimeout() + s.TransferPoll(), s.StragglerTimeout()},
		{"keys arrive before the last verdicts are due", s.HeaderSpread() + 2*s.Dissemination(), s.Grace() - s.Feedback() - s.Scale(2*time.Second)},
		{"a trainer has time to train", s.PublishMargin(), s.MaxPublishLead()},
		// Aggregation
		{"results are announced before their attestations arrive", s.BatchDelay, s.Dissemination()},
		{"a window shrinks before a request is overdue", s.MaxRoundTrip, s.RequestTimeout},
		{"a retrieval repeats its requests", 5 * s.PollInterval, s.CallTimeout},
		{"a retrieval outlasts silent peers", s.MaxExtraCallLifetime, s.CallTimeout},
		{"a call outlasts a retrieval", s.CallTimeout, s.BlobCallTimeout},
		// Catch-up and the signer
		{"a slow call is replaced before it fails", s.SlowCallAge, s.CallTimeout},
		{"a prompt sample is recent on arrival", s.SlowCallAge, s.MaxSampleAge},
		{"an uplink that answers is not taken for frozen", s.PollInterval + s.MaintenanceInterval, s.IdleTimeout},
		{"a confirmation outlasts one failed call", s.CallTimeout + s.PollInterval, timing.ConfirmationTimeout},
		{"dead uplinks are replaced before the node counts as isolated", s.IdleTimeout + s.MaintenanceInterval, s.FallbackTimeout},
		{"a key proof is polled within the key check", s.RequestTimeout + s.PollInterval, s.KeyCheckTimeout},
		{"a header is read back within its round", s.HeaderReadBack(), s.Period / 2},
		{"the threshold of a suspension is within one round", s.SuspensionThreshold(), s.Period},
		{"a round with a full grace period leaves a node current", s.Period + s.Grace() + 3*s.Dissemination(), s.CertificateTimeout()},
		{"a quorum's events arrive before standby ends", 2 * s.Dissemination(), s.StandbyTimeout()},
		{"standby ends within the finality bound", s.StandbyTimeout() + timing.VotingBound, timing.FinalityBound},
	}
}
