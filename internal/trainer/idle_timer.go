package trainer

import (
	"context"
	"fmt"
	"io"
	"time"
)

// idleTimer cancels the context of a request whose body makes no progress for timeout.
type idleTimer struct {
	timer   *time.Timer
	timeout time.Duration
	cancel  context.CancelCauseFunc
}

func startIdleTimer(ctx context.Context, timeout time.Duration) (context.Context, idleTimer) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("the request made no progress for %v", timeout)) })
	return ctx, idleTimer{timer, timeout, cancel}
}

func (t idleTimer) stop() {
	t.timer.Stop()
	t.cancel(nil)
}

// wrapReader returns a reader that restarts the timer after each read of body.
func (t idleTimer) wrapReader(body io.ReadCloser) io.ReadCloser { return progressReader{body, t} }

type progressReader struct {
	io.ReadCloser
	idleTimer
}

func (r progressReader) Read(buffer []byte) (int, error) {
	defer r.timer.Reset(r.timeout)
	return r.ReadCloser.Read(buffer)
}
