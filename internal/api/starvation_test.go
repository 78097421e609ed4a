package api

import (
	"bytes"
	"context"
	"io"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// requireSlotDuringFlood has the trainer wait for a slot while a request with floodScope arrives every 10 ms, and stalls.
func requireSlotDuringFlood(t *testing.T, floodScope scope) {
	synctest.Test(t, func(t *testing.T) {
		pool := newSlotPool(2, 0)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		newRequest := func(granted scope) *exchange {
			e, _ := newExchange(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "GET", "/", nil), time.Minute)
			e.scope = granted
			return e
		}
		go func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				go func(e *exchange) {
					defer e.leavePool()
					if e.switchPool(pool) == nil {
						e.beginTransfer()
						<-e.ctx.Done()
					}
				}(newRequest(floodScope))
			}
		}()
		time.Sleep(105 * time.Millisecond)
		if err := newRequest(scopeTrain).switchPool(pool); err != nil {
			t.Errorf("the trainer got no slot: %v", err)
		}
		cancel()
		time.Sleep(time.Second)
	})
}

func TestFloodWithTheReadTokenDoesNotStarveTheTrainer(t *testing.T) {
	requireSlotDuringFlood(t, scopeRead)
}

func TestFloodWithTheTrainingTokenDoesNotStarveTheTrainer(t *testing.T) {
	requireSlotDuringFlood(t, scopeTrain)
}

// A flood from the trainer's host has run for 10 s through the idle connections, the request slots and the upload slots.
// The trainer's request transfers 16 MB, and its response is then held for 5 s.
func TestTrainerCompletesItsRequestDuringAFloodFromItsHost(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const upload, poll = "PUT /update", "GET /status"
	for name, flood := range map[string]struct {
		requestClass
		interval  time.Duration
		byteCount int
	}{
		"uploads with the training token":         {requestClass{scopeTrain, upload}, 10 * time.Millisecond, 0},
		"partial uploads with the training token": {requestClass{scopeTrain, upload}, 10 * time.Millisecond, 200 << 10},
		"fast uploads with the training token":    {requestClass{scopeTrain, upload}, 2 * time.Millisecond, 0},
		"uploads with the voting token":           {requestClass{scopeVote, upload}, 2 * time.Millisecond, 200 << 10},
		"long polls with the read token":          {requestClass{scopeRead, poll}, 2 * time.Millisecond, 0},
		"long polls with the training token":      {requestClass{scopeTrain, poll}, 2 * time.Millisecond, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pools, idle := newSlotPools(), new(idleConnections)
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer time.Sleep(time.Second)
				defer cancel()
				serveRequest := func(class requestClass, handle func(*exchange)) (isComplete bool) {
					e, _ := newExchange(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "GET", "/", nil), time.Minute)
					connection := &cancellingConnection{fakeConnection{host: "127.0.0.1"}, e.cancel}
					e.requestClass = class
					idle.admit(connection)
					idle.setClass(connection, class)
					err := pools.requests.acquire(e)
					idle.remove(connection)
					defer pools.requests.release(e)
					defer e.leavePool()
					if err == nil && (class.pattern != upload || e.switchPool(pools.uploads) == nil) {
						handle(e)
					}
					return e.ctx.Err() == nil
				}
				go func() {
					for ; ctx.Err() == nil; time.Sleep(flood.interval) {
						go serveRequest(flood.requestClass, func(e *exchange) {
							e.endTransfer(flood.byteCount)
							e.beginTransfer()
							<-e.ctx.Done()
						})
					}
				}()
				time.Sleep(10*time.Second + time.Millisecond)
				if !serveRequest(requestClass{scopeTrain, upload}, func(e *exchange) {
					for range 128 {
						e.beginTransfer()
						time.Sleep(200 * time.Microsecond)
						e.endTransfer(progressBytes)
					}
					e.leavePool()
					time.Sleep(5 * time.Second)
				}) {
					t.Error("the trainer's request was aborted or got no slot")
				}
			})
		})
	}
}

// The newest waiter is served first, so any request can starve unless the queue drains. The result must not depend on
// the order of the requests that arrive at one instant.
func TestEveryRequestOfAFloodGetsASlot(t *testing.T) {
	const warmUpTime, maxQueueTime = 5 * time.Second, 100 * time.Millisecond
	for _, burstSize := range []int{1, 3, 10, 50} {
		synctest.Test(t, func(t *testing.T) {
			pools, startTime := newSlotPools(), time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), warmUpTime+2*time.Second)
			defer cancel()
			var requests sync.WaitGroup
			var delayedCount atomic.Int64
			for ; ctx.Err() == nil; time.Sleep(time.Duration(burstSize) * 2 * time.Millisecond) {
				for range burstSize {
					requests.Go(func() {
						e, _ := newExchange(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "PUT", "/", nil), time.Minute)
						defer pools.requests.release(e)
						defer e.leavePool()
						if pools.requests.acquire(e) == nil {
							_ = e.switchPool(pools.uploads) // An aborted waiter is counted by its delay.
						}
						if e.readyTime.Sub(startTime) > warmUpTime && time.Since(e.readyTime) > maxQueueTime {
							delayedCount.Add(1)
						}
						e.beginTransfer()
						<-e.ctx.Done()
					})
				}
			}
			if requests.Wait(); delayedCount.Load() > 0 {
				t.Errorf("burstSize %d: %d requests waited for more than %v", burstSize, delayedCount.Load(), maxQueueTime)
			}
		})
	}
}

