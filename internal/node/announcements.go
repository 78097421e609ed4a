package node

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/chain"
	"github.com/jinhollow/jinhollow/internal/node/laterrosters"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
)

const (
	// announcementRounds is how long after a change the full nodes try to reach a removed one, which has usually shut down.
	announcementRounds = 720
	// announcementInterval is the mean time between two attempts of any full nodes, once their backoff has ended.
	announcementInterval = 15 * time.Second
)

// receiveAnnouncements lets a removed node learn the later rosters.
func (n *Node) receiveAnnouncements() {
	receiver := &laterrosters.Receiver{FS: n.options.FS, GetChainConfig: n.GetConfig, SetConfig: n.host.SetAnnouncedConfig}
	if err := receiver.Load(); err != nil {
		n.logger.Warn("read the later rosters", "error", err)
	}
	n.host.HandleAnnouncements(receiver.Receive)
}

// announceRosters tells the removed full nodes of each config in which this node is a full node.
func (n *Node) announceRosters() {
	for n.ctx.Err() == nil {
		first := n.chain.GetHead()
		ctx, cancel := context.WithCancel(n.ctx)
		if catchup.FindRole(first.Config, n.options.Key.Public()).IsFull {
			for _, participant := range listUninformedNodes(first) {
				n.goroutines.Go(func() { n.announceRoster(ctx, first.Config, participant) })
			}
		}
		for head := first; head.Config == first.Config && n.ctx.Err() == nil; head = n.chain.GetHead() {
			if head.CertifiedRound >= head.Config.FirstRound+announcementRounds {
				cancel()
			}
			select {
			case <-head.Superseded():
			case <-n.ctx.Done():
			}
		}
		cancel()
	}
}

// listUninformedNodes returns the removed nodes that were once full nodes, if a member has got its key after their removal.
func listUninformedNodes(head *chain.Head) (participants []genesis.Participant) {
	isUninformed, hasNewKey := map[genesis.Participant]bool{}, false
	for later := head.Config; later.FirstRound > 1; {
		earlier := head.GetConfig(later.FirstRound - 1)
		for index, member := range earlier.Members {
			participant := genesis.Participant(index)
			if !member.Removed && later.Members[index].Removed && hasNewKey {
				isUninformed[participant] = true
			}
			if member.Full && isUninformed[participant] && !slices.Contains(participants, participant) {
				participants = append(participants, participant)
			}
		}
		hasNewKey = hasNewKey || slices.ContainsFunc(later.Members, func(member genesis.Member) bool {
			_, isKnown := earlier.FindParticipant(member.PublicKey)
			return !member.Removed && !isKnown
		})
		later = earlier
	}
	return participants
}

func (n *Node) announceRoster(ctx context.Context, config *genesis.Config, participant genesis.Participant) {
	retry := fetch.Backoff{Min: time.Second, Max: time.Duration(len(config.FullNodes)) * announcementInterval}
	transitions := n.chain.GetArchive().ListTransitions(config.FirstRound)
	for ctx.Err() == nil {
		err := n.host.Announce(ctx, participant, config.Members[participant], func(stream io.ReadWriter) error { return laterrosters.Send(stream, transitions) })
		if err == nil {
			return
		}
		n.logger.Debug("announce the roster to a removed node", "peer", participant, "error", truncateError(err))
		delay := retry.DoubleDelay()
		parallel.Sleep(ctx, delay/2+rand.N(delay))
	}
}
