package resource

import (
	"time"
)

// lagSmoothing is the inverse weight of one observation.
const lagSmoothing = 8

// Load is the overload signal: a moving average of the time by which the node runs its timers late. It rises whether
// the node's own work or another process takes the CPU. The zero value has no lag.
type Load struct {
	// Memory is the time after the last observation for which the average holds.
	Memory time.Duration
	// FallbackLag replaces an expired average. It comes from a periodic timer: a saturated node may observe nothing else.
	FallbackLag time.Duration
	// StallLag is the FallbackLag above which that also replaces a lower average. If each batch of the event loop is longer than
	// the observed timer's interval, the timer is always due when it is armed, and so is never late.
	StallLag time.Duration

	lag, observedAt time.Duration
}

// Observe records that a timer ran at now, lateness after it was due.
func (l *Load) Observe(now, lateness time.Duration) {
	l.lag, l.observedAt = l.lag+(lateness-l.lag)/lagSmoothing, now
}

// GetAverage returns the average, whatever its age.
func (l *Load) GetAverage() time.Duration { return l.lag }

// GetLag returns the average, or FallbackLag if the node has observed no timer for Memory or if it exceeds the average and StallLag.
func (l *Load) GetLag(now time.Duration) time.Duration {
	if now-l.observedAt > l.Memory {
		return l.FallbackLag
	}
	if l.FallbackLag > l.StallLag {
		return max(l.lag, l.FallbackLag)
	}
	return l.lag
}