// The flood has the trainer's token and route, and takes only request slots: long polls, or uploads that stall before
// their first progressBytes. Among the uploads the trainer's response is held for 5 s.
func TestFloodInTheTrainersClassLeavesItARequestSlot(t *testing.T) {
	for isTransferring, holdTime := range map[bool]time.Duration{false: 100 * time.Millisecond, true: 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			pool := newSlotPools().requests
			ctx, cancel := context.WithTimeout(t.Context(), 18*time.Second)
			var requests sync.WaitGroup
			defer requests.Wait()
			defer cancel()
			serveRequest := func(handle func(*exchange)) (isComplete bool) {
				e, _ := newExchange(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "GET", "/", nil), time.Minute)
				defer e.leavePool()
				if e.switchPool(pool) == nil {
					handle(e)
				}
				return e.ctx.Err() == nil
			}
			requests.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
					requests.Go(func() {
						serveRequest(func(e *exchange) {
							if isTransferring {
								e.beginTransfer()
							}
							<-e.ctx.Done()
						})
					})
				}
			})
			time.Sleep(12*time.Second + time.Millisecond)
			var attempts sync.WaitGroup
			defer attempts.Wait()
			for attempt := range 10 {
				attempts.Go(func() {
					if !serveRequest(func(*exchange) { time.Sleep(holdTime) }) {
						t.Errorf("isTransferring %t: the trainer's request %d was aborted or got no slot", isTransferring, attempt)
					}
				})
				time.Sleep(35 * time.Millisecond)
			}
		})
	}
}

// The trainer's request waits for the node, and is the oldest. The burst has more waiters than there are slots.
func TestBurstDoesNotAbortTheTrainersWaitingRequest(t *testing.T) {
	trainerClass := requestClass{scopeTrain, "PUT /update"}
	for _, burstClass := range []requestClass{{scopeRead, "GET /status"}, trainerClass} {
		synctest.Test(t, func(t *testing.T) {
			pool := newSlotPools().requests
			ctx, cancel := context.WithCancel(t.Context())
			var requests sync.WaitGroup
			defer requests.Wait()
			defer cancel()
			startRequest := func(class requestClass, isTransferring bool) *exchange {
				e, _ := newExchange(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "GET", "/", nil), time.Minute)
				e.requestClass = class
				requests.Go(func() {
					defer e.leavePool()
					if e.switchPool(pool) == nil && isTransferring {
						e.beginTransfer()
					}
					<-e.ctx.Done()
				})
				return e
			}
			trainer := startRequest(trainerClass, false)
			time.Sleep(500 * time.Millisecond)
			for range 150 {
				startRequest(burstClass, burstClass == trainerClass)
			}
			time.Sleep(10 * time.Second)
			pool.mutex.Lock()
			defer pool.mutex.Unlock()
			if trainer.ctx.Err() != nil || len(pool.waiters) > 0 {
				t.Errorf("burst of %v: the trainer's error is %v and %d requests wait, expected neither", burstClass, trainer.ctx.Err(), len(pool.waiters))
			}
		})
	}
}

// The trainer uploads at 10 Mbit/s. Until it has sent more than a stalled request, nothing distinguishes the two.
func TestSlowUploadCompletesDuringAFloodInItsClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pools := newSlotPools()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		var requests sync.WaitGroup
		defer requests.Wait()
		defer cancel()
		// runUpload transfers stepCount times progressBytes. If stepCount is 0, it stalls after 200 KiB.
		runUpload := func(stepCount int) (isComplete bool) {
			e, _ := newExchange(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "PUT", "/", nil), time.Minute)
			defer pools.requests.release(e)
			e.body = io.NopCloser(delayedReader{bytes.NewReader(make([]byte, stepCount*progressBytes)), e.ctx, 100 * time.Millisecond})
			if stepCount == 0 {
				e.body = io.NopCloser(io.MultiReader(bytes.NewReader(make([]byte, 200<<10)), delayedReader{ctx: e.ctx, delay: time.Hour}))
			}
			return pools.requests.acquire(e) == nil && pools.receiveUpload(e, e, 8*progressBytes, drainBody) == nil && e.ctx.Err() == nil
		}
		requests.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				requests.Go(func() { runUpload(0) })
			}
		})
		if time.Sleep(5*time.Second + time.Millisecond); !runUpload(8) {
			t.Error("the slow upload was aborted")
		}
	})
}

// Each request of the flood has the trainer's class, fills a receive buffer of 8 MiB and stalls.
func TestFloodOfDownloadsWithLargeReceiveBuffersDoesNotStarveTheTrainer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newSlotPools().currentModels
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		var requests sync.WaitGroup
		defer requests.Wait()
		defer cancel()
		newRequest := func() *exchange {
			e, _ := newExchange(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "GET", "/", nil), time.Minute)
			return e
		}
		requests.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				requests.Go(func() {
					e := newRequest()
					defer e.leavePool()
					if e.switchPool(pool) == nil {
						e.writtenByteCount.Store(8 << 20)
						e.endTransfer(8 << 20)
						e.beginTransfer()
						<-e.ctx.Done()
					}
				})
			}
		})
		time.Sleep(5*time.Second + time.Millisecond)
		if err := newRequest().switchPool(pool); err != nil {
			t.Errorf("the trainer got no slot: %v", err)
		}
	})
}

// cancellingConnection cancels its request when it is closed, as net/http does.
type cancellingConnection struct {
	fakeConnection
	cancel context.CancelFunc
}

func (c *cancellingConnection) Close() error { c.cancel(); return nil }
