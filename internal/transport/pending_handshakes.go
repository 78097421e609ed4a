package transport

import (
	"container/list"
	"context"
	"sync"
)

// pendingHandshakes holds the accepted connections that are not admitted yet, oldest first. One goroutine calls add.
type pendingHandshakes struct {
	mutex sync.Mutex
	// aborts holds functions that cancel a handshake, and return once it has ended.
	aborts list.List
}

// add aborts the oldest handshake if limit are pending. It returns the context of the new one, which must end with a call of finish.
func (p *pendingHandshakes) add(parent context.Context, limit int) (ctx context.Context, finish func()) {
	ctx, cancel := context.WithCancel(parent)
	done := make(chan struct{})
	p.mutex.Lock()
	element := p.aborts.PushBack(func() {
		cancel()
		<-done
	})
	abortOldest, isOverLimit := p.aborts.Front().Value.(func()), p.aborts.Len() > max(limit, 1)
	p.mutex.Unlock()
	if isOverLimit {
		abortOldest()
	}
	return ctx, func() {
		cancel()
		p.mutex.Lock()
		p.aborts.Remove(element)
		p.mutex.Unlock()
		close(done)
	}
}
