package api

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

// preemptionInterval is the longest time between two searches for a stalled holder while a request waits.
const preemptionInterval = 20 * time.Millisecond

// slotPool bounds the exchanges that use a resource at one time, such that stalled ones cannot keep it. The newest
// waiter gets the next slot, so a backlog of stalled requests delays nobody, and it aborts a holder that has stalled.
// Waiters with the read token come last, and before them those of the classes with the most recent aborts, so that no
// stream of stalled requests starves the trainer.
type slotPool struct {
	capacity int
	// A holder may be aborted once getStallTime exceeds maxStallTime.
	getStallTime func(*exchange) time.Duration
	maxStallTime time.Duration
	// selectAborted returns the running holder to abort for a waiter, or nil.
	selectAborted func(p *slotPool, running []*exchange) *exchange
	// requestRate is per second, and 0 for no limit.
	requestRate float64
	startTime   time.Time

	mutex    sync.Mutex
	requests resource.Bucket
	holders  []*exchange
	waiters  []slotWaiter // those with the read token first, and each group ascending by readyTime
	aborts   map[requestClass]abortCounter
	// preemptionTimer calls updateSlots while there are waiters.
	preemptionTimer *time.Timer
}

type slotWaiter struct {
	*exchange
	granted chan struct{}
}

func newSlotPool(capacity int, requestRate float64) *slotPool {
	return &slotPool{
		capacity: capacity, getStallTime: (*exchange).getStallTime, maxStallTime: maxContendedStallTime,
		requestRate: requestRate, startTime: time.Now(),
		selectAborted: (*slotPool).selectStalled, aborts: map[requestClass]abortCounter{},
	}
}

// acquire blocks until e holds a slot, or its request is cancelled.
func (p *slotPool) acquire(e *exchange) error {
	waiter := slotWaiter{e, make(chan struct{})}
	p.mutex.Lock()
	index, _ := slices.BinarySearchFunc(p.waiters, waiter, func(a, b slotWaiter) int {
		return cmp.Or(cmp.Compare(min(a.scope, scopeTrain), min(b.scope, scopeTrain)), a.readyTime.Compare(b.readyTime))
	})
	p.waiters = slices.Insert(p.waiters, index, waiter)
	p.updateSlots()
	p.mutex.Unlock()
	err := p.waitForGrant(waiter)
	if err == nil {
		err = p.waitForRate(e.ctx)
	}
	if err != nil {
		p.release(e)
	}
	return err
}

// tryAcquire takes a slot only if one is free. It ignores requestRate.
func (p *slotPool) tryAcquire(e *exchange) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isFree := len(p.holders)+len(p.waiters) < p.capacity
	if isFree {
		p.holders = append(p.holders, e)
		e.recordProgress()
	}
	return isFree
}

// waitForRate blocks until requestRate permits one more request, or ctx ends.
func (p *slotPool) waitForRate(ctx context.Context) error {
	if p.requestRate == 0 {
		return ctx.Err()
	}
	p.mutex.Lock()
	delay := p.requests.Charge(time.Since(p.startTime), resource.Limit{Rate: p.requestRate, Burst: requestBurst}, 1)
	p.mutex.Unlock()
	if parallel.Sleep(ctx, delay); ctx.Err() != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.requests.Refund(1)
	}
	return ctx.Err()
}

func (p *slotPool) waitForGrant(waiter slotWaiter) error {
	select {
	case <-waiter.granted:
		return nil
	case <-waiter.ctx.Done():
		return waiter.ctx.Err()
	}
}

// release removes e from the holders or the waiters.
func (p *slotPool) release(e *exchange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.holders = slices.DeleteFunc(p.holders, func(holder *exchange) bool { return holder == e })
	p.waiters = slices.DeleteFunc(p.waiters, func(waiter slotWaiter) bool { return waiter.exchange == e })
	p.updateSlots()
}

// updateSlots grants a free slot, aborts stalled holders and schedules its next call. That call follows within the
// shortest stall timeout of a holder: with fewer aborts than arrivals, the older waiters would starve. It requires p.mutex.
func (p *slotPool) updateSlots() {
	if p.preemptionTimer != nil {
		p.preemptionTimer.Stop()
	}
	if p.grantFreeSlot(); len(p.waiters) == 0 {
		return
	}
	for p.abortStalledHolder() {
	}
	maxAbortCount := 1.0
	for _, holder := range p.holders {
		maxAbortCount = max(maxAbortCount, p.countRecentAborts(holder.requestClass))
	}
	p.preemptionTimer = time.AfterFunc(min(preemptionInterval, time.Duration(float64(p.maxStallTime)/maxAbortCount)), func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.updateSlots()
	})
}

// grantFreeSlot requires p.mutex.
func (p *slotPool) grantFreeSlot() {
	if len(p.waiters) > 0 && len(p.holders) < p.capacity {
		index := p.selectWaiter()
		waiter := p.waiters[index]
		p.holders, p.waiters = append(p.holders, waiter.exchange), slices.Delete(p.waiters, index, index+1)
		waiter.recordProgress()
		close(waiter.granted)
	}
}

// abortStalledHolder aborts a holder that has stalled, unless enough holders are about to return. It requires p.mutex.
func (p *slotPool) abortStalledHolder() (hasAborted bool) {
	running := slices.DeleteFunc(slices.Clone(p.holders), func(holder *exchange) bool { return holder.ctx.Err() != nil })
	if len(running) == 0 || len(running)+len(p.waiters) <= p.capacity {
		return false
	}
	holder := p.selectAborted(p, running)
	if holder != nil {
		p.aborts[holder.requestClass] = abortCounter{p.countRecentAborts(holder.requestClass) + 1, time.Now()}
		holder.abort()
	}
	return holder != nil
}
