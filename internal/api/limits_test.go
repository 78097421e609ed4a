package api

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// openStalledConnections sends request on each of count connections, and returns the number that are still open.
func openStalledConnections(t *testing.T, client *Client, count int, request string) *atomic.Int64 {
	openCount := new(atomic.Int64)
	for range count {
		connection, err := net.Dial("tcp", strings.TrimPrefix(client.baseURL, "http://"))
		requireNoError(t, err)
		t.Cleanup(func() { connection.Close() })
		openCount.Add(1)
		go func() {
			_, _ = io.WriteString(connection, request)
			_, _ = io.Copy(io.Discard, connection)
			openCount.Add(-1)
		}()
	}
	return openCount
}

func TestStalledClientsNeitherDelayUpdateNorExhaustDescriptors(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const start, authorization = "PUT /v1/rounds/1/update HTTP/1.1\r\nHost: node\r\n", "Authorization: Bearer " + testToken + "\r\n"
	const length, headerLength = "Content-Length: 3000000\r\n\r\n", "\x00\x00\x20\x00\x00\x00\x00\x00"
	for name, request := range map[string]string{
		"idle":               "",
		"body without token": start + "Content-Length: 1000\r\n\r\nx",
		"start of body":      start + authorization + length + "x",
		"middle of body":     start + authorization + length + headerLength + strings.Repeat(" ", 200<<10),
		"proposal":           "POST /v1/proposals HTTP/1.1\r\nHost: node\r\n" + authorization + length + "{",
		"long poll":          "GET /v1/rounds/9?wait=10m HTTP/1.1\r\nHost: node\r\n" + authorization + "\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			client := startTestNetwork(t)[0].client
			// No timeout of the server expires this early.
			ctx, cancel := context.WithTimeout(t.Context(), headerTimeout-time.Second)
			defer cancel()
			for openCount := openStalledConnections(t, client, 300, request); openCount.Load() > 192; time.Sleep(10 * time.Millisecond) {
				if ctx.Err() != nil {
					t.Fatalf("the server keeps %d connections", openCount.Load())
				}
			}
			_, err := client.PublishUpdate(ctx, 1, encodeTensors(t, testTensors, generateUpdate(0)))
			requireNoError(t, err)
			_, err = client.GetNetwork(ctx)
			requireNoError(t, err)
		})
	}
}

func TestPoolAbortsSlowHolderForNewestWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newSlotPool(2, 0)
		// startUpload transfers byteCount bytes every 100 ms once it has a slot.
		startUpload := func(byteCount int) *exchange {
			e, _ := newExchange(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), "PUT", "/", nil), time.Minute)
			go func() {
				defer e.leavePool()
				for err := e.switchPool(pool); err == nil; err = e.ctx.Err() {
					e.beginTransfer()
					time.Sleep(100 * time.Millisecond)
					e.endTransfer(byteCount)
				}
			}()
			time.Sleep(time.Millisecond)
			return e
		}
		t.Cleanup(func() { time.Sleep(time.Second) })
		progressing := startUpload(progressBytes)
		for range 20 {
			startUpload(1)
		}
		newest := startUpload(progressBytes)
		for _, delay := range []time.Duration{maxContendedStallTime + 250*time.Millisecond, 10 * time.Second} {
			time.Sleep(delay)
			pool.mutex.Lock()
			if pool.holders[0] != progressing || pool.holders[1] != newest {
				t.Errorf("after %v the two progressing uploads do not hold the slots", delay)
			}
			pool.mutex.Unlock()
		}
	})
}

type fakeConnection struct {
	net.Conn
	host     string
	isClosed bool
}

func (c *fakeConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.host)} }
func (c *fakeConnection) Close() error         { c.isClosed = true; return nil }

func TestOneHostCannotEvictConnectionOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var idle idleConnections
		trainer := &fakeConnection{host: "192.0.2.1"}
		idle.admit(trainer)
		for index := range 1000 {
			idle.admit(&fakeConnection{host: fmt.Sprintf("192.0.2.%d", 2+index%3)})
		}
		if trainer.isClosed || len(idle.entries) != maxIdleConnections {
			t.Errorf("%d connections are open; the trainer's is closed: %t", len(idle.entries), trainer.isClosed)
		}
	})
}

// The client's kernel has taken byteCount bytes at once. Its window then stays closed.
func TestStallTimeoutOfADownloadGrowsWithItsPossibleReceiveBuffer(t *testing.T) {
	for byteCount, expected := range map[int]time.Duration{128 << 10: 500 * time.Millisecond, 1 << 20: 2 * time.Second, 8 << 20: 4 * time.Second, 32 << 20: 8 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			e, _ := newExchange(&httptest.ResponseRecorder{}, httptest.NewRequestWithContext(t.Context(), "GET", "/", nil), time.Minute)
			_, err := e.Write(make([]byte, byteCount))
			requireNoError(t, err)
			e.beginTransfer()
			if time.Sleep(expected); e.getStallTime() != maxContendedStallTime {
				t.Errorf("byteCount %d: stall time after %v is %v, expected %v", byteCount, expected, e.getStallTime(), maxContendedStallTime)
			}
		})
	}
}
