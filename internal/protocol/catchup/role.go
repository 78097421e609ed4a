package catchup

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/signing"
)

// maxSampleSize bounds the replies that a query needs if every node of the network may run it at the same time.
const maxSampleSize = 12

// Role is the position of a key in a configuration.
type Role struct {
	Config *genesis.Config
	// Self is valid if IsMember.
	Self             genesis.Participant
	IsMember, IsFull bool
}

// FindRole returns the role of key in config.
func FindRole(config *genesis.Config, key signing.PublicKey) Role {
	self, isMember := config.FindParticipant(key)
	return Role{Config: config, Self: self, IsMember: isMember, IsFull: isMember && config.IsFull(self)}
}

// GetQuorumSize returns the number of other full nodes that form a quorum with this node.
func (r Role) GetQuorumSize() int {
	if r.IsFull {
		return r.Config.Quorum() - 1
	}
	return r.Config.Quorum()
}

// GetSampleSize returns the size of a sample of other full nodes. It is a quorum among up to 17 full nodes.
func (r Role) GetSampleSize() int { return min(r.GetQuorumSize(), maxSampleSize) }

// ShufflePeers returns the other full nodes in a random order.
func (r Role) ShufflePeers(random *rand.Rand) *fetch.Rotation {
	return r.shuffleOthers(r.Config.FullNodes, random)
}

func (r Role) shuffleOthers(peers []genesis.Participant, random *rand.Rand) *fetch.Rotation {
	isSelf := func(peer genesis.Participant) bool { return r.IsMember && peer == r.Self }
	return fetch.NewRotation(slices.DeleteFunc(slices.Clone(peers), isSelf), random)
}

// OrderPeers returns the other full nodes in an order that all processes of the lab share. Their samples then
// overlap, and consecutive queries reuse connections.
func (r Role) OrderPeers() *fetch.Rotation {
	seed := signing.NewMessage("query-order", r.Config.NetworkID).Uint32(uint32(r.Self)).Digest()
	return r.ShufflePeers(rand.New(rand.NewChaCha8(seed)))
}

// SelectNewestConfig returns bootstrap, which may be nil, if it is later than config, and otherwise config.
func SelectNewestConfig(config, bootstrap *genesis.Config) *genesis.Config {
	if bootstrap != nil && bootstrap.FirstRound > config.FirstRound {
		return bootstrap
	}
	return config
}

// FindLastRoundAsFullNode returns the last round in which key was that of a full node that a vote up to config has removed
// or demoted, or 0. getConfig returns the config of an earlier round.
func FindLastRoundAsFullNode(config *genesis.Config, key signing.PublicKey, getConfig func(round uint64) *genesis.Config) uint64 {
	for earlier := config; earlier.FirstRound > 1; {
		lastRound := earlier.FirstRound - 1
		earlier = getConfig(lastRound)
		if role := FindRole(earlier, key); role.IsFull && !config.IsFull(role.Self) {
			return lastRound
		}
	}
	return 0
}

// ListFormerFullNodes returns the full nodes of all earlier configs that are not full nodes of config. No node knows
// when the others have fetched their files, so a later change does not drop them.
func ListFormerFullNodes(config *genesis.Config, store Store) []genesis.Participant {
	former := map[genesis.Participant]bool{}
	for earlier := config; earlier.FirstRound > 1; {
		earlier = store.GetConfig(earlier.FirstRound - 1)
		for _, participant := range earlier.FullNodes {
			if !config.IsFull(participant) {
				former[participant] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(former))
}
