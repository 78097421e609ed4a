package node

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
)

// invalidInputCost allows one invalid certificate a second, also across reconnections.
const invalidInputCost = replica.MaxCostPerSecond

// peerLimiters enforces replica.MaxCostPerSecond. It is safe for concurrent use.
type peerLimiters struct {
	limiters sync.Map // genesis.Participant to *rate.Limiter
}

func (l *peerLimiters) getLimiter(id genesis.Participant) *rate.Limiter {
	limiter, found := l.limiters.Load(id)
	if !found {
		limiter, _ = l.limiters.LoadOrStore(id, rate.NewLimiter(replica.MaxCostPerSecond, replica.MaxCostPerSecond))
	}
	return limiter.(*rate.Limiter)
}

// wait blocks until id may send a request of the given cost.
func (l *peerLimiters) wait(ctx context.Context, id genesis.Participant, cost int) error {
	return l.getLimiter(id).WaitN(ctx, min(cost, replica.MaxCostPerSecond))
}

// charge counts work that is done, which delays id's next request.
func (l *peerLimiters) charge(id genesis.Participant, cost int) {
	for ; cost > 0; cost -= replica.MaxCostPerSecond {
		l.getLimiter(id).ReserveN(time.Now(), min(cost, replica.MaxCostPerSecond))
	}
}
