package fetch

import "time"

// Backoff is a retry delay that doubles from Min to Max. It is ready until the first failure.
type Backoff struct {
	Min, Max time.Duration

	delay, retryAt time.Duration
}

// Fail starts the next delay. A failure during a delay changes nothing, so concurrent requests count as one attempt.
func (b *Backoff) Fail(now time.Duration) {
	if b.IsReady(now) {
		b.retryAt = now + b.DoubleDelay()
	}
}

// DoubleDelay returns the next delay, for a caller with a timer of its own.
func (b *Backoff) DoubleDelay() time.Duration {
	b.delay = min(max(2*b.delay, b.Min), b.Max)
	return b.delay
}

// GetDelay returns the last delay, or 0 before the first failure.
func (b *Backoff) GetDelay() time.Duration { return b.delay }

// Reset records a success.
func (b *Backoff) Reset() { b.delay, b.retryAt = 0, 0 }

// IsReady reports whether the delay has passed.
func (b *Backoff) IsReady(now time.Duration) bool { return now >= b.retryAt }

// RetryAt returns the end of the last delay.
func (b *Backoff) RetryAt() time.Duration { return b.retryAt }
