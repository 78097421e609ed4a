package dag

import (
	"math"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// A stall raises the rates of fetching and admission, in case they hold back an honest event. But a round also stalls
// when its nodes are short of CPU, and more work would then prolong the stall. So a stall counts only up to the
// node's headroom, which grows with the time, and shrinks by latenessFactor times the lateness of each scan.
const latenessFactor = 16

// updateHeadroom accounts for the scan that is due, elapsed after the previous one.
func (b *Buffer) updateHeadroom(elapsed time.Duration) {
	lateness := max(b.now-b.nextScanAt-timing.TimerTolerance, 0)
	b.headroom = max(min(b.headroom+elapsed, timing.MaxHeadroom)-latenessFactor*lateness, 0)
	if b.headroom < timing.MaxHeadroom/2 {
		b.overloadedUntil = b.now + timing.OverloadMemory
	}
}

// getRateFactor returns the factor by which a stall raises a rate.
func (b *Buffer) getRateFactor(stalledFor time.Duration) float64 {
	return math.Exp2(float64(min(stalledFor, b.headroom)) / float64(timing.StallStep))
}

// isOverloaded reports whether late scans have recently taken more than half of the headroom.
func (b *Buffer) isOverloaded() bool { return b.now < b.overloadedUntil }

// needsScans reports whether there are pending events. Once a round with a forker has stalled, the scans go on
// without any, because Ancestry needs the headroom.
func (b *Buffer) needsScans() bool { return b.Len() > 0 || b.isMeasuringHeadroom }
