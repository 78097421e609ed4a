package link

import (
	"sync"
	"time"
)

const (
	// idleCredit is the unused capacity that a shaper retains, so that a late
	// timer does not lower the throughput.
	idleCredit = 4 * time.Millisecond
	// quantumDuration is the link time that a backlogged connection uses before
	// it yields to the other connections.
	quantumDuration = 8 * time.Millisecond
	// sparseBurstBytes and sparseRateDivisor define a sparse flow: not bulk, at most
	// sparseBurstBytes at once, and 1/sparseRateDivisor of the link on average.
	// Size alone cannot tell control from bulk, since a scaled run shrinks only the chunks and the link.
	sparseBurstBytes  = 32 << 10
	sparseRateDivisor = 2
)

// shaper is one direction of a node's access link, shared by all connections.
// It is a virtual clock: reservations return a completion time and never block.
//
// As in fq_codel, sparse flows have priority. They queue only behind each
// other, and their bytes delay the backlogged flows, so the cap holds in total.
type shaper struct {
	bytesPerSecond float64

	mutex          sync.Mutex
	freeTime       time.Time
	sparseFreeTime time.Time
}

// flow is one connection's state in a shaper. It is not safe for concurrent use.
type flow struct {
	sparseCredit float64
	// refillTime is the completion time of the last reservation. Credit accrues
	// only afterwards, so a backlogged flow never becomes sparse.
	refillTime   time.Time
	quantumUsage time.Duration
}

// newShaper returns nil, which imposes no cap, if megabitsPerSecond is 0.
func newShaper(megabitsPerSecond float64) *shaper {
	if megabitsPerSecond == 0 {
		return nil
	}
	return &shaper{bytesPerSecond: megabitsPerSecond * 1e6 / 8}
}

// reserve charges byteCount bytes to the link. It returns when their transfer
// completes, and the time until which the caller must sleep before it reserves
// again (not after now while the flow's quantum lasts).
func (s *shaper) reserve(f *flow, now time.Time, byteCount int, isBulk bool) (completionTime, wakeTime time.Time) {
	if s == nil {
		return now, now
	}
	size := float64(byteCount)
	duration := time.Duration(size / s.bytesPerSecond * float64(time.Second))
	if idle := now.Sub(f.refillTime); idle > 0 {
		f.sparseCredit = min(sparseBurstBytes, f.sparseCredit+idle.Seconds()*s.bytesPerSecond/sparseRateDivisor)
	}
	isSparse := !isBulk && size <= f.sparseCredit

	s.mutex.Lock()
	s.freeTime = maxTime(s.freeTime, now.Add(-idleCredit)).Add(duration)
	completionTime = s.freeTime
	if isSparse {
		s.sparseFreeTime = maxTime(s.sparseFreeTime, now.Add(-idleCredit)).Add(duration)
		completionTime = s.sparseFreeTime
	}
	s.mutex.Unlock()

	completionTime = maxTime(completionTime, now)
	f.sparseCredit = max(0, f.sparseCredit-size)
	f.refillTime = completionTime
	f.quantumUsage += duration
	if f.quantumUsage < quantumDuration {
		return completionTime, now
	}
	f.quantumUsage = 0
	return completionTime, completionTime
}

func maxTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
