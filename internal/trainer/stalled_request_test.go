package trainer

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/safetensors"
)

// runWithStalledRequest trains two rounds against a server that does not answer the first request whose URL ends with
// stalledSuffix. Each update finalizes its round, and the stalled request does so if finalizesRound is set.
func runWithStalledRequest(t *testing.T, stalledSuffix string, idleTimeout time.Duration, finalizesRound bool) {
	recipe := DefaultRecipe()
	recipe.StepCount = 1
	var hasStalled atomic.Bool
	var finalizedRound atomic.Uint64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		io.Copy(io.Discard, request.Body)
		switch path := request.URL.Path; {
		case strings.HasSuffix(request.RequestURI, stalledSuffix) && !hasStalled.Swap(true):
			if finalizesRound {
				finalizedRound.Store(1)
			}
			http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		case path == "/v1/status":
			round := finalizedRound.Load()
			json.NewEncoder(writer).Encode(api.Status{Round: round + 1, FinalizedRound: round, Current: true, SecondsToDeadline: 1, FragmentHashes: testHashes})
		case strings.HasPrefix(path, "/v1/models/"):
			safetensors.Write(writer, recipe.ListTensors(), recipe.BuildInitialWeights())
		case strings.HasSuffix(path, "/update"):
			finalizedRound.Add(1)
			io.WriteString(writer, "{}")
		}
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	client := must(api.NewClient(api.ClientOptions{URL: server.URL}))
	err := Run(ctx, client, Options{Recipe: recipe, LastRound: 2, idleTimeout: idleTimeout})
	if err != nil || !hasStalled.Load() || finalizedRound.Load() < 2 {
		t.Errorf("Run returned %v after %d rounds (hasStalled %v), expected nil after 2", err, finalizedRound.Load(), hasStalled.Load())
	}
}

func TestTrainerContinuesAfterUnansweredRequest(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for _, suffix := range []string{"status?round=1&wait=30000ms", "models/0/fragments/0?wait=30000ms", "status?round=0&wait=0ms", "update", "loss"} {
		t.Run(suffix, func(t *testing.T) {
			t.Parallel()
			runWithStalledRequest(t, suffix, time.Second, false)
		})
	}
}

func TestUploadThatOutlastsItsRoundIsCancelled(t *testing.T) {
	runWithStalledRequest(t, "update", time.Hour, true)
}
