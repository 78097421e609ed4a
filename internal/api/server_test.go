package api

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/internal/testing/adversary"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/testmodel"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

const (
	testToken   = "token-of-the-test-network"
	testRecipe  = "the recipe"
	testTimeout = time.Minute
)

var testTensors = []genesis.Tensor{{Name: "weight", Shape: []int{64, 64}}}

// testLab is a running node with its API.
type testLab struct {
	server  *Server
	client  *Client
	headers *adversary.HeaderQueue
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startTestNetwork starts four full nodes and waits until round 1 is open. A round ends once all have published.
func startTestNetwork(t *testing.T, edits ...func(*genesis.File)) []testLab {
	t.Helper()
	return startLabs(t, 4, edits...)
}

// startLabs is startTestNetwork with light nodes after the four full nodes.
func startLabs(t *testing.T, labCount int, edits ...func(*genesis.File)) []testLab {
	t.Helper()
	weights := make([]float32, testTensors[0].ElementCount())
	commitment := testmodel.Build(testTensors, weights, []byte(testRecipe))
	var listeners []net.Listener
	network := testnetwork.New(labCount, 4, func(file *genesis.File) {
		file.Model = commitment
		for index := range file.Members {
			listeners = append(listeners, listenOnLoopback(t))
			file.Members[index].Address = listeners[index].Addr().String()
		}
		for _, edit := range edits {
			edit(file)
		}
	})
	var labs []testLab
	for index, key := range network.Keys {
		fileSystem, headers := memoryfs.New(), new(adversary.HeaderQueue)
		requireNoError(t, node.InitDataDirectory(fileSystem, network.Config, encodeTensors(t, testTensors, weights), []byte(testRecipe)))
		running, err := node.Start(node.Options{
			Genesis: network.Config, Key: key, FS: fileSystem, Listener: listeners[index], Factory: headers.WrapFactory(nil),
		})
		requireNoError(t, err)
		server, listener, served := NewServer(running, Tokens{Vote: testToken}), listenOnLoopback(t), make(chan error)
		go func() { served <- server.Serve(t.Context(), listener) }()
		client, err := NewClient(ClientOptions{URL: "http://" + listener.Addr().String(), Token: testToken})
		requireNoError(t, err)
		t.Cleanup(func() {
			client.Close()
			requireNoError(t, <-served)
			requireNoError(t, running.Close())
		})
		labs = append(labs, testLab{server, client, headers})
	}
	deadline := time.Now().Add(testTimeout)
	for _, lab := range labs {
		getStatus := lab.server.node.GetStatus
		for status := getStatus(); status.Phase != "open" || status.NotSigningReason != ""; status = getStatus() {
			if time.Now().After(deadline) {
				t.Fatalf("round 1 did not open: %+v", status)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	return labs
}

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	return listener
}

func encodeTensors(t *testing.T, tensors []genesis.Tensor, values []float32) *bytes.Buffer {
	var encoded bytes.Buffer
	requireNoError(t, safetensors.Write(&encoded, tensors, values))
	return &encoded
}

func generateUpdate(seed int) []float32 {
	generator, values := rand.New(rand.NewPCG(1, uint64(seed))), make([]float32, testTensors[0].ElementCount())
	for index := range values {
		values[index] = float32(generator.NormFloat64() / 100)
	}
	return values
}

func TestRoundThroughClient(t *testing.T) {
	labs := startTestNetwork(t)
	ctx, client := t.Context(), labs[0].client
	requireCode := func(err error, expected string) {
		t.Helper()
		if GetErrorCode(err) != expected {
			t.Fatalf("error is %v, expected code %q", err, expected)
		}
	}
	publishUpdate := func(lab int, round uint64, seed int) (PublishResult, error) {
		return labs[lab].client.PublishUpdate(ctx, round, encodeTensors(t, testTensors, generateUpdate(seed)))
	}

	recipe, err := client.GetRecipe(ctx)
	if err != nil || string(recipe) != testRecipe {
		t.Fatalf("recipe is %q, error %v", recipe, err)
	}
	_, err = client.GetRound(ctx, 1, 10*time.Millisecond)
	requireCode(err, CodeNotFound)
	_, err = publishUpdate(0, 2, 0)
	requireCode(err, CodeRoundNotOpen)
	first, err := publishUpdate(0, 1, 0)
	requireNoError(t, err)
	if retry, err := publishUpdate(0, 1, 0); err != nil || retry != first || first.State != node.UpdateQueued {
		t.Fatalf("identical retry returned %+v and %v, expected %+v", retry, err, first)
	}
	_, err = publishUpdate(0, 1, 100)
	requireCode(err, CodeAlreadyPublished)
	for lab := 1; lab < len(labs); lab++ {
		_, err = publishUpdate(lab, 1, lab)
		requireNoError(t, err)
	}

	status, err := client.WaitForStatus(ctx, 2, testTimeout)
	if err != nil || status.FinalizedRound != 1 || status.Published {
		t.Fatalf("status is %+v, error %v", status, err)
	}
	if retry, err := publishUpdate(0, 1, 0); err != nil || retry.State != node.UpdateAccepted {
		t.Fatalf("identical retry after the decision returned %+v and %v, expected the state %q", retry, err, node.UpdateAccepted)
	}
	var document struct {
		ModelHash string `json:"model_hash"`
		Decisions []struct {
			PayloadHash string `json:"payload_hash"`
		}
	}
	requireNoError(t, client.GetJSON(ctx, "/v1/rounds/1", &document))
	if document.ModelHash != status.ModelHash || document.Decisions[0].PayloadHash != first.PayloadHash {
		t.Fatalf("round document is %+v, expected model %s and payload %s", document, status.ModelHash, first.PayloadHash)
	}
	body, err := client.GetModel(ctx, 1, 0)
	requireNoError(t, err)
	defer body.Close()
	if _, weights, err := safetensors.Read(body, testTensors); err != nil || weights[0] == 0 {
		t.Fatalf("model of round 1 is unchanged or unreadable: %v", err)
	}
	requireCode(client.GetJSON(ctx, "/v1/rounds/1/origins/4", nil), CodeNotFound)
	_, err = publishUpdate(0, 0, 100)
	requireCode(err, CodeLate)
}

func TestInvalidRequestsNameTheirCause(t *testing.T) {
	lab := startTestNetwork(t)[0]
	valid := encodeTensors(t, testTensors, generateUpdate(0)).String()
	nonFinite := generateUpdate(0)
	nonFinite[70] = float32(math.Inf(1))
	encodeAs := func(name string, shape ...int) string {
		return encodeTensors(t, []genesis.Tensor{{Name: name, Shape: shape}}, generateUpdate(0)).String()
	}
	const updatePath = "PUT /v1/rounds/1/update"
	for _, test := range []struct {
		request, body string
		status        int
		message       string
	}{
		{updatePath, "", 400, "input ends inside the header length"},
		{updatePath, valid[:len(valid)-1], 400, `input ends inside tensor "weight"`},
		{updatePath, valid + "x", 400, "input continues after the last tensor"},
		{updatePath, encodeAs("weight", 32, 128), 400, `"weight" has shape [32 128], expected [64 64]`},
		{updatePath, encodeAs("other", 64, 64), 400, `"weight" of shape [64 64] is missing`},
		{updatePath, encodeTensors(t, testTensors, nonFinite).String(), 400, `element 70 of tensor "weight" is +Inf`},
		{updatePath, strings.Repeat("x", 5<<20), 413, "exceeds"},
		{"PUT /v1/rounds/-1/update", valid, 400, `round is "-1"`},
		{"POST /v1/rounds/1/update", valid, 405, "expected PUT"},
		{"GET /v1/rounds/0", "", 404, "round 0 is the initial model"},
		{"GET /v1/rounds/1?wait=30", "", 400, `wait is "30"`},
		{"GET /v1/rounds/1/origins/first", "", 400, `participant is "first"`},
		{"GET /v1/models/1", "", 404, "not available yet"},
		{"GET /v1/status?round=next", "", 400, `round is "next"`},
		{"GET /v2/status", "", 404, "no endpoint"},
		{"PUT /v1/rounds/1/loss", `{"los": 1}`, 400, `unknown field "los"`},
		{"PUT /v1/rounds/1/loss", strings.Repeat(" ", maxLossBytes+1), 413, "exceeds"},
		{"PUT /v1/rounds/1/loss", `{"training_loss": 1} {}`, 400, "data follows the value"},
		{"PUT /v1/rounds/1/loss", `{"training_loss": 1}` + strings.Repeat(" ", maxLossBytes), 413, "exceeds"},
		{"PUT /v1/rounds/9/loss", `{"training_loss": 1}`, 409, "later than the open round 1"},
	} {
		method, target, _ := strings.Cut(test.request, " ")
		request, response := httptest.NewRequest(method, target, strings.NewReader(test.body)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+testToken)
		lab.server.ServeHTTP(response, request)
		var apiError Error
		err := json.Unmarshal(response.Body.Bytes(), &apiError)
		if err != nil || response.Code != test.status || !strings.Contains(apiError.Message, test.message) {
			t.Errorf("%s: response is %d %s, expected %d and %q", test.request, response.Code, response.Body, test.status, test.message)
		}
	}
	if lab.server.buildStatus(t.Context()).Published {
		t.Error("an invalid request published an update")
	}
}

func TestStalledUploadsReleaseTheirSlots(t *testing.T) {
	server := NewServer(startTestNetwork(t)[0].server.node, Tokens{Vote: testToken})
	server.stallTimeout = 500 * time.Millisecond // It also bounds the write of the response.
	httpServer := httptest.NewServer(server)
	defer httpServer.Close()
	for range maxConcurrentUploads + 1 {
		connection, err := net.Dial("tcp", httpServer.Listener.Addr().String())
		requireNoError(t, err)
		defer connection.Close()
		requireNoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
		_, err = io.WriteString(connection, "PUT /v1/rounds/1/update HTTP/1.1\r\nHost: node\r\nContent-Length: 1000\r\n"+
			"Authorization: Bearer "+testToken+"\r\n\r\nx")
		requireNoError(t, err)
		if response, err := io.ReadAll(connection); err != nil || !strings.Contains(string(response), "timeout") {
			t.Fatalf("response is %q with error %v, expected a timeout and a closed connection", response, err)
		}
	}
}

// The server has no node here, so a handler that ran would panic.
func TestEveryPrivateRouteRequiresToken(t *testing.T) {
	for _, test := range []struct{ serverToken, header, value string }{
		{testToken, "Origin", "https://other.example"},
		{testToken, "Authorization", "Bearer wrong"},
		{testToken, "Authorization", "Basic " + testToken},
		{testToken, "Cookie", "token=" + testToken},
		{"", "Authorization", "Bearer "},
	} {
		server := NewServer(nil, Tokens{Vote: test.serverToken})
		for _, route := range routes {
			method, target, _ := strings.Cut(route.pattern, " ")
			if route.isPublic && method == http.MethodGet && !strings.HasPrefix(target, "/v1/") {
				continue
			}
			for requestMethod, expected := range map[string]int{method: 401, http.MethodOptions: 405} {
				request, response := httptest.NewRequest(requestMethod, target+"?token="+testToken, nil), httptest.NewRecorder()
				request.Header.Set(test.header, test.value)
				server.ServeHTTP(response, request)
				if response.Code != expected || response.Header().Get("Access-Control-Allow-Origin") != "" {
					t.Errorf("%s %s with %s: %s has status %d and headers %v, expected %d without CORS approval",
						requestMethod, target, test.header, test.value, response.Code, response.Header(), expected)
				}
			}
		}
	}
}

func TestCancelledWaitIsUnavailable(t *testing.T) {
	lab := startTestNetwork(t)[0]
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	request, response := httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/models/1?wait=10m", nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+testToken)
	lab.server.ServeHTTP(response, request)
	if body, _ := io.ReadAll(response.Body); response.Code != http.StatusServiceUnavailable {
		t.Errorf("response is %d %s, expected 503", response.Code, body)
	}
}

func TestHistoryMergesReportsIsBoundedAndSurvivesRestart(t *testing.T) {
	running := startTestNetwork(t)[0].server.node
	first, second := NewServer(running, Tokens{Vote: testToken}), NewServer(running, Tokens{Vote: testToken})
	for round := range uint64(2 * maxHistoryRounds) {
		first.history.addEntry(historyEntry{RoundLoss{round + 1, LossReport{TrainingLoss: new(1.0)}}, roundTimes{SyncSeconds: new(3.0)}})
		first.history.addEntry(historyEntry{RoundLoss: RoundLoss{round, LossReport{ValidationLoss: new(2.0)}}})
	}
	stopped, cancel := context.WithCancel(t.Context())
	cancel()
	requireNoError(t, first.Serve(stopped, listenOnLoopback(t)))
	requireNoError(t, second.Serve(stopped, listenOnLoopback(t)))
	rounds := second.history.listEntries()
	oldest, _ := json.Marshal(rounds[0])
	if len(rounds) != maxHistoryRounds || string(oldest) != `{"round":1025,"training_loss":1,"validation_loss":2,"sync_seconds":3}` {
		t.Errorf("history has %d rounds and starts with %s", len(rounds), oldest)
	}
}
