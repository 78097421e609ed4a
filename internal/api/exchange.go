package api

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

type (
	connectionKey struct{}
	exchangeKey   struct{}
)

// acceptedConnection is the value of connectionKey.
type acceptedConnection struct {
	connection net.Conn
	// acceptTime is zero after the first authorized request.
	acceptTime time.Time
}

// requestClass is all that distinguishes the senders of authorized requests.
type requestClass struct {
	scope   scope  // that of the request's token
	pattern string // that of its route
}

// exchange is an authorized request in progress. It is the request's body and its http.ResponseWriter, so that it
// sees every wait for the client and gives each a timeout.
type exchange struct {
	http.ResponseWriter
	body       io.ReadCloser
	controller *http.ResponseController
	ctx        context.Context
	cancel     context.CancelFunc
	connection net.Conn // nil unless Serve accepted it
	timeout    time.Duration
	readError  error // Later reads repeat it without waiting again.
	hasWritten bool
	requestClass
	pool      *slotPool // the one in which the handler holds a slot, or nil
	readyTime time.Time // when the request or its new connection arrived, or its long poll ended

	writtenByteCount atomic.Int64

	mutex sync.Mutex
	// progressTime is when the exchange last got a slot or completed progressBytes.
	progressTime     time.Time
	pendingByteCount int
	totalByteCount   int
	isTransferring   bool
}

func getExchange(r *http.Request) *exchange { return r.Context().Value(exchangeKey{}).(*exchange) }

// newExchange also returns the request to pass to the handler. The caller calls finish.
func newExchange(w http.ResponseWriter, r *http.Request, timeout time.Duration) (*exchange, *http.Request) {
	e := &exchange{ResponseWriter: w, body: r.Body, controller: http.NewResponseController(w), timeout: timeout, readyTime: time.Now()}
	if accepted, ok := r.Context().Value(connectionKey{}).(*acceptedConnection); ok {
		// The goroutines of a burst of connections run in any order, which must not put the burst ahead of a later client.
		e.connection, e.readyTime = accepted.connection, cmp.Or(accepted.acceptTime, e.readyTime)
		accepted.acceptTime = time.Time{}
	}
	e.ctx, e.cancel = context.WithCancel(context.WithValue(r.Context(), exchangeKey{}, e))
	r = r.WithContext(e.ctx)
	r.Body = e
	return e, r
}

// finish renews the write deadline, which a long poll may have outlasted, for an error or the end of the response.
func (e *exchange) finish() {
	e.cancel()
	_ = e.controller.SetWriteDeadline(time.Now().Add(e.timeout))
}

func (e *exchange) Read(buffer []byte) (count int, err error) {
	if e.readError != nil {
		return 0, e.readError
	}
	_ = e.controller.SetReadDeadline(e.beginTransfer()) // Only a test's recorder has no deadlines.
	count, e.readError = e.body.Read(buffer)
	e.endTransfer(count)
	if e.readError == io.EOF {
		// net/http now reads in the background, and would cancel the request at the deadline.
		_ = e.controller.SetReadDeadline(time.Time{})
	}
	return count, e.readError
}

func (e *exchange) Close() error { return e.body.Close() }

func (e *exchange) Write(data []byte) (int, error) {
	if !e.hasWritten {
		e.hasWritten = true
		e.recordProgress()
	}
	written := 0
	for chunk := range slices.Chunk(data, progressBytes) {
		_ = e.controller.SetWriteDeadline(e.beginTransfer())
		count, err := e.ResponseWriter.Write(chunk)
		e.endTransfer(count)
		e.writtenByteCount.Add(int64(count))
		if written += count; err != nil {
			return written, err
		}
	}
	return written, nil
}

// beginTransfer returns the deadline of a read or write.
func (e *exchange) beginTransfer() time.Time {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isTransferring = true
	return time.Now().Add(e.timeout)
}

func (e *exchange) endTransfer(byteCount int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isTransferring, e.totalByteCount = false, e.totalByteCount+byteCount
	if e.pendingByteCount += byteCount; e.pendingByteCount >= progressBytes {
		e.progressTime, e.pendingByteCount = time.Now(), 0
	}
}

func (e *exchange) recordProgress() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.progressTime = time.Now()
}

func (e *exchange) getTotalByteCount() int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.totalByteCount
}

// getIdleTime returns the time since the last progress, whoever is being waited for.
func (e *exchange) getIdleTime() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return time.Since(e.progressTime)
}

// getStallTime is getIdleTime divided by getWindowStepRatio while the exchange waits for its client, and otherwise 0.
func (e *exchange) getStallTime() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isTransferring {
		return 0
	}
	return time.Duration(float64(time.Since(e.progressTime)) / e.getWindowStepRatio())
}

// getWindowStepRatio returns the largest likely step of the client's receive window, in units of progressBytes.
func (e *exchange) getWindowStepRatio() float64 {
	byteCount := e.writtenByteCount.Load()
	return float64(min(max(byteCount/windowStepDivisor, minWindowStepBytes), maxWindowStepBytes, max(byteCount, progressBytes))) / progressBytes
}

// abort makes the handler return soon. Any goroutine may call it.
func (e *exchange) abort() {
	e.cancel()
	if e.connection != nil {
		closeWithoutBlocking(e.connection)
	}
}

// switchPool releases the handler's slot, and takes one of pool unless that is nil.
func (e *exchange) switchPool(pool *slotPool) error {
	e.leavePool()
	if pool != nil {
		if err := pool.acquire(e); err != nil {
			return err
		}
	}
	e.pool = pool
	return nil
}

// leavePool releases the handler's slot, and returns its pool.
func (e *exchange) leavePool() *slotPool {
	pool := e.pool
	if pool != nil {
		pool.release(e)
	}
	e.pool = nil
	return pool
}
