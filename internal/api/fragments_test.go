package api

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/internal/testing/testmodel"
)

func setFragmentCount(count int) func(*genesis.File) {
	return func(file *genesis.File) {
		file.Settings.FragmentCount = count
		file.Model = testmodel.BuildWithSettings(file.Settings, testTensors, make([]float32, testTensors[0].ElementCount()), []byte(testRecipe))
	}
}

// sendRequest takes the names and values of further headers.
func sendRequest(server *Server, method, target string, body io.Reader, headers ...string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(method, target, body), httptest.NewRecorder()
	for pair := range slices.Chunk(append([]string{"Authorization", "Bearer " + testToken}, headers...), 2) {
		request.Header.Set(pair[0], pair[1])
	}
	server.ServeHTTP(response, request)
	return response
}

func TestRoundsStepOneFragmentEach(t *testing.T) {
	labs := startTestNetwork(t, setFragmentCount(3))
	ctx, client := t.Context(), labs[0].client
	network, status := nodetest.Must(client.GetNetwork(ctx)), nodetest.Must(client.GetStatus(ctx))
	if actual := fmt.Sprint(network.Fragments); actual != "[[{weight 0 22}] [{weight 22 21}] [{weight 43 21}]]" || network.Settings.ResultBits != 4 {
		t.Fatalf("the fragments are %s, and result_bits is %d", actual, network.Settings.ResultBits)
	}
	for round := uint64(1); round <= 4; round++ {
		index, previous := int(round%3), status.FragmentHashes
		rows := network.Fragments[index][0]
		tensors := []genesis.Tensor{{Name: rows.Name, Shape: []int{rows.RowCount, 64}}}
		if status.Fragment != index {
			t.Fatalf("round %d has fragment %d, expected %d", round, status.Fragment, index)
		}
		for seed, lab := range labs {
			nodetest.Must(lab.client.WaitForStatus(ctx, round, testTimeout))
			nodetest.Must(lab.client.PublishUpdate(ctx, round, encodeTensors(t, tensors, generateUpdate(10*int(round) + seed)[:64*rows.RowCount])))
		}
		status = nodetest.Must(client.WaitForStatus(ctx, round+1, testTimeout))
		hashes := status.FragmentHashes
		if hashes == previous || hashes != previous.With(index, hashes.Get(index)) || hashes.ModelHash().String() != status.ModelHash {
			t.Fatalf("round %d changes the hashes from %v to %v, expected only that of fragment %d", round, previous.List(), hashes.List(), index)
		}
		_, whole, err := safetensors.Read(nodetest.Must(client.GetModel(ctx, round, 0)), testTensors)
		requireNoError(t, err)
		_, weights, err := safetensors.Read(nodetest.Must(client.GetFragment(ctx, round, index, 0)), tensors)
		if err != nil || !slices.Equal(weights, whole[64*rows.FirstRow:][:len(weights)]) || slices.Max(weights) == 0 {
			t.Fatalf("round %d: the fragment is unchanged, or not that part of the model (error %v)", round, err)
		}
		sample := nodetest.Must(client.GetSample(ctx, round))
		if ranges := sample.Tensors[0].Ranges; ranges[len(ranges)-1][1] > len(weights) {
			t.Errorf("round %d samples %v, expected indexes below %d", round, ranges, len(weights))
		}
	}
}

func TestWeightsAreServedInRanges(t *testing.T) {
	server := startTestNetwork(t, setFragmentCount(2))[0].server
	for target, hash := range map[string]fmt.Stringer{
		"/v1/models/0": server.node.GetStatus().ModelHash, "/v1/models/0/fragments/1": server.node.GetStatus().FragmentHashes.Get(1),
	} {
		response := sendRequest(server, "GET", target, nil)
		whole, tag := response.Body.String(), response.Header().Get("ETag")
		if tag != fmt.Sprintf("%q", hash) || response.Header().Get("Content-Length") != fmt.Sprint(len(whole)) {
			t.Errorf("%s has the headers %v, expected its length and the ETag %s", target, response.Header(), hash)
		}
		for _, test := range []struct {
			headers []string
			status  int
			body    string
		}{
			{[]string{"Range", "bytes=5-99"}, 206, whole[5:100]},
			{[]string{"Range", "bytes=20-", "If-Range", tag}, 206, whole[20:]},
			{[]string{"Range", "bytes=20-", "If-Range", `"other"`}, 200, whole},
			{[]string{"If-None-Match", tag}, 304, ""},
		} {
			if response := sendRequest(server, "GET", target, nil, test.headers...); response.Code != test.status || response.Body.String() != test.body {
				t.Errorf("%s with %v has status %d and %d bytes, expected %d and %d", target, test.headers, response.Code, response.Body.Len(), test.status, len(test.body))
			}
		}
		response = sendRequest(server, "GET", target, nil, "Range", "bytes=0-7,30-39")
		_, parameters, _ := mime.ParseMediaType(response.Header().Get("Content-Type"))
		parts := multipart.NewReader(response.Body, parameters["boundary"])
		for _, expected := range []string{whole[:8], whole[30:40]} {
			if actual := nodetest.Must(io.ReadAll(nodetest.Must(parts.NextPart()))); string(actual) != expected {
				t.Errorf("%s has the part %q, expected %q", target, actual, expected)
			}
		}
	}
}

