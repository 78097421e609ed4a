// Package resource decides whose input a node processes next, and what each peer and creator may cost. The node and
// the simulator run the same code.
//
// Every rate limit is a Bucket. Inputs wait in a Scheduler, Budgets bounds each peer, and Load is the overload signal.
package resource

import (
	"math"
	"time"
)

// Limit is the rate and the capacity of a Bucket. The unit of a token is the caller's.
type Limit struct {
	// Rate is the number of tokens that are added per second. It must be positive.
	Rate float64
	// Burst is the balance of a full bucket.
	Burst float64
}

// Every returns the Limit that adds one token per interval.
func Every(interval time.Duration, burst float64) Limit {
	return Limit{Rate: 1 / interval.Seconds(), Burst: burst}
}

// Bucket is a token bucket whose balance may become negative. The zero value is full. Each method takes the Limit, so
// that many buckets share one, and it may change between calls. A Bucket is not safe for concurrent use.
type Bucket struct {
	// spent is Burst minus the balance at updatedAt.
	spent     float64
	updatedAt time.Duration
}

// tolerance absorbs rounding errors, so that a cost is available after exactly the delay that GetDelay returned.
const tolerance = 1e-6

// GetBalance returns the available tokens.
func (b *Bucket) GetBalance(now time.Duration, limit Limit) float64 {
	if now > b.updatedAt {
		// The conversion prevents a fused multiply-add, whose result depends on the CPU.
		b.spent = max(0, b.spent-float64((now-b.updatedAt).Seconds()*limit.Rate))
		b.updatedAt = now
	}
	return limit.Burst - b.spent
}

// GetDelay returns the time until the balance reaches cost, which must not exceed limit.Burst. It is 0 if it has.
func (b *Bucket) GetDelay(now time.Duration, limit Limit, cost float64) time.Duration {
	missing := cost - b.GetBalance(now, limit)
	if missing <= tolerance {
		return 0
	}
	return time.Duration(math.Ceil(missing / limit.Rate * float64(time.Second)))
}

// Take removes cost tokens and returns true if the balance suffices. Otherwise it removes none.
func (b *Bucket) Take(now time.Duration, limit Limit, cost float64) bool {
	if b.GetDelay(now, limit, cost) > 0 {
		return false
	}
	b.spent += cost
	return true
}

// Charge removes cost tokens whatever the balance, and returns the time until the balance is no longer negative.
func (b *Bucket) Charge(now time.Duration, limit Limit, cost float64) time.Duration {
	b.GetBalance(now, limit)
	b.spent += cost
	return b.GetDelay(now, limit, 0)
}

// Refund adds amount tokens, up to the capacity.
func (b *Bucket) Refund(amount float64) { b.spent = max(0, b.spent-amount) }

// LimitDebt forgives the debt that takes longer than maxDelay to repay, and returns the time that the rest takes.
func (b *Bucket) LimitDebt(now time.Duration, limit Limit, maxDelay time.Duration) time.Duration {
	b.GetBalance(now, limit)
	b.spent = min(b.spent, limit.Burst+float64(maxDelay.Seconds()*limit.Rate))
	return b.GetDelay(now, limit, 0)
}
