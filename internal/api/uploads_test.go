package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/jinhollow/jinhollow/certificate"
)

func TestReadErrorOfBodyIsRetryable(t *testing.T) {
	lab := startTestNetwork(t)[0]
	// The header has 2^20 bytes, so that the error follows the part that is read before an upload gets its slot.
	updatePrefix := "\x00\x00\x10\x00\x00\x00\x00\x00{" + strings.Repeat(" ", 2*progressBytes)
	for target, prefix := range map[string]string{"/v1/rounds/1/update": updatePrefix, "/v1/rounds/1/loss": "{"} {
		for _, readError := range []error{os.ErrDeadlineExceeded, io.ErrUnexpectedEOF, errors.New("connection reset")} {
			body := io.MultiReader(strings.NewReader(prefix), iotest.ErrReader(readError))
			request, response := httptest.NewRequest(http.MethodPut, target, body), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+testToken)
			if lab.server.ServeHTTP(response, request); response.Code != http.StatusServiceUnavailable {
				t.Errorf("%s after %q: response is %d %s, expected 503", target, readError, response.Code, response.Body)
			}
		}
	}
}

// discardingPublisher reports each update, and leaves the node without one, so that every response is held.
type discardingPublisher chan struct{}

func (p discardingPublisher) Publish(context.Context, uint64, io.Reader) (certificate.Header, error) {
	p <- struct{}{}
	return certificate.Header{}, nil
}

func TestHeldResponseHasNoUploadSlot(t *testing.T) {
	const requestCount = maxConcurrentUploads + 1
	server := NewServer(startTestNetwork(t)[0].server.node, Tokens{Vote: testToken})
	published, answered := make(discardingPublisher, requestCount), make(chan struct{}, requestCount)
	server.Publisher = published
	for range requestCount {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/v1/rounds/1000/update", nil)
		request.Header.Set("Authorization", "Bearer "+testToken)
		go func() {
			server.ServeHTTP(httptest.NewRecorder(), request)
			answered <- struct{}{}
		}()
		select {
		case <-published:
		case <-answered:
			t.Fatal("an upload has waited for the end of a held response")
		}
	}
	if len(answered) > 0 {
		t.Error("a response was not held until the last upload")
	}
}
