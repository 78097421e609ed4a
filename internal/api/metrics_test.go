package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

func TestMetricsDescribeTheLastRound(t *testing.T) {
	labs := startTestNetwork(t)
	for index, lab := range labs {
		_, err := lab.client.PublishUpdate(t.Context(), 1, encodeTensors(t, testTensors, generateUpdate(index)))
		requireNoError(t, err)
	}
	_, err := labs[0].client.WaitForStatus(t.Context(), 2, testTimeout)
	requireNoError(t, err)
	requireNoError(t, labs[0].client.ReportLoss(t.Context(), 1, LossReport{TrainingLoss: new(2.5)}))
	sendRequest := func(path, token string) *httptest.ResponseRecorder {
		request, response := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		labs[0].server.ServeHTTP(response, request)
		return response
	}
	for _, path := range []string{"/metrics", "/page/overview"} {
		if code := sendRequest(path, "wrong").Code; code != http.StatusUnauthorized {
			t.Errorf("GET %s with a wrong token returned %d, expected 401", path, code)
		}
	}
	text := sendRequest("/metrics", testToken).Body.String()
	for _, expected := range []string{
		"jinhollow_finalized_round 1\n", `jinhollow_decisions{outcome="accept"} 4`, "jinhollow_update_accepted 1\n",
		`jinhollow_phase{phase="stalled"} 0`, `jinhollow_loss{kind="training"} 2.5`, "jinhollow_neighbors 3\n",
		"jinhollow_sync_seconds ", `jinhollow_step_seconds{step="model"} `, `jinhollow_received_bytes_total{kind="payload"} `, "go_goroutines ",
	} {
		if !strings.Contains(text, "\n"+expected) {
			t.Errorf("metrics lack %q", expected)
		}
	}
	if problems, err := promlint.New(strings.NewReader(text)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("promlint reports %v (error %v)", problems, err)
	}
}

func TestModelMovedMetricFollowsPause(t *testing.T) {
	nodetest.Run(t, alertTestOptions, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		stateRecorder{Network: w}.proposeChange(w.Labs[:3], genesis.Amendment{Settings: map[string]any{"state": "paused"}})
		time.Sleep(time.Second)
		w.RunRound(2)
		waitForDocument(t, w.Labs[4], "/metrics", "jinhollow_decided_round 2\n", "jinhollow_model_moved 1\n")
		waitForDocument(t, w.Labs[4], "/metrics", "jinhollow_decided_round 3\n", "jinhollow_model_moved 0\n")
	})
}

func TestTrafficCountersNeverDecrease(t *testing.T) {
	var counters trafficCounters
	counters.observe(node.Traffic{ControlSent: 9, ControlReceived: 8})
	if actual, expected := counters.observe(node.Traffic{PayloadSent: 100, ControlReceived: 9}), (node.Traffic{PayloadSent: 100, ControlSent: 9, ControlReceived: 9}); actual != expected {
		t.Errorf("the counters are %+v, expected %+v", actual, expected)
	}
}
