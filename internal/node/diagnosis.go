package node

import (
	"context"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/ledger"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/signing"
)

// Membership is the relation of a node's key to the roster.
type Membership string

// The key of a light node is Removed or Replaced from the decision on that changes it. That of a full node stays a Member
// until the model of that round is certified, which needs its signature.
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
			if head.Decision != nil && !config.IsFull(participant) {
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

// MayBeCatchingUp reports whether a removal in the node's history may precede a vote that has added the key again. That is
// excluded if the node was current in the round of its last decision or the one before. Otherwise it takes CallTimeout without a
// new decision, and isKeyRefused, which says that the full nodes refuse the key, or their confirmation during a handover, or the end of the run.
func (n *Node) MayBeCatchingUp(isKeyRefused bool) bool {
	s, head, now := n.snapshot.Load(), n.chain.GetHead(), n.now()
	if s.lastCurrentRound > 0 && head.GetDecidedRound() <= s.lastCurrentRound+1 {
		return false
	}
	if !isKeyRefused && !s.IsRemovalConfirmed && head.Config.Settings.State != genesis.Ended {
		return true
	}
	return s.GetStatus(now).DecidedRound < head.GetDecidedRound() || now-s.decidedAt < timing.Defaults.CallTimeout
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
func (n *Node) ListRollbacks() (ledger.Rollbacks, error) {
	config := n.chain.GetHead().Config // The history must not be older.
	return n.GetLedgerHistory().ListRollbacks(1, config)
}

// GetLedgerHistory returns the rounds that are certified now.
func (n *Node) GetLedgerHistory() ledger.History {
	head := n.chain.GetHead()
	return ledger.History{GetConfig: head.GetConfig, GetModelHash: func(round uint64) (signing.Hash, error) {
		if round > head.CertifiedRound {
			return signing.Hash{}, nil
		}
		statement, err := modelstore.History{Chain: n.chain}.GetModel(round)
		return statement.ModelHash, err
	}}
}

// GetPeerConfig returns the roster by which the node dials. It has the participants of ListDialFailures.
func (n *Node) GetPeerConfig() *genesis.Config {
	return catchup.SelectNewestConfig(n.GetConfig(), n.options.Bootstrap)
}

// FindLastRunningRound returns the last round, up to the decided one given, in which the run was not paused, or 0.
func (n *Node) FindLastRunningRound(round uint64) uint64 {
	head := n.chain.GetHead()
	for round > 0 && head.GetConfig(round).Settings.State != genesis.Running {
		round = head.GetConfig(round).FirstRound - 1
	}
	return round
}

// FindParticipant returns the number that the node's key has in config, or else that of GetMembership, since a lab keeps
// its number when its key is replaced.
func (n *Node) FindParticipant(config *genesis.Config) *genesis.Participant {
	if participant, found := config.FindParticipant(n.options.Key.Public()); found {
		return &participant
	}
	_, participant := n.GetMembership()
	return participant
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
