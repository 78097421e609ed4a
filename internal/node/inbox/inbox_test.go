package inbox

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

// Eight senders keep their queues full of tasks that take 50 ms each.
func TestFloodDelaysOtherSendersByOneTaskEach(t *testing.T) {
	const flooderCount, floodTaskTime = 8, 50 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		tasks := New[func()]()
		for sender := range resource.Sender(flooderCount) {
			go func() {
				for tasks.Post(ctx, sender, 0, func() { time.Sleep(floodTaskTime) }) == nil {
				}
			}()
		}
		runCount := 0
		go func() {
			for index := 0; ctx.Err() == nil; index++ {
				if index%20 == 0 {
					time.Sleep(time.Second)
				}
				postTime := time.Now()
				_ = tasks.Post(ctx, flooderCount, 0, func() {
					if delay := time.Since(postTime); index != runCount || delay > 2*flooderCount*floodTaskTime {
						t.Errorf("task %d runs as number %d, after %v", index, runCount, delay)
					}
					runCount++
				})
			}
		}()
		for ctx.Err() == nil {
			<-tasks.Pending()
			start := time.Now()
			if tasks.RunBatch(0, func(task func()) { task() }); time.Since(start) > resource.MaxBatchTime+floodTaskTime {
				t.Fatalf("a batch takes %v", time.Since(start))
			}
		}
		if time.Sleep(time.Second); runCount < 1000 {
			t.Errorf("%d tasks of the quiet sender ran", runCount)
		}
	})
}

func TestFullQueueBlocksOnlyItsSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tasks := New[int]()
		for index, expected := range []struct {
			sender    resource.Sender
			isBlocked bool
		}{{0, false}, {0, true}, {1, false}} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if err := tasks.Post(ctx, expected.sender, 2*MaxQueuedBytes, index); (err != nil) != expected.isBlocked {
				t.Errorf("post %d gives error %v", index, err)
			}
			cancel()
		}
	})
}

func TestBatchLastsAsLongAsTheLoopsOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tasks := New[time.Duration]()
		for range 200 {
			tasks.PostUnbounded(0, time.Millisecond)
		}
		for _, outputTime := range []time.Duration{0, 100 * time.Millisecond} {
			start := time.Now()
			if tasks.RunBatch(outputTime, time.Sleep); time.Since(start) != max(outputTime, resource.MaxBatchTime) {
				t.Errorf("a batch takes %v after output of %v", time.Since(start), outputTime)
			}
		}
	})
}
