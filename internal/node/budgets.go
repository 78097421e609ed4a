package node

import (
	"context"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

// sharedBudgets guards the resource.Budgets that the event loop and the connections' goroutines use.
type sharedBudgets struct {
	sync.Mutex
	resource.Budgets
}

// chargePeer counts work for peer, and returns the time until its next message may be processed.
func (n *Node) chargePeer(peer genesis.Participant, cost int) time.Duration {
	n.budgets.Lock()
	defer n.budgets.Unlock()
	return n.budgets.Charge(n.now(), peer, cost)
}

// chargeCall is chargePeer for the calls of peer.
func (n *Node) chargeCall(peer genesis.Participant, cost int) time.Duration {
	n.budgets.Lock()
	defer n.budgets.Unlock()
	return n.budgets.ChargeCall(n.now(), peer, cost)
}

// chargePayload is chargePeer for the payload channel of peer.
func (n *Node) chargePayload(peer genesis.Participant, usefulBytes, uselessBytes int) time.Duration {
	n.budgets.Lock()
	defer n.budgets.Unlock()
	return n.budgets.ChargePayload(n.now(), peer, usefulBytes, uselessBytes)
}

// admitInput blocks until an input of peer may be processed, or until ctx ends. charge is chargePeer or chargeCall. cost is
// charged only once the earlier debt is repaid, so that cancelled calls and closed connections accumulate none.
func admitInput(ctx context.Context, charge func(genesis.Participant, int) time.Duration, peer genesis.Participant, cost int) error {
	for delay := charge(peer, 0); delay > 0; delay = charge(peer, 0) {
		if err := waitForBudget(ctx, delay); err != nil {
			return err
		}
	}
	return waitForBudget(ctx, charge(peer, cost))
}

// waitForBudget blocks for the result of a charge.
func waitForBudget(ctx context.Context, delay time.Duration) error {
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
