package gossip

import (
	"errors"
	"math"
	"slices"
	"time"
)

// Limits on the work for one neighbour in one round. A new link does not renew them.
const (
	// MaxSendBytesPerSecond bounds the items and fetch replies that are sent to it. The burst is one second's worth.
	MaxSendBytesPerSecond = 4 << 20
	// MaxResendBytesPerSecond bounds what it is sent beyond each item twice, whatever it requests.
	MaxResendBytesPerSecond = 256 << 10
	// MaxUselessBytesPerSecond and UselessBurstBytes bound the cost of its input that yields no new item,
	// beyond each item twice. An overloaded node requests that many duplicates from honest neighbours.
	MaxUselessBytesPerSecond = 256 << 10
	UselessBurstBytes        = 8 << 20
	// MaxBacklogBytes bounds its unverified events that count as new, because they claim to continue a chain.
	MaxBacklogBytes = 32 << 20
)

// The cost of input is its length, plus these amounts for work that does not depend on the length.
const (
	messageCost  = 128
	greetingCost = 64 << 10
	// droppedEventFactor multiplies the length of an event that was verified and never admitted.
	droppedEventFactor = 8
)

var (
	errOverBudget = errors.New("its input exceeds the budget for duplicates and other messages without a new item")
	errRefused    = errors.New("it is refused after invalid or excessive input")
)

// bucket is a token bucket that may go into debt. The zero value is full.
type bucket struct {
	spent      int
	refilledAt time.Duration
}

// getBalance returns the available tokens, which is negative in debt.
func (b *bucket) getBalance(now time.Duration, ratePerSecond, burst int) int {
	if refill := int((now - b.refilledAt).Seconds() * float64(ratePerSecond)); refill > 0 {
		b.spent, b.refilledAt = max(0, b.spent-refill), now
	}
	return burst - b.spent
}

// account holds the budgets of one other full node.
type account struct {
	sent, resent, useless bucket
	// creditedBytes and excusedBytes are the parts of Round.itemBytes for which resent and useless were refilled.
	creditedBytes, excusedBytes int
	refusedUntil                time.Duration
	// isLinkRefused says that the current link, if any, is not in Round.peers and should be closed.
	isLinkRefused bool
}

// getSendBudget returns the number of bytes that p may be sent now.
func (r *Round) getSendBudget(p *peer) int {
	a := p.account
	a.resent.spent = max(0, a.resent.spent-(r.itemBytes-a.creditedBytes))
	a.creditedBytes = r.itemBytes
	return min(
		a.sent.getBalance(r.now, MaxSendBytesPerSecond, MaxSendBytesPerSecond),
		a.resent.getBalance(r.now, MaxResendBytesPerSecond, MaxSendBytesPerSecond+r.itemBytes),
	)
}

// chargeInput adds cost, which is negative for a refund, to creator's useless input. It reports whether that is within the budget.
func (r *Round) chargeInput(creator, cost int) bool {
	a := r.accounts[creator]
	a.useless.spent = max(0, a.useless.spent-(r.itemBytes-a.excusedBytes))
	a.excusedBytes = r.itemBytes
	balance := a.useless.getBalance(r.now, MaxUselessBytesPerSecond, UselessBurstBytes+r.itemBytes)
	a.useless.spent = max(0, a.useless.spent+cost)
	return cost <= balance+min(r.backlog.ContinuingBytes(creator), MaxBacklogBytes)
}

// refusePeer ends the gossip with creator until the given time.
func (r *Round) refusePeer(creator int, until time.Duration) {
	a := r.accounts[creator]
	a.refusedUntil, a.isLinkRefused = max(a.refusedUntil, until), true
	r.RemovePeer(r.now, r.config.FullNodes[creator])
}

const endOfRound = time.Duration(math.MaxInt64)

// reportFaulty refuses the sender of an invalid item for the rest of the round.
func (r *Round) reportFaulty(creator int) {
	r.refusePeer(creator, endOfRound)
	if id := r.config.FullNodes[creator]; !slices.Contains(r.output.Faulty, id) {
		r.output.Faulty = append(r.output.Faulty, id)
	}
}

func (r *Round) isFaulty(creator int) bool { return r.accounts[creator].refusedUntil == endOfRound }
