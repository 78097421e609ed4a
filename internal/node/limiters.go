package node

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/jinhollow/jinhollow/genesis"
)

// Limits on what one peer can make a node do outside gossip and the data plane.
const (
	// peerBytesPerSecond bounds a peer's requests and the work that they cause (catchup.Input.Cost).
	// Each request counts as at least minRequestCost bytes, which allows 1,024 a second.
	peerBytesPerSecond = 8 << 20
	minRequestCost     = 8 << 10
	// invalidInputCost allows one invalid certificate a second, also across reconnections.
	invalidInputCost = peerBytesPerSecond
)

// peerLimiters enforces peerBytesPerSecond. It is safe for concurrent use.
type peerLimiters struct {
	limiters sync.Map // genesis.Participant to *rate.Limiter
}

func (l *peerLimiters) getLimiter(id genesis.Participant) *rate.Limiter {
	limiter, found := l.limiters.Load(id)
	if !found {
		limiter, _ = l.limiters.LoadOrStore(id, rate.NewLimiter(peerBytesPerSecond, peerBytesPerSecond))
	}
	return limiter.(*rate.Limiter)
}

// wait blocks until id may send a request of byteCount bytes.
func (l *peerLimiters) wait(ctx context.Context, id genesis.Participant, byteCount int) error {
	return l.getLimiter(id).WaitN(ctx, min(max(byteCount, minRequestCost), peerBytesPerSecond))
}

// charge counts work that is done, which delays id's next request.
func (l *peerLimiters) charge(id genesis.Participant, byteCount int) {
	for ; byteCount > 0; byteCount -= peerBytesPerSecond {
		l.getLimiter(id).ReserveN(time.Now(), min(byteCount, peerBytesPerSecond))
	}
}
