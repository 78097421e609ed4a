package node

import (
	"context"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/ledger"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/transport"
)

// Membership is the relation of a node's key to the roster.
type Membership string

// A key is Removed or Replaced from the decision on that changes it, since peers may disconnect before the node has
// that round's model.
const (
	Joining Membership = "joining"
	Member  Membership = "member"
	Removed Membership = "removed"
	// Replaced means that the lab remains a member, with another key.
	Replaced Membership = "replaced"
)

// GetMembership also returns the participant that the key is or was, which is nil while it is Joining.
func (n *Node) GetMembership() (Membership, *genesis.Participant) {
	head, key := n.chain.GetHead(), n.options.Key.Public()
	for config := head.Config; ; config = head.GetConfig(config.FirstRound - 1) {
		if participant, found := config.FindParticipant(key); found {
			latest := head.Config
			if head.Decision != nil {
				latest = head.GetRoundContext().Advance(*head.Decision).Config
			}
			if _, remains := latest.FindParticipant(key); remains {
				return Member, &participant
			}
			if latest.IsActive(participant) {
				return Replaced, &participant
			}
			return Removed, &participant
		}
		if config.FirstRound <= 1 {
			return Joining, nil
		}
	}
}

// ListAwaitedNodes returns the full nodes without which the round in progress cannot take its next step. It returns
// nil before the deadline, and on a light node, which sees only certificates.
func (n *Node) ListAwaitedNodes(ctx context.Context) ([]genesis.Participant, error) {
	return callOnLoop(ctx, n, func(l *loop) ([]genesis.Participant, error) {
		return l.replica.ListAwaitedNodes(), nil
	})
}

// ListDialFailures returns the peers that the node has recently failed to reach.
func (n *Node) ListDialFailures() []transport.DialFailure { return n.host.ListDialFailures() }

// ListOtherVersions returns the recent dialers of this network that run another protocol version.
func (n *Node) ListOtherVersions() []transport.PeerVersion { return n.host.ListOtherVersions() }

// ListRollbacks returns the rollbacks that have taken effect.
func (n *Node) ListRollbacks() ledger.Rollbacks {
	head := n.chain.GetHead()
	return ledger.ListRollbacks(head.Config, head.GetConfig)
}

// getBan returns the latest ban of participant that the decided rounds imply.
func (n *Node) getBan(participant genesis.Participant) certificate.Ban {
	head := n.chain.GetHead()
	if head.Decision != nil {
		return head.GetRoundContext().Advance(*head.Decision).Bans[participant]
	}
	return head.GetRoundContext().Bans[participant]
}

// GetFS returns the data directory.
func (n *Node) GetFS() store.FS { return n.options.FS }
