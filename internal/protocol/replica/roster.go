package replica

import (
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

// roster is the configuration that the node's links and role follow. During a handover it can precede the chain's.
type roster struct {
	// Role.Self stays valid after the key has left the roster.
	catchup.Role
	hasBeenMember bool
	// handover is the last Ready.HandoverConfig, and pending the config that the decision of the open round gives, or nil.
	handover, pending *genesis.Config
	// mesh and offenders are valid only if the node is a full node.
	mesh      *gossip.Mesh
	offenders *resource.Offenders
}

func (r *Replica) updateRoster() {
	config := r.chooseRoster()
	isNewRoster, handover := config != r.roster.Config, r.chooseHandover(config)
	if isNewRoster {
		r.applyRoster(config)
	} else if handover == r.roster.handover {
		return
	}
	r.roster.handover = handover
	if r.ready.PeerConfig = catchup.SelectNewestConfig(config, r.options.Bootstrap); r.ready.PeerConfig == config {
		r.ready.HandoverConfig = handover
	}
	// A removed full node continues its backfill after a restart.
	mayDownload := r.roster.hasBeenMember || catchup.FindLastRoundAsFullNode(config, r.options.Key.Public(), r.storage.GetConfig) > 0
	if mayDownload && (isNewRoster || config != r.head.Config) {
		r.aggregation.SetPeerConfig(r.now, config, slices.Concat(r.head.Config.FullNodes, catchup.ListFormerFullNodes(config, r.storage)))
	}
}

// chooseRoster returns the chain's configuration, unless the node is still finishing the round that has changed it.
func (r *Replica) chooseRoster() *genesis.Config {
	if r.round != nil && !r.isRoundFinished() {
		return r.round.Config
	}
	return r.head.Config
}

// chooseHandover returns the roster on the other side of a change from config, or nil. A handover lasts from the decision
// of the change until the next one, for which a quorum of the new roster has held the model.
func (r *Replica) chooseHandover(config *genesis.Config) *genesis.Config {
	switch decision := r.head.Decision; {
	case config != r.head.Config:
		return r.head.Config
	case decision != nil && decision.Amendment != "":
		if pending := r.roster.pending; pending == nil || pending.Digest != decision.Statement.NextConfigDigest {
			r.roster.pending = decision.NextConfig(config)
		}
		return r.roster.pending
	case config.FirstRound > max(r.head.GetDecidedRound(), 1):
		return r.storage.GetConfig(config.FirstRound - 1)
	}
	return nil
}

func (r *Replica) applyRoster(config *genesis.Config) {
	role := catchup.FindRole(config, r.options.Key.Public())
	if !role.IsMember {
		role.Self = r.roster.Self
	}
	r.roster.Role, r.roster.mesh, r.nextMaintenance = role, nil, r.now
	r.logger.Info("role", "first_round", config.FirstRound, "member", role.IsMember, "participant", role.Self, "full", role.IsFull)

	if role.IsFull {
		r.roster.mesh = gossip.NewMesh(config, role.Self, r.options.Cache.GetTopology(config), r.timing)
		r.roster.offenders = resource.NewOffenders(config, r.roster.mesh.ListBaseNeighbors())
	} else {
		r.requestGossipNeighbors(nil)
	}
	r.catchUp.SetRole(r.now, config)
	r.relay.SetRole(r.now, role.IsFull)
	// A removed node downloads the model of its last round.
	if r.roster.hasBeenMember = r.roster.hasBeenMember || role.IsMember; r.roster.hasBeenMember {
		r.dispersal.SetConfig(config, r.options.Cache.GetFixedLayout(config), role.Self)
	}
}
