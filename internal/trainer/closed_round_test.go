package trainer

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/safetensors"
)

func TestTrainerEndsItsStepsWhenItsRoundIsClosed(t *testing.T) {
	open := api.Status{Round: 1, Phase: "open", Current: true, SecondsToDeadline: 3600, SecondsToPublish: 3598}
	nextOpen := open
	nextOpen.Round = 2
	deciding, catchingUp := api.Status{Round: 1, Phase: "deciding", Current: true}, api.Status{Round: 1, Phase: "catching_up"}
	// Only the last status of each sequence may end the steps.
	for name, statuses := range map[string][]api.Status{
		"closed before the first step": {deciding},
		"closed after a restart":       {open, catchingUp, deciding},
		"next round is open":           {open, nextOpen},
		"no deadline at first":         {catchingUp, deciding},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			recipe := DefaultRecipe()
			recipe.StepCount, recipe.BatchSize = 1_000_000, 1024
			var requestCount atomic.Int64
			mux := http.NewServeMux()
			mux.HandleFunc("GET /v1/status", func(writer http.ResponseWriter, _ *http.Request) {
				json.NewEncoder(writer).Encode(statuses[min(int(requestCount.Add(1)), len(statuses))-1])
			})
			mux.HandleFunc("GET /", func(writer http.ResponseWriter, _ *http.Request) {
				safetensors.Write(writer, recipe.ListTensors(), recipe.BuildInitialWeights())
			})
			server := httptest.NewServer(mux)
			defer server.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			r := newRunner(must(api.NewClient(api.ClientOptions{URL: server.URL})), Options{Recipe: recipe})
			r.setFragmentCount(1)
			if _, err := r.computeUpdate(ctx, 1, testHashes); err != nil || int(requestCount.Load()) < len(statuses) {
				t.Errorf("computeUpdate returned %v after %d status requests, expected nil after at least %d", err, requestCount.Load(), len(statuses))
			}
		})
	}
}

func TestTrainerStopsWhenItsNodeRunsAnotherNetwork(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		status := api.Status{NetworkID: "successor", Round: 1, Phase: "open", Current: true, Weight: 1, Published: true}
		if request.URL.Query().Get("round") == "1" {
			status.NetworkID, status.Round = "predecessor", 50
		}
		json.NewEncoder(writer).Encode(status)
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := Run(ctx, must(api.NewClient(api.ClientOptions{URL: server.URL})), Options{Recipe: DefaultRecipe()}); !errors.Is(err, errOtherNetwork) {
		t.Errorf("Run returned %v, expected %v", err, errOtherNetwork)
	}
}
