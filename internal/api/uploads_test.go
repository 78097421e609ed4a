package api

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"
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
