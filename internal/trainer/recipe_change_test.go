package trainer

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/safetensors"
)

func TestRecipeChangeKeepsTheNetworkID(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { io.WriteString(writer, "{}") }))
	defer server.Close()
	parseRecipe := func([]byte) (Recipe, error) { return DefaultRecipe(), nil }
	r := newRunner(must(api.NewClient(api.ClientOptions{URL: server.URL})), Options{Recipe: DefaultRecipe(), ParseRecipe: parseRecipe})
	r.networkID = "predecessor"
	status := api.Status{Round: 2}
	status.RecipeRound = 2
	if err := r.followRecipe(t.Context(), status); err != nil || r.votedRecipeRound != 2 || r.networkID != "predecessor" {
		t.Errorf("got the error %v, votedRecipeRound %d and networkID %q, expected nil, 2 and \"predecessor\"", err, r.votedRecipeRound, r.networkID)
	}
}

// followRecipe overwrites the runner, so no goroutine that reads it may outlive trainRound.
func TestTrainRoundWaitsForItsGoroutines(t *testing.T) {
	for _, phase := range []string{"steps", "upload"} {
		t.Run(phase, func(t *testing.T) {
			// During either phase, only its background goroutine starts requests. GetConn runs in that goroutine, and delays it.
			var isArmed, hasResumed atomic.Bool
			delayed := make(chan struct{})
			ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GetConn: func(string) {
				if isArmed.Swap(false) {
					close(delayed)
					time.Sleep(500 * time.Millisecond)
					hasResumed.Store(true)
				}
			}})
			delayNextRequest := func(currentPhase string) {
				if currentPhase == phase {
					isArmed.Store(true)
					<-delayed
				}
			}
			recipe := DefaultRecipe()
			mux := http.NewServeMux()
			mux.HandleFunc("GET /v1/status", func(writer http.ResponseWriter, _ *http.Request) {
				json.NewEncoder(writer).Encode(api.Status{Round: 1, SecondsToDeadline: 3600, SecondsToPublish: 3598})
			})
			mux.HandleFunc("GET /", func(writer http.ResponseWriter, _ *http.Request) {
				safetensors.Write(writer, recipe.ListTensors(), recipe.BuildInitialWeights())
			})
			mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
				io.Copy(io.Discard, request.Body)
				delayNextRequest("upload")
				io.WriteString(writer, "{}")
			})
			server := httptest.NewServer(mux)
			defer server.Close()
			r := newRunner(must(api.NewClient(api.ClientOptions{URL: server.URL})), Options{Recipe: recipe})
			r.setFragmentCount(1)
			r.produce = func(context.Context, Task) ([]float32, error) {
				delayNextRequest("steps")
				return recipe.BuildInitialWeights(), nil
			}
			if err := r.trainRound(ctx, 1, testHashes); err != nil || !hasResumed.Load() {
				t.Errorf("trainRound returned %v while hasResumed was %t, expected nil and true", err, hasResumed.Load())
			}
		})
	}
}
