package trainer

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/signing"
)

// testHashes are those of a model of one fragment.
var testHashes = genesis.NewFragmentHashes(signing.Hash{1})

func TestTrainerEndsItsStepsAtTheAdvisedTime(t *testing.T) {
	recipe := DefaultRecipe()
	recipe.StepCount, recipe.BatchSize = 10_000, 1024
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/status", func(writer http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(writer).Encode(api.Status{Round: 1, SecondsToDeadline: 3600, SecondsToPublish: 0.05})
	})
	mux.HandleFunc("GET /", func(writer http.ResponseWriter, _ *http.Request) {
		safetensors.Write(writer, recipe.ListTensors(), recipe.BuildInitialWeights())
	})
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		io.Copy(io.Discard, request.Body)
		io.WriteString(writer, "{}")
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	r := newRunner(must(api.NewClient(api.ClientOptions{URL: server.URL})), Options{Recipe: recipe})
	if err := r.trainRound(ctx, 1, testHashes); err != nil || r.lab.stepCount < 1 || r.lab.stepCount >= recipe.StepCount {
		t.Errorf("trainer took %d steps (error %v), expected 1 to %d", r.lab.stepCount, err, recipe.StepCount-1)
	}
}
