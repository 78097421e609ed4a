package api

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// FuzzRequestInput sends any bytes as the body and as the Range header to a full node that has finalized round 1.
func FuzzRequestInput(f *testing.F) {
	f.Add([]byte(`{"delegate": 1, "scopes": ["add"]}`), "bytes=8-99,-1")
	f.Add(bytes.Repeat([]byte{0, 0, 0xc0, 0x7f}, 2*nodetest.Tensors[0].ElementCount()), "bytes=99999999-")
	f.Fuzz(func(t *testing.T, body []byte, byteRange string) {
		nodetest.RunSerially(t, manualRoundOptions, func(t *testing.T, w *nodetest.Network) {
			w.StartAll()
			w.RunRound(1)
			server := NewServer(w.Labs[0].Node, Tokens{Vote: testToken})
			for _, route := range []string{
				"POST /v1/rounds/1/scores", "PUT /v1/rounds/1/loss", "PUT /v1/rounds/2/update", "PUT /v1/pins/0/checkpoint",
				"PUT /v1/delegation", "POST /v1/proposals", "GET /v1/models/1", "GET /v1/checkpoints/0",
			} {
				method, target, _ := strings.Cut(route, " ")
				if response := sendRequest(server, method, target, bytes.NewReader(body), "Range", byteRange); response.Code >= http.StatusInternalServerError {
					t.Errorf("%s answers %d: %s", route, response.Code, response.Body)
				}
			}
		})
	})
}
