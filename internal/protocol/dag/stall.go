package dag

import (
	"math"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// A stall raises the rates of fetching and admission, in case they hold back an honest event. But a round also stalls
// when its nodes are short of CPU, and more work would then prolong the stall. So the raised rates do not apply
// for overloadFactor times as long as a scan was late.
const overloadFactor = 16

// scanInterval describes the time between two scans.
type scanInterval struct {
	// overloaded is a part of total.
	total, overloaded time.Duration
	// stallFactor doubles with each timing.StallStep of stall.
	stallFactor float64
}

// measureInterval returns the interval that ends with the scan that is due.
func (b *Buffer) measureInterval(stalledFor time.Duration) scanInterval {
	lateness := max(b.now-b.nextScanAt-timing.TimerTolerance, 0)
	b.overloadDebt += overloadFactor * lateness
	interval := scanInterval{
		total:       b.now - max(b.lastScanAt, b.startedAt),
		stallFactor: math.Exp2(min(float64(stalledFor)/float64(timing.StallStep), 32)),
	}
	interval.overloaded = min(b.overloadDebt, interval.total)
	b.overloadDebt = min(b.overloadDebt-interval.overloaded, timing.MaxOverloadMemory)
	return interval
}

// integrateRate returns the amount that accrues at overloadedRate per second under overload, and otherwise at rate.
func (i scanInterval) integrateRate(overloadedRate, rate float64) float64 {
	return overloadedRate*i.overloaded.Seconds() + rate*(i.total-i.overloaded).Seconds()
}
