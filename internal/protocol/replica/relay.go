package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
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
		r.relay.ExpectChanges(r.now)
	}
}

// submitApprovedChange gives the open round the approved proposal with the lowest rank, which the vote also prefers.
func (r *Replica) submitApprovedChange() {
	round := r.round
	if round == nil || round.consensus == nil || round.state >= stateDecided || round.hasSubmittedChange || round.Config != r.head.Config {
		return
	}
	quorum := round.Config.Quorum()
	approved := map[string]certificate.Change{}
	for _, change := range r.storage.ListChanges() {
		if len(change.Approvals.Signatures) >= quorum {
			approved[change.Rank(round.Config)] = change
		}
	}
	if len(approved) > 0 {
		change := approved[slices.Min(slices.Collect(maps.Keys(approved)))]
		round.hasSubmittedChange, change.Approvals.Signatures = true, change.Approvals.Signatures[:quorum]
		r.logIgnoredInput("change", round.consensus.AddChange(r.now, change))
	}
}

// GetDirectoryState is that of the signer.
func (r *Replica) GetDirectoryState(earlierLosses []signer.Loss) signer.DirectoryState {
	return r.signer.GetDirectoryState(earlierLosses)
}

// ListLosses is that of the signer.
func (r *Replica) ListLosses() []signer.Loss { return r.signer.ListLosses() }

// RenewSession is that of the signer.
func (r *Replica) RenewSession(now time.Duration) { r.signer.RenewSession(now) }

// IsSessionRegistered is that of the signer.
func (r *Replica) IsSessionRegistered() bool { return r.signer.IsSessionRegistered() }
