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

// chargePeer counts work for peer, and returns the time until its next input may be processed.
func (n *Node) chargePeer(peer genesis.Participant, cost int) time.Duration {
	n.budgets.Lock()
	defer n.budgets.Unlock()
	return n.budgets.Charge(n.now(), peer, cost)
}

// waitForBudget charges cost to peer, and blocks until its input may be processed.
func (n *Node) waitForBudget(ctx context.Context, peer genesis.Participant, cost int) error {
	if delay := n.chargePeer(peer, cost); delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
