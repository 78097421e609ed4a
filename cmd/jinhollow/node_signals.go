package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"
)

// newStopContexts returns a context that the first SIGINT or SIGTERM cancels, and one that the second cancels. A third
// one terminates the process. With hasTrainer only SIGINT counts as the second, because a job scheduler repeats
// SIGTERM, and has SIGKILL for its own timeout.
func newStopContexts(hasTrainer bool) (first, second context.Context) {
	first, cancelFirst := context.WithCancel(context.Background())
	second, cancelSecond := context.WithCancelCause(context.Background())
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		<-signals
		cancelFirst()
		for received := range signals {
			if !hasTrainer || received == os.Interrupt {
				break
			}
		}
		signal.Stop(signals)
		cancelSecond(errors.New("a second signal has arrived"))
	}()
	return first, second
}
