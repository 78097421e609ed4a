package api

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhollow/jinhollow/internal/parallel"
)

func TestClientTimesOutOnlyWithoutProgress(t *testing.T) {
	const day, byteCount = 24 * time.Hour, 100
	for name, test := range map[string]struct {
		path                              string
		headerDelay, byteDelay, readDelay time.Duration
		expectedTimeout                   time.Duration
	}{
		"no header":       {path: "/v1/ledger", headerDelay: day, expectedTimeout: time.Minute},
		"no model header": {path: "/v1/models/1?wait=2m", headerDelay: day, expectedTimeout: 32 * time.Minute},
		"stalled body":    {path: "/v1/models/1", byteDelay: day, expectedTimeout: time.Minute},
		"long poll":       {path: "/v1/rounds/1?wait=10m", headerDelay: 10 * time.Minute},
		"model rebuild":   {path: "/v1/checkpoints/1", headerDelay: 20 * time.Minute},
		"slow download":   {path: "/v1/models/1", byteDelay: 50 * time.Second},
		"slow consumer":   {path: "/v1/models/1", readDelay: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), day/2)
				defer cancel()
				clientConnection, serverConnection := net.Pipe()
				go func() {
					defer serverConnection.Close()
					http.ReadRequest(bufio.NewReader(serverConnection))
					parallel.Sleep(t.Context(), test.headerDelay)
					io.WriteString(serverConnection, "HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\n")
					for range byteCount {
						parallel.Sleep(t.Context(), test.byteDelay)
						io.WriteString(serverConnection, "x")
					}
				}()
				client := &Client{baseURL: "http://127.0.0.1", httpClient: &http.Client{Transport: &http.Transport{
					DialContext: func(context.Context, string, string) (net.Conn, error) { return clientConnection, nil },
				}}}
				startTime := time.Now()
				body, err := client.Send(ctx, http.MethodGet, test.path, nil)
				if err == nil {
					defer body.Close()
					time.Sleep(test.readDelay)
					_, err = io.ReadAll(body)
				}
				elapsed := time.Since(startTime)
				isTimeout := err != nil && strings.Contains(err.Error(), "sent no data") && elapsed == test.expectedTimeout
				if (err != nil || test.expectedTimeout > 0) && !isTimeout {
					t.Errorf("error is %v after %v, expectedTimeout is %v", err, elapsed, test.expectedTimeout)
				}
			})
		})
	}
}

func TestCancelledHTTP2RequestReturnsCause(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	cause := errors.New("the round is finalized")
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		cancel(cause)
		<-request.Context().Done()
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	client := &Client{baseURL: server.URL, httpClient: server.Client()}
	if _, err := client.PublishUpdate(ctx, 1, strings.NewReader("update")); !errors.Is(err, cause) {
		t.Errorf("PublishUpdate returned %v, expected %v", err, cause)
	}
}
