package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"
)

// newStopContexts returns a context that the first SIGINT or SIGTERM cancels, and one that the second cancels. A third
// one terminates the process. Repeated signals count as the first until trainerDone is closed, because a job scheduler
// may send several at once.
func newStopContexts(trainerDone <-chan struct{}) (first, second context.Context) {
	first, cancelFirst := context.WithCancel(context.Background())
	second, cancelSecond := context.WithCancelCause(context.Background())
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		<-signals
		cancelFirst()
		for trainerDone != nil {
			select {
			case <-signals:
			case <-trainerDone:
				trainerDone = nil
			}
		}
		<-signals
		signal.Stop(signals)
		cancelSecond(errors.New("a second signal has arrived"))
	}()
	return first, second
}
