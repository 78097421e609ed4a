package replica

import (
	"math/bits"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
)

// roster is the configuration that the node's links and role follow. During a handover it can precede the chain's.
type roster struct {
	// Role.Self stays valid after the key has left the roster.
	catchup.Role
	hasBeenMember bool
	// changedAt is when the chain's configuration last changed.
	changedAt time.Duration
	// mesh is nil unless the node is a full node.
	mesh *gossip.Mesh
}

func (r *Replica) updateRoster() {
	if config := r.chooseRoster(); config != r.roster.Config {
		r.applyRoster(config)
	}
}

// chooseRoster returns the chain's configuration, or during a handover the previous one. Only the old roster is certain
// to hold the model of its last round. Until the new one certifies a round, a node that lacks that model alternates
// between the two, in turns of doubling length so that any download can finish.
//
//	The node                                  Even turns  Odd turns
//	took part under the old roster, and stays old         new
//	took part under it, and is removed        old, once   new
//	is otherwise a new full node              new         old
//	is otherwise a new light node             new         new
func (r *Replica) chooseRoster() *genesis.Config {
	current := r.head.Config
	isHandover := r.getFinalizedRound()+1 < current.FirstRound && r.head.CertifiedRound < current.FirstRound
	if !isHandover {
		return current
	}
	previous, key := r.storage.GetConfig(current.FirstRound-1), r.options.Key.Public()
	oldRole, newRole := catchup.FindRole(previous, key), catchup.FindRole(current, key)
	turn := bits.Len64(uint64((r.now - r.roster.changedAt) / r.timing.GetSchedule(previous).FirstHandoverTurn()))
	usesPrevious := newRole.IsFull && turn%2 == 1
	if oldRole.IsMember && r.model != nil {
		usesPrevious = turn == 0 || (newRole.IsMember && turn%2 == 0)
	}
	if usesPrevious {
		return previous
	}
	return current
}

func (r *Replica) applyRoster(config *genesis.Config) {
	role := catchup.FindRole(config, r.options.Key.Public())
	if !role.IsMember {
		role.Self = r.roster.Self
	}
	r.roster.Role, r.roster.mesh, r.nextMaintenance = role, nil, r.now
	r.logger.Info("role", "first_round", config.FirstRound, "member", role.IsMember, "participant", role.Self, "full", role.IsFull)

	r.ready.PeerConfig = config
	if bootstrap := r.options.Bootstrap; bootstrap != nil && bootstrap.FirstRound > config.FirstRound {
		r.ready.PeerConfig = bootstrap
	}
	if role.IsFull {
		r.roster.mesh = gossip.NewMesh(config, role.Self, r.options.Cache.GetTopology(config), r.timing)
	} else {
		r.requestGossipNeighbors(nil)
	}
	r.catchUp.SetRole(r.now, config)
	r.relay.SetRole(r.now, role.IsFull)
	// An added node downloads from the old roster without being in it.
	if r.roster.hasBeenMember = r.roster.hasBeenMember || role.IsMember; r.roster.hasBeenMember {
		r.dispersal.SetConfig(config, r.options.Cache.GetFixedLayout(config), role.Self)
		r.aggregation.SetPeerConfig(r.now, config)
	}
}
