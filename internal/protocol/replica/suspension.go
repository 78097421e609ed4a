package replica

import (
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// recordOffences takes the output of the open round's gossip.
func (r *Replica) recordOffences(output *machine.Output) {
	for _, charge := range output.Charges {
		r.roster.offenders.AddCost(charge.Peer, charge.Cost)
	}
	for _, disconnect := range output.Disconnects {
		r.roster.offenders.MarkInvalid(disconnect.Peer)
	}
}

// updateSuspensions tells the driver and dispersal whom a full node suspends.
func (r *Replica) updateSuspensions() {
	round := r.round
	if round == nil {
		return
	}
	var suspended []genesis.Participant
	if round.gossip != nil {
		suspended = r.roster.offenders.ListSuspended(round.Round, round.consensus.HasForks())
	}
	if len(suspended) > 0 && round.state > stateOpen && r.needsSuspendedPeers() {
		suspended = nil
		r.roster.offenders.Release(round.Round, round.consensus.HasForks())
	}
	if !slices.Equal(suspended, round.suspended) {
		round.suspended = suspended
		r.updateTransfer(func(transfer transfer) { transfer.SetFlooders(r.now, suspended) })
	}
	if !slices.Equal(suspended, r.links.suspended) {
		r.links.suspended, r.ready.Suspended = suspended, &suspended
		r.logger.Warn("peers suspended after a flood or invalid gossip", "round", round.Round, "peers", suspended)
	}
}

// needsSuspendedPeers reports whether the round lacks a quorum, to which one of them may belong. Saturated CPUs also stall
// a round, so a peer that offends again after its release is needed only once the round is overdue.
func (r *Replica) needsSuspendedPeers() bool {
	quorum := r.round.Config.Quorum()
	count, _ := findBlockingStep(r.round.consensus.GetStatus(), quorum)
	return count < quorum && r.round.gossip.IsStalled(r.now) && !r.roster.offenders.HasReleased(r.round.Round) || r.isOverdue()
}
