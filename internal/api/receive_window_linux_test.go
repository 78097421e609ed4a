package api

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/transport/tcp"
)

// Linux reopens a full receive window in steps that grow with the receive buffer. The result depends on
// net.core.rmem_max and on the scheduler.
func TestSteadyReaderWithLargeReceiveBufferIsNotStalled(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const receiveBufferBytes, readBytes, readInterval = 4 << 20, 6000, 10 * time.Millisecond // 600 kB/s
	exchanges := make(chan *exchange, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		download, _ := newExchange(w, r, defaultStallTimeout)
		defer download.finish()
		exchanges <- download
		_, _ = download.Write(make([]byte, 32<<20)) // The client closes the connection before the end.
	}))
	server.Config.ConnState = func(connection net.Conn, _ http.ConnState) { tcp.LimitUnsentBytes(connection, progressBytes) }
	server.Start()
	defer server.Close()
	connection, err := net.Dial("tcp", server.Listener.Addr().String())
	requireNoError(t, err)
	defer connection.Close()
	requireNoError(t, connection.(*net.TCPConn).SetReadBuffer(receiveBufferBytes))
	_, err = io.WriteString(connection, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
	requireNoError(t, err)
	download, startTime := <-exchanges, time.Now()
	for index := range 1000 {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * readInterval)))
		_, err := io.CopyN(io.Discard, connection, readBytes)
		requireNoError(t, err)
		if stallTime := download.getStallTime(); stallTime > maxContendedStallTime {
			t.Fatalf("stall time is %v, expected at most %v", stallTime, maxContendedStallTime)
		}
	}
}
