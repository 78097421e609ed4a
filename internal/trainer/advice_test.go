package trainer

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/safetensors"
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
		safetensors.Write(writer, recipe.ListTensors(), recipe.BuildInitialWeights())
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	r := newRunner(must(api.NewClient(api.ClientOptions{URL: server.URL})), Options{Recipe: recipe})
	r.setFragmentCount(1)
	if _, err := r.computeUpdate(ctx, 1, testHashes); err != nil || requestCount.Load() < 3 {
		t.Errorf("computeUpdate returned %v after %d status requests, expected nil after at least 3", err, requestCount.Load())
	}
}

// See journal/bugs/bug-trainer-late-on-slow-link.md.
func TestLateUploadRaisesTheUploadDuration(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		io.Copy(io.Discard, request.Body)
		writer.WriteHeader(http.StatusConflict)
		json.NewEncoder(writer).Encode(api.Error{Code: api.CodeLate})
	}))
	defer server.Close()
	recipe := DefaultRecipe()
	r := newRunner(must(api.NewClient(api.ClientOptions{URL: server.URL})), Options{Recipe: recipe})
	r.unsent = &computedUpdate{task: Task{Round: 1}, values: recipe.BuildInitialWeights()}
	if err := r.trainRound(t.Context(), 1, testHashes); err != nil {
		t.Fatal(err)
	}
	if r.uploadDuration == 0 {
		t.Error("uploadDuration is 0 after a late upload")
	}
}

func TestLongUploadLeavesTimeForSteps(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(writer).Encode(api.Status{Round: 1, SecondsToDeadline: 4802, SecondsToPublish: 4800})
	}))
	defer server.Close()
	r := newRunner(must(api.NewClient(api.ClientOptions{URL: server.URL})), Options{Recipe: DefaultRecipe()})
	for uploadDuration, expected := range map[time.Duration]time.Duration{10 * time.Minute: time.Hour, 40 * time.Minute: 10 * time.Minute} {
		publishTime, err := r.getPublishTime(t.Context(), 1, uploadDuration)
		if actual := time.Until(publishTime).Round(time.Minute); err != nil || actual != expected {
			t.Errorf("uploadDuration %v leaves %v for steps (error %v), expected %v", uploadDuration, actual, err, expected)
		}
	}
}
