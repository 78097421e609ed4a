package trainer

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/model"
)

func TestTrainerFollowsAdviceThatBecomesEarlier(t *testing.T) {
	recipe := DefaultRecipe()
	recipe.StepCount, recipe.BatchSize = 1_000_000, 1024
	var requestCount atomic.Int64
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/status", func(writer http.ResponseWriter, _ *http.Request) {
		switch requestCount.Add(1) {
		case 1:
			json.NewEncoder(writer).Encode(api.Status{Round: 1, SecondsToDeadline: 3600, SecondsToPublish: 3598})
		case 2:
			writer.WriteHeader(http.StatusServiceUnavailable)
		default:
			json.NewEncoder(writer).Encode(api.Status{Round: 1, SecondsToDeadline: 2})
		}
	})
	mux.HandleFunc("GET /", func(writer http.ResponseWriter, _ *http.Request) {
		model.WriteSafetensors(writer, recipe.ListTensors(), recipe.BuildInitialWeights())
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	r := newRunner(must(api.NewClient(api.ClientOptions{URL: server.URL})), Options{Recipe: recipe})
	if _, err := r.computeUpdate(ctx, 1); err != nil || requestCount.Load() < 3 {
		t.Errorf("computeUpdate returned %v after %d status requests, expected nil after at least 3", err, requestCount.Load())
	}
}
