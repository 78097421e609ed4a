package replica

import (
	"slices"

	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// A full node exchanges no gossip with the peers in round.suspended. Their links stay, because closing one only causes another handshake.

// recordOffences takes the output of the open round's gossip, and tells dispersal whom the driver reads slowly.
func (r *Replica) recordOffences(output *machine.Output) {
	round, offenders := r.round, r.roster.offenders
	for _, charge := range output.Charges {
		offenders.AddCost(charge.Peer, charge.Cost)
	}
	for _, disconnect := range output.Disconnects {
		offenders.MarkInvalid(disconnect.Peer)
	}
	if flooders := append(offenders.ListCurrent(round.consensus.HasForks()), round.suspended...); !slices.Equal(flooders, round.flooders) {
		round.flooders = flooders
		r.updateTransfer(func(transfer transfer) { transfer.SetFlooders(r.now, flooders) })
	}
}

// suspendOffenders runs when the open round of a full node finishes.
func (r *Replica) suspendOffenders() {
	if peers := r.roster.offenders.EndRound(r.round.Round, r.round.consensus.HasForks()); len(peers) > 0 {
		r.logger.Warn("gossip suspended after a flood or invalid input", "round", r.round.Round, "peers", peers)
	}
}

// releaseSuspendedPeers resumes their gossip for the rest of a round that lacks a quorum, because one of them may be correct.
func (r *Replica) releaseSuspendedPeers() {
	round := r.round
	if round == nil || len(round.suspended) == 0 || round.state == stateOpen {
		return
	}
	quorum := round.Config.Quorum()
	if count, _ := findBlockingStep(round.consensus.GetStatus(), quorum); count < quorum && round.gossip.IsStalled(r.now) || r.isOverdue() {
		for _, peer := range machine.Take(&round.suspended) {
			if neighbor := r.links.findNeighbor(peer); neighbor != nil {
				r.addGossipPeer(neighbor)
			}
		}
	}
}

func (r *Replica) addGossipPeer(added *neighbor) {
	if round := r.round; round != nil && round.gossip != nil && added.purpose == machine.PurposeGossip && !slices.Contains(round.suspended, added.id) {
		round.gossip.AddPeer(r.now, added.id)
	}
}