func TestDownloadOfManyChunksEndsBeforeADamagedOne(t *testing.T) {
	file, directory := generateFile(1024, "F32"), t.TempDir()
	server, listener := startLoneServer(t, directory, file.commitToTwoFragments, file.newReader())
	serveUntilCleanup(t, server, listener)
	client := nodetest.Must(NewClient(ClientOptions{URL: "http://" + listener.Addr().String(), Token: testToken}))
	defer client.Close()
	expected := nodetest.Must(io.ReadAll(nodetest.Must(client.GetModel(t.Context(), 0, testTimeout))))
	if !bytes.HasSuffix(expected, nodetest.Must(io.ReadAll(file.newReader()))[len(file.header):]) {
		t.Fatal("the model differs from the initial one")
	}
	for _, path := range nodetest.Must(filepath.Glob(filepath.Join(directory, "*", "*"))) {
		if data, _ := os.ReadFile(path); len(data) > file.dataBytes/2 {
			data[file.dataBytes/3]++
			requireNoError(t, os.WriteFile(path, data, 0o600))
		}
	}
	// The node waits for a peer that has the fragment.
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if body, err := client.GetModel(ctx, 0, 0); err == nil {
		if actual, err := io.ReadAll(body); err == nil || !bytes.HasPrefix(expected, actual) {
			t.Errorf("the download has %d bytes and the error %v, expected an error after a prefix of the model", len(actual), err)
		}
	}
}

func TestWrongRequestsForFragmentsNameTheirCause(t *testing.T) {
	server := startTestNetwork(t, setFragmentCount(2))[0].server
	const advice = "round 1 carries only fragment 1 of 2"
	for _, test := range []struct {
		request, body string
		headers       []string
		status        int
		message       string
	}{
		{"PUT /v1/rounds/1/update", encodeTensors(t, testTensors, generateUpdate(0)).String(), nil, 400, "expected [32 64]; " + advice},
		{"PUT /v1/rounds/1/update", strings.Repeat("x", 5<<20), nil, 413, advice},
		{"GET /v1/models/0/fragments/2", "", nil, 404, "fragment is 2, expected 0 to 1"},
		{"GET /v1/models/0/fragments/last", "", nil, 400, `fragment is "last"`},
		{"GET /v1/models/1/fragments/0", "", nil, 404, "not available yet"},
		{"GET /v1/models/0/fragments/0", "", []string{"Range", "bytes=99999-"}, 416, `Range "bytes=99999-"`},
		{"GET /v1/models/0/fragments/0", "", []string{"Range", "rows=1-2"}, 416, `Range "rows=1-2"`},
	} {
		method, target, _ := strings.Cut(test.request, " ")
		response := sendRequest(server, method, target, strings.NewReader(test.body), test.headers...)
		var apiError Error
		if err := json.Unmarshal(response.Body.Bytes(), &apiError); err != nil || response.Code != test.status || !strings.Contains(apiError.Message, test.message) {
			t.Errorf("%s: response is %d %s, expected %d and %q", test.request, response.Code, response.Body, test.status, test.message)
		}
	}
}

func TestRefusalPrecedesTheEndOfTheUpdate(t *testing.T) {
	lab := startTestNetwork(t)[0]
	connection := nodetest.Must(net.Dial("tcp", strings.TrimPrefix(lab.client.baseURL, "http://")))
	defer connection.Close()
	requireNoError(t, connection.SetDeadline(time.Now().Add(defaultStallTimeout/2)))
	const bodyBytes = 4 << 20
	nodetest.Must(fmt.Fprintf(connection, "PUT /v1/rounds/1/update HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\nAuthorization: Bearer %s\r\n\r\n%s",
		bodyBytes, testToken, bytes.Repeat([]byte{'x'}, progressBytes)))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	requireNoError(t, err)
	if body, err := io.ReadAll(response.Body); err != nil || !strings.Contains(string(body), "header length") {
		t.Errorf("the response is %q with error %v, expected one about the header length", body, err)
	}
	// A client that reads only after its last byte must not get a connection reset.
	_, err = connection.Write(make([]byte, bodyBytes-progressBytes))
	requireNoError(t, err)
}

func TestProbesNeedNoToken(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, network *nodetest.Network) {
		network.Labs[0].Start()
		server := NewServer(network.Labs[0].Node, Tokens{Vote: testToken})
		getStatuses := func() [2]int {
			return [2]int{sendRequest(server, "GET", "/healthz", nil, "Authorization", "").Code, sendRequest(server, "GET", "/readyz", nil, "Authorization", "").Code}
		}
		if time.Sleep(10 * time.Second); getStatuses() != [2]int{200, 503} {
			t.Errorf("a node without peers answers %v, expected 200 and 503", getStatuses())
		}
		for _, lab := range network.Labs[1:] {
			lab.Start()
		}
		network.WaitUntil("the node is ready", func() bool { return getStatuses() == [2]int{200, 200} })
	})
}
