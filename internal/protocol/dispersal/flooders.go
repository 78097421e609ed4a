package dispersal

import (
	"errors"
	"maps"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

const (
	// minFloodCost uses up a peer's burst, and delays all its control messages by a further second.
	minFloodCost = 2 * resource.MaxCostPerSecond
	// maxFloodCost lets a peer remain a flooder for two rounds. On a slow link a flood takes most of a round to reach minFloodCost.
	maxFloodCost = 4 * minFloodCost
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

// decay runs once per round.
func (c floodCosts) decay() {
	for id := range c {
		c[id] /= 2
	}
	maps.DeleteFunc(c, func(_ genesis.Participant, cost int) bool { return cost < minFloodCost })
}

// AddFloodCost takes a machine.Charge for the redundant gossip of a full node.
func (r *Round) AddFloodCost(now time.Duration, id genesis.Participant, cost int) {
	wasFlooder := r.isFlooder(id)
	r.machine.floodCosts[id] = min(r.machine.floodCosts[id]+cost, maxFloodCost)
	if p := r.findPeer(id); p != nil && !wasFlooder && r.isFlooder(id) {
		r.cancelRequests(p)
		r.markFlooders()
		r.scheduleStep(now)
	}
}

// isFlooder is false for every peer if more than f flood. The cause is then this node, which requests duplicates under overload.
func (r *Round) isFlooder(id genesis.Participant) bool {
	return r.machine.floodCosts[id] >= minFloodCost && r.machine.floodCosts.countFlooders() <= r.Config.FaultBound()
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
