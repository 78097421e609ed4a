package api

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// The methods in this file choose which request gains or loses a slot. They require slotPool.mutex.

// abortHalfLife is the age at which an abort counts half, in units of slotPool.maxStallTime.
const abortHalfLife = 2

// abortCounter is the exponentially decaying number of the aborted holders of one class, as of updateTime.
type abortCounter struct {
	count      float64
	updateTime time.Time
}

func (p *slotPool) countRecentAborts(class requestClass) float64 {
	counter := p.aborts[class]
	return counter.count * math.Exp2(-float64(time.Since(counter.updateTime))/float64(abortHalfLife*p.maxStallTime))
}

// selectWaiter returns the index of the newest waiter among those with the fewest recent aborts in their class.
func (p *slotPool) selectWaiter() (selected int) {
	minScope, minAbortCount := min(p.waiters[len(p.waiters)-1].scope, scopeTrain), math.Inf(1)
	for index, waiter := range p.waiters {
		if abortCount := math.Round(p.countRecentAborts(waiter.requestClass)); waiter.scope >= minScope && abortCount <= minAbortCount {
			selected, minAbortCount = index, abortCount
		}
	}
	return selected
}

// selectStalled divides maxStallTime by the recent aborts of a holder's class, so that stalled requests leave as fast as
// they arrive, and every request of the class gets a slot. The holder with the most bytes keeps all of maxStallTime.
func (p *slotPool) selectStalled(running []*exchange) *exchange {
	leader := slices.MaxFunc(running, func(a, b *exchange) int { return cmp.Compare(a.getTotalByteCount(), b.getTotalByteCount()) })
	return p.selectMostStalled(running, func(holder *exchange) float64 {
		if holder == leader && holder.getTotalByteCount() >= progressBytes {
			return 1
		}
		abortCount := max(p.countRecentAborts(holder.requestClass), 1)
		if abortCount > 1 || len(p.waiters) >= maxRequests/2 {
			return abortCount * holder.getWindowStepRatio() // A flood gets no time for its receive buffers.
		}
		return 1
	})
}

// selectFromLargestClass is for a pool in which a wait for the node counts as a stall. So a flood aborts only its own requests.
// It divides maxStallTime by the class's recent aborts per slot, so that the queue of a lasting flood drains. If most of
// the class wait for their clients, it spares those that wait for the node, such as a held response. Aborted holders count
// until they return, or a series of aborts would shrink the flood's class to the size of the trainer's.
func (p *slotPool) selectFromLargestClass(running []*exchange) *exchange {
	counts, maxCount := map[requestClass]int{}, 0
	for _, holder := range p.holders {
		counts[holder.requestClass]++
		maxCount = max(maxCount, counts[holder.requestClass])
	}
	largest := slices.DeleteFunc(running, func(holder *exchange) bool { return counts[holder.requestClass] < maxCount })
	// The handler of a new holder may not have begun its first read.
	notWaiting := slices.DeleteFunc(slices.Clone(largest), func(holder *exchange) bool {
		return holder.getStallTime() == 0 && holder.getIdleTime() >= minIdleTime
	})
	if waitingCount := len(largest) - len(notWaiting); 2*waitingCount < maxCount {
		largest = notWaiting
	}
	return p.selectMostStalled(largest, func(holder *exchange) float64 {
		return max(p.countRecentAborts(holder.requestClass)/float64(p.capacity), 1)
	})
}

// selectMostStalled returns the holder with the greatest weighted stall time, or nil if that is within maxStallTime.
func (p *slotPool) selectMostStalled(holders []*exchange, getWeight func(*exchange) float64) (selected *exchange) {
	longest := float64(p.maxStallTime)
	for _, holder := range holders {
		if stallTime := float64(p.getStallTime(holder)) * getWeight(holder); stallTime > longest {
			selected, longest = holder, stallTime
		}
	}
	return selected
}
