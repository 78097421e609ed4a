package api

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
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

// A timeout closes an HTTP/1 connection, but only resets one stream of an HTTP/2 connection.
func TestRetryAfterCancellationUsesNewConnection(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	addresses := make(chan string, 2)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if addresses <- request.RemoteAddr; request.URL.Path == "/stalled" {
			cancel()
			<-request.Context().Done()
			panic(http.ErrAbortHandler) // A response could overtake the cancellation.
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	client, err := NewClient(ClientOptions{URL: server.URL})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	transport := client.httpClient.Transport.(*http.Transport)
	transport.CloseIdleConnections() // Selects the protocols before a custom TLSClientConfig can disable HTTP/2.
	transport.TLSClientConfig = cmp.Or(transport.TLSClientConfig, &tls.Config{})
	transport.TLSClientConfig.RootCAs = server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	if _, err := client.Send(ctx, http.MethodGet, "/stalled", nil); !errors.Is(err, context.Canceled) {
		t.Fatalf("the error is %v, expected context.Canceled", err)
	}
	body, err := client.Send(t.Context(), http.MethodGet, "/retry", nil)
	if err != nil {
		t.Fatal(err)
	}
	body.Close()
	if first, second := <-addresses, <-addresses; first == second {
		t.Errorf("both requests came from %s, expected two connections", first)
	}
}
