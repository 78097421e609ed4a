package api

import (
	"context"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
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
	knownbug.ExpectFailure(t, "the trainer got no slot", func(t *testing.T) { requireSlotDuringFlood(t, scopeTrain) })
}
