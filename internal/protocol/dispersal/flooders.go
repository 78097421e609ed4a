package dispersal

import (
	"errors"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

const (
	// minFloodCost uses up a peer's burst, and delays all its control messages by a further second.
	minFloodCost = 2 * resource.MaxCostPerSecond
	// maxFloodCost lets a peer remain a flooder for two rounds. On a slow link a flood takes most of a round to reach minFloodCost.
	maxFloodCost = 4 * minFloodCost
	// maxFlooderCount is half of the base neighbours for gossip.
	maxFlooderCount = 6
)

// floodCosts holds what the redundant gossip of each full node has cost. The driver reads from such a peer slowly, so that its
// announcements and endorsements arrive seconds late. The node neither relies on it as a holder nor waits for its update.
type floodCosts map[genesis.Participant]int

func (c floodCosts) countFlooders() (count int) {
	for _, cost := range c {
		if cost >= minFloodCost {
			count++
		}
	}
	return count
}

// decayFloodCosts runs at the end of the round.
func (r *Round) decayFloodCosts() {
	costs := r.machine.floodCosts
	for id := range costs {
		if costs[id] /= 2; costs[id] < minFloodCost || !r.isFull() || r.Consensus.HasForks() {
			delete(costs, id)
		}
	}
}

// AddFloodCost takes a machine.Charge for the redundant gossip of a full node.
func (r *Round) AddFloodCost(now time.Duration, id genesis.Participant, cost int) {
	wasFlooder := r.isFlooder(id)
	r.machine.floodCosts[id] = min(r.machine.floodCosts[id]+cost, maxFloodCost)
	if p := r.findPeer(id); p != nil && !wasFlooder && r.isFlooder(id) {
		r.downloads.cancelRequests(p)
		r.markFlooders()
		r.scheduleStep(now)
	}
}

// isFlooder is false for every peer if too many flood. The cause is then this node, which requests duplicates under overload.
// It is also false after a fork, because forkers can make a correct neighbour relay events that this node discards.
func (r *roundState) isFlooder(id genesis.Participant) bool {
	costs := r.machine.floodCosts
	if costs[id] < minFloodCost || !r.isFull() {
		return false
	}
	return costs.countFlooders() <= min(r.Config.FaultBound(), maxFlooderCount) && !r.Consensus.HasForks()
}

// markFlooders makes them the last choice as sources and as receivers of first copies.
func (r *Round) markFlooders() {
	for _, p := range r.fullPeers {
		if r.isFlooder(p.id) {
			p.asHolder.hasFailed, p.hasEverFailed = true, true
		}
	}
}

// disconnectFlooders discards what they have queued for a decided round. It would otherwise delay their messages of the next round.
func (r *Round) disconnectFlooders() {
	for _, p := range r.fullPeers {
		if r.isFlooder(p.id) {
			r.ready.Disconnect(p.id, errors.New("it floods the link with redundant gossip"))
		}
	}
}
