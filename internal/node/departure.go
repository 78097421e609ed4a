package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// SendDeparture sends the lab's departure notice of the round in progress to a sample of the full nodes, and returns that
// round once they have answered. If an honest one takes it before its cut, the lab is inactive from the next round.
func (n *Node) SendDeparture(ctx context.Context) (uint64, error) {
	if err := n.CheckCurrent(); err != nil {
		return 0, err
	}
	round := n.GetRoundContext()
	config := round.Config
	role := catchup.FindRole(config, n.options.Key.Public())
	if !role.IsMember || config.Weight(role.Self) == 0 || config.NeedsUpgrade() || config.Settings.State == genesis.Ended {
		return 0, fmt.Errorf("%w: only a member with weight leaves, in a run of protocol version %d that has not ended", ErrInvalidChange, genesis.ProtocolVersion)
	}
	notice := certificate.NewDeparture(role.Self, round.Round).Sign(config.NetworkID, n.options.Key)
	request := nodepb.Encode(&nodepb.SignerRequest{Kind: &nodepb.SignerRequest_Registration{Registration: notice.Append(nil)}})
	peers := slices.DeleteFunc(slices.Clone(config.FullNodes), func(peer genesis.Participant) bool { return peer == role.Self })
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })

	ctx, cancel := context.WithTimeout(ctx, timing.Defaults.CallTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var isTaken atomic.Bool
	for _, peer := range peers[:min(role.GetSampleSize(), len(peers))] {
		calls.Go(func() {
			var reply nodepb.SignerReply
			if response, err := n.host.Call(ctx, peer, machine.ChannelSigner, request); err == nil && nodepb.Decode(response, &reply) == nil && reply.Registration != nil {
				isTaken.Store(true)
			}
		})
	}
	if calls.Wait(); !isTaken.Load() {
		return 0, fmt.Errorf("%w: no full node has taken the notice for round %d", ErrNotCurrent, round.Round)
	}
	return round.Round, nil
}
