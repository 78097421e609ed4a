package node

import (
	"math/bits"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/transport"
)

// minHandoverInterval is the least time that a node gives one roster to supply
// the last aggregate before a change.
const minHandoverInterval = 10 * time.Second

// identity is the role of the node's key in a configuration.
type identity struct {
	// participant is valid if the key is or has been in the roster.
	participant      genesis.Participant
	isMember, isFull bool
}

// updateRole applies the chain's configuration. Only the old roster is certain to hold
// the model of its last round. Until the new one certifies a round, a node that lacks that
// model alternates between the two, at doubling intervals so that any download can finish.
// A node that took part under the old roster starts with that one.
func (n *Node) updateRole() {
	config := n.head.Config
	if n.finalizedRound+2 <= config.FirstRound && n.head.CertifiedRound < config.FirstRound {
		previous := n.head.GetConfig(config.FirstRound - 1)
		_, wasMember := previous.FindParticipant(n.options.Key.Public())
		self, isMember := config.FindParticipant(n.options.Key.Public())
		turn := bits.Len64(uint64((n.now() - n.configChangeTime) / max(previous.Settings.Period(), minHandoverInterval)))
		usesPrevious := isMember && config.IsFull(self) && turn%2 == 1
		if wasMember && n.hasModel {
			usesPrevious = turn == 0 || isMember && turn%2 == 0
		}
		if usesPrevious {
			config = previous
		}
	}
	if n.appliedConfig != config {
		n.applyConfig(config)
	}
}

// getPeerConfig returns the roster by which the node dials and authenticates
// peers while config is that of its chain.
func (n *Node) getPeerConfig(config *genesis.Config) *genesis.Config {
	if bootstrap := n.options.Bootstrap; bootstrap != nil && bootstrap.FirstRound > config.FirstRound {
		return bootstrap
	}
	return config
}

// applyConfig moves the connections and the node's role to config.
func (n *Node) applyConfig(config *genesis.Config) {
	n.appliedConfig = config
	participant, isMember := config.FindParticipant(n.options.Key.Public())
	if !isMember {
		participant = n.identity.participant
	}
	n.identity = identity{participant: participant, isMember: isMember, isFull: isMember && config.IsFull(participant)}
	n.host.SetConfig(n.getPeerConfig(config))
	n.catchUp.SetRole(n.now(), config)
	if n.identity.isFull {
		n.mesh = gossip.NewMesh(config, participant)
	} else {
		n.mesh = nil
		n.host.SetNeighbors(transport.PurposeGossip, nil)
	}
	n.nextMaintenance = 0
	n.logger.Info("role", "first_round", config.FirstRound, "member", isMember, "participant", participant, "full", n.identity.isFull)
	// An added node downloads from the old roster without being in it.
	if n.wasMember = n.wasMember || isMember; n.wasMember {
		n.aggregation.SetPeerConfig(n.now(), config)
		n.dispersal.SetConfig(config, participant)
	}
	if address := n.options.AdvertisedAddress; isMember && address != "" {
		n.signAddress(address)
	}
}
