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

// waitForBudget blocks for a result of chargePeer or chargeCall.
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
