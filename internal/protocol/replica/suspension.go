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

// updateSuspensions tells the driver and dispersal whom a full node suspends. A round that stalls without a quorum releases
// all of them until its end, because one may be correct.
func (r *Replica) updateSuspensions() {
	round := r.round
	if round == nil {
		return
	}
	var suspended []genesis.Participant
	if round.gossip != nil && !round.hasReleasedPeers {
		suspended = r.roster.offenders.ListSuspended(round.Round, round.consensus.HasForks())
	}
	if len(suspended) > 0 && round.state > stateOpen && r.lacksQuorum() {
		suspended, round.hasReleasedPeers = nil, true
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

func (r *Replica) lacksQuorum() bool {
	quorum := r.round.Config.Quorum()
	count, _ := findBlockingStep(r.round.consensus.GetStatus(), quorum)
	return count < quorum && r.round.gossip.IsStalled(r.now) || r.isOverdue()
}
