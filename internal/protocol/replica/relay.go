package replica

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

func (r *Replica) advanceRelay() {
	ready := machine.Advance(r.relay, r.now)
	r.addOutput(&ready.Output)
	if ready.DiskFailure != nil {
		r.HandleDiskFailure(ready.DiskFailure)
	}
	for _, change := range ready.Changes {
		r.logger.Info("proposal", "digest", change.Digest(r.head.Config.NetworkID).Short(),
			"approvals", len(change.Approvals.Signatures), "quorum", r.head.Config.Quorum())
	}
	if len(ready.Changes) > 0 {
		r.submitApprovedChange()
	}
}

// SaveRecords makes the proposals and address records that the Storage was given durable, and starts to spread them.
func (r *Replica) SaveRecords(now time.Duration) error { return r.relay.Save(now) }

// isBehindConfig reports whether a neighbour claims a round before the chain's configuration.
func (r *Replica) isBehindConfig(peer genesis.Participant) bool {
	round, hasClaim := r.catchUp.GetCertifiedRound(peer)
	return hasClaim && round+1 < r.head.Config.FirstRound
}

func (r *Replica) handleRelayedRecords(input *catchup.Input, wasBehindConfig bool) {
	if input.HasChanges {
		r.relay.ExpectChanges(r.now)
	}
	if wasBehindConfig && !r.isBehindConfig(input.Peer) {
		r.relay.Resend(input.Peer, r.head.Config)
	}
}

// submitApprovedChange gives the open round the approved proposal with the lowest digest, which the vote also prefers.
func (r *Replica) submitApprovedChange() {
	round := r.round
	if round == nil || round.consensus == nil || round.state >= stateDecided || round.hasSubmittedChange {
		return
	}
	for _, change := range r.storage.ListChanges() {
		if quorum := round.Config.Quorum(); len(change.Approvals.Signatures) >= quorum && round.Config == r.head.Config {
			round.hasSubmittedChange, change.Approvals.Signatures = true, change.Approvals.Signatures[:quorum]
			r.logIgnoredInput("change", round.consensus.AddChange(r.now, change))
			return
		}
	}
}
